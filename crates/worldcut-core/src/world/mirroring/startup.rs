//! Fetches the mirrors of a shard that has been loaded or rolled back, before any game code runs there.
//!
//! Until then the server runs only rounds for that shard, which later makes up for its missed ticks.
//! Probes tell a neighbor that refreshes no views from one that is paused or still loading.

use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::rows::RowKey;

use super::{
    BACKLOG_FACTOR, DEPARTURE_TICKS, Mirrors, PROMPT_ROUNDS, ROUND_COPY_COUNT, STARTUP_ROUNDS,
    get_wait_factor,
};
use crate::world::{Dispatcher, Shard, Value};

/// The ticks between two rounds of a shard that waits.
const ROUND_PERIOD_TICKS: Tick = 2;

/// The wait ends after this many ticks, even if no round has run. Rounds end it sooner, also if it
/// includes expected migrations and a backlogged neighbor.
const WAIT_TIMEOUT_TICKS: Tick =
    DEPARTURE_TICKS + (BACKLOG_FACTOR + 1) * STARTUP_ROUNDS * ROUND_PERIOD_TICKS;

/// A build that has not refreshed a shard's views this long after its load has no views.
const VIEW_TIMEOUT_TICKS: Tick = 200;

impl Mirrors {
    /// Returns whether no game code may run in the shard.
    #[inline]
    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Returns whether each neighbor's first set has arrived, or is overdue.
    fn has_first_sets(&self) -> bool {
        self.is_complete || self.list_unknown_neighbors().next().is_none()
    }

    /// Returns whether the shard has waited long enough for the first set of `neighbor`.
    pub(super) fn is_overdue(&self, neighbor: ShardId) -> bool {
        let reply_round = self.probe_reply_rounds.get(&neighbor);
        let has_had_time = reply_round.is_some_and(|it| self.round_count > it + PROMPT_ROUNDS);
        let factor = match self.is_awaited && !has_had_time {
            true => BACKLOG_FACTOR,
            false => get_wait_factor(&self.backlogs, neighbor),
        };
        self.round_count > STARTUP_ROUNDS * factor
    }

    /// Lists the neighbors whose first set is late, and whose server has not been heard from.
    pub(super) fn list_probed_neighbors(&self) -> impl Iterator<Item = ShardId> {
        let is_late = self.is_awaited && self.round_count > PROMPT_ROUNDS;
        let unknown = is_late.then(|| self.list_unknown_neighbors()).into_iter().flatten();
        unknown.filter(|it| {
            !self.backlogs.contains_key(it) && !self.probe_reply_rounds.contains_key(it)
        })
    }

    /// Returns the number of copies after which a round starts no further full set.
    pub(super) fn get_copy_budget(&self) -> usize {
        // The neighbors may be waiting too, and this shard has no tick to run.
        if self.is_awaited { 8 * ROUND_COPY_COUNT } else { ROUND_COPY_COUNT }
    }
}

impl Shard {
    /// Starts the wait of a shard that is at a snapshot, if it had mirrors. Returns whether it has.
    pub(crate) fn await_mirrors(&mut self) -> bool {
        self.mirrors.is_awaited = self.read_view_radius().is_some()
            || !self.is_unsplit_zone()
            || self.table.indexes.spaces.has_cells();
        self.mirrors.is_awaited
    }

    /// Returns whether [`Dispatcher::continue_mirror_wait`] would do anything in `server_tick`.
    pub(crate) fn can_continue_mirror_wait(&self, server_tick: Tick) -> bool {
        self.can_end_mirror_wait()
            || match self.mirrors.startup_round_tick {
                None => !self.mirrors.awaits_migrations(),
                Some(tick) => server_tick >= tick + ROUND_PERIOD_TICKS,
            }
    }

    /// Stores the `radius` of a round that the game has asked for. A new process needs it before
    /// any system has run.
    pub(in crate::world) fn record_view_radius(&mut self, radius: f32) {
        if self.mirrors.view_radius.replace(radius) != Some(radius)
            && self.read_view_radius() != Some(radius)
        {
            let row = Value::encode(&radius, &mut Vec::new());
            self.table.write_row(ObjectId::from_zone(self.id), RowKey::VIEW_RADIUS, Some(row));
        }
    }

    pub(super) fn read_view_radius(&self) -> Option<f32> {
        let row = self.table.get_row(ObjectId::from_zone(self.id), RowKey::VIEW_RADIUS)?;
        Some(codec::decode(row).expect("only the engine writes the view radius"))
    }

    fn can_end_mirror_wait(&self) -> bool {
        self.mirrors.tick_count >= WAIT_TIMEOUT_TICKS || self.has_all_mirrors()
    }

    fn has_all_mirrors(&self) -> bool {
        let mut cells = self.table.indexes.spaces.list_cells();
        self.mirrors.startup_round_tick.is_some()
            && self.mirrors.has_first_sets()
            && cells.all(|(continent, _)| {
                let mirrors = self.mirrors.cells.get(&continent).map(|cell| &cell.mirrors);
                mirrors.is_some_and(|it| it.round_count > 0 && it.has_first_sets())
            })
    }
}

impl Dispatcher<'_> {
    /// Ends the wait if the mirrors have arrived or it has timed out, or else runs a round on each of the shard's maps.
    pub(crate) fn continue_mirror_wait(&mut self) {
        if self.shard.can_end_mirror_wait() {
            self.shard.mirrors.is_awaited = false;
            return;
        }
        self.shard.mirrors.startup_round_tick = Some(self.executor.tick);
        self.shard.last_round_tick = self.executor.tick;
        match self.shard.read_view_radius() {
            Some(radius) => self.run_map_round(radius),
            // After a merge, a further round removes the former cells from the neighbors.
            None if self.shard.mirrors.round_count == 0 && self.shard.is_unsplit_zone() => {}
            None => self.run_split_round(),
        }
        self.run_continent_rounds();
    }

    /// Forgets the view radius of an earlier build, if this one refreshes no views. The rounds of a game
    /// without views then withdraw the sets that the wait has sent.
    pub(super) fn expire_view_radius(&mut self) {
        let Mirrors { tick_count, view_radius, .. } = self.shard.mirrors;
        if tick_count == VIEW_TIMEOUT_TICKS
            && view_radius.is_none()
            && self.shard.read_view_radius().is_some()
        {
            let zone = ObjectId::from_zone(self.shard.id);
            self.shard.table.write_row(zone, RowKey::VIEW_RADIUS, None);
        }
    }
}
