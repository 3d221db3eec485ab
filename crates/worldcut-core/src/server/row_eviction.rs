//! Keeps a server's rows within `server.max_resident_bytes`.
//!
//! `world/residency/resident_set.rs` decides which objects may lose their cold rows. This module paces the passes
//! over all shards. `journal/decisions/row-eviction.md` has the design.

use std::time::Duration;

use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::settings::{ServerSettings, TICK_PERIOD};

use super::Server;
use super::loading::Loader;
use crate::api::Game;

/// One step visits this many objects, or evicts this many rows, which takes under a millisecond.
const STEP_COST: usize = 2_048;
/// A step removes this share of the limit beyond the excess, so that not every miss causes one.
const HEADROOM_DIVISOR: usize = 256;
/// The pause between two steps, which leaves the tick thread time for handlers and cuts.
const STEP_PAUSE: Duration = Duration::from_millis(1);
/// The pause between two passes, so that an object which every tick uses keeps its credits.
const PASS_PAUSE: Duration = TICK_PERIOD;
/// A full server streams cold rows again once it uses less than this share of the limit.
const STREAM_PERCENT: usize = 75;
/// A server that stays above its limit for this long reports that.
const EXCESS_DELAY: Duration = Duration::from_secs(10);
/// An excess of this size is worth returning to the operating system.
const LARGE_EXCESS_BYTES: usize = 64 << 20;
/// The objects that stay for the work that has missed them take at most the limit divided by this, or
/// [`MIN_AWAITED_BYTES`]. A system may never return to them.
const AWAITED_DIVISOR: usize = 8;
const MIN_AWAITED_BYTES: usize = 16 << 20;
/// How often evicted objects with a connection or a nearly due timer are requested.
const PREFETCH_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Evictor {
    /// The server has reached its limit, so it loads cold rows only on demand.
    pub is_full: bool,
    /// The shard that the current pass visits, and the number of its entries that remain.
    position: Option<(ShardId, usize)>,
    next_step_time: Time,
    next_prefetch_time: Time,
    /// Since when the server has been above its limit, and the largest excess in that time.
    excess: Option<(Time, usize)>,
}

impl Evictor {
    pub(super) fn exceeds_limit(&self, now: Time) -> bool {
        self.excess.is_some_and(|(start_time, _)| now > start_time + EXCESS_DELAY)
    }
}

/// Warns of a limit that has no effect.
pub(super) fn check_limit(settings: &ServerSettings, game: &Game) {
    if settings.max_resident_bytes != 0 && !(settings.load_lazily && game.allows_lazy_loading()) {
        tracing::warn!(
            "server.max_resident_bytes has no effect: it needs server.load_lazily, and a game \
             without systems or one that calls allow_lazy_loading"
        );
    }
}

impl Server {
    /// Returns `server.max_resident_bytes`, unless it is 0 or shards must have all of their rows.
    pub(super) fn get_resident_limit(&self) -> Option<usize> {
        let limit = self.config.settings.server.max_resident_bytes;
        (limit != 0 && self.may_load_lazily()).then_some(limit)
    }

    /// Returns the bytes that each shard may keep for the work that has missed them.
    pub(super) fn get_max_awaited_bytes(&self) -> usize {
        let limit = self.config.settings.server.max_resident_bytes;
        (limit / AWAITED_DIVISOR).max(MIN_AWAITED_BYTES) / self.shards.len().max(1)
    }

    /// Returns the size of the rows of the shards that this server runs or has preloaded.
    fn sum_resident_bytes(&self) -> usize {
        let owned = self.shards.values().map(|owned| owned.shard.table.get_byte_count());
        owned.chain(self.loaders.values().map(Loader::get_byte_count)).sum()
    }

    pub(super) fn is_above_limit(&self) -> bool {
        self.get_resident_limit().is_some_and(|limit| self.sum_resident_bytes() > limit)
    }

    /// Takes the next step of an eviction, if one is due, and returns the time of the next call.
    pub(super) fn poll_eviction(&mut self, now: Time) -> Time {
        let Some(limit) = self.get_resident_limit() else { return Time::MAX };
        for index in 0..self.shards.len() {
            // Each poll takes its own changes, so that neither a step nor a cut walks a long journal.
            self.shards[index].shard.record_cold_changes(self.executor.epoch);
            self.start_cold_loading(self.shards[index].shard.id);
        }
        if now >= self.run.evictor.next_prefetch_time {
            self.run.evictor.next_prefetch_time = now + PREFETCH_PERIOD;
            self.prefetch_evicted_objects();
        }
        let (byte_count, evictor) = (self.sum_resident_bytes(), &mut self.run.evictor);
        let is_full =
            byte_count > if evictor.is_full { limit / 100 * STREAM_PERCENT } else { limit };
        if std::mem::replace(&mut evictor.is_full, is_full) != is_full {
            self.reporter.request_status();
        }
        if byte_count <= limit {
            let excess = evictor.excess.take();
            self.has_freed_much |= excess.is_some_and(|(_, it)| it > LARGE_EXCESS_BYTES);
            return Time::MAX;
        }
        let (_, max_excess_bytes) = evictor.excess.get_or_insert((now, 0));
        *max_excess_bytes = (byte_count - limit).max(*max_excess_bytes);
        if now >= evictor.next_step_time {
            self.evict_objects(byte_count - limit + limit / HEADROOM_DIVISOR);
            let evictor = &mut self.run.evictor;
            evictor.next_step_time =
                now + if evictor.position.is_some() { STEP_PAUSE } else { PASS_PAUSE };
        }
        self.run.evictor.next_step_time
    }

    /// Continues the pass until it has freed `byte_count` bytes, has used the step, or has ended.
    fn evict_objects(&mut self, mut byte_count: usize) {
        let (mut cost, unix_time) = (0, self.executor.process.unix_time);
        let mut position = self.run.evictor.position.or_else(|| self.find_next_position(None));
        while let Some((id, mut entry_count)) =
            position.filter(|_| byte_count > 0 && cost < STEP_COST)
        {
            match (self.find_saved_epoch(id), self.shards.get_mut(&id)) {
                (Some(saved_epoch), Some(owned)) => {
                    let shard = &mut owned.shard;
                    // A base keeps the rows of its cut, so their eviction would free no memory. An early
                    // base has a saved epoch only after it has released them.
                    let has_base = self.executor.complete != 0 && self.run.rewrite.has_base(id);
                    while entry_count > 0 && byte_count > 0 && cost < STEP_COST {
                        let old_bytes = shard.table.get_byte_count();
                        (entry_count, cost) = (entry_count - 1, cost + 1);
                        if has_base && shard.predates_scan(entry_count) {
                            continue;
                        }
                        let row_count =
                            shard.visit_resident_object(entry_count, saved_epoch, unix_time);
                        if row_count > 0 {
                            byte_count =
                                byte_count.saturating_sub(old_bytes - shard.table.get_byte_count());
                            cost += row_count;
                            self.residency_meter.eviction_count += 1;
                        }
                    }
                    self.start_cold_loading(id);
                }
                _ => entry_count = 0,
            }
            position = match entry_count {
                0 => self.find_next_position(Some(id)),
                _ => Some((id, entry_count)),
            };
        }
        self.run.evictor.position = position;
    }

    /// Returns the start of the pass over the first shard after `previous`.
    fn find_next_position(&self, previous: Option<ShardId>) -> Option<(ShardId, usize)> {
        let (id, owned) = self.shards.iter().find(|(id, _)| Some(**id) > previous)?;
        Some((*id, owned.shard.count_resident_entries()))
    }

    /// Returns the newest complete snapshot, if this server runs `shard` and has been at that snapshot.
    /// A new world has none, and runs no handler before it has one, so an uploaded base stands in for it.
    fn find_saved_epoch(&self, shard: ShardId) -> Option<Epoch> {
        let owned = self.shards.get(&shard).filter(|_| self.executor.owns_shard(shard))?;
        match self.executor.complete {
            0 => self.run.rewrite.find_uploaded_epoch(shard),
            complete => owned.get_tail(complete).map(|_| complete),
        }
    }
}
