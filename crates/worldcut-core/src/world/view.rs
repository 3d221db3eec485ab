//! The frames that tell players what is near them; see [`worldcut_client::view`].
//!
//! A zone sends each player a keyframe, and then one difference in each round. Nothing here is
//! saved or migrates: a zone that lacks a player's [`Stream`] starts another. That covers a
//! reconnect, a migration, a shard move and a rollback, and a gateway that misses a frame asks for
//! the same.

mod records;
mod search;
mod stream;

use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::codec;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::protocol::session::EventKind;
use worldcut_protocol::topology::Position;
use xxhash_rust::xxh3::xxh3_64;

use self::records::Records;
use self::search::{Limits, Search};
use self::stream::{Attachment, Stream};
use super::dispatch::Dispatcher;
use super::grid::{BucketChanges, BucketSet};
use crate::api::MAX_VIEW_RADIUS;

/// Under a view policy, a round's searches take about this long at most, and so do its checks of the
/// other observers' objects. An eighth of the failure timeout also limits each, so both stay well within the watchdog's.
const MAX_POLICY_TIME: Duration = Duration::from_millis(250);

/// What a zone's players were sent in the last round.
#[derive(Default)]
pub(crate) struct Views {
    round_count: u64,
    limits: Limits,
    /// See [`Search::first_radius`].
    search_radius: f32,
    /// The last round used up its budget for searches.
    is_backlogged: bool,
    records: Records,
    /// Each stream, and the last round in which its player was an observer.
    streams: IndexMap<ObjectId, (Stream, u64), FixedState>,
}

impl Views {
    /// Makes the next frame of `player` a keyframe.
    pub(crate) fn reset_stream(&mut self, player: ObjectId) {
        self.streams.swap_remove(&player);
    }
}

impl Dispatcher<'_> {
    /// See [`crate::api::Zone::refresh_views`].
    pub(crate) fn refresh_views(&mut self, radius: f32, max_object_count: usize) {
        if !self.shard.admit_round(self.executor.tick) {
            return;
        }
        let limits = Limits { radius: radius.clamp(0.0, MAX_VIEW_RADIUS), max_object_count };
        self.shard.record_view_radius(limits.radius);
        self.refresh_mirrors(limits.radius);
        // If game code panics, the half-updated state is dropped, and every stream restarts.
        let mut views = std::mem::take(&mut self.shard.views);
        if self.shard.mirrors.is_complete && !self.shard.table.indexes.connections.is_empty() {
            let changes = self.shard.take_bucket_changes();
            self.update_streams(&mut views, limits, &changes);
            self.send_frames(&mut views);
            self.shard.views = views;
        }
    }

    /// Chooses and refreshes the objects of each observer near whom something has changed.
    ///
    /// Searches take quadratic time in a crowd, so a round has a budget for them. An observer whose
    /// search is deferred keeps the objects that it has and may still see, and goes first in a later round.
    /// If a slow policy leaves no time even for that, the observer gets no frame until its next search.
    fn update_streams(&self, views: &mut Views, limits: Limits, changes: &BucketChanges) {
        let (game, shard, executor) = (self.game, &*self.shard, &*self.executor);
        let has_new_limits = std::mem::replace(&mut views.limits, limits) != limits;
        views.round_count += 1;
        let round_id = (shard.id, executor.epoch, executor.tick, views.round_count);
        let mut search = Search::new(game, shard, executor.map, limits, views.search_radius);
        views.records.prefetch_records();
        let read_clock =
            || game.view_policy.as_ref().map_or(Duration::ZERO, |_| (executor.process.clock)());
        let policy_time = MAX_POLICY_TIME.min(executor.process.failure_timeout / 8);
        let (mut deadline, mut may_search) = (read_clock() + policy_time, true);
        for (player, center, attachment) in self.list_observers(views) {
            let now = read_clock();
            if may_search && (!search.has_budget() || now > deadline) {
                (deadline, may_search) = (now + policy_time, false);
            }
            let (stream, last_round) = views.streams.entry(player).or_default();
            let is_new = *last_round == 0 || stream.attachment != attachment;
            if !may_search && !is_new && (stream.is_suspended || now > deadline) {
                (stream.is_suspended, *last_round) = (true, views.round_count);
                continue;
            }
            if is_new || stream.is_suspended {
                if !may_search {
                    continue;
                }
                *stream = Stream::new(attachment, xxh3_64(&codec::encode(&round_id)) as u32);
            }
            *last_round = views.round_count;
            let is_current = stream.area.is_some_and(|area| !changes.changed.overlaps(area));
            let is_current = is_current && !has_new_limits;
            let old_own_handle = stream.own_handle;
            // A write to an owner-only component changes no bucket.
            if !is_current || !game.owner_only_tags.is_empty() {
                stream.own_handle = views.records.refresh_own_object(game, shard, player, center);
            }
            if is_current {
                continue;
            }
            let others = stream.handles.iter().filter(|handle| **handle != old_own_handle);
            let others = others.map(|handle| views.records.get_id(*handle));
            let space_id = attachment.2.map(|(space, _)| space);
            let space = space_id.and_then(|space| shard.read_space(space));
            if may_search {
                stream.area = search.choose_objects(player, center, space);
                stream.search_round = views.round_count;
            } else {
                search.choose_among(player, center, space, others);
                stream.area = None;
            }
            stream.handles.clear();
            stream.handles.extend((limits.max_object_count > 0).then_some(stream.own_handle));
            // A space does not track where its members' rows change.
            let edited = if space.is_some() { &BucketSet::ALL } else { &changes.edited };
            stream.handles.extend(search.list_chosen().map(|(id, position)| {
                views.records.refresh_visible_object(game, shard, (space_id, id), position, edited)
            }));
            stream.handles.sort_unstable();
        }
        (views.search_radius, views.is_backlogged) =
            (search.first_radius, !may_search || !search.has_budget());
        views.streams.retain(|_, (_, last_round)| *last_round == views.round_count);
    }

    /// Returns each player that gets frames, with its position and its connection. After a round that
    /// used up its budget, those without a stream come first, and then those with the oldest search.
    fn list_observers(&self, views: &Views) -> Vec<(ObjectId, Position, Attachment)> {
        let (shard, executor) = (&*self.shard, &*self.executor);
        let connections = shard.table.indexes.connections.iter();
        let mut observers = Vec::from_iter(connections.filter_map(|(&player, connection)| {
            let spaces = &shard.table.indexes.spaces;
            let space = spaces.get_space(player).and_then(|id| Some((id, spaces.get_map(id)?)));
            let center = match space {
                Some((_, map)) => map.get_point(player)?.position,
                None => shard.table.get_position(player)?,
            };
            // An outdated split can send a player to a shard whose frames would have a gap.
            let is_observer = connection.generation == executor.generation
                && match space {
                    Some((id, _)) => shard.covers_member(id, center),
                    None => shard.covers_object(executor.map, player, center),
                }
                && shard.request_residency(player);
            let space = space.map(|(id, map)| (id, map.dimensions.get_wrap_size()));
            is_observer.then_some((player, center, (connection.id, connection.generation, space)))
        }));
        if views.is_backlogged {
            observers.sort_by_cached_key(|(player, _, attachment)| {
                let (stream, _) = views.streams.get(player)?;
                (stream.attachment == *attachment).then_some(stream.search_round)
            });
        }
        observers
    }

    fn send_frames(&mut self, Views { records, streams, .. }: &mut Views) {
        let mut frame = Vec::new();
        for (&actor, (stream, _)) in streams.iter_mut().filter(|(_, (it, _))| !it.is_suspended) {
            frame.clear();
            let connection = &self.shard.table.indexes.connections[&actor];
            let object = (!self.game.inputs.is_empty()).then(|| self.shard.table.get_object(actor));
            let input_number = object.flatten().and_then(|it| connection.find_input_number(it));
            stream.encode_frame(self.game, self.executor, records, input_number, &mut frame);
            let (sequence, frame) = (stream.sequence, Bytes::copy_from_slice(&frame));
            let kind = EventKind::View { actor, sequence, frame };
            let event = connection.build_event(self.executor, self.shard.id, kind);
            self.executor.events.extend(event);
        }
        records.finish_round();
    }
}
