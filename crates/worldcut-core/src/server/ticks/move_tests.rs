//! Compares what game code observes with and without drains, patches, rollbacks and lazy loads.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use worldcut_protocol::archive::Tail;
use worldcut_protocol::envelope::peek_shard;
use worldcut_protocol::ids::{NodeId, ObjectId, Role};
use worldcut_protocol::protocol::session::{Principal, RequestKind, SessionRequest};

use super::tests::start_server_with_map;
use super::*;
use crate::api::{Context, Game, Message, Position, SpaceOptions, WorldMap};
use crate::server::cut::OwnedShard;
use crate::server::{Effects, Run};

const SHARD_COUNT: u16 = 4;

/// The mirrors of the new world are complete by this tick. Moves happen from then on.
const FIRST_TICK: Tick = 10;
const LAST_TICK: Tick = 60;

/// The tick, the handler, its object, that object's number of neighbors, and whether it is online.
type Observation = (Tick, &'static str, ObjectId, usize, bool);
type Trace = Arc<Mutex<Vec<Observation>>>;

/// Has the tick in which it was sent.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, crate = crate::api)]
struct Inspect(Tick);

fn create_game(trace: &Trace) -> Game {
    let create_observer = |name| {
        let trace = trace.clone();
        move |cx: &mut Context, tick| {
            let neighbor_count = cx.find_nearby(20.0).count();
            trace.lock().unwrap().push((tick, name, cx.get_id(), neighbor_count, cx.is_online()));
            Ok(())
        }
    };
    let mut game = Game::new(Default::default());
    game.allow_lazy_loading();
    game.enable_views(30.0);
    let observe = create_observer("tick handler");
    game.add_tick_handler("guard", move |cx| observe(cx, cx.get_tick()));
    let observe = create_observer("request");
    game.add_handler("guard", move |cx, Inspect(tick)| {
        observe(cx, tick).and_then(|()| cx.reply(()))
    });
    let observe = create_observer("system");
    game.add_system(move |zone| {
        for player in Vec::from_iter(zone.list_players()) {
            let handler = |cx: &mut Context| {
                cx.send(player, Inspect(cx.get_tick()), &[])?;
                observe(cx, cx.get_tick())
            };
            zone.run_hot_handler(player, handler).unwrap();
        }
    });
    let observe = create_observer("space system");
    game.add_space_system("continent", "patrol", move |space| {
        for player in Vec::from_iter(space.list_players()) {
            let tick = space.get_tick();
            space.run_handler(player, |cx| observe(cx, tick)).unwrap();
        }
    });
    game
}

struct Cluster {
    server: Server,
    now: Time,
}

impl Cluster {
    /// Starts a world with a pair of connected guards at a border of zones, and one at a border of cells.
    fn start(trace: &Trace) -> Self {
        let mut server =
            start_server_with_map(create_game(trace), WorldMap::new(SHARD_COUNT.into(), 1));
        server.executor.owners = vec![server.config.id; SHARD_COUNT.into()];
        server.executor.generation = 1;
        server.set_clock(Arc::new(|| Duration::ZERO));
        let mut guards = Vec::new();
        let create_guards = |cx: &mut Context| {
            let positions = [94.0, 106.0].map(|x| Position { x, y: 20.0 });
            let start_ticking = |guard: &mut Context| {
                guard.set_ticking(true);
                Ok(())
            };
            for position in positions {
                let initialize =
                    |it: &mut Context| start_ticking(it).and(it.set_position(position));
                guards.push(cx.create_object_with("guard", initialize)?);
            }
            let options = SpaceOptions::new(200.0, 50.0).with_view_radius(30.0).with_cells(2, 9);
            cx.create_space("continent", options, |continent| {
                for position in positions {
                    guards.push(continent.create_member("guard", position, start_ticking)?);
                }
                Ok(())
            })
        };
        let (game, executor) = (&*server.game, &mut server.executor);
        let mut dispatcher = Dispatcher { game, shard: &mut server.shards[0].shard, executor };
        dispatcher.run_handler(ObjectId::from_zone(ShardId(0)), create_guards).unwrap();
        let mut cluster = Self { server, now: Time::ZERO };
        cluster.run_until(2);
        guards.into_iter().for_each(|guard| cluster.connect_client(guard));
        cluster.run_until(FIRST_TICK);
        cluster
    }

    fn connect_client(&mut self, actor: ObjectId) {
        let mut shards = self.server.shards.values_mut().map(|owned| &mut owned.shard);
        let shard = shards.find(|shard| shard.table.find_object(actor).is_some()).unwrap();
        let kind = RequestKind::Attach {
            session: "s".into(),
            ack_seq: 0,
            durable_epoch: Default::default(),
            resume: None,
            expired_resume: None,
            ancestors: Vec::new(),
            principal: Principal::Player,
            moved_from: None,
        };
        let request =
            SessionRequest { shard: shard.id, actor, connection: Default::default(), kind };
        Dispatcher { game: &self.server.game, shard, executor: &mut self.server.executor }
            .serve_session_request(NodeId::new(Role::Gateway, 0), &request);
    }

    fn run_polls(&mut self, poll_count: u32) {
        for _ in 0..poll_count {
            self.now += Duration::from_millis(2);
            self.server.run_world(self.now);
            self.server.flush_outputs(&mut Effects::default());
        }
    }

    fn run_until(&mut self, tick: Tick) {
        while self.server.executor.tick < tick {
            self.run_polls(1);
        }
    }

    /// Ends the epoch, and returns each shard's tail.
    fn cut_shards(&mut self) -> Vec<Tail> {
        self.server.advance_epoch(self.server.executor.epoch + 1, &mut Effects::default());
        let in_flight = self.server.run.inbox.share_messages();
        Vec::from_iter(self.server.shards.values().map(|OwnedShard { shard, .. }| {
            let mut tail = Tail { summary: shard.summary.clone(), ..Tail::default() };
            let messages = in_flight.list_messages().filter(|it| peek_shard(it) == shard.id);
            messages.for_each(|message| tail.in_flight.push_message(message));
            tail
        }))
    }

    /// Replaces the shard `id` by one that has only the rows of the last cut, and `tail`.
    fn reload_shard(&mut self, id: ShardId, tail: Tail) {
        let mut shard = Shard::new(id);
        shard.table = self.server.shards.shift_remove(&id).unwrap().shard.table;
        shard.table.undo_journals(std::iter::empty());
        shard.set_summary(tail.summary.clone());
        self.server.run.inbox.retain_shards(|other| other != id);
        let epoch = self.server.executor.epoch - 1;
        self.server.activate_shard(OwnedShard::new(shard, epoch, tail), epoch);
    }

    /// Moves the shard `id`, whose cold rows arrive `poll_count` polls later.
    fn drain_shard(&mut self, id: ShardId, poll_count: u32) {
        let tail = self.cut_shards().swap_remove(id.to_index());
        self.reload_shard(id, tail);
        self.server.shards[&id].shard.mark_nonresident(0, Default::default());
        self.run_polls(poll_count);
        let shard = &mut self.server.shards[&id].shard;
        let objects = Vec::from_iter(shard.residency.list_nonresident(ObjectId(0)));
        objects.into_iter().for_each(|object| shard.mark_kept(object));
        self.server.run.inbox.resume_messages(|_, _| true);
    }

    /// Starts a generation in a new process from a cut, which `poll_count` polls have followed.
    fn start_generation(&mut self, trace: &Trace, poll_count: u32) {
        let (tails, saved_length) = (self.cut_shards(), trace.lock().unwrap().len());
        self.run_polls(poll_count);
        trace.lock().unwrap().truncate(saved_length);
        self.server.run = Run { is_running: true, ..Run::default() };
        let executor = &mut self.server.executor;
        (executor.generation, executor.tick) = (executor.generation + 1, 0);
        executor.process.has_views = false;
        (0..).zip(tails).for_each(|(index, tail)| self.reload_shard(ShardId(index), tail));
    }
}

/// Returns the observations from [`FIRST_TICK`] to [`LAST_TICK`] in a run with `move_count` moves.
fn record_trace(seed: u64, move_count: usize) -> Vec<Observation> {
    let (trace, mut random) = (Trace::default(), Pcg64Mcg::seed_from_u64(seed));
    let mut cluster = Cluster::start(&trace);
    for _ in 0..move_count {
        cluster.run_polls(random.random_range(1..150));
        let shard = ShardId(random.random_range(0..SHARD_COUNT));
        let poll_count = if random.random() { random.random_range(0..200) } else { 0 };
        match random.random() {
            true => cluster.drain_shard(shard, poll_count),
            false => cluster.start_generation(&trace, poll_count),
        }
    }
    cluster.run_until(cluster.server.executor.tick.max(LAST_TICK) + 20);
    let mut observations = std::mem::take(&mut *trace.lock().unwrap());
    observations.retain(|(tick, ..)| (FIRST_TICK..=LAST_TICK).contains(tick));
    observations.sort_unstable();
    observations
}

#[test]
fn game_code_observes_the_same_with_and_without_moves() {
    let expected = record_trace(0, 0);
    let names = BTreeSet::from_iter(expected.iter().map(|it| it.1));
    assert_eq!(names.len(), 4, "{names:?}");
    assert!(expected.iter().all(|&(.., count, is_online)| count == 1 && is_online));
    for seed in 0..60 {
        let actual = record_trace(seed, 6);
        let difference = expected.iter().zip(&actual).find(|(left, right)| left != right);
        assert_eq!((difference, actual.len()), (None, expected.len()), "seed {seed}");
    }
}

/// Moves shard 0 and `neighbor` at one cut, and starts the latter `poll_count` polls later.
fn check_move_beside_silent_shard(neighbor: ShardId, poll_count: u32) {
    let trace = Trace::default();
    let mut cluster = Cluster::start(&trace);
    let tails = cluster.cut_shards();
    cluster.reload_shard(ShardId(0), tails[0].clone());
    let silent = cluster.server.shards.shift_remove(&neighbor).unwrap();
    trace.lock().unwrap().clear();
    cluster.run_polls(poll_count);
    cluster.server.shards.insert(neighbor, silent);
    cluster.reload_shard(neighbor, tails[neighbor.to_index()].clone());
    cluster.run_polls(200);
    assert!(cluster.server.shards.values().all(|owned| !owned.shard.mirrors.is_awaited()));
    let counts = BTreeSet::from_iter(trace.lock().unwrap().iter().map(|it| it.3));
    assert_eq!(counts, [1].into(), "a guard has missed its neighbor");
}

#[test]
fn a_moved_shard_waits_for_a_neighbor_that_is_silent_for_over_a_second() {
    (1..SHARD_COUNT).for_each(|neighbor| check_move_beside_silent_shard(ShardId(neighbor), 900));
}

#[test]
#[should_panic(expected = "a guard has missed its neighbor")]
fn known_issue_a_moved_shard_waits_for_a_neighbor_that_is_silent_for_six_seconds() {
    check_move_beside_silent_shard(ShardId(1), 3_000);
}

#[test]
fn a_moved_shard_waits_only_a_second_for_neighbors_that_refresh_no_views() {
    let mut game = Game::new(Default::default());
    game.add_system(|zone| {
        if zone.get_shard() == ShardId(0) {
            zone.refresh_views(30.0, 1);
        }
    });
    let mut server = start_server_with_map(game, WorldMap::new(SHARD_COUNT.into(), 1));
    server.executor.owners = vec![server.config.id; SHARD_COUNT.into()];
    server.set_clock(Arc::new(|| Duration::ZERO));
    let mut cluster = Cluster { server, now: Time::ZERO };
    cluster.run_until(FIRST_TICK);
    cluster.drain_shard(ShardId(0), 0);
    let is_awaited = [450, 150].map(|poll_count| {
        cluster.run_polls(poll_count);
        cluster.server.shards[&ShardId(0)].shard.mirrors.is_awaited()
    });
    assert_eq!(is_awaited, [true, false]);
}
