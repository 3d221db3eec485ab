//! What all the shards of one server share while handlers run.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::defect::Defects;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, ObjectId, ShardId, Tick};
use worldcut_protocol::lineage::Lineage;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::session::SessionEvent;
use worldcut_protocol::protocol::traffic::{Flow, Pressure};
use worldcut_protocol::quarantine::{HandlerId, HandlerTracker};
use worldcut_protocol::topology::WorldMap;

use super::destructions::Destructions;
use super::directory::Hints;
use super::handler_meter::HandlerMeter;
use super::outbox::Outbox;
use super::prefetch::{RandomSlots, prefetch_value};
use super::session::UnansweredChecks;
use super::staging::Staging;
use super::watched_task::WatchedTask;
use super::{BorderSet, Shard};
use crate::api::{CounterValues, Error, Game, Result};
use crate::server::Clock;

/// Counters since the start of the process.
#[derive(Clone, Copy, Default)]
pub(crate) struct Statistics {
    pub cross_server_message_count: u64,
    pub migration_count: u64,
    pub overloaded_count: u64,
}

/// The part of an [`Executor`] that survives a rollback. None of it is derived from world state in
/// a way that could make a result wrong: a stale hint only costs a forwarded message.
pub(crate) struct ProcessState {
    pub tracker: Arc<HandlerTracker>,
    pub handler_meter: HandlerMeter,
    pub defects: Defects,
    pub random: Pcg64Mcg,
    pub random_slots: RandomSlots,
    pub hints: Hints,
    pub statistics: Statistics,
    /// The game has called [`crate::api::Zone::refresh_views`].
    pub has_views: bool,
    /// The wall-clock time at the start of the current step.
    pub unix_time: Duration,
    pub game_counters: CounterValues,
    /// See [`crate::server::Server::set_clock`]. Only the budgets of unsaved work may read it.
    pub clock: Clock,
    /// `failure.timeout_ms`, of which the watchdog's timeout is a fraction.
    pub failure_timeout: Duration,
}

/// A rollback resets every field but `process`, `server` and `map`.
pub(crate) struct Executor {
    pub process: ProcessState,
    pub server: NodeId,
    pub map: WorldMap,
    /// The server of each shard in the current epoch.
    pub owners: Vec<NodeId>,
    /// The placement version from which `owners` comes.
    pub owners_version: u64,
    /// 0 during world creation.
    pub generation: Generation,
    pub epoch: Epoch,
    /// The newest complete snapshot.
    pub complete: Epoch,
    pub destructions: Destructions,
    pub unanswered_checks: UnansweredChecks,
    /// The last epoch with results or events in a budget that needs a snapshot soon.
    pub low_budget_epoch: Option<Epoch>,
    /// The tick up to which the shards run. Each has its own in its summary.
    pub tick: Tick,
    /// A system is running.
    pub is_in_tick_function: bool,
    /// The space whose system is running, and its [local object](crate::api::Space::get_local_object).
    pub system_space: Option<(ObjectId, ObjectId)>,
    /// The tick for which a tick handler is running, or else `Tick::MAX`.
    pub max_object_tick: Tick,
    pub lineage: Lineage,
    pub quarantined: BTreeSet<HandlerId>,
    /// The handler that [`Self::check_quarantine`] has last refused.
    pub refused_handler: Option<HandlerId>,
    /// A call of the game API has failed with a temporary error since a continuation has started.
    pub has_refused_call: Cell<bool>,
    pub watched_task: Option<WatchedTask>,
    pub pressure: Pressure,
    /// The servers that have lately reported an inbox above its limit.
    pub congested: BTreeMap<NodeId, Pressure>,
    /// The same for single flows, on any server.
    pub congested_flows: BTreeMap<Flow, Pressure>,
    /// The last known share of each server's time that handlers take, by the server's index.
    pub busy_percents: Vec<u8>,
    /// Until this tick, large replies that cannot be refused are going to a congested server.
    pub reply_backlog_end: Tick,
    /// The tick of the first large reply since a deferred message last had its turn.
    pub large_reply_tick: Option<Tick>,
    /// During a task of a tick, how many more messages it may send.
    pub send_allowance: Option<u32>,
    /// The last tick in which an index was built, and the number of rows that it has visited for that.
    pub index_build_usage: (Tick, usize),
    /// The last tick in which a shard had feeds, and the time that it has taken for their changes.
    pub feed_usage: (Tick, Duration),
    pub staging: Staging,
    pub scratch: Vec<u8>,
    pub request_buffer: Vec<u8>,
    /// Committed messages that the server has yet to send.
    pub outbox: Outbox,
    /// Committed events, and their gateways, that the server has yet to send.
    pub events: Vec<(NodeId, SessionEvent)>,
    /// The shards whose topics have messages that the server has yet to send.
    pub publishing_shards: Vec<ShardId>,
    /// Mirrors for adjacent zones that the server has yet to send.
    pub border_sets: Vec<BorderSet>,
    /// The objects that have arrived with a tick handler that is behind, and that the server has yet to queue.
    pub late_arrivals: Vec<(ShardId, ObjectId)>,
}

impl Executor {
    /// Creates an executor for a world in which `server` owns every shard.
    pub(crate) fn new(server: NodeId, map: WorldMap, seed: u64, defects: Defects) -> Self {
        let process = ProcessState {
            tracker: Arc::default(),
            handler_meter: HandlerMeter::default(),
            defects,
            random: Pcg64Mcg::seed_from_u64(seed),
            random_slots: RandomSlots::default(),
            hints: Hints::default(),
            statistics: Statistics::default(),
            has_views: false,
            unix_time: Duration::ZERO,
            game_counters: CounterValues::new(),
            clock: Arc::new(|| Duration::ZERO),
            failure_timeout: Duration::MAX,
        };
        Self {
            process,
            server,
            map,
            owners: vec![server; map.get_shard_count()],
            owners_version: 0,
            generation: 0,
            epoch: 0,
            complete: 0,
            destructions: Destructions::default(),
            unanswered_checks: UnansweredChecks::default(),
            low_budget_epoch: None,
            tick: 0,
            is_in_tick_function: false,
            system_space: None,
            max_object_tick: Tick::MAX,
            lineage: Lineage::default(),
            quarantined: BTreeSet::new(),
            refused_handler: None,
            has_refused_call: Cell::new(false),
            watched_task: None,
            pressure: Pressure::Normal,
            congested: BTreeMap::new(),
            congested_flows: BTreeMap::new(),
            busy_percents: Vec::new(),
            reply_backlog_end: 0,
            large_reply_tick: None,
            send_allowance: None,
            index_build_usage: (0, 0),
            feed_usage: (0, Duration::ZERO),
            staging: Staging::default(),
            scratch: Vec::new(),
            request_buffer: Vec::new(),
            outbox: Outbox::default(),
            events: Vec::new(),
            publishing_shards: Vec::new(),
            border_sets: Vec::new(),
            late_arrivals: Vec::new(),
        }
    }

    /// Returns to the base of `placement`. The caller then sets `owners` and `quarantined`.
    pub(crate) fn start_generation(&mut self, placement: &Placement) {
        let next = Self {
            generation: placement.generation,
            epoch: placement.first_epoch,
            complete: placement.base,
            lineage: placement.lineage.clone(),
            ..Self::new(self.server, self.map, 0, self.process.defects)
        };
        self.process = std::mem::replace(self, next).process;
        self.process.tracker.set_generation(placement.generation);
    }

    /// Starts the wait of the deferred messages. Later replies do not extend it.
    pub(crate) fn record_large_reply(&mut self) {
        self.large_reply_tick.get_or_insert(self.tick);
    }

    pub(crate) fn set_complete(&mut self, complete: Epoch) {
        self.complete = complete;
        self.destructions.remove_saved(complete);
    }

    /// Asks for a snapshot of this epoch if `used` is an eighth of `limit` or more, for a budget that
    /// only a snapshot frees.
    pub(crate) fn check_budget(&mut self, used: usize, limit: usize) {
        if Self::is_budget_low(used, limit) {
            self.low_budget_epoch = Some(self.epoch);
        }
    }

    pub(crate) fn is_budget_low(used: usize, limit: usize) -> bool {
        used >= limit / 8
    }

    /// Returns the tick for which a system runs in `shard`. A space's can make up for a missed one.
    #[inline]
    pub(crate) fn get_system_tick(&self, shard: &Shard) -> Tick {
        shard.summary.tick.min(self.max_object_tick)
    }

    pub(crate) fn owns_shard(&self, shard: ShardId) -> bool {
        self.owners.get(shard.to_index()) == Some(&self.server)
    }

    #[inline]
    pub(crate) fn check_quarantine(&mut self, handler: HandlerId) -> Result<()> {
        if handler.is_quarantined(&self.quarantined) {
            self.refused_handler = Some(handler);
            self.has_refused_call.set(true);
            return Err(Error::new(Error::QUARANTINED, format!("{handler} is quarantined")));
        }
        Ok(())
    }

    /// Returns the error `overloaded` for a call of the running handler.
    #[cold]
    pub(crate) fn refuse_call(&self, message: impl Into<Cow<'static, str>>) -> Error {
        self.has_refused_call.set(true);
        Error::new(Error::OVERLOADED, message)
    }

    /// Publishes that game code is about to run, unless it is quarantined.
    pub(crate) fn enter_handler(&mut self, handler: HandlerId) -> Result<()> {
        let object = self.watched_task.as_ref().and_then(|task| task.object);
        let tracked = HandlerId { object: object.unwrap_or(handler.object), ..handler };
        self.check_quarantine(tracked)?;
        if let Some(task) = &mut self.watched_task {
            task.owner.get_or_insert(tracked);
        }
        self.process.tracker.enter_handler(tracked, self.tick);
        self.process.handler_meter.record_run(handler);
        Ok(())
    }

    /// Publishes that the game code has ended, with `error` if it failed.
    pub(crate) fn leave_handler(&mut self, game: &Game, error: Option<&Error>) {
        match self.watched_task.as_ref().and_then(|task| task.owner) {
            Some(owner) => self.process.tracker.enter_handler(owner, self.tick),
            None => self.process.tracker.leave_handler(),
        }
        if let Some(error) = error {
            self.process.handler_meter.record_error(game, self.tick, error);
        }
    }

    /// Requests the tables in which each message looks up its destination.
    pub(crate) fn prefetch_routes(&self) {
        prefetch_value(&self.owners[..]);
        self.process.hints.prefetch_fingerprints();
        self.outbox.prefetch_batches();
    }

    /// Queues an encoded envelope for the owner of `shard`. The caller has counted it as sent.
    pub(crate) fn push_message(&mut self, shard: ShardId, message: &[u8]) {
        let owner = self.route_message(shard);
        self.outbox.push_message(owner, message);
    }

    /// Counts a message for `shard`, and returns the server to which it goes.
    #[inline]
    pub(super) fn route_message(&mut self, shard: ShardId) -> NodeId {
        let owner = self.owners[shard.to_index()];
        self.process.statistics.cross_server_message_count += u64::from(owner != self.server);
        owner
    }
}
