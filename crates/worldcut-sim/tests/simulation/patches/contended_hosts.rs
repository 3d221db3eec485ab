//! A patch of the customer's cluster, while a machine is evacuated every few seconds.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use worldcut_protocol::placement::Placement;

use super::*;

const MACHINE_COUNT: u32 = 125;
/// A standby's first check of a shard, and any later load of it.
const CHECK_DURATION: Duration = Duration::from_secs(16);
const LOAD_DURATION: Duration = Duration::from_secs(2);

/// Gives another machine much steal time every 4 s, and makes the standbys as slow as large shards do.
fn edit_statuses(simulation: &mut Simulation) {
    let mut placement = Arc::new(simulation.get_placement().clone());
    let (mut ready_times, mut preload_time) = (BTreeMap::new(), Duration::ZERO);
    simulation.edit_messages(move |now, sender, message| match message {
        Message::Placement(new) if new.version > placement.version => {
            let get_preload = |it: &Placement| Some(it.patch.as_ref()?.preload);
            if get_preload(new) != get_preload(&placement) {
                preload_time = now;
            }
            placement = new.clone();
        }
        Message::GatewayStatus(status) => {
            let index = now.as_secs() as u32 / 4;
            if (index..index + 2).any(|it| it * 37 % MACHINE_COUNT == sender.index) {
                status.steal_percent = 60;
            }
        }
        Message::ServerStatus(status) if placement.is_standby(sender) && !placement.is_paused() => {
            let is_checked = placement.patch.iter().any(|it| it.checked_snapshot.is_some());
            let ready_time = now + if is_checked { LOAD_DURATION } else { CHECK_DURATION };
            for shards in [&mut status.preloaded_shards, &mut status.following_shards] {
                shards.retain(|it| now >= *ready_times.entry((sender, *it)).or_insert(ready_time));
            }
            if now < preload_time + LOAD_DURATION {
                status.following_shards.append(&mut status.preloaded_shards);
            }
        }
        _ => {}
    });
}

#[test]
#[ignore = "takes minutes; run it after a change of patches or handoffs"]
fn a_patch_is_prepared_and_activated_beside_frequent_evacuations() -> Result {
    let mut plan = Plan {
        machine_count: MACHINE_COUNT,
        machines_per_rack: MACHINE_COUNT.div_ceil(3),
        server_count: 2 * MACHINE_COUNT,
        player_count: 50,
        mean_action_gap: milliseconds(100),
        stream_delay: Some(Duration::from_secs(12)),
        shards_per_server: 8,
        ..build_plan(0).with_routers()
    };
    plan.settings.snapshot.interval_ms = 500;
    let operator = Operator::start_cluster(plan)?;
    operator.0.use_simulation(edit_statuses);
    let get_time = || operator.0.use_simulation(|simulation| simulation.get_time());
    let host = operator.0.connect_host(None).with_build(Build::Extended);
    let (hash, start_time) = (operator.hash_program(Build::Extended), get_time());
    let machines = Vec::from_iter(0..MACHINE_COUNT);
    let commands = machines.chunks(1).map(|it| Box::pin(patch::prepare_patch(&host, hash, it)));
    let mut commands = Vec::from_iter(commands);
    // `join_all` needs wake-ups for so many futures.
    operator.0.run_procedure(poll_fn(|context| {
        commands.retain_mut(|it| it.as_mut().poll(context).map(|it| it.unwrap()).is_pending());
        if commands.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }))?;
    let preparation_time = get_time();
    eprintln!("the last command has ended after {:?}", preparation_time - start_time);
    operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Pausing)?;
    let delay = get_time() - preparation_time;
    eprintln!("the activation has begun after {delay:?}");
    operator.finish_patch(Build::Extended)?;
    assert!(delay < CHECK_DURATION + 3 * LOAD_DURATION, "{delay:?}");
    operator.finish_simulation().map(drop)
}
