//! Views of a crowd whose searches exceed the budget of one round.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::*;
use crate::api::Position;

const GROUP_COUNT: usize = 60;
const GROUP_SIZE: usize = 45;
const PLAYERS_PER_GROUP: usize = 5;
const CENTER: Position = Position { x: 50.0, y: 50.0 };
/// Every player has a search within this many rounds.
const CYCLE_ROUNDS: usize = 7;

thread_local! {
    static POLICY_CALL_COUNT: Cell<usize> = const { Cell::new(0) };
}

#[derive(PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, visible, crate = crate::api)]
struct Group(usize);

fn join_group(context: &mut Context, group: usize) -> Result<()> {
    context.set((), Group(group));
    context.set_position(CENTER)
}

/// Returns a world in which each player sees only its own group, and the members of each group.
fn create_crowd() -> (TestWorld, Vec<Vec<ObjectId>>) {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Group>();
        game.enable_views(30.0);
        game.set_view_policy(|observer, other| {
            POLICY_CALL_COUNT.set(POLICY_CALL_COUNT.get() + 1);
            (observer.find::<Group>(()) == other.get_visible(())).then_some(0)
        });
    });
    world.run_ticks(6);
    let groups = Vec::from_iter((0..GROUP_COUNT).map(|group| {
        let create_member =
            |_| world.create_object(ShardId(0), "member", |cx| join_group(cx, group));
        let members = Vec::from_iter((0..GROUP_SIZE).map(create_member));
        members[..PLAYERS_PER_GROUP]
            .iter()
            .for_each(|id| world.connect_client(*id, Principal::Player));
        members
    }));
    (world, groups)
}

/// Runs rounds, and checks that none calls the policy for more than a fifth of the 810,000 pairs.
fn run_rounds(world: &mut TestWorld, round_count: usize) {
    for _ in 0..round_count {
        world.run_ticks(2);
        let call_count = POLICY_CALL_COUNT.take();
        assert!(call_count < 160_000, "a round has called the policy {call_count} times");
    }
}

/// Returns the x coordinate of each object in the last frame of `player`.
fn take_view(world: &mut TestWorld, player: ObjectId) -> BTreeMap<ObjectId, f32> {
    #[derive(Deserialize)]
    struct Entry {
        id: ObjectId,
        x: f32,
    }
    let objects =
        world.take_updates(player).pop().expect("the player has a frame")["objects"].take();
    Vec::<Entry>::deserialize(objects)
        .unwrap()
        .into_iter()
        .map(|entry| (entry.id, entry.x))
        .collect()
}

fn check_all_views(world: &mut TestWorld, groups: &[Vec<ObjectId>]) {
    for members in groups {
        for player in &members[..PLAYERS_PER_GROUP] {
            assert!(
                take_view(world, *player).keys().eq(BTreeSet::from_iter(members)),
                "player {player}"
            );
        }
    }
}

#[test]
fn the_players_of_a_crowd_take_turns_and_only_entering_objects_wait_for_one() {
    let (mut world, mut groups) = create_crowd();
    run_rounds(&mut world, CYCLE_ROUNDS);
    check_all_views(&mut world, &groups);

    for members in &mut groups {
        let [hidden, destroyed, distant] = [(); 3].map(|()| members.pop().unwrap());
        world.run_handler(hidden, |cx| join_group(cx, GROUP_COUNT)).unwrap();
        world.run_handler(destroyed, |cx| cx.destroy_object()).unwrap();
        world.run_handler(distant, |cx| cx.set_position(Position { x: 90.0, ..CENTER })).unwrap();
    }
    run_rounds(&mut world, 1);
    check_all_views(&mut world, &groups);

    for (group, members) in groups.iter_mut().enumerate() {
        world
            .run_handler(members[9], |cx| cx.set_position(Position { x: 55.0, ..CENTER }))
            .unwrap();
        members.push(world.create_object(ShardId(0), "member", |cx| join_group(cx, group)));
    }
    let new_player = groups[GROUP_COUNT - 1][PLAYERS_PER_GROUP];
    world.connect_client(new_player, Principal::Player);
    run_rounds(&mut world, 1);
    assert_eq!(take_view(&mut world, new_player).len(), groups[0].len());
    assert!(groups.iter().all(|members| take_view(&mut world, members[0])[&members[9]] == 55.0));
    run_rounds(&mut world, CYCLE_ROUNDS - 1);
    check_all_views(&mut world, &groups);
}

#[test]
fn a_slow_policy_stays_far_below_the_watchdog_and_every_player_gets_its_turn() {
    // The second one is too slow even to check the objects that the players already see.
    for (call_us, timeout_ms) in [(15, 2_000), (100, 2_000), (15, 800)] {
        let (call_time, timeout) =
            (Duration::from_micros(call_us), Duration::from_millis(timeout_ms));
        let (mut world, mut groups) = create_crowd();
        run_rounds(&mut world, CYCLE_ROUNDS);
        check_all_views(&mut world, &groups);
        for (group, members) in groups.iter_mut().enumerate() {
            members.push(world.create_object(ShardId(0), "member", |cx| join_group(cx, group)));
        }
        let read_clock = move || call_time * POLICY_CALL_COUNT.get() as u32;
        world.run_system(ShardId(0), |zone| {
            let process = &mut zone.dispatcher.executor.process;
            (process.clock, process.failure_timeout) = (Arc::new(read_clock), timeout);
        });
        let search_time = call_time * (GROUP_COUNT * GROUP_SIZE) as u32;
        let searches_per_round =
            (timeout_ms as usize / 8 / search_time.as_millis() as usize).max(1);
        for _ in 0..GROUP_COUNT * PLAYERS_PER_GROUP / searches_per_round {
            world.run_ticks(2);
            let round_time = call_time * POLICY_CALL_COUNT.take() as u32;
            assert!(round_time < timeout * 3 / 8, "a round has taken {round_time:?}");
        }
        check_all_views(&mut world, &groups);
    }
}
