//! Tests of the game's own metrics.

use super::*;
use crate::api::Error;

#[test]
fn a_counter_has_the_committed_increments_and_a_gauge_the_sum_of_the_zones() {
    let mut counter = None;
    let mut world = TestWorld::new(|game| {
        counter = Some(game.add_counter("kills", "Monsters that were killed"));
        let gauge = game.add_gauge("objects", "Objects in zones");
        game.add_system(move |zone| zone.set_gauge(gauge, zone.get_object_count() as f64));
    });
    let add_amount = |cx: &mut Context, amount, succeeds: bool| {
        cx.add_to_counter(counter.unwrap(), amount);
        succeeds.then_some(()).ok_or(Error::new("deliberate", ""))
    };
    let player = world.create_object(ShardId(3), "player", |cx| {
        cx.create_object_with("pet", |pet| add_amount(pet, 1, true))?;
        cx.create_object_with("pet", |pet| add_amount(pet, 10, false)).unwrap_err();
        add_amount(cx, 100, true)
    });
    world.run_handler(player, |cx| add_amount(cx, 1_000, false)).unwrap_err();
    world.run_ticks(2);
    assert_eq!(["kills", "objects"].map(|name| world.get_metric(name)), [101.0, 18.0]);
}

#[test]
#[should_panic(expected = "must consist of a-z, 0-9 and _")]
fn a_name_that_prometheus_would_refuse_is_refused_at_registration() {
    Game::new(Json::Null).add_counter("boss kills", "");
}
