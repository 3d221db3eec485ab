//! Times row and asset operations on objects of several sizes, commit and journal included.
//!
//! `cargo bench -p worldcut-core --bench rows`

use std::hint::black_box;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use worldcut_core::api::{Asset, Component, Context, Currency, ObjectId, Pocket, Result};
use worldcut_core::testing::TestWorld;
use worldcut_protocol::ids::ShardId;

const ITEM_COUNTS: [u64; 4] = [10, 100, 10_000, 100_000];
const MEASUREMENT_TIME: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = u64, crate = worldcut_core::api)]
struct Lot(u64);

/// An object that has `item_count` items and as many lots.
struct Fixture {
    world: TestWorld,
    object: ObjectId,
    item_count: u64,
}

impl Fixture {
    fn new(item_count: u64) -> Self {
        let mut world = TestWorld::new(|game| game.add_component::<Lot>());
        let object = world.create_object(ShardId(0), "chest", |cx| {
            cx.mint_currency(Currency::GOLD, 1 << 40, 0)?;
            (0..item_count).try_for_each(|index| cx.mint_item(index, 0).map(drop))?;
            (0..item_count).for_each(|index| cx.set(index, Lot(0)));
            Ok(())
        });
        world.take_snapshot();
        Self { world, object, item_count }
    }

    fn run_handler<T>(&mut self, handler: impl FnOnce(&mut Context) -> Result<T>) -> T {
        black_box(self.world.run_handler(self.object, handler).expect("the handler succeeds"))
    }
}

/// Runs some operations, and returns their count.
type Case = fn(&mut Fixture) -> u64;

const CASES: [(&str, Case); 7] = [
    ("move gold", |fixture| {
        let gold = [Asset::Amount(Currency::GOLD, 1)];
        fixture.run_handler(|cx| {
            cx.move_assets(Pocket::Main, Pocket::Attached, &gold)?;
            cx.move_assets(Pocket::Attached, Pocket::Escrow(1), &gold)
        });
        1
    }),
    ("update a row", |fixture| {
        fixture.run_handler(|cx| cx.get(5).map(|Lot(price)| cx.set(5, Lot(price + 1))));
        1
    }),
    ("fill and empty an escrow", |fixture| {
        fixture.run_handler(|cx| {
            let item = cx.mint_item(0u64, 0)?;
            cx.move_assets(Pocket::Main, Pocket::Escrow(0), &[Asset::Item(item)])
        });
        fixture.run_handler(|cx| cx.destroy_assets(Pocket::Escrow(0), &[Asset::All], 0));
        1
    }),
    ("list items, per item", |fixture| {
        fixture.run_handler(|cx| Ok(cx.list_items(Pocket::Main).count() as u64))
    }),
    ("set rows in reverse, per row", |fixture| {
        let keys = (0..fixture.item_count).rev();
        fixture.run_handler(|cx| Ok(keys.inspect(|key| cx.set(*key, Lot(1))).count() as u64))
    }),
    ("pop rows and undo, per row", |fixture| {
        let row_count = fixture.item_count.min(10_000);
        fixture.run_handler(|cx| {
            for _ in 0..row_count {
                let (key, _) = cx.get_next::<Lot>(None)?.expect("a lot remains");
                cx.remove::<Lot>(key)?;
            }
            Ok(())
        });
        fixture.world.roll_back();
        row_count
    }),
    ("mint gold, per call", |fixture| {
        let call_count = fixture.item_count;
        fixture.run_handler(|cx| {
            (0..call_count).try_for_each(|_| cx.mint_currency(Currency::GOLD, 1, 0))
        });
        call_count
    }),
];

fn main() {
    let header = ITEM_COUNTS.map(|item_count| format!("{item_count:>12}")).concat();
    println!("{:32}{header}", "ns per operation, by item count");
    for (name, run_case) in CASES {
        let cells = ITEM_COUNTS.map(|item_count| {
            let mut fixture = Fixture::new(item_count);
            let (start, mut operation_count) = (Instant::now(), 0);
            while start.elapsed() < MEASUREMENT_TIME {
                operation_count += run_case(&mut fixture);
            }
            format!("{:>12}", start.elapsed().as_nanos() / u128::from(operation_count))
        });
        println!("{name:32}{}", cells.concat());
    }
}
