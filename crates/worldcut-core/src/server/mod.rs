//! The server: runs the tick loop over its shards, cuts them, and writes its part of each snapshot.
//!
//! It keeps nothing on disk. One thread runs the state machine in short steps; everything whose
//! cost grows with the world (encoding, loading, freeing) is a job.

mod actor_limits;
mod admission;
mod base_encoder;
mod batch_list;
mod channel;
mod cold_check;
mod cold_loading;
mod cold_read;
mod counter;
mod cut;
mod decoding;
mod delivery;
mod evicted_rows;
mod fair_queue;
mod game_jobs;
mod grants;
mod inbox;
mod loading;
mod meter;
mod part;
mod phase;
mod recovery;
mod requests;
mod retained_copies;
mod rewrite;
mod rewrite_progress;
mod row_eviction;
mod scheduler;
mod spare_copies;
mod standby;
mod status;
mod step;
mod tick_queue;
mod ticks;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use worldcut_protocol::defect::Defect;
use worldcut_protocol::follower::Follower;
use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::{JobClass, Node, NodeConfig, Time};
use worldcut_protocol::origin::OriginReader;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::bans::BanRevision;
use worldcut_protocol::protocol::control::{Directive, Preload};
use worldcut_protocol::protocol::telemetry::HandlerUsage;
use worldcut_protocol::quarantine::{HandlerId, HandlerTracker};
use worldcut_protocol::split::FencedOrder;

use self::admission::Admission;
use self::channel::Channels;
use self::cold_loading::{ColdLoaders, ResidencyMeter};
use self::cut::{Cuts, OwnedShard};
use self::grants::Grants;
use self::inbox::Inbox;
use self::loading::Loader;
use self::meter::Meter;
use self::requests::RequestQueue;
use self::retained_copies::RetainedCopy;
use self::rewrite::Rewrite;
use self::scheduler::Scheduler;
use self::status::Reporter;
pub use self::step::Clock;
use self::tick_queue::TickQueue;
use self::ticks::{MAX_LATE_TICKS, Ticker};
use self::upload::Uploader;
use crate::api::Game;
use crate::world::{Dispatcher, Executor};

type Effects = worldcut_protocol::node::Effects<Event>;

/// The result of one of a server's jobs.
pub struct Event(JobResult);

enum JobResult {
    Decoded {
        loader_id: u64,
        step: decoding::DecodedStep,
    },
    Loaded(loading::Loaded),
    /// `run_id` tells the results of an abandoned [`Run`] from those of the current one.
    PartEncoded {
        run_id: u64,
        part: part::EncodedPart,
    },
    BaseEncoded(rewrite::EncodedRows),
    Game(game_jobs::JobId, crate::api::Result<crate::api::JobOutput>),
    Freed,
}

/// The state machine of a server.
pub struct Server {
    config: NodeConfig,
    game: Arc<Game>,
    /// The newest directive, and the leader that sent it.
    directive: Option<(NodeId, Directive)>,
    /// The last [`Directive::enforced_bans`] that had a value.
    enforced_bans: Option<BanRevision>,
    follower: Follower,
    placement: Option<Arc<Placement>>,
    /// Sorted by id. Every message looks one up.
    shards: IndexMap<ShardId, OwnedShard, FixedState>,
    loaders: BTreeMap<ShardId, Loader>,
    retained_copies: BTreeMap<ShardId, RetainedCopy>,
    residency_meter: ResidencyMeter,
    stream_delay: Duration,
    executor: Executor,
    run: Run,
    game_jobs: game_jobs::GameJobs,
    meter: Meter,
    reporter: Reporter,
    tick_phase: phase::TickPhase,
    clock: Clock,
    coarse_clock: Option<Clock>,
    wall_clock: Box<dyn Fn(Time) -> Duration + Send>,
    transport_delay: Duration,
    has_freed_much: bool,
    fatal_handler: Option<HandlerId>,
    origin_reader: Option<OriginReader>,
    retirement_hook: Option<Box<dyn FnOnce() + Send>>,
    /// A placement has named this server as a standby that its patch no longer needs.
    is_retiring: bool,
    /// The last id given to a run, a loader, a fetch or a rewrite.
    last_id: u64,
}

/// Everything that a rollback, or the loss of membership, discards.
#[derive(Default)]
struct Run {
    id: u64,
    /// The placement lists this incarnation of the server.
    is_member: bool,
    /// The leader has allowed handlers to run.
    is_running: bool,
    /// See [`Placement::is_paused`].
    is_paused: bool,
    /// See [`Placement::is_standby`].
    is_standby: bool,
    channels: Channels,
    inbox: Inbox,
    requests: RequestQueue,
    tick_queue: TickQueue,
    scheduler: Scheduler,
    admission: Admission,
    cuts: Cuts,
    cold: ColdLoaders,
    evictor: row_eviction::Evictor,
    uploader: Uploader,
    rewrite: Rewrite,
    grants: Grants,
    ticker: Ticker,
    /// The leader's last advice, and when it expires.
    preload: Option<(Preload, Time)>,
    /// The generation's base, until a later snapshot is complete. See [`spare_copies`].
    spare_epoch: Option<Epoch>,
    /// See [`worldcut_protocol::protocol::control::ServerStatus::has_new_build`].
    has_new_build: bool,
    fault: Option<String>,
}

impl Server {
    pub fn new(config: NodeConfig, game: Arc<Game>) -> Self {
        row_eviction::check_limit(&config.settings.server, &game);
        let NodeConfig { id, incarnation, defects, .. } = config;
        let mut executor = Executor::new(id, config.topology.map, incarnation, defects);
        executor.process.failure_timeout = config.settings.failure.get_timeout();
        Self {
            executor,
            config,
            game,
            directive: None,
            enforced_bans: None,
            follower: Follower::default(),
            placement: None,
            shards: IndexMap::default(),
            loaders: BTreeMap::new(),
            retained_copies: BTreeMap::new(),
            residency_meter: ResidencyMeter::default(),
            stream_delay: Duration::ZERO,
            run: Run::default(),
            game_jobs: Default::default(),
            meter: Meter::default(),
            reporter: Reporter::default(),
            tick_phase: Default::default(),
            clock: Arc::new(|| Duration::ZERO),
            coarse_clock: None,
            wall_clock: Box::new(|now| now),
            transport_delay: Duration::ZERO,
            has_freed_much: false,
            fatal_handler: None,
            origin_reader: None,
            retirement_hook: None,
            is_retiring: false,
            last_id: incarnation >> 1,
        }
    }

    /// Sets the clock that times handlers. Without one, they all count as equally cheap.
    pub fn set_clock(&mut self, clock: Clock) {
        self.executor.process.clock = clock.clone();
        self.clock = clock;
    }

    /// Sets a clock that is faster to read, and may advance only every few milliseconds. It shows
    /// which of several tick handlers that are timed together was slow.
    pub fn set_coarse_clock(&mut self, clock: Clock) {
        self.coarse_clock = Some(clock);
    }

    /// Sets the clock that handlers read. Each poll passes its time, and gets the Unix time.
    pub fn set_wall_clock(&mut self, clock: impl Fn(Time) -> Duration + Send + 'static) {
        self.wall_clock = Box::new(clock);
    }

    /// Returns the tracker through which a watchdog sees the running handler.
    pub fn get_handler_tracker(&self) -> Arc<HandlerTracker> {
        self.executor.process.tracker.clone()
    }

    /// Returns whether a job has freed a large value, such as a shard, since the last call.
    pub fn take_large_free(&mut self) -> bool {
        std::mem::take(&mut self.has_freed_much)
    }

    /// Asks the managers to quarantine `handler`, which ended this server's previous process.
    pub fn report_fatal_handler(&mut self, handler: HandlerId) {
        self.fatal_handler = Some(handler);
    }

    /// Makes world creation read each shard with `reader`, instead of running the game's genesis.
    pub fn set_origin_reader(&mut self, reader: OriginReader) {
        self.origin_reader = Some(reader);
    }

    /// Returns whether the leader is in a history that the placement does not know. That history may
    /// use the same generation, so the server then exchanges no batches. It still ticks.
    fn is_superseded(&self) -> bool {
        self.follower.is_superseded(self.placement.as_deref())
    }

    /// Returns the placement if this server is a member of it.
    fn get_placement(&self) -> Option<Arc<Placement>> {
        self.placement.clone().filter(|_| self.run.is_member)
    }

    /// Returns an id that an earlier incarnation is unlikely to have used.
    fn generate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn handle_directive(
        &mut self,
        now: Time,
        leader: NodeId,
        directive: Directive,
        effects: &mut Effects,
    ) {
        let known = (self.follower.term, self.follower.history);
        let timeout = self.config.settings.failure.get_timeout();
        let has_timed_out = now > self.reporter.last_directive + timeout;
        if !self.follower.accept_directive(&directive, self.placement.as_deref(), has_timed_out) {
            return;
        }
        if known.0 != self.follower.term {
            // The new leader learns of its predecessor's cuts from the epoch in the next status.
            self.make_due_cuts(Time::MAX, effects);
        }
        if known != (self.follower.term, self.follower.history) {
            self.reporter.request_status();
        }
        self.directive = Some((leader, directive));
        self.enforced_bans = directive.enforced_bans.or(self.enforced_bans);
        self.reporter.record_directive(now);
        self.tick_phase.record_directive(now, &directive);
        self.release_spare_copies(directive.complete, effects);
        self.follow_directive(effects);
    }

    fn handle_split_order(&mut self, FencedOrder { generation, order }: &FencedOrder) {
        if self.may_run_handlers()
            && *generation == self.executor.generation
            && self.executor.owns_shard(order.zone)
            && let Some(owned) = self.shards.get_mut(&order.zone)
        {
            let (game, executor) = (&*self.game, &mut self.executor);
            Dispatcher { game, shard: &mut owned.shard, executor }.apply_split_order(order);
        }
    }

    fn may_run_handlers(&self) -> bool {
        self.run.is_running && !self.run.is_paused
    }

    /// A gateway's request can start the generation before its directive does.
    fn start_running(&mut self) {
        self.adopt_idle_tick();
        self.run.is_running = true;
    }

    /// Must precede the generation's first handler and its first cut, which a peer's batch can cause.
    fn adopt_idle_tick(&mut self) {
        if self.run.is_running {
            return;
        }
        let base = self.get_placement().map(|placement| placement.base);
        if let Some((_, directive)) = self.directive.filter(|it| Some(it.1.complete) == base) {
            self.skip_idle_ticks(directive.idle_tick);
        }
    }

    /// Acts on the newest directive, once the placement that it names is here.
    fn follow_directive(&mut self, effects: &mut Effects) {
        let (Some((_, directive)), Some(placement)) = (self.directive, self.get_placement()) else {
            return;
        };
        if (directive.history, directive.generation) != (placement.get_id().0, placement.generation)
            || directive.placement_version > placement.version
        {
            return;
        }
        if directive.is_running {
            self.start_running();
        }
        // A late server runs its next ticks back to back. If it first adopted the highest tick, it
        // would overtake the others, they would adopt its tick, and world time would run fast.
        self.executor.tick = self.executor.tick.max(directive.tick.saturating_sub(MAX_LATE_TICKS));
        self.run.channels.min_interval = Duration::from_millis(directive.min_interval_ms.into());
        self.run.cuts.counter.min_interval = self.run.channels.min_interval;
        self.request_rewrite(directive.rewrite_id);
        self.follow_cuts(&directive, effects);
        self.run.cuts.acknowledge_batches(directive.sealed);
        self.forget_before(directive.complete, effects);
    }
}

impl Node for Server {
    type Event = Event;

    fn handle_message(&mut self, now: Time, from: NodeId, message: Message, effects: &mut Effects) {
        match message {
            Message::Directive(directive) => self.handle_directive(now, from, directive, effects),
            Message::Placement(placement) => self.handle_placement(placement, effects),
            Message::BatchTotal(_) | Message::Marker(_) | Message::Traffic(_)
                if self.is_superseded() => {}
            Message::BatchTotal(total) => self.handle_batch_total(total),
            Message::Marker(marker) => self.handle_marker(&marker),
            Message::Preload(preload) => self.handle_preload(now, preload, effects),
            Message::ChainVerdict(verdict) => self.handle_chain_verdict(now, &verdict),
            Message::SplitOrder(order) => self.handle_split_order(&order),
            Message::Traffic(traffic) => self.handle_traffic(from, traffic, effects),
            Message::SessionRequests(requests) => self.handle_requests(from, requests, effects),
            Message::Written(written) if written.generation == self.executor.generation => {
                self.run.uploader.handle_written(now, from, &written);
                self.run.rewrite.handle_written(now, from, &written);
            }
            Message::BulkGrant(grant) => self.run.grants.handle_grant(now, from, grant),
            Message::RewrittenShards(notice) => self.handle_rewritten_shards(&notice),
            Message::Probe(probe) => probe.forward(effects),
            Message::RetainedRows(rows) => self.handle_retained_rows(now, from, rows, effects),
            Message::ReleaseCopies(copies) => {
                self.release_retained_copies(effects, |shard, it| copies.contains(&(shard, it)));
            }
            Message::Fetched(reply) => self.handle_fetched(now, from, reply),
            _ => {}
        }
    }

    fn handle_event(&mut self, now: Time, Event(result): Event, effects: &mut Effects) {
        match result {
            JobResult::Decoded { loader_id, step } => self.handle_decoded(loader_id, step),
            JobResult::Loaded(loaded) => self.handle_loaded(now, loaded, effects),
            JobResult::PartEncoded { run_id, part } if run_id == self.run.id => {
                self.handle_encoded_part(part, effects);
            }
            JobResult::BaseEncoded(rows) => self.run.rewrite.handle_encoded_rows(rows),
            JobResult::Game(id, result) => self.handle_game_job(id, result),
            JobResult::Freed => self.has_freed_much = true,
            JobResult::PartEncoded { .. } => {}
        }
    }

    fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        self.loaders.values_mut().for_each(|loader| loader.handle_refusal(now, peer));
        self.run.cold.handle_refusal(now, peer);
        self.run.rewrite.get_read().into_iter().for_each(|it| it.fetch.handle_refusal(now, peer));
    }

    fn set_transport_delay(&mut self, delay: Duration) {
        self.transport_delay = delay;
    }

    fn list_game_metrics(&self) -> Vec<worldcut_protocol::protocol::telemetry::GameMetric> {
        let shards = self.shards.iter().filter(|(id, _)| self.runs_shard(**id));
        self.game.list_metrics(&self.executor, shards.map(|(_, owned)| &owned.shard))
    }

    fn list_handler_usage(&self) -> Vec<HandlerUsage> {
        self.executor.process.handler_meter.list_usage(&self.game)
    }

    fn poll(&mut self, now: Time, effects: &mut Effects) -> Time {
        let mut deadline = Time::MAX;
        self.executor.process.unix_time = (self.wall_clock)(now);
        if let Some(placement) = self.get_placement() {
            self.expire_preload(now, &placement, effects);
            deadline = self.poll_loaders(now, &placement, effects);
            deadline = deadline.min(self.make_due_cuts(now, effects));
            // Every server waits for the last one's counts and part, so no game code precedes them.
            if !self.has_round_work() {
                self.run_world(now);
            }
            self.poll_game_jobs(now, effects);
            self.reporter.update_leader_contact(now, self.config.settings.failure.get_timeout());
            self.flush_outputs(effects);
            deadline = deadline.min(self.poll_eviction(now));
            deadline = deadline.min(self.poll_cold_loaders(now, &placement, effects));
            self.resume_waiting_work();
            deadline = deadline.min(self.get_work_deadline(now));
            let sealed = match self.config.defects.contains(Defect::AcknowledgeByOwnSeal) {
                true => self.run.cuts.counter.get_sealed(),
                false => self.run.cuts.sealed_everywhere,
            };
            self.run.channels.is_transport_congested = self.is_transport_congested();
            deadline = deadline.min(self.run.channels.poll(now, sealed, &mut effects.sends));
            let counts = self.run.cuts.counter.take_new_counts(now);
            effects.batch_counts.extend(counts.map(|counts| (placement.generation, counts)));
            self.start_encoding(effects);
            deadline = deadline.min(self.poll_uploads(now, &placement, effects));
            deadline = deadline.min(self.poll_rewrite(now, &placement, effects));
            self.report_delays(now, &placement, effects);
        } else if let Some(placement) = self.get_standby_placement() {
            deadline = self.poll_loaders(now, &placement, effects);
        }
        self.retire_if_unused();
        if self.is_superseded() {
            effects.sends.retain(|(_, message)| !matches!(message, Message::Traffic(_)));
        }
        deadline.min(self.report_status(now, effects))
    }
}

/// Frees `value`, off the tick thread if it holds `byte_count` bytes and that would be slow.
fn free_value(value: impl Send + 'static, byte_count: usize, effects: &mut Effects) {
    if byte_count > 1 << 20 {
        effects.spawn(JobClass::Background, move || {
            drop(value);
            Event(JobResult::Freed)
        });
    }
}
