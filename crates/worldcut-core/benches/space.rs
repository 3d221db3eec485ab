//! Times a tick of one server's 16 zones with objects on the map, with replicas 10 times a second.
//! It includes the journal, but neither the server's scheduler nor the encoding of snapshots.
//!
//! `cargo bench -p worldcut-core --bench space`

use std::hint::black_box;
use std::time::{Duration, Instant};

use worldcut_core::api::{Context, Game, Position, Result, ZONE_SIZE, Zone};
use worldcut_core::testing::TestWorld;
use worldcut_protocol::ids::ShardId;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ZONE_COUNT: u16 = 16;
const TICK_COUNT: u32 = 100;
/// A test world audits every row at a snapshot, which also empties the caches, as a game would.
const SNAPSHOT_PERIOD_TICKS: u32 = 2;
const SEARCH_RADIUS: f32 = 5.0;

/// The name, the number of rocks, and the kind and number of the moving objects.
const CASES: [(&str, u32, &str, u32); 10] = [
    ("nothing", 0, "", 0),
    ("motionless", 120_000, "", 0),
    ("walking", 0, "walker", 1_000),
    ("walking", 0, "walker", 10_000),
    ("walking", 0, "walker", 100_000),
    ("walking", 110_000, "walker", 10_000),
    ("batch", 0, "sheep", 10_000),
    ("batch", 0, "sheep", 100_000),
    ("searching", 0, "hunter", 10_000),
    ("searching", 0, "hunter", 100_000),
];

fn generate_fraction(context: &mut Context) -> f32 {
    (context.generate_random() >> 40) as f32 / (1 << 24) as f32
}

fn add_step(Position { x, y }: Position, random_bits: u64) -> Position {
    let [step_x, step_y] = [0, 8].map(|shift| f32::from((random_bits >> shift) as i8) / 512.0);
    Position { x: x + step_x, y: y + step_y }
}

fn take_step(context: &mut Context) -> Result<()> {
    let position = context.get_position(context.get_id()).expect("it has a position");
    let position = add_step(position, context.generate_random());
    context.set_position(position)
}

fn move_all_objects(zone: &mut Zone) {
    let mut moves = Vec::from_iter(zone.list_positions());
    for (_, position) in &mut moves {
        *position = add_step(*position, zone.generate_random());
    }
    zone.set_positions(&moves).expect("a test world is never overloaded");
}

fn register_game(game: &mut Game) {
    game.enable_views(30.0);
    game.add_tick_handler("walker", take_step);
    game.add_tick_handler("hunter", |context| {
        black_box(context.find_nearby(SEARCH_RADIUS).count());
        take_step(context)
    });
}

fn create_objects(world: &mut TestWorld, kind: &'static str, count: u32) {
    for shard in (0..ZONE_COUNT).map(ShardId).cycle().take(count as usize) {
        world.create_object(shard, kind, |context| {
            let origin = context.get_map().get_zone_origin(shard);
            let [x, y] = [(); 2].map(|()| generate_fraction(context) * ZONE_SIZE);
            context.set_ticking(matches!(kind, "walker" | "hunter"));
            context.set_position(Position { x: origin.x + x, y: origin.y + y })
        });
    }
}

fn main() {
    let filter = std::env::args().nth(1).filter(|argument| argument != "--bench");
    println!(
        "{:12}{:>12}{:>10}{:>14}{:>20}",
        "", "motionless", "moving", "µs per tick", "ns per moving one"
    );
    for (name, rock_count, kind, moving_count) in CASES {
        if filter.as_ref().is_some_and(|filter| filter != name) {
            continue;
        }
        let mut world = TestWorld::new(|game| {
            register_game(game);
            if kind == "sheep" {
                game.add_system(move_all_objects);
            }
        });
        create_objects(&mut world, "rock", rock_count);
        create_objects(&mut world, kind, moving_count);
        world.run_ticks(20);
        let mut times = Vec::from_iter((0..TICK_COUNT / SNAPSHOT_PERIOD_TICKS).map(|_| {
            world.take_snapshot();
            let start = Instant::now();
            world.run_ticks(SNAPSHOT_PERIOD_TICKS.into());
            start.elapsed() / SNAPSHOT_PERIOD_TICKS
        }));
        times.sort();
        let median = times[times.len() / 2];
        let each = median.checked_div(moving_count).unwrap_or(Duration::ZERO).as_nanos();
        println!("{name:12}{rock_count:>12}{moving_count:>10}{:>14}{each:>20}", median.as_micros());
    }
}
