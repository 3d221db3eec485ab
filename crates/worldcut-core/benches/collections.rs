//! Times a large ordered index, a market over keyed objects, and the ticks of empty spaces and of a
//! continent. Each figure is one whole handler or tick, with its journal.
//!
//! `cargo bench -p worldcut-core --bench collections`

use std::hint::black_box;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use worldcut_core::api::{
    Component, Context, Game, Message, ObjectId, ObjectKey, OrderedIndex, Position, Result,
    ShardId, SpaceOptions,
};
use worldcut_core::testing::TestWorld;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_COUNT: u64 = 100_000;
const BOOK_COUNT: u64 = 1_000;
const LISTING_COUNT: u64 = 1_000_000;
const HOUSE_COUNT: u64 = 1_000_000;
const WALKER_COUNT: u64 = 40_000;
const CONTINENT_SIZE: f32 = 2_000.0;
const SAMPLE_COUNT: usize = 20_000;
const MAX_PRICE: u64 = 1_000_000;
const PAGE_LENGTH: usize = 20;

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = u64, crate = worldcut_core::api)]
struct Listing {
    seller: ObjectId,
    price: u64,
}

struct ByPrice;

impl OrderedIndex for ByPrice {
    const TAG: u32 = 2;
    type Component = Listing;
    type Key = u64;

    fn get_key(_: u64, listing: &Listing) -> Option<u64> {
        Some(listing.price)
    }
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3, crate = worldcut_core::api)]
enum Request {
    Sell(u64),
    Browse,
}

fn register(game: &mut Game) {
    game.add_index::<ByPrice>();
    game.add_keyed_kind("book", |_| Ok(()));
    game.add_tick_handler("house", |_| Ok(()));
    game.add_tick_handler("walker", |cx| {
        let Position { x, y } = cx.get_position(cx.get_id()).expect("it is in the continent");
        let random = cx.generate_random();
        let [step_x, step_y] = [0, 8].map(|shift| f32::from((random >> shift) as i8) / 256.0);
        cx.set_position(Position { x: x + step_x, y: y + step_y })
    });
    game.add_handler("book", |cx, request| {
        match request {
            Request::Sell(key) => write_listing(cx, key)?,
            Request::Browse => read_page(cx)?,
        }
        cx.reply(())
    });
}

fn write_listing(cx: &mut Context, key: u64) -> Result<()> {
    let price = cx.generate_random() % MAX_PRICE;
    cx.set(key, Listing { seller: cx.get_id(), price });
    Ok(())
}

fn read_page(cx: &mut Context) -> Result<()> {
    let min_price = cx.generate_random() % MAX_PRICE;
    let index = cx.get_index::<ByPrice>()?;
    let page = index.list_rows(min_price..).take(PAGE_LENGTH).collect::<Result<Vec<_>>>()?;
    black_box((page, index.count_rows(min_price..)));
    Ok(())
}

fn print_durations(name: &str, operation: impl FnMut(u64)) {
    print_samples(name, SAMPLE_COUNT, operation);
}

fn print_samples(name: &str, sample_count: usize, mut operation: impl FnMut(u64)) {
    let mut durations: Vec<Duration> = Vec::from_iter((0..sample_count as u64).map(|index| {
        let start = Instant::now();
        operation(index);
        start.elapsed()
    }));
    durations.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| durations[sample_count * percent / 100]);
    println!("{name:<52} median {median:>9.1?}   p99 {p99:>9.1?}");
}

fn measure_index() {
    let mut world = TestWorld::new(register);
    let book = world.create_object(ShardId(0), "book", |cx| {
        (0..ROW_COUNT).try_for_each(|key| write_listing(cx, key))
    });
    world.take_snapshot();
    let mut measure_handler = |name, handler: fn(&mut Context, u64) -> Result<()>| {
        print_durations(&format!("{name}, among {ROW_COUNT} rows"), |index| {
            world
                .run_handler(book, |cx| handler(cx, index * 7_919 % ROW_COUNT))
                .expect("it cannot fail");
        });
    };
    measure_handler("a page of 20 and a count", |cx, _| read_page(cx));
    measure_handler("a rank", |cx, key| {
        cx.get_index::<ByPrice>()?.find_rank(key).map(|it| _ = black_box(it))
    });
    measure_handler("a changed price", write_listing);
}

fn measure_market() {
    let (mut world, sender) = (TestWorld::new(register), ObjectId::from_zone(ShardId(0)));
    let send_request = |world: &mut TestWorld, index: u64, request| {
        let book = ObjectKey::new("book", (index * 7_919 % BOOK_COUNT).to_string());
        world.run_handler(sender, |cx| cx.send(book, request, &[])).expect("no queue is full");
        world.deliver_all_messages();
    };
    (0..LISTING_COUNT).for_each(|key| send_request(&mut world, key, Request::Sell(key)));
    world.take_snapshot();
    let name = |request| format!("{request} by key, among {LISTING_COUNT} listings");
    print_durations(&name("a page"), |index| send_request(&mut world, index, Request::Browse));
    print_durations(&name("a listing"), |index| {
        send_request(&mut world, index, Request::Sell(LISTING_COUNT + index))
    });
}

fn measure_houses(house_count: u64) {
    let mut world = TestWorld::new(register);
    for index in 0..house_count {
        let shard = ShardId(index as u16 % 16);
        let options = SpaceOptions::new(10.0, 10.0).with_shard(shard);
        let create_house = |cx: &mut Context| cx.create_space("house", options, |_| Ok(()));
        world
            .run_handler(ObjectId::from_zone(shard), create_house)
            .expect("it is within every limit");
    }
    world.take_snapshot();
    print_durations(&format!("a tick of 16 zones, with {house_count} empty spaces"), |_| {
        world.run_tick()
    });
}

/// A sample is two ticks, since mirrors are refreshed in every second one.
fn measure_continent(cell_count: usize) {
    let mut world = TestWorld::new(register);
    let options = SpaceOptions::new(CONTINENT_SIZE, CONTINENT_SIZE).with_view_radius(40.0);
    let continent =
        world.create_space("land", options.with_cells(cell_count, u32::MAX), |_| Ok(()));
    let create_walker = |cx: &mut Context| {
        let [x, y] = [(); 2].map(|()| (cx.generate_random() % CONTINENT_SIZE as u64) as f32);
        cx.create_member("walker", Position { x, y }, |walker| {
            walker.set_ticking(true);
            Ok(())
        })
    };
    for _ in 0..WALKER_COUNT {
        world.run_handler(continent, create_walker).expect("it is within every limit");
    }
    world.run_ticks(20);
    world.take_snapshot();
    let name = format!("two ticks of {WALKER_COUNT} walkers in {cell_count} cells");
    print_samples(&name, 100, |_| world.run_ticks(2));
}

fn main() {
    measure_index();
    measure_market();
    [0, HOUSE_COUNT].into_iter().for_each(measure_houses);
    [1, 16].into_iter().for_each(measure_continent);
}
