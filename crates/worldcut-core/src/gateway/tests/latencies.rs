//! The histogram of the times to `durable`.

use super::*;

#[test]
fn each_action_counts_once_from_its_first_arrival_to_its_durable_notice() {
    let mut fixture = Fixture::with_actions(1);
    fixture.now += Time::from_millis(200);
    fixture.submit_action(1, 1, 0);
    fixture.submit_action(1, 2, 0);
    fixture.answer_action(1, 1, 5);
    fixture.answer_action(1, 2, 5);
    fixture.now += Time::from_millis(60);
    fixture.announce_completion(1, 5);
    fixture.take_outputs();
    fixture.submit_action(1, 2, 1);
    fixture.take_outputs();
    let histogram = fixture.gateway.outbox.durable_latencies;
    assert_eq!((histogram.counts.iter().sum::<u64>(), histogram.sum_us), (2, 320_000));
}
