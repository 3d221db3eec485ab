//! Ids are never reused, and a busy zone does not run out of them.

use worldcut_protocol::ids::{
    GENERATION_STRIDE, ITEM_SERIAL_OFFSET, MAX_GENERATION, MAX_IDS_PER_EPOCH,
};
use worldcut_protocol::lineage::{Cause, History, HistoryId};

use super::*;
use crate::api::{Error, UniqueId};

const ZONE: ShardId = ShardId(0);

fn generate_id(world: &mut TestWorld) -> Result<UniqueId> {
    world.run_handler(ObjectId::from_zone(ZONE), |cx| cx.generate_id())
}

/// Has the effect of generating `id_count` ids.
fn skip_ids(world: &mut TestWorld, id_count: u64) {
    world.shards[ZONE.to_index()].summary.counters.others += id_count;
}

#[test]
fn ids_keep_increasing_past_a_stride_and_across_rollbacks() {
    let mut world = TestWorld::new(|_| {});
    let mut ids = Vec::new();
    for epoch in 1..=4 * GENERATION_STRIDE / MAX_IDS_PER_EPOCH {
        ids.push(generate_id(&mut world).unwrap());
        skip_ids(&mut world, MAX_IDS_PER_EPOCH - 2);
        ids.push(generate_id(&mut world).unwrap());
        assert_eq!(generate_id(&mut world).unwrap_err().code, Error::OVERLOADED);
        if epoch % 30 == 0 { world.roll_back() } else { world.take_snapshot() }
    }
    assert!(ids.is_sorted_by(|earlier, later| earlier < later));
}

#[test]
fn ids_exceed_those_of_format_1_even_if_its_zone_had_run_out() {
    let mut world = TestWorld::new(|_| {});
    let highest_id_of_generation_7 = UniqueId((8 << 44) - 1);
    world.executor.generation = 8;
    assert!(generate_id(&mut world).unwrap() > highest_id_of_generation_7);
    skip_ids(&mut world, 1 << 30);
    world.take_snapshot();
    assert!(generate_id(&mut world).unwrap() > highest_id_of_generation_7);
}

#[test]
fn sibling_histories_with_one_generation_differ_by_their_first_epochs() {
    let [first, second] = [1 << 30, 1 << 35].map(|first_epoch| {
        let mut world = TestWorld::new(|_| {});
        let (lineage, id) = (&mut world.executor.lineage, HistoryId(first_epoch));
        let parent = *lineage.get_current();
        lineage.add_history(History { id, cause: Cause::ColdStart, first_epoch, ..parent });
        generate_id(&mut world).unwrap().0 >> 14
    });
    assert_eq!(second - first, (1 << 35) - (1 << 30));
}

#[test]
fn ids_do_not_wrap_at_the_end_of_their_range() {
    let mut world = TestWorld::new(|_| {});
    world.executor.generation = MAX_GENERATION;
    skip_ids(&mut world, GENERATION_STRIDE - ITEM_SERIAL_OFFSET - 1);
    assert_eq!(generate_id(&mut world), Ok(UniqueId(u64::MAX << 14)));
    assert_eq!(generate_id(&mut world).unwrap_err().code, Error::LIMIT_EXCEEDED);
}

#[test]
fn the_id_of_a_failed_handler_is_not_generated_again() {
    let mut world = TestWorld::new(|_| {});
    let failure = world.run_handler(ObjectId::from_zone(ZONE), |cx| {
        Err::<(), _>(Error::new("refused", cx.generate_id()?.0.to_string()))
    });
    assert_ne!(failure.unwrap_err().message, generate_id(&mut world).unwrap().0.to_string());
}

#[test]
fn no_item_has_the_id_of_an_object() {
    let mint_item = |cx: &mut Context| cx.mint_item((), 0).map(drop);
    let mut world = TestWorld::new(|game| {
        game.set_genesis(move |zone| _ = zone.create_object("chest", mint_item).unwrap());
    });
    let mut objects = vec![ObjectId::from_zone(ZONE), ObjectId::from_genesis(ZONE, 0)];
    for _ in 0..3 {
        objects.extend([(); 5].map(|()| world.create_object(ZONE, "chest", mint_item)));
        world.take_snapshot();
        world.roll_back();
    }
    let items = Vec::from_iter(objects.iter().flat_map(|id| world.list_items(*id)));
    assert_eq!(items.len(), 16);
    assert!(!items.iter().any(|item| objects.contains(&ObjectId(item.0))));
}
