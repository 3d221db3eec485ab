//! The ticks in which a space's systems run, and in which they see a member.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::rows::{Body, Envelope, RowKey};

use super::*;
use crate::api::{Position, SpaceOptions};

const POSITION: Position = Position { x: 1.0, y: 1.0 };

/// The ticks in which a system or a tick handler has seen an object.
#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct Visits(Vec<u64>);

fn record_visit(cx: &mut Context) -> Result<()> {
    let Visits(mut ticks) = cx.find(())?.unwrap_or_default();
    ticks.push(cx.get_tick());
    cx.set((), Visits(ticks));
    Ok(())
}

fn list_visits(world: &mut TestWorld, object: ObjectId) -> Vec<u64> {
    world.get_component::<Visits>(object, ()).unwrap_or_default().0
}

fn register(game: &mut Game) {
    game.add_component::<Visits>();
    game.add_tick_handler("room", record_visit);
    game.add_space_system("room", "visit", |space| {
        for (member, _) in Vec::from_iter(space.list_positions()) {
            space.run_handler(member, record_visit).unwrap();
        }
    });
}

/// Returns a room in `shard` with `cell_count` cells, or none for 0, and its member.
fn create_room(world: &mut TestWorld, shard: u16, cell_count: usize) -> [ObjectId; 2] {
    let options = SpaceOptions::new(400.0, 400.0).with_shard(ShardId(shard));
    let options = if cell_count > 0 { options.with_cells(cell_count, 2) } else { options };
    let room = world.create_space("room", options, |_| Ok(()));
    let member = world.run_handler(room, |cx| cx.create_member("cat", POSITION, |_| Ok(())));
    world.deliver_all_messages();
    [room, member.unwrap()]
}

fn set_ticking(world: &mut TestWorld, object: ObjectId, is_ticking: bool) {
    let handler = |cx: &mut Context| {
        cx.set_ticking(is_ticking);
        Ok(())
    };
    world.run_handler(object, handler).unwrap();
}

fn install_patch(world: &mut TestWorld, executable_hash: u64, register: fn(&mut Game)) {
    world.game = Game::new(Json::Null);
    register(&mut world.game);
    world.game.set_build(executable_hash);
    world.shards.iter_mut().for_each(|shard| assert!(shard.record_build(&world.game)));
}

#[test]
fn the_systems_that_a_patch_adds_run_in_each_occupied_space_that_is_not_paused() {
    for (cell_count, is_from_earlier_engine) in [(0, false), (0, true), (4, false), (4, true)] {
        let mut world = TestWorld::new(|_| {});
        let [running, paused] = [(); 2].map(|()| create_room(&mut world, 1, cell_count));
        set_ticking(&mut world, paused[0], false);
        if is_from_earlier_engine {
            world.shards[1].table.write_row(running[0], RowKey::TICKING, None);
            install_patch(&mut world, 1, |_| {});
        }
        world.run_ticks(2);
        install_patch(&mut world, 2, register);
        world.run_ticks(2);
        assert_eq!(running.map(|id| list_visits(&mut world, id)), [[3, 4]; 2], "{cell_count}");
        assert_eq!(paused.map(|id| list_visits(&mut world, id).len()), [0; 2], "{cell_count}");
    }
}

#[test]
#[should_panic(expected = "the space has stayed paused")]
fn known_issue_a_system_that_the_upgrade_of_the_engine_adds_runs_in_an_idle_space() {
    let mut world = TestWorld::new(|_| {});
    let [room, member] = create_room(&mut world, 1, 0);
    // The earlier engine stored both an idle and a paused space like this.
    world.shards[1].table.write_row(room, RowKey::TICKING, None);
    install_patch(&mut world, 1, register);
    world.run_ticks(2);
    assert_eq!(list_visits(&mut world, member), [1, 2], "the space has stayed paused");
}

#[test]
fn a_continent_pauses_all_its_cells_in_whatever_order_they_hear_of_it() {
    for seed in 0..10 {
        let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed);
        let [continent, _] = create_room(&mut world, 1, 1);
        [false, true, false].into_iter().for_each(|it| set_ticking(&mut world, continent, it));
        let members = [10.0, 20.0, 30.0, 40.0].map(|x| {
            let create =
                |cx: &mut Context| cx.create_member("cat", Position { x, y: x }, |_| Ok(()));
            world.run_handler(continent, create).unwrap()
        });
        world.deliver_all_messages();
        world.run_ticks(200);
        assert!(world.list_cell_shards(continent).len() > 1, "no cell was created in the pause");
        assert_eq!(members.map(|id| list_visits(&mut world, id).len()), [0; 4]);
        [true, false, true].into_iter().for_each(|it| set_ticking(&mut world, continent, it));
        world.deliver_all_messages();
        world.run_ticks(2);
        assert_eq!(members.map(|id| list_visits(&mut world, id)), [[201, 202]; 4]);
    }
}

/// Runs the tasks of the next tick of `shard`, except that of `deferred`, and `interleave` after each.
fn run_shard_tick(
    world: &mut TestWorld,
    shard: ShardId,
    deferred: Option<ObjectId>,
    mut interleave: impl FnMut(&mut TestWorld),
) {
    let mut progress = TickProgress::default();
    while let Some(task) = world.run_system(shard, |it| it.dispatcher.take_tick_task(&mut progress))
    {
        match deferred.filter(|id| task.get_object() == Some(*id)) {
            Some(id) => world.shards[shard.to_index()].record_deferred_tick(id),
            None => world.run_system(shard, |zone| zone.dispatcher.run_tick_task(task)),
        }
        interleave(world);
    }
}

fn move_member(world: &mut TestWorld, member: ObjectId, room: ObjectId) {
    world.run_handler(room, |cx| cx.add_member(member, POSITION)).unwrap();
    world.deliver_all_messages();
}

#[test]
fn a_member_that_changes_spaces_within_a_tick_of_one_shard_has_that_tick_once() {
    let mut world = TestWorld::new(register);
    world.game.add_tick_handler("dog", record_visit);
    let [[first, cat], [second, _]] = [(); 2].map(|()| create_room(&mut world, 0, 0));
    let dog = world.create_object(ShardId(0), "dog", |_| Ok(()));
    set_ticking(&mut world, dog, true);
    let kennel = world.create_space(
        "kennel",
        SpaceOptions::new(9.0, 9.0).with_shard(ShardId(0)),
        |_| Ok(()),
    );
    let mut has_moved = false;
    for _ in 0..3 {
        run_shard_tick(&mut world, ShardId(0), None, |world| {
            if list_visits(world, first) == [1, 2] && !std::mem::replace(&mut has_moved, true) {
                move_member(world, cat, second);
                move_member(world, dog, kennel);
            }
        });
    }
    assert_eq!([cat, dog].map(|id| list_visits(&mut world, id)), [[1, 2, 3]; 2]);
}

#[test]
fn a_space_that_makes_up_for_ticks_omits_those_that_a_member_has_had_elsewhere() {
    for cell_count in [0, 1] {
        let mut world = TestWorld::new(register);
        let [_, runner] = create_room(&mut world, 0, 0);
        let [late_room, resident] = create_room(&mut world, 1, cell_count);
        let cell = world.shards[1].table.indexes.spaces.get_cell(late_room).map(|it| it.object);
        for tick in 1..=6 {
            let deferred = cell.or(Some(late_room)).filter(|_| tick < 6);
            run_shard_tick(&mut world, ShardId(0), None, |_| {});
            run_shard_tick(&mut world, ShardId(1), deferred, |_| {});
            if tick == 3 {
                move_member(&mut world, runner, late_room);
            }
        }
        assert_eq!(
            [runner, resident].map(|id| list_visits(&mut world, id)),
            [[1, 2, 3, 4, 5, 6]; 2]
        );
    }
}

#[test]
fn a_system_that_runs_a_handler_on_its_own_space_cancels_none_of_its_missed_ticks() {
    let mut world = TestWorld::new(register);
    world.game.add_space_system("room", "inspect", |space| {
        space.run_handler(space.get_id(), |_| Ok(())).unwrap();
    });
    let [room, cat] = create_room(&mut world, 0, 0);
    for tick in 1..=5 {
        run_shard_tick(&mut world, ShardId(0), (tick < 5).then_some(room), |_| {});
    }
    assert_eq!([room, cat].map(|id| list_visits(&mut world, id)), [[1, 2, 3, 4, 5]; 2]);
}

#[test]
fn an_empty_space_does_not_tick_whatever_the_game_requests() {
    let mut world = TestWorld::new(register);
    let room = world.create_space("room", SpaceOptions::new(9.0, 9.0), |cx| {
        cx.set_ticking(true);
        Ok(())
    });
    world.run_ticks(2);
    [false, true].into_iter().for_each(|it| set_ticking(&mut world, room, it));
    world.run_ticks(2);
    let dog = world.create_object(ShardId(0), "dog", |_| Ok(()));
    move_member(&mut world, dog, room);
    world.run_ticks(2);
    assert_eq!(list_visits(&mut world, room), [5, 6]);
}

#[test]
fn a_space_that_arrives_after_its_member_repeats_none_of_that_members_ticks() {
    let mut world = TestWorld::new(register);
    let [_, runner] = create_room(&mut world, 0, 0);
    world.run_ticks(1);
    let options = SpaceOptions::new(9.0, 9.0).with_shard(ShardId(1));
    let room = world.run_system(ShardId(0), |zone| {
        let create = |cx: &mut Context| {
            cx.create_space("room", options, |cx| cx.add_member(runner, POSITION))
        };
        zone.run_handler(ObjectId::from_zone(ShardId(0)), create).unwrap()
    });
    (0..3).for_each(|_| world.run_tick());
    let is_migration = |message: &Vec<u8>| {
        let envelope: Envelope = codec::decode(message).unwrap();
        envelope.to == room && matches!(envelope.body, Body::Migration { .. })
    };
    let index = world.in_flight.iter().position(is_migration).unwrap();
    let migration = world.in_flight.remove(index);
    // The reply to the admission is forwarded until the room arrives.
    (0..100).for_each(|_| _ = world.deliver_message());
    assert!(world.shards[1].table.find_object(runner).is_some());
    (0..3).for_each(|_| world.run_tick());
    world.in_flight.push(migration);
    world.deliver_all_messages();
    world.run_ticks(2);
    assert_eq!(list_visits(&mut world, runner), Vec::from_iter(1..=9));
}

#[test]
fn an_object_that_migrates_within_the_first_tick_after_a_rollback_skips_no_tick() {
    let mut world = TestWorld::new(register);
    world.game.add_tick_handler("dog", record_visit);
    let dog = world.create_object(ShardId(1), "dog", |_| Ok(()));
    set_ticking(&mut world, dog, true);
    world.game.add_handler("dog", |cx, Leave| {
        cx.migrate_to(ShardId(2))?;
        cx.reply(())
    });
    world.run_ticks(2);
    world.take_snapshot();
    world.run_ticks(3);
    world.roll_back();
    world.run_handler(dog, |cx| Ok(cx.start_timer(1, Leave))).unwrap();
    world.run_ticks(3);
    assert_eq!(list_visits(&mut world, dog), [1, 2, 3, 4, 5]);
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct Leave;
