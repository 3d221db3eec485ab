//! An object that migrates between shards whose ticks are not simultaneous.

use serde::{Deserialize, Serialize};

use super::*;
use crate::api::{Error, Message, Position};
use crate::world::TickTask;

/// The ticks in which the tick handler, and two systems, have seen an object.
#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct Visits([Vec<u64>; 3]);

fn record_visit(context: &mut Context, index: usize) -> Result<()> {
    let mut visits: Visits = context.find(())?.unwrap_or_default();
    visits.0[index].push(context.get_tick());
    context.set((), visits);
    Ok(())
}

fn run_shard_tick(world: &mut TestWorld, shard: ShardId) {
    let mut progress = TickProgress::default();
    world.run_system(shard, |zone| while !zone.dispatcher.run_tick_step(&mut progress) {});
}

#[test]
fn no_tick_sees_a_migrating_object_twice() {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Visits>();
        game.add_tick_handler("player", |context| record_visit(context, 0));
        game.add_system(|zone| {
            for id in Vec::from_iter(zone.list_players()) {
                zone.run_handler(id, |context| record_visit(context, 1)).unwrap();
            }
        });
        game.add_system(|zone| {
            for (id, _) in Vec::from_iter(zone.list_positions()) {
                zone.run_handler(id, |context| record_visit(context, 2)).unwrap();
            }
        });
    });
    let [early, late] = [ShardId(0), ShardId(1)];
    let player = world.create_object(early, "player", |context| {
        context.set_ticking(true);
        context.set_position(Position { x: 50.0, y: 50.0 })
    });
    world.connect_client(player, Principal::Player);
    (0..3).for_each(|_| run_shard_tick(&mut world, early));
    world.run_handler(player, |cx| cx.set_position(Position { x: 150.0, y: 50.0 })).unwrap();
    world.deliver_all_messages();
    run_shard_tick(&mut world, late);
    world.take_snapshot();
    world.roll_back();
    (0..4).for_each(|_| run_shard_tick(&mut world, late));
    let Visits(visits) = world.get_component(player, ()).unwrap();
    assert_eq!(visits, [[1, 2, 3, 4, 5]; 3]);
    assert!(world.shards[late.to_index()].table.indexes.arrivals.is_empty());
}

fn create_recording_world() -> TestWorld {
    TestWorld::new(|game| {
        game.add_component::<Visits>();
        game.add_tick_handler("monster", |context| record_visit(context, 0));
    })
}

fn create_monster(world: &mut TestWorld, shard: ShardId) -> ObjectId {
    world.create_object(shard, "monster", |context| {
        context.set_ticking(true);
        context.set_position(context.get_map().get_zone_origin(shard))
    })
}

#[test]
fn a_tick_handler_sees_each_tick_once_however_its_object_migrates() {
    for seed in 0..50 {
        let register = |game: &mut Game| {
            game.add_component::<Visits>();
            game.add_tick_handler("monster", |context| {
                record_visit(context, 0)?;
                match context.generate_random() % 12 {
                    shard @ 0..3 => context.migrate_to(ShardId(shard as u16)),
                    _ => Ok(()),
                }
            });
        };
        let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed);
        let monster = create_monster(&mut world, ShardId(0));
        run_shard_tick(&mut world, ShardId(0));
        let mut progress: [TickProgress; 3] = Default::default();
        for _ in 0..600 {
            let random = &mut world.executor.process.random;
            let (shard, choice) = (ShardId(random.random_range(0..3)), random.random_range(0..10));
            let progress = &mut progress[shard.to_index()];
            match choice {
                0 => _ = world.run_handler(monster, |context| context.migrate_to(shard)),
                1..4 => _ = world.deliver_message(),
                _ => _ = world.run_system(shard, |zone| zone.dispatcher.run_tick_step(progress)),
            }
        }
        let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
        let expected = Vec::from_iter(1..=visits.len().max(10) as u64);
        assert_eq!(visits, expected, "seed {seed}");
    }
}

#[test]
fn the_tick_of_an_object_never_decreases_whichever_shard_is_ahead() {
    for seed in 0..200 {
        let register = |game: &mut Game| {
            game.add_component::<Visits>();
            game.add_tick_handler("monster", |context| record_visit(context, 0));
            game.add_handler("monster", |context, Retry| {
                record_visit(context, 0)?;
                context.start_timer(2, Retry);
                context.reply(())
            });
        };
        let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed);
        let monster = create_monster(&mut world, ShardId(0));
        world.run_handler(monster, |context| Ok(context.start_timer(1, Retry))).unwrap();
        let mut progress: [TickProgress; 3] = Default::default();
        for _ in 0..600 {
            let random = &mut world.executor.process.random;
            let (shard, choice) = (ShardId(random.random_range(0..3)), random.random_range(0..40));
            let (target, is_ticking) = (ShardId(random.random_range(0..3)), choice != 0);
            let progress = &mut progress[shard.to_index()];
            let migrate = |context: &mut Context| {
                record_visit(context, 0)?;
                context.set_ticking(is_ticking);
                context.migrate_to(target)
            };
            match choice {
                0..8 => {
                    _ = world.run_system(shard, |it| it.dispatcher.run_handler(monster, migrate))
                }
                8..18 => _ = world.deliver_message(),
                // An overloaded server skips ticks.
                18 if !progress.is_in_tick() => {
                    world.shards[shard.to_index()].summary.tick += [10, 150][seed as usize % 2];
                }
                _ => _ = world.run_system(shard, |zone| zone.dispatcher.run_tick_step(progress)),
            }
        }
        world.deliver_all_messages();
        let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
        assert!(visits.is_sorted(), "seed {seed}: {visits:?}");
    }
}

#[test]
fn an_object_that_leaves_in_the_first_tick_after_a_rollback_misses_no_tick() {
    let mut world = create_recording_world();
    let [source, target] = [ShardId(0), ShardId(1)];
    let monster = create_monster(&mut world, source);
    run_shard_tick(&mut world, source);
    world.take_snapshot();
    (0..3).for_each(|_| run_shard_tick(&mut world, source));
    world.roll_back();
    world.shards[0].load_unfinished_tick(&world.game);
    // Tick 2 has started, and has yet to reach the object.
    world.shards[0].summary.tick += 1;
    world.run_handler(monster, |context| context.migrate_to(target)).unwrap();
    world.deliver_all_messages();
    (0..3).for_each(|_| run_shard_tick(&mut world, target));
    let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
    assert_eq!(visits, [1, 2, 3]);
}

/// Returns the ticks in which a monster's tick handler and a system see it, if it migrates after tick 1
/// to a shard that has run tick 2.
fn migrate_to_earlier_shard() -> [Vec<u64>; 2] {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Visits>();
        game.add_tick_handler("monster", |context| record_visit(context, 0));
        game.add_system(|zone| {
            for (id, _) in Vec::from_iter(zone.list_positions()) {
                zone.run_handler(id, |context| record_visit(context, 1)).unwrap();
            }
        });
    });
    let [early, late] = [ShardId(0), ShardId(1)];
    let monster = create_monster(&mut world, late);
    [late, early, early].into_iter().for_each(|shard| run_shard_tick(&mut world, shard));
    world.run_handler(monster, |cx| cx.set_position(Position { x: 50.0, y: 50.0 })).unwrap();
    world.deliver_all_messages();
    world.take_snapshot();
    run_shard_tick(&mut world, early);
    world.roll_back();
    run_shard_tick(&mut world, early);
    assert!(world.shards[early.to_index()].table.indexes.handled_ticks.is_empty());
    let Visits([handler_visits, system_visits, _]) = world.get_component(monster, ()).unwrap();
    [handler_visits, system_visits]
}

#[test]
fn an_object_that_migrates_to_an_earlier_shard_misses_no_tick() {
    assert_eq!(migrate_to_earlier_shard()[0], [1, 2, 3]);
}

#[test]
fn a_system_sees_a_migrating_object_only_in_the_ticks_that_its_zones_run_with_it() {
    assert_eq!(migrate_to_earlier_shard()[1], [1, 3]);
}

#[test]
#[should_panic(expected = "a system has missed the object")]
fn known_issue_systems_see_an_object_that_migrates_to_an_earlier_shard_in_each_tick() {
    assert_eq!(migrate_to_earlier_shard()[1], [1, 2, 3], "a system has missed the object");
}

#[test]
fn the_quarantine_of_a_named_system_follows_it_when_a_patch_reorders_the_systems() {
    for names in [["wages", "taxes"], ["taxes", "wages"]] {
        let mut world = TestWorld::new(|game| {
            for name in names {
                game.add_named_system(name, move |zone| {
                    let amount = if name == "wages" { 1 } else { 10 };
                    let mint = |cx: &mut Context| cx.mint_currency(Currency::GOLD, amount, 0);
                    zone.run_handler(zone.get_zone_object(), mint).unwrap();
                });
            }
        });
        let tag = HandlerId::compute_system_tag("taxes");
        assert_eq!(world.game.handler_names[&tag], "system:taxes");
        world.executor.quarantined.insert(HandlerId { object: HandlerId::ALL_OBJECTS, tag });
        world.run_tick();
        assert_eq!(world.get_balance(ObjectId::from_zone(ShardId(0)), Currency::GOLD), 1);
    }
}

fn mint_in_zone<const AMOUNT: u64>(zone: &mut crate::api::Zone) {
    let mint = |cx: &mut Context| cx.mint_currency(Currency::GOLD, AMOUNT, 0);
    zone.run_handler(zone.get_zone_object(), mint).unwrap();
}

/// Returns the gold that two unnamed systems mint in a tick, while `tag` is quarantined.
fn mint_beside_quarantine(tag: u32, has_step: bool) -> u64 {
    let mut world = TestWorld::new(|game| {
        if has_step {
            game.add_patch_step("step", |cx| cx.mint_currency(Currency::GOLD, 100, 0));
        }
        game.add_system(mint_in_zone::<1>);
        game.add_system(mint_in_zone::<10>);
    });
    world.executor.quarantined.insert(HandlerId { object: HandlerId::ALL_OBJECTS, tag });
    world.run_tick();
    world.get_balance(ObjectId::from_zone(ShardId(0)), Currency::GOLD)
}

#[test]
fn the_quarantine_of_an_unnamed_system_follows_it_when_a_patch_changes_its_index() {
    let old = TestWorld::new(|game| game.add_system(mint_in_zone::<1>));
    assert_eq!(mint_beside_quarantine(old.game.systems[0].tag, true), 110);
}

#[test]
fn the_quarantine_of_a_system_by_an_earlier_release_applies_by_index() {
    assert_eq!(mint_beside_quarantine(HandlerId::FIRST_SYSTEM_TAG + 1, false), 1);
    assert_eq!(mint_beside_quarantine(HandlerId::FIRST_SYSTEM_TAG, true), 111);
}

#[test]
#[should_panic(expected = "system:wages is registered twice")]
fn two_systems_cannot_share_a_name() {
    TestWorld::new(|game| (0..2).for_each(|_| game.add_named_system("wages", |_| {})));
}

#[test]
fn the_backlog_of_a_deferred_tick_handler_migrates_with_its_object() {
    let mut world = create_recording_world();
    let [source, target] = [ShardId(0), ShardId(1)];
    let monster = create_monster(&mut world, source);
    run_shard_tick(&mut world, source);
    // The server defers the handler in ticks 2 to 5.
    for _ in 2..=5 {
        world.shards[0].summary.tick += 1;
        world.shards[0].record_deferred_tick(monster);
    }
    (1..=5).for_each(|_| run_shard_tick(&mut world, target));
    let migrate = |context: &mut Context| context.migrate_to(target);
    world.run_system(source, |zone| zone.dispatcher.run_handler(monster, migrate)).unwrap();
    world.deliver_all_messages();
    run_shard_tick(&mut world, target);
    let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
    assert_eq!(visits, [1, 2, 3, 4, 5, 6]);
}

#[test]
fn an_object_that_migrates_in_every_tick_catches_up() {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Visits>();
        game.add_tick_handler("monster", |context| {
            record_visit(context, 0)?;
            context.migrate_to(ShardId(context.get_tick() as u16 % 2))
        });
    });
    let monster = create_monster(&mut world, ShardId(0));
    for tick in 1..=50 {
        (0..2).for_each(|shard| run_shard_tick(&mut world, ShardId(shard)));
        // Only the first migration is slow.
        if tick >= 10 {
            world.deliver_all_messages();
        }
    }
    let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
    assert_eq!(visits[..40], Vec::from_iter(1..=40));
    assert_eq!(visits.last(), Some(&50), "the tick handler is still behind");
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, crate = crate::api)]
struct Retry;

#[test]
fn timers_and_tick_handlers_that_keep_failing_use_up_no_ids() {
    fn fail_after_id(context: &mut Context) -> Error {
        context.generate_id().unwrap();
        Error::new(Error::OVERLOADED, "a send was refused")
    }
    let mut world = TestWorld::new(|game| {
        game.add_handler("monster", |context, Retry| Err(fail_after_id(context)));
        game.add_tick_handler("monster", |context| Err(fail_after_id(context)));
    });
    let monster = create_monster(&mut world, ShardId(0));
    world.run_handler(monster, |context| Ok(context.start_timer(1, Retry))).unwrap();
    let expected = world.shards[0].summary.counters.count_unique_ids();
    (0..5).for_each(|_| run_shard_tick(&mut world, ShardId(0)));
    assert_eq!(world.executor.process.statistics.overloaded_count, 10);
    assert_eq!(world.shards[0].summary.counters.count_unique_ids(), expected);
}

#[test]
fn a_system_stays_tracked_after_a_panic_of_its_handler() {
    let mut world = TestWorld::new(|game| {
        game.add_system(|zone| {
            let tracker = zone.dispatcher.executor.process.tracker.clone();
            let system = tracker.get_running_handler();
            let result = zone.create_object("monster", |_| panic!("the initializer panics"));
            if result.is_err() && system.is_some() && tracker.get_running_handler() == system {
                zone.create_object("witness", |_| Ok(())).unwrap();
            }
        });
    });
    let count_objects =
        |world: &mut TestWorld| world.run_system(ShardId(0), |zone| zone.get_object_count());
    let expected = count_objects(&mut world) + 1;
    run_shard_tick(&mut world, ShardId(0));
    assert_eq!(count_objects(&mut world), expected);
    assert_eq!(world.executor.process.tracker.get_running_handler(), None);
}

#[test]
fn a_mint_does_not_copy_the_ledger_that_a_snapshot_shares() {
    let mut world = TestWorld::new(|_| {});
    world.create_object(ShardId(0), "bank", |context| context.mint_currency(Currency::GOLD, 5, 0));
    let (shard, saved) = (&mut world.shards[0], &world.snapshot.0[0]);
    assert!(std::sync::Arc::ptr_eq(&shard.summary.ledger, &saved.ledger));
    assert_eq!(shard.take_ledger_changes().net.get_amount(Currency::GOLD), 5);
    assert_eq!(shard.get_supply(Currency::GOLD), 5);
    world.roll_back();
    assert_eq!(world.shards[0].get_supply(Currency::GOLD), 0);
}

/// Returns a world whose system visits each object with a position, by a hot handler if `is_hot`.
/// Those visits are minted as gold, whose amount is the tick.
fn create_visited_world(is_hot: bool) -> TestWorld {
    let mut world = create_recording_world();
    world.game.add_system(move |zone| {
        for (id, _) in Vec::from_iter(zone.list_positions()) {
            let visit = |cx: &mut Context| cx.mint_currency(Currency::GOLD, cx.get_tick(), 0);
            _ = if is_hot { zone.run_hot_handler(id, visit) } else { zone.run_handler(id, visit) };
        }
    });
    world
}

/// Runs the next tick of `shard`, and `interleave` between its tick handlers and its systems.
fn run_interleaved_tick(
    world: &mut TestWorld,
    shard: ShardId,
    interleave: impl Fn(&mut TestWorld),
) {
    let mut progress = TickProgress::default();
    while let Some(task) = world.run_system(shard, |it| it.dispatcher.take_tick_task(&mut progress))
    {
        if task.get_object().is_none() {
            interleave(world);
        }
        world.run_system(shard, |zone| zone.dispatcher.run_tick_task(task));
    }
}

#[test]
fn a_system_cancels_no_tick_that_an_object_has_missed_in_a_lazy_load() {
    for (is_hot, expected_gold) in [(true, 1 + 2 + 3 + 4 + 5), (false, 5)] {
        let mut world = create_visited_world(is_hot);
        let monster = create_monster(&mut world, ShardId(0));
        world.shards[0].mark_nonresident(1, Default::default());
        world.run_ticks(3);
        run_interleaved_tick(&mut world, ShardId(0), |world| world.shards[0].mark_kept(monster));
        world.run_ticks(1);
        let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
        assert_eq!(visits, [1, 2, 3, 4, 5]);
        assert_eq!(world.get_balance(monster, Currency::GOLD), expected_gold);
    }
}

#[test]
fn a_system_cancels_no_tick_that_an_object_has_missed_in_a_migration() {
    let mut world = create_visited_world(false);
    let monster = create_monster(&mut world, ShardId(0));
    world.run_ticks(1);
    world.run_handler(monster, |cx| cx.migrate_to(ShardId(1))).unwrap();
    (2..=3).for_each(|_| world.run_tick());
    run_interleaved_tick(&mut world, ShardId(1), TestWorld::deliver_all_messages);
    run_shard_tick(&mut world, ShardId(1));
    let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
    assert_eq!(visits, [1, 2, 3, 4, 5]);
}

#[test]
fn a_system_cancels_no_tick_of_a_handler_that_a_catch_up_has_deferred() {
    let mut world = create_visited_world(false);
    let monster = create_monster(&mut world, ShardId(0));
    for _ in 1..=3 {
        world.shards[0].summary.tick += 1;
        world.shards[0].record_deferred_tick(monster);
        world.run_system(ShardId(0), |zone| zone.dispatcher.run_tick_task(TickTask::System(0)));
    }
    run_shard_tick(&mut world, ShardId(0));
    let Visits([visits, ..]) = world.get_component(monster, ()).unwrap();
    assert_eq!(visits, [1, 2, 3, 4]);
    assert_eq!(world.get_balance(monster, Currency::GOLD), 1 + 2 + 3 + 4);
}
