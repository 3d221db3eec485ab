//! Small runs of `worldcut-sim scale`. With `--cpu-factor 0` each repeats exactly.

use clap::Parser;
use worldcut_sim::{ScaleOptions, ScaleReport, measure_scale};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: ScaleOptions,
}

fn run_scale(arguments: &str) -> ScaleReport {
    let common = "scale --cpu-factor 0 --shards-per-server 1 --messages-per-s 1000";
    let Arguments { options } =
        Arguments::parse_from(common.split(' ').chain(arguments.split_whitespace()));
    measure_scale(&options).expect("snapshots complete")
}

#[test]
fn the_managers_messages_for_each_server_do_not_grow_with_the_cluster() {
    let [small, large] = [8, 32].map(|server_count| {
        let report = run_scale(&format!("--servers {server_count} --duration-ms 700"));
        assert!(report.per_server["statuses"].message_count < 3.0, "{report:?}");
        report.manager.message_count / f64::from(server_count)
    });
    assert!(large <= small, "{large} messages with 32 servers, and {small} with 8");
}

#[test]
fn a_drained_machine_is_killed_without_a_rollback_and_a_lost_rack_then_causes_one() {
    for rack_event in ["lose-rack", "lose-leader-rack"] {
        let report = run_scale(&format!(
            "--servers 15 --machines 15 --machines-per-rack 5 --interval-ms 50 --duration-ms 11000
             --event drain --event kill-machine --event {rack_event}"
        ));
        let rollback_counts = Vec::from_iter(report.events.iter().map(|it| it.rollback_count));
        assert_eq!(rollback_counts, [0, 0, 1], "{report:?}");
        for (event, max_pause_ms) in report.events.iter().zip([250.0, 250.0, 10_000.0]) {
            assert!(event.max_pause_ms < max_pause_ms, "{report:?}");
        }
    }
}
