//! Tests of ordered indexes against a sorted list.

use std::cmp::Reverse;
use std::ops::{Bound, RangeBounds};

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use worldcut_protocol::rows::tag;

use super::*;
use crate::api::{Error, MAX_INDEX_KEY_BYTES, OrderedIndex};
use crate::compatibility::CompatibilityReport;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = u64, crate = crate::api)]
struct Score(u32);

/// Orders by the score times `FACTOR` modulo 1,009, and omits the score 0.
struct ByScore<const VERSION: u16, const FACTOR: u32>;

impl<const VERSION: u16, const FACTOR: u32> OrderedIndex for ByScore<VERSION, FACTOR> {
    const TAG: u32 = 2;
    const VERSION: u16 = VERSION;
    type Component = Score;
    type Key = u32;

    fn get_key(_: u64, Score(score): &Score) -> Option<u32> {
        (*score > 0).then_some(score * FACTOR % 1_009)
    }
}

type Original = ByScore<0, 1>;
trait ScoreIndex: OrderedIndex<Component = Score, Key = u32> {}
impl<const VERSION: u16, const FACTOR: u32> ScoreIndex for ByScore<VERSION, FACTOR> {}

fn write_random_rows(cx: &mut Context, random: &mut Pcg64Mcg, count: usize, removal_share: f64) {
    for _ in 0..count {
        let key = random.random_range(0..6_000);
        match random.random_bool(removal_share) {
            true => _ = cx.remove::<Score>(key),
            false => cx.set(key, Score(random.random_range(0..1_000))),
        }
    }
}

/// Compares scans, counts and ranks with a sorted copy of the rows.
fn check_index<I: ScoreIndex>(cx: &Context, random: &mut Pcg64Mcg) -> Result<()> {
    let index = cx.get_index::<I>()?;
    let rows =
        std::iter::successors(cx.get_next::<Score>(None)?, |row| cx.get_next(Some(row.0)).unwrap());
    let mut sorted = Vec::from_iter(rows.filter_map(|row| Some((I::get_key(row.0, &row.1)?, row))));
    sorted.sort_by_key(|(key, (row_key, _))| (*key, *row_key));
    for _ in 0..8 {
        let [start, end] = [(); 2].map(|()| {
            let key = random.random_range(0..1_010);
            [Bound::Included(key), Bound::Excluded(key), Bound::Unbounded]
                [random.random_range(0..3)]
        });
        let expected = sorted.iter().filter(|(key, _)| (start, end).contains(key));
        let (expected, offset) =
            (Vec::from_iter(expected.map(|it| it.1)), random.random_range(0..90));
        let page =
            index.list_rows((start, end)).skip(offset).take(70).collect::<Result<Vec<_>>>()?;
        assert!(page.iter().eq(expected.iter().skip(offset).take(70)));
        let page = index
            .list_rows((start, end))
            .rev()
            .skip(offset)
            .take(70)
            .collect::<Result<Vec<_>>>()?;
        assert!(page.iter().eq(expected.iter().rev().skip(offset).take(70)));
        assert_eq!(index.count_rows((start, end)), expected.len());
        let row_key = random.random_range(0..6_000);
        assert_eq!(index.find_rank(row_key)?, sorted.iter().position(|it| it.1.0 == row_key));
    }
    Ok(())
}

fn create_board(register: fn(&mut Game), write_count: usize) -> (TestWorld, ObjectId, Pcg64Mcg) {
    let (mut world, mut random) = (TestWorld::new(register), Pcg64Mcg::seed_from_u64(1));
    let board = world.create_object(ShardId(0), "board", |cx| {
        write_random_rows(cx, &mut random, write_count, 0.0);
        Ok(())
    });
    world.take_snapshot();
    (world, board, random)
}

fn install_patch(world: &mut TestWorld, register: fn(&mut Game)) {
    world.game = Game::new(Json::Null);
    register(&mut world.game);
}

/// Returns why the world's game could not take over the world's rows.
fn check_patch(world: &TestWorld) -> Option<String> {
    let rows = world.shards[0].table.list_rows().map(|(id, key, row)| (id, key, &row[..]));
    CompatibilityReport::check_shard(&world.game, rows, &Default::default())
        .unwrap()
        .describe_failure()
}

/// Writes rows and reads the index in each tick, and returns the number of reads that were refused.
fn count_refusals<I: ScoreIndex>(
    world: &mut TestWorld,
    board: ObjectId,
    random: &mut Pcg64Mcg,
) -> usize {
    let results = [(); 10].map(|()| {
        assert_eq!(check_patch(world), None);
        let write = |cx: &mut Context| {
            write_random_rows(cx, random, 50, 0.3);
            Ok(())
        };
        world.run_handler(board, write).unwrap();
        let result = world.run_handler(board, |cx| check_index::<I>(cx, random));
        world.run_tick();
        result
    });
    assert_eq!(results[9], Ok(()));
    results
        .iter()
        .filter(|it| it.as_ref().is_err_and(|error| error.code == Error::OVERLOADED))
        .count()
}

#[test]
fn an_index_follows_staged_writes_failures_migrations_and_rollbacks() {
    let (mut world, board, mut random) = create_board(Game::add_index::<Original>, 0);
    for round in 0..80 {
        // The tree grows to three levels, and then shrinks.
        let removal_share = if round < 40 { 0.1 } else { 0.98 };
        let result = world.run_handler(board, |cx| {
            write_random_rows(cx, &mut random, 600, removal_share);
            check_index::<Original>(cx, &mut random).unwrap();
            cx.migrate_to(ShardId(round % 3))?;
            if round % 7 == 3 { Err(Error::new("deliberate", "")) } else { Ok(()) }
        });
        assert_eq!(result.is_err(), round % 7 == 3);
        match round % 5 {
            0 => world.roll_back(),
            2 | 3 => world.take_snapshot(),
            _ => {}
        }
        world.run_handler(board, |cx| check_index::<Original>(cx, &mut random)).unwrap();
    }
    let remove_all = |cx: &mut Context| {
        (0..6_000).for_each(|key| _ = cx.remove::<Score>(key));
        Ok(cx.list_rows(tag::FIRST_COMPONENT + Original::TAG).count())
    };
    assert_eq!(world.run_handler(board, remove_all), Ok(0));
}

#[test]
fn a_patch_builds_a_new_or_changed_index_in_steps_while_its_rows_change() {
    let (mut world, board, mut random) = create_board(Game::add_component::<Score>, 12_000);
    install_patch(&mut world, Game::add_index::<Original>);
    assert_eq!(count_refusals::<Original>(&mut world, board, &mut random), 3);
    install_patch(&mut world, Game::add_index::<ByScore<1, 7>>);
    assert_eq!(count_refusals::<ByScore<1, 7>>(&mut world, board, &mut random), 3);
}

#[test]
fn a_small_object_answers_while_its_index_is_built() {
    let (mut world, board, mut random) = create_board(Game::add_component::<Score>, 900);
    install_patch(&mut world, Game::add_index::<Original>);
    assert_eq!(count_refusals::<Original>(&mut world, board, &mut random), 0);
}

#[test]
fn a_reverted_patch_rebuilds_the_index_that_has_missed_a_write() {
    let (mut world, board, mut random) = create_board(Game::add_index::<Original>, 500);
    install_patch(&mut world, Game::add_index::<ByScore<1, 7>>);
    world
        .run_handler(board, |cx| {
            cx.set(7_000, Score(1));
            Ok(())
        })
        .unwrap();
    install_patch(&mut world, Game::add_index::<Original>);
    world.run_handler(board, |cx| check_index::<Original>(cx, &mut random)).unwrap();
}

#[test]
fn the_patch_check_and_a_scan_detect_a_changed_key_function_without_a_new_version() {
    let (mut world, board, mut random) = create_board(Game::add_index::<Original>, 500);
    install_patch(&mut world, Game::add_index::<ByScore<0, 7>>);
    let failure = check_patch(&world).unwrap();
    assert!(failure.contains("changed without a new version: `get_key`"), "{failure}");
    let read_first =
        |cx: &mut Context| cx.get_index::<ByScore<0, 7>>()?.list_rows(..).next().unwrap();
    assert_eq!(world.run_handler(board, read_first).unwrap_err().code, Error::OVERLOADED);
    world.run_tick();
    world.run_handler(board, |cx| check_index::<ByScore<0, 7>>(cx, &mut random)).unwrap();
}

#[test]
fn a_repair_of_the_component_rebuilds_its_index() {
    let (mut world, board, mut random) = create_board(Game::add_index::<Original>, 3_000);
    let rows = [(4, vec![0, 9]), (5, vec![0, 3])];
    world.run_handler(board, |cx| crate::api::repair::replace_component(cx, 1, &rows)).unwrap();
    assert_eq!(count_refusals::<Original>(&mut world, board, &mut random), 0);
}

#[test]
fn long_keys_sort_and_a_key_above_the_limit_fails_its_handler() {
    struct ByText;

    impl OrderedIndex for ByText {
        const TAG: u32 = 3;
        type Component = Score;
        type Key = Reverse<String>;

        fn get_key(_: u64, Score(length): &Score) -> Option<Self::Key> {
            Some(Reverse("a".repeat(*length as usize)))
        }
    }

    let (mut world, board, _) = create_board(Game::add_index::<ByText>, 0);
    let mut set_length = |length: usize| {
        world.run_handler(board, |cx| {
            cx.set(length as u64, Score(length as u32));
            cx.get_index::<ByText>()?.find_rank(0)
        })
    };
    (0..=MAX_INDEX_KEY_BYTES - 2)
        .for_each(|length| assert_eq!(set_length(length), Ok(Some(length))));
    assert_eq!(set_length(MAX_INDEX_KEY_BYTES - 1).unwrap_err().code, Error::INTERNAL);
}

/// Has a key above the limit for the score 2,000, and panics for 2,001.
struct ByLabel;

impl OrderedIndex for ByLabel {
    const TAG: u32 = 3;
    type Component = Score;
    type Key = String;

    fn get_key(_: u64, Score(score): &Score) -> Option<String> {
        assert_ne!(*score, 2_001);
        Some("a".repeat(if *score == 2_000 { MAX_INDEX_KEY_BYTES } else { 1 }))
    }
}

#[test]
fn an_index_that_cannot_be_built_fails_the_patch_check_and_its_reads_with_the_cause() {
    for (score, cause, code) in [
        (2_000, "row 7000: the size of a key", Error::LIMIT_EXCEEDED),
        (2_001, "row 7000: `get_key` panicked", Error::INTERNAL),
    ] {
        let (mut world, board, _) = create_board(Game::add_component::<Score>, 4_000);
        let write_score = |cx: &mut Context| {
            cx.set(7_000, Score(score));
            Ok(())
        };
        world.run_handler(board, write_score).unwrap();
        install_patch(&mut world, Game::add_index::<ByLabel>);
        let failure = check_patch(&world).unwrap();
        assert!(failure.contains("ByLabel") && failure.contains(cause), "{failure}");
        let read_after_ticks = |world: &mut TestWorld| {
            let read = |cx: &mut Context| cx.get_index::<ByLabel>().map(drop);
            _ = world.run_handler(board, read);
            world.run_ticks(5);
            world.run_handler(board, read).map_err(|error| error.code)
        };
        assert_eq!(read_after_ticks(&mut world), Err(code.into()));
        world.run_handler(board, |cx| cx.remove::<Score>(7_000)).unwrap();
        assert_eq!((check_patch(&world), read_after_ticks(&mut world)), (None, Ok(())));
    }
}
