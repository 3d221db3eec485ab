//! The time that a tick spends on the changes of subscribed rows.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::*;

const OBJECT_COUNT: usize = 100;
const FRAME_TIME: Duration = Duration::from_millis(5);

thread_local! {
    /// The object of each frame so far. A rule runs once for each.
    static FRAME_OBJECTS: RefCell<Vec<ObjectId>> = const { RefCell::new(Vec::new()) };
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct Price(u64);

#[test]
fn a_bulk_change_is_sent_over_several_ticks_and_leaves_out_no_object() {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Price>();
        game.add_subscription::<Price>("prices", |shop| {
            FRAME_OBJECTS.with_borrow_mut(|objects| objects.push(shop.get_id()));
            true
        });
    });
    let shops = [(); OBJECT_COUNT].map(|()| world.create_object(ShardId(0), "shop", |_| Ok(())));
    shops.iter().for_each(|shop| _ = world.read_subscription(*shop, *shop, "prices").unwrap());
    FRAME_OBJECTS.take();
    let count_frames = || FRAME_OBJECTS.with_borrow(Vec::len);
    world.executor.process.clock = Arc::new(move || FRAME_TIME * count_frames() as u32);
    // Every shop changes in every tick, so those that have had their turn could starve the others.
    for tick_count in 1..=OBJECT_COUNT / 5 {
        for shop in shops {
            let set_price = |context: &mut Context| {
                context.set((), Price(tick_count as u64));
                Ok(())
            };
            world.run_handler(shop, set_price).unwrap();
        }
        world.run_ticks(1);
        assert_eq!(count_frames(), 5 * tick_count);
    }
    let mut objects = FRAME_OBJECTS.take();
    objects.sort_unstable();
    assert_eq!(objects, shops);
}
