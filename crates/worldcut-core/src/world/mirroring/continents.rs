//! The mirrors between the cells of each continent.
//!
//! A cell has [`Mirrors`] of its own, whose packets name the continent, so no copy reaches another map.
//! Only the source of a round's changes differs from the main map: writes to members are not logged, so
//! a round compares those near a border with what the previous one has reported.

use std::collections::BTreeMap;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::ids::{Epoch, ObjectId, Tick};
use worldcut_protocol::topology::Position;

use super::regions::{is_in_regions, list_cell_neighbors};
use super::{BorderSet, LocalMap, Mirrors};
use crate::api::Game;
use crate::world::mirrors::{Mirror, MirrorStore};
use crate::world::positions::PositionChange;
use crate::world::{Dispatcher, Shard};

/// The mirrors of one shard's cell of a continent.
pub(super) struct CellMirrors {
    pub(super) mirrors: Mirrors,
    /// The members that the last round has reported to any neighbor.
    reported: IndexMap<ObjectId, (Position, Mirror), FixedState>,
    /// The server's tick at that round.
    last_round_tick: Tick,
}

impl CellMirrors {
    /// Appends the packets of the current round to `sets`. See [`Mirrors::send_round`].
    pub(super) fn send_round(
        &mut self,
        (game, epoch): (&Game, Epoch),
        map: LocalMap,
        max_copy_count: usize,
        sets: &mut Vec<BorderSet>,
    ) {
        let changes = self.compare_members(game, map);
        let changes = (self.mirrors.round_count > 1).then_some(changes);
        self.mirrors.send_round((game, epoch), map, changes, max_copy_count, sets);
    }

    /// Updates `reported`, and returns how it has changed.
    fn compare_members(&mut self, game: &Game, map: LocalMap) -> Vec<PositionChange> {
        let capacity = self.reported.len();
        let current = IndexMap::with_capacity_and_hasher(capacity, FixedState::default());
        let mut previous = std::mem::replace(&mut self.reported, current);
        let (subscribers, mut changes) = (&self.mirrors.subscribers, Vec::new());
        let is_visible = |at| subscribers.values().any(|it| is_in_regions(&it.regions, at));
        for (id, position) in map.list_positions().filter(|(_, position)| is_visible(*position)) {
            let object = map.table.get_object(id).expect("it has a position");
            let (before, unchanged) = previous.swap_remove(&id).unzip();
            let unchanged = unchanged.filter(|mirror| mirror.equals_object(game, object));
            let has_new_rows = unchanged.is_none();
            if has_new_rows || before != Some(position) {
                changes.push(PositionChange { id, before, after: Some(position), has_new_rows });
            }
            let mirror = unchanged.unwrap_or_else(|| Mirror::new(game, object));
            self.reported.insert(id, (position, mirror));
        }
        changes.extend(previous.into_iter().map(|(id, (position, _))| PositionChange {
            id,
            before: Some(position),
            after: None,
            has_new_rows: false,
        }));
        changes
    }
}

impl Shard {
    /// Returns the copies that this shard has of the members of `continent`.
    #[inline]
    pub(in crate::world) fn get_cell_mirrors(&self, continent: ObjectId) -> Option<&MirrorStore> {
        self.mirrors.cells.get(&continent).map(|cell| &cell.mirrors.store)
    }

    /// Returns whether this shard has every mirror that a member of `space` can see from `position`.
    pub(in crate::world) fn covers_member(&self, space: ObjectId, position: Position) -> bool {
        self.table.indexes.spaces.get_cell(space).is_none_or(|cell| {
            self.mirrors.cells.get(&space).is_some_and(|it| it.mirrors.is_complete)
                && cell.row.layout.covers_position(self.id, position)
        })
    }

    /// Returns the mirrors of this shard's cell of `continent`, if it has one, and that cell's members.
    pub(super) fn open_cell(
        &mut self,
        continent: ObjectId,
    ) -> Option<(&mut CellMirrors, LocalMap<'_>)> {
        self.table.indexes.spaces.get_cell(continent)?;
        let Mirrors { cells, tick_count, has_moved, is_awaited, .. } = &mut self.mirrors;
        let cell = cells.entry(continent).or_insert_with(|| CellMirrors {
            mirrors: Mirrors { has_moved: *has_moved, ..Mirrors::default() },
            reported: IndexMap::default(),
            last_round_tick: 0,
        });
        (cell.mirrors.tick_count, cell.mirrors.is_awaited) = (*tick_count, *is_awaited);
        Some((cell, LocalMap { shard: self.id, table: &self.table, continent: Some(continent) }))
    }
}

impl Dispatcher<'_> {
    /// Runs a round for each cell of a continent in this shard, in every second tick.
    pub(in crate::world) fn refresh_continent_mirrors(&mut self) {
        let shard = &mut *self.shard;
        let spaces = &shard.table.indexes.spaces;
        shard.mirrors.cells.retain(|continent, _| spaces.get_cell(*continent).is_some());
        if shard.is_period_due(2, 0) && !shard.mirrors.awaits_migrations() {
            self.run_continent_rounds();
        }
    }

    pub(super) fn run_continent_rounds(&mut self) {
        let (shard, executor) = (&mut *self.shard, &mut *self.executor);
        let (is_catching_up, copy_budget) = (shard.is_catching_up, shard.mirrors.get_copy_budget());
        let spaces = &shard.table.indexes.spaces;
        let list_neighbors = |(id, cell)| (id, list_cell_neighbors(cell, shard.id));
        for (continent, neighbors) in BTreeMap::from_iter(spaces.list_cells().map(list_neighbors)) {
            let (cell, map) = shard.open_cell(continent).expect("the shard has this cell");
            // Mirrors expire by the number of rounds, so a catch-up must not run them faster.
            if !is_catching_up || executor.tick >= cell.last_round_tick + 2 {
                cell.last_round_tick = executor.tick;
                cell.mirrors.drop_outdated_departures(map);
                cell.mirrors.set_neighbors(neighbors);
                cell.mirrors.start_round();
                let sets = &mut executor.border_sets;
                cell.send_round((self.game, executor.epoch), map, copy_budget, sets);
            }
        }
    }
}
