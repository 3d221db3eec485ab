//! Builds the packets of one round from the changes to a shard's objects.

use worldcut_protocol::ids::{Epoch, ObjectId};
use worldcut_protocol::rows::tag;
use worldcut_protocol::topology::Position;

use super::packets::{BorderSet, Content, Delta, Operation, Version};
use super::regions::{Region, is_in_regions};
use super::{BACKLOG_ROUNDS, LocalMap, Mirrors};
use crate::api::Game;
use crate::world::mirrors::Mirror;
use crate::world::positions::PositionChange;
use crate::world::table::Table;
use crate::world::{PREFETCH_COUNT, Shard};

/// A set that is not empty is confirmed this often even if it has not changed.
const HEARTBEAT_ROUNDS: u64 = 4;

/// The set that a neighbor has been sent.
#[derive(Default)]
pub(super) struct Subscriber {
    pub(super) regions: Vec<Region>,
    /// `None` while the full set is due.
    pub(super) version: Option<Version>,
    pub(super) full_version: Version,
    /// The size of the set. It is valid only with a `version`.
    object_count: usize,
    /// That of the last delta, which the next one is likely to have too.
    operation_count: usize,
}

impl Subscriber {
    /// Returns the part of `changes` that concerns this subscriber's regions, without its mirrors.
    fn build_delta(&mut self, changes: impl Iterator<Item = PositionChange>) -> Delta {
        let is_near = |at: &Position| is_in_regions(&self.regions, *at);
        let mut delta = Delta::default();
        delta.operations.reserve(self.operation_count + self.operation_count / 8);
        for PositionChange { id, before, after, has_new_rows } in changes {
            let operation = match (before.filter(is_near), after.filter(is_near)) {
                (None, None) => continue,
                (Some(_), None) => {
                    self.object_count = self.object_count.saturating_sub(1);
                    Operation::Remove
                }
                (Some(before), Some(after)) if !has_new_rows && before == after => continue,
                (Some(_), Some(after)) if !has_new_rows => Operation::Move(after),
                (before, Some(after)) => {
                    self.object_count += usize::from(before.is_none());
                    Operation::Put(after)
                }
            };
            delta.operations.push((id, operation));
        }
        self.operation_count = delta.operations.len();
        delta
    }
}

impl Delta {
    fn add_mirrors(&mut self, table: &Table, copy_object: impl Fn(ObjectId) -> Mirror) {
        let puts =
            self.operations.iter().filter(|(_, operation)| matches!(operation, Operation::Put(_)));
        let ids = Vec::from_iter(puts.map(|(id, _)| *id));
        for ids in ids.chunks(PREFETCH_COUNT) {
            let objects = table.get_objects().prefetch_entries(ids.iter().copied());
            objects.for_each(|object| object.prefetch_outer_rows());
            self.mirrors.extend(ids.iter().map(|id| copy_object(*id)));
        }
    }
}

impl Shard {
    /// Sets [`Mirrors::has_moved`], and logs the changes for the [`Content::Interim`] of the first round.
    pub(crate) fn mark_moved(&mut self, game: &Game) {
        self.mirrors.has_moved = true;
        if self.mirrors.round_count == 0 {
            self.table.indexes.positions.take_changes(list_visible_row_tags(game));
        }
    }

    /// Appends the changes since the last round to `sets`, for a shard that leaves this server after `epoch`.
    pub(crate) fn send_last_changes(
        &mut self,
        game: &Game,
        epoch: Epoch,
        sets: &mut Vec<BorderSet>,
    ) {
        let (mirrors, map) = self.open_main_map();
        if mirrors.start_last_round(map) {
            self.send_round(game, epoch, 0, sets);
        }
        for continent in Vec::from_iter(self.mirrors.cells.keys().copied()) {
            if let Some((cell, map)) = self.open_cell(continent)
                && cell.mirrors.start_last_round(map)
            {
                cell.send_round((game, epoch), map, 0, sets);
            }
        }
    }

    /// Calls [`Mirrors::send_round`] for the main map.
    pub(super) fn send_round(
        &mut self,
        game: &Game,
        epoch: Epoch,
        max_copy_count: usize,
        sets: &mut Vec<BorderSet>,
    ) {
        let changes = self.table.indexes.positions.take_changes(list_visible_row_tags(game));
        let (mirrors, map) = self.open_main_map();
        mirrors.send_round((game, epoch), map, changes, max_copy_count, sets);
    }
}

impl Mirrors {
    /// Starts a round with the same neighbors. Returns false, and does nothing, if it would be the first.
    fn start_last_round(&mut self, map: LocalMap) -> bool {
        if self.round_count > 0 {
            self.drop_outdated_departures(map);
            self.round_count += 1;
        }
        self.round_count > 0
    }

    /// Appends the packets of the current round to `sets`. `own_changes` are those of `map` since the last
    /// round, if they are known. It starts no full set after it has copied `max_copy_count` objects into others.
    pub(super) fn send_round(
        &mut self,
        (game, epoch): (&Game, Epoch),
        map: LocalMap,
        own_changes: Option<Vec<PositionChange>>,
        max_copy_count: usize,
        sets: &mut Vec<BorderSet>,
    ) {
        self.report_unseen_arrivals(map, sets);
        let (table, mirrors) = (map.table, self);
        let mut send = |to, content| sets.push(map.build_packet(to, content));
        for (to, missed) in std::mem::take(&mut mirrors.missed) {
            send(to, Content::Request { missed });
        }
        mirrors.list_probed_neighbors().for_each(|to| send(to, Content::Probe));
        if own_changes.is_none() {
            mirrors.subscribers.values_mut().for_each(|subscriber| subscriber.version = None);
        }
        let changes = mirrors.add_departures(own_changes.unwrap_or_default());
        let copy_object = |id| match mirrors.departures.get(&id) {
            Some(departure) => departure.mirror.clone(),
            None => Mirror::new(game, table.get_object(id).expect("it has a position")),
        };
        let (new_version, mut copy_count) = ((epoch, mirrors.round_count), 0);
        let is_heartbeat_due = mirrors.round_count.is_multiple_of(HEARTBEAT_ROUNDS);
        for (&to, subscriber) in &mut mirrors.subscribers {
            let base = subscriber.version;
            let mut delta = subscriber.build_delta(changes.iter().copied());
            delta.add_mirrors(table, copy_object);
            if base.is_none() {
                if !delta.operations.is_empty() {
                    send(to, Content::Interim { version: new_version, delta });
                }
                if copy_count >= max_copy_count {
                    continue;
                }
                (subscriber.object_count, subscriber.full_version) = (0, new_version);
                let departed = mirrors.reported_departures.iter().copied();
                let objects = map.list_positions().chain(departed);
                delta = subscriber.build_delta(objects.map(describe_addition));
                delta.add_mirrors(table, copy_object);
                copy_count += delta.mirrors.len();
            }
            let version = base.filter(|_| delta.operations.is_empty()).unwrap_or(new_version);
            subscriber.version = Some(version);
            let keeps_copies = mirrors.has_moved;
            let is_empty = subscriber.object_count == 0 && !keeps_copies;
            if version == new_version || is_heartbeat_due && !is_empty {
                send(to, Content::Update { base, version, is_empty, keeps_copies, delta });
            }
        }
        if mirrors.subscribers.values().any(|subscriber| subscriber.version.is_none()) {
            mirrors.backlog_end_round = mirrors.round_count + BACKLOG_ROUNDS;
            mirrors.subscribers.keys().for_each(|&to| send(to, Content::Backlog));
        }
    }
}

fn list_visible_row_tags(game: &Game) -> impl Iterator<Item = u32> {
    game.visible_tags.iter().map(|type_tag| tag::FIRST_COMPONENT + type_tag)
}

pub(super) fn describe_addition((id, position): (ObjectId, Position)) -> PositionChange {
    PositionChange { id, before: None, after: Some(position), has_new_rows: false }
}
