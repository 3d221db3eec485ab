//! A whole world in one thread, for unit tests of game logic.

mod sessions;
mod splits;
mod subscriptions;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use serde_json::Value as Json;
use worldcut_protocol::archive::Summary;
use worldcut_protocol::audit::Totals;
use worldcut_protocol::codec;
use worldcut_protocol::defect::Defects;
use worldcut_protocol::envelope::{list_messages, peek_shard};
use worldcut_protocol::ids::{Currency, ItemId, NodeId, ObjectId, Role, ShardId};
pub use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::Envelope;
use worldcut_protocol::settings::TICK_PERIOD;
use worldcut_protocol::topology::WorldMap;

pub use self::sessions::{ActionId, ActionState};
use crate::api::{
    Component, Context, Game, Message, ObjectKey, Pocket, Result, SpaceOptions, Zone,
};
use crate::world::{Dispatcher, Executor, Mirrors, Shard, TickProgress};

/// A game that has not settled after this many messages is taken to loop.
const MAX_DELIVERY_COUNT: usize = 1_000_000;

/// The Unix time at which a world is created.
const START_TIME: Duration = Duration::from_secs(1_893_456_000);

/// Runs a game on the engine's real handlers, directory, sessions and undo log, with no network or
/// disk. Nothing happens until the test asks for it, and messages arrive in a seeded random order,
/// because a cluster keeps none either.
///
/// Methods that name an object first deliver messages until it is no longer migrating.
pub struct TestWorld {
    pub(crate) game: Game,
    pub(crate) shards: Vec<Shard>,
    pub(crate) executor: Executor,
    pub(crate) in_flight: Vec<Vec<u8>>,
    /// The shards' summaries and the messages in flight at the last cut.
    pub(crate) snapshot: (Vec<Summary>, Vec<Vec<u8>>),
    clients: BTreeMap<ObjectId, sessions::Client>,
    last_feed_attempt: u64,
    last_input_number: u64,
}

impl TestWorld {
    /// Creates a world of 4 by 4 zones, each on its own server, with no parameters.
    pub fn new(register: impl FnOnce(&mut Game)) -> Self {
        Self::with_options(register, Json::Null, WorldMap::new(16, 1), 0)
    }

    /// Creates a world, runs the game's world creation, and takes the first snapshot.
    pub fn with_options(
        register: impl FnOnce(&mut Game),
        parameters: Json,
        map: WorldMap,
        seed: u64,
    ) -> Self {
        let mut game = Game::new(parameters);
        register(&mut game);
        let create_executor = |seed| {
            let mut executor =
                Executor::new(NodeId::new(Role::Server, 0), map, seed, Defects::default());
            executor.process.unix_time = START_TIME;
            executor
        };
        let (mut shards, mut in_flight) = (Vec::new(), Vec::new());
        for id in map.list_shards() {
            let executor = create_executor(seed.rotate_left(16) ^ u64::from(id.0));
            let (shard, tail) = Shard::create(id, &game, executor);
            shards.push(shard);
            in_flight.extend(tail.in_flight.iter().map(|message| message.to_vec()));
        }
        let mut executor = create_executor(!seed);
        executor.owners = map.list_shards().map(|shard| map.get_initial_server(shard)).collect();
        (executor.generation, executor.epoch) = (1, 1);
        let (snapshot, clients, last_feed_attempt, last_input_number) = Default::default();
        let mut world = Self {
            game,
            shards,
            executor,
            in_flight,
            snapshot,
            clients,
            last_feed_attempt,
            last_input_number,
        };
        world.take_snapshot();
        world
    }

    /// Runs `system` on the zone of `shard`. What it sends stays in flight.
    pub fn run_system<T>(&mut self, shard: ShardId, system: impl FnOnce(&mut Zone) -> T) -> T {
        let (game, executor) = (&self.game, &mut self.executor);
        executor.server = executor.owners[shard.to_index()];
        let value = system(
            &mut Dispatcher { game, shard: &mut self.shards[shard.to_index()], executor }
                .get_zone(),
        );
        executor.publishing_shards.clear();
        let shard = &mut self.shards[shard.to_index()];
        Dispatcher { game, shard, executor }.send_topic_messages();
        executor.outbox.drain_batches(|_, batch| {
            self.in_flight.extend(list_messages(batch).map(<[u8]>::to_vec));
        });
        for set in executor.border_sets.drain(..) {
            self.shards[set.to.to_index()].mirrors.accept_set(set);
        }
        self.route_events();
        value
    }

    /// Creates an object in `shard`, and runs `initialize` on it.
    ///
    /// # Panics
    /// If `initialize` fails.
    pub fn create_object(
        &mut self,
        shard: ShardId,
        kind: &'static str,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> ObjectId {
        self.run_system(shard, |zone| zone.create_object(kind, initialize)).expect("`initialize`")
    }

    /// Creates a space, and runs `initialize` on it. See [`Context::create_space`].
    ///
    /// # Panics
    /// If `options` are invalid, or `initialize` fails.
    pub fn create_space(
        &mut self,
        kind: &'static str,
        options: SpaceOptions,
        initialize: impl FnOnce(&mut Context) -> Result<()>,
    ) -> ObjectId {
        let creator = ObjectId::from_zone(ShardId(0));
        self.run_handler(creator, |cx| cx.create_space(kind, options, initialize))
            .expect("`create_space`")
    }

    /// Returns the space of `object`, which must exist, after all messages have been delivered.
    pub fn get_space(&mut self, object: ObjectId) -> Option<ObjectId> {
        self.deliver_all_messages();
        self.run_handler(object, |context| Ok(context.get_space())).expect("the object exists")
    }

    /// Returns the members of `space`, which must exist, after all messages have been delivered.
    pub fn list_members(&mut self, space: ObjectId) -> Vec<ObjectId> {
        self.deliver_all_messages();
        self.run_handler(space, |context| Ok(context.list_members().collect()))
            .expect("the space exists")
    }

    /// Returns the shards that have a cell of `continent`, after all messages have been delivered.
    pub fn list_cell_shards(&mut self, continent: ObjectId) -> Vec<ShardId> {
        self.deliver_all_messages();
        let has_cell = |shard: &&Shard| shard.table.indexes.spaces.get_cell(continent).is_some();
        self.shards.iter().filter(has_cell).map(|shard| shard.id).collect()
    }

    /// Runs `handler` atomically on `object`, to read or to prepare it.
    pub fn run_handler<T>(
        &mut self,
        object: ObjectId,
        handler: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        let shard = self.find_shard(object).unwrap_or_default();
        self.run_system(shard, |zone| zone.run_handler(object, handler))
    }

    /// Returns the balance of the main pocket of `object`, which must exist.
    pub fn get_balance(&mut self, object: ObjectId, currency: Currency) -> u64 {
        self.run_handler(object, |context| Ok(context.get_balance(Pocket::Main, currency)))
            .expect("the object exists")
    }

    /// Returns the items in the main pocket of `object`, which must exist.
    pub fn list_items(&mut self, object: ObjectId) -> Vec<ItemId> {
        self.run_handler(object, |context| Ok(context.list_items(Pocket::Main).collect()))
            .expect("the object exists")
    }

    /// Returns the component `C` of `object` at `key`.
    pub fn get_component<C: Component>(&mut self, object: ObjectId, key: C::Key) -> Result<C> {
        self.run_handler(object, |context| context.get(key))
    }

    /// Returns the shard that holds `object`, or `None` if it does not exist. In a split zone that
    /// can be a secondary.
    pub fn find_shard(&mut self, object: ObjectId) -> Option<ShardId> {
        for _ in 0..MAX_DELIVERY_COUNT {
            let mut shards = self.shards.iter();
            let found = shards.find(|shard| shard.table.find_object(object).is_some());
            if let Some(shard) = found {
                return Some(shard.id);
            }
            self.deliver_message().then_some(())?;
        }
        panic!("object {object} has not arrived after {MAX_DELIVERY_COUNT} messages");
    }

    /// Returns the object of `kind` with `key`, after all messages have been delivered.
    pub fn find_keyed_object(&mut self, kind: &'static str, key: &str) -> Option<ObjectId> {
        self.deliver_all_messages();
        let key = ObjectKey::new(kind, key);
        self.shards[key.compute_home(self.shards.len()).to_index()].find_keyed_object(key.to_row())
    }

    /// Returns the value of the game's counter or gauge with `name`.
    ///
    /// # Panics
    /// If there is none.
    pub fn get_metric(&self, name: &str) -> f64 {
        let mut metrics = self.game.list_metrics(&self.executor, self.shards.iter()).into_iter();
        metrics.find(|metric| metric.name == name).expect("the metric is registered").value
    }

    /// Advances the wall clock without a tick, as downtime does. The clock starts at 2030-01-01
    /// 00:00 UTC, gains 50 ms in each tick, and is not affected by a rollback.
    pub fn advance_time(&mut self, duration: Duration) {
        self.executor.process.unix_time += duration;
    }

    /// Delivers one of the messages in flight, or runs a job if there is none. Returns whether it has
    /// done either.
    pub fn deliver_message(&mut self) -> bool {
        if self.in_flight.is_empty() {
            return self.run_job();
        }
        let index = self.executor.process.random.random_range(0..self.in_flight.len());
        let message = self.in_flight.swap_remove(index);
        self.run_system(peek_shard(&message), |zone| zone.dispatcher.apply_message(&message));
        for (shard, object) in std::mem::take(&mut self.executor.late_arrivals) {
            self.run_system(shard, |zone| zone.dispatcher.catch_up_late_arrival(object));
        }
        true
    }

    /// Runs one unfinished job, and returns whether there was one. Its reply stays in flight.
    pub fn run_job(&mut self) -> bool {
        let job = self.shards.iter_mut().find_map(|shard| {
            let shard_id = shard.id;
            let (key, row) = shard.list_jobs(&self.executor.quarantined).next()?;
            Some((shard_id, key, self.game.run_job(row)))
        });
        let Some((shard, key, result)) = job else { return false };
        self.run_system(shard, |zone| zone.dispatcher.finish_job(key, result));
        true
    }

    /// Replaces a resource as `resource set` does, or resets it for `None`. That runs some ticks, and
    /// takes some snapshots.
    pub fn replace_resource(&mut self, name: &str, value: Option<Json>) -> Result<()> {
        let operator = ObjectId::from_zone(ShardId(0));
        self.connect_client(operator, Principal::Operator);
        let action = serde_json::json!({"kind": "replace_resource", "name": name, "value": value});
        let id = self.submit_action(operator, action);
        loop {
            self.run_ticks(1);
            self.take_snapshot();
            if let ActionState::Durable(result) = self.get_action_state(id) {
                return result.map(drop);
            }
        }
    }

    /// Delivers messages until none is in flight, and runs all jobs.
    pub fn deliver_all_messages(&mut self) {
        let has_settled = (0..MAX_DELIVERY_COUNT).any(|_| !self.deliver_message());
        assert!(has_settled, "messages are still in flight after {MAX_DELIVERY_COUNT}");
    }

    /// Runs one tick's timers, tick handlers and systems in every zone, and delivers no message.
    pub fn run_tick(&mut self) {
        self.executor.tick += 1;
        self.advance_time(TICK_PERIOD);
        for shard in self.executor.map.list_shards() {
            let mut progress = TickProgress::default();
            self.run_system(shard, |zone| while !zone.dispatcher.run_tick_step(&mut progress) {});
        }
        self.settle_splits();
    }

    /// Runs `tick_count` ticks, and delivers all messages after each.
    pub fn run_ticks(&mut self, tick_count: u64) {
        for _ in 0..tick_count {
            self.run_tick();
            self.deliver_all_messages();
        }
    }

    /// Quarantines the handlers and the continuation of `M` on all objects, or releases them, as
    /// `handler quarantine` and `handler release` do.
    pub fn set_quarantine<M: Message>(&mut self, is_quarantined: bool) {
        let handler = HandlerId { object: HandlerId::ALL_OBJECTS_BY_OPERATOR, tag: M::TAG };
        self.executor.quarantined.retain(|other| other.tag != M::TAG);
        self.executor.quarantined.extend(is_quarantined.then_some(handler));
    }

    /// Cuts the world as it is, messages in flight included, and completes the snapshot at once.
    ///
    /// # Panics
    /// If the objects and assets in the snapshot differ from the ledger.
    pub fn take_snapshot(&mut self) {
        let (mut held, mut expected) = (Totals::default(), Totals::default());
        for shard in &mut self.shards {
            shard.table.rotate_journal();
            held.add_totals(&shard.count_holdings().expect("only the engine writes asset rows"));
            shard.merge_ledger_changes();
            expected.add_totals(&shard.summary.ledger.net);
        }
        for message in &self.in_flight {
            codec::decode::<Envelope>(message)
                .and_then(|envelope| envelope.visit_holdings(&mut |found| held.add_holding(found)))
                .expect("only the engine writes envelopes");
        }
        assert_eq!(held, expected, "the snapshot must match the ledger");
        let summaries = self.shards.iter().map(|shard| shard.summary.clone());
        self.snapshot = (summaries.collect(), self.in_flight.clone());
        self.executor.set_complete(self.executor.epoch);
        self.executor.epoch += 1;
    }

    /// Returns to the last snapshot, as the loss of a server does. Clients attach again.
    pub fn roll_back(&mut self) {
        for (shard, summary) in self.shards.iter_mut().zip(&self.snapshot.0) {
            shard.table.undo_journals(std::iter::empty());
            shard.set_summary(summary.clone());
            shard.reset_tick_stamps(|_| false);
            shard.mirrors = Mirrors::default();
            self.executor.tick = summary.tick;
        }
        self.in_flight.clone_from(&self.snapshot.1);
        self.executor.generation += 1;
        self.executor.epoch += 1;
        self.restore_mirrors();
        self.attach_all_clients();
    }

    /// Exchanges mirrors until each shard has its own again, as servers do before they run game code.
    fn restore_mirrors(&mut self) {
        let shards = self.shards.iter_mut();
        let mut waiting =
            Vec::from_iter(shards.filter_map(|it| it.await_mirrors().then_some(it.id)));
        while !waiting.is_empty() {
            waiting.retain(|&shard| {
                self.run_system(shard, |zone| {
                    zone.dispatcher.continue_mirror_wait();
                    zone.dispatcher.shard.mirrors.is_awaited()
                })
            });
        }
    }
}
