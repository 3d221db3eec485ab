//! The supervisor and the operator procedures, under load and faults.

use std::time::Duration;

use futures_util::future::{join, join_all};
use worldcut_client::Outcome;
use worldcut_operations::termination::terminate_machine;
use worldcut_operations::{Environment, membership, patch, restart, shutdown};
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, StopProgress};
use worldcut_protocol::topology::MachineIndex;
use worldcut_sim::game::Build;
use worldcut_sim::{Fault, Plan, StopMode, SupervisedCluster};

use crate::support::{
    Result, has_progress, isolate_nodes, milliseconds, start_loaded_cluster, submit_loot,
};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(25);
const SEED_COUNT: u64 = 4;

/// Odd seeds lose messages.
fn build_plan(seed: u64, machine_count: u32) -> Plan {
    let mut plan = Plan {
        machine_count,
        server_count: machine_count,
        shards_per_server: 2,
        has_views: false,
        mean_action_gap: milliseconds(200),
        ..Plan::without_faults(seed)
    };
    plan.settings.snapshot.interval_ms = 100;
    plan.network.loss_probability = 0.01 * (seed % 2) as f64;
    plan
}

fn start_supervised_cluster(plan: Plan) -> Result<SupervisedCluster> {
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.run_for(milliseconds(1_000))?;
    Ok(SupervisedCluster::new(simulation))
}

/// Injects one fault that explains no rollback, early in a procedure.
async fn inject_fault(cluster: &SupervisedCluster, seed: u64) {
    let host = cluster.connect_host(None);
    let leader = host.get_status().await.unwrap().leader;
    host.sleep(milliseconds(seed * 37 % 200)).await;
    let fault = match seed % 4 {
        0 => return,
        1 => Fault::Stop(vec![leader], StopMode::Crash),
        2 => Fault::Pause(vec![leader]),
        _ => Fault::Stop(
            [Role::Store, Role::Gateway].map(|it| NodeId::new(it, 1)).into(),
            StopMode::Crash,
        ),
    };
    cluster.use_simulation(|simulation| simulation.inject_fault(fault, milliseconds(600)));
}

/// Sends SIGTERM to one of `machines` after another, and returns the final snapshot of each.
async fn terminate_machines(
    cluster: &SupervisedCluster,
    machines: &[MachineIndex],
    gap: Duration,
) -> Vec<Option<Epoch>> {
    let terminate = async |index: u32, machine: MachineIndex| {
        let host = cluster.connect_host(Some(machine));
        host.sleep(gap * index).await;
        terminate_machine(&host, machine, DRAIN_TIMEOUT).await.unwrap()
    };
    join_all((0..).zip(machines).map(|(index, machine)| terminate(index, *machine))).await
}

fn wait_for_shards(cluster: &SupervisedCluster, machine: MachineIndex, has_shard: bool) -> Result {
    let host = cluster.connect_host(None);
    cluster.run_procedure(async {
        while cluster.use_simulation(|it| {
            it.get_placement().shards.iter().any(|shard| shard.server.index == machine)
        }) != has_shard
        {
            host.sleep(milliseconds(100)).await;
        }
    })
}

fn finish_without_rollback(cluster: &SupervisedCluster) -> Result {
    assert_eq!(cluster.use_simulation(|simulation| simulation.finish())?.rollback_count, 0);
    Ok(())
}

#[test]
fn terminated_machines_cost_no_rollback_or_pause_and_get_shards_again() -> Result {
    // The last case has the leader, a majority of the voters and all stores of a group.
    for (machine_count, stop_count) in [(3, 1), (6, 3)] {
        for seed in 0..SEED_COUNT {
            let cluster = start_supervised_cluster(build_plan(seed, machine_count))?;
            let leader = cluster.use_simulation(|it| it.get_status())?.leader;
            let first = leader.index.min(machine_count.min(5) - stop_count);
            let machines = Vec::from_iter(first..first + stop_count);
            let stop = terminate_machines(&cluster, &machines, Duration::ZERO);
            let (snapshots, ()) =
                cluster.run_procedure(join(stop, inject_fault(&cluster, seed)))?;
            assert!(snapshots.iter().all(Option::is_none));
            assert!(cluster.list_processes().keys().all(|node| !machines.contains(&node.index)));
            let now = cluster.use_simulation(|it| it.get_time());
            assert!(now < DRAIN_TIMEOUT * 4 / 5, "seed {seed}: {machines:?} were not released");
            assert!(cluster.use_simulation(|it| has_progress(it, milliseconds(1_000)))?);
            cluster.start_machines(&machines);
            machines.iter().try_for_each(|machine| wait_for_shards(&cluster, *machine, true))?;
            finish_without_rollback(&cluster)?;
        }
    }
    Ok(())
}

#[test]
fn machines_that_the_quorums_need_stop_at_their_deadline_without_a_rollback() -> Result {
    let cluster = start_supervised_cluster(build_plan(0, 3))?;
    assert_eq!(
        cluster.run_procedure(terminate_machines(&cluster, &[0, 1], Duration::ZERO))?,
        [None; 2]
    );
    cluster.use_simulation(|simulation| simulation.run_for(milliseconds(5_000)))?;
    cluster.start_machines(&[0, 1]);
    wait_for_shards(&cluster, 0, true)?;
    finish_without_rollback(&cluster)
}

#[test]
fn a_machine_whose_supervisor_dies_during_the_drain_gets_shards_again() -> Result {
    let cluster = start_supervised_cluster(build_plan(0, 3))?;
    cluster.use_simulation(|it| it.send_admin_request(AdminRequest::PrepareStop { machine: 1 }));
    wait_for_shards(&cluster, 1, false)?;
    wait_for_shards(&cluster, 1, true)?;
    finish_without_rollback(&cluster)
}

/// Checks that `stop` ends every process, and that each action with a result survives it.
fn check_world_stop(seed: u64, stop: impl AsyncFnOnce(&SupervisedCluster)) -> Result {
    let mut plan = build_plan(seed, 4);
    plan.settings.snapshot.interval_ms = 300_000;
    let cluster = start_supervised_cluster(plan)?;
    let host = cluster.connect_host(None);
    let submit_actions = async {
        let mut actions = Vec::new();
        while !cluster.list_processes().is_empty() {
            actions.push(cluster.use_simulation(|it| submit_loot(it, actions.len() % 4)));
            host.sleep(milliseconds(20)).await;
        }
        actions
    };
    let (mut actions, _) = cluster
        .run_procedure(join(submit_actions, join(stop(&cluster), inject_fault(&cluster, seed))))?;
    actions.retain(|action| cluster.use_simulation(|it| it.has_result(*action)));
    assert!(!actions.is_empty());
    cluster.start_cold();
    cluster.run_procedure(host.sleep(milliseconds(100)))?;
    cluster.use_simulation(|simulation| {
        simulation.finish()?;
        for action in actions {
            let outcome = simulation.get_outcome(action);
            assert!(matches!(outcome, Some(Outcome::Durable(_))), "seed {seed}: {outcome:?}");
        }
        Ok(())
    })
}

#[test]
fn sigterm_on_every_machine_loses_no_accepted_action() -> Result {
    for (seed, gap_ms) in (0..SEED_COUNT).flat_map(|seed| [(seed, 0), (seed, 1_500)]) {
        check_world_stop(seed, async |cluster| {
            let snapshots = terminate_machines(cluster, &[0, 1, 2, 3], milliseconds(gap_ms)).await;
            assert!(snapshots[3].is_some());
        })?;
    }
    Ok(())
}

#[test]
fn sigterm_on_the_last_machine_just_within_the_timeout_loses_no_accepted_action() -> Result {
    check_world_stop(0, async |cluster| {
        let terminate_last = async {
            cluster.connect_host(None).sleep(DRAIN_TIMEOUT - milliseconds(50)).await;
            terminate_machines(cluster, &[3], Duration::ZERO).await
        };
        let terminate_others = terminate_machines(cluster, &[0, 1, 2], Duration::ZERO);
        assert!(join(terminate_last, terminate_others).await.0[0].is_some());
    })
}

#[test]
fn machines_without_servers_stop_at_once_after_the_final_snapshot() -> Result {
    let cluster = start_supervised_cluster(Plan { server_count: 1, ..build_plan(0, 5) })?;
    let snapshots = cluster.run_procedure(terminate_machines(&cluster, &[0], Duration::ZERO))?;
    assert!(snapshots[0].is_some());
    cluster.run_procedure(cluster.connect_host(None).sleep(milliseconds(3_000)))?;
    let stop = terminate_machines(&cluster, &[1, 2, 3, 4], Duration::ZERO);
    assert_eq!(cluster.run_procedure(stop)?, [snapshots[0]; 4]);
    Ok(())
}

#[test]
fn a_gateway_that_restarts_after_the_final_snapshot_accepts_no_action() -> Result {
    check_world_stop(0, async |cluster| {
        let restart_gateways = async {
            let host = cluster.connect_host(None);
            let request = AdminRequest::PrepareStop { machine: 0 };
            while !matches!(
                host.send_request(request.clone()).await,
                Ok(AdminReply::StopProgress(StopProgress::Released { .. }))
            ) {}
            host.sleep(milliseconds(150)).await;
            let gateways = (0..4).map(|index| NodeId::new(Role::Gateway, index)).collect();
            let fault = Fault::Stop(gateways, StopMode::Crash);
            cluster.use_simulation(|simulation| simulation.inject_fault(fault, milliseconds(10)));
        };
        join(terminate_machines(cluster, &[0, 1, 2, 3], Duration::ZERO), restart_gateways).await;
    })
}

#[test]
fn down_loses_no_accepted_action() -> Result {
    (0..SEED_COUNT).try_for_each(|seed| {
        check_world_stop(seed, async |cluster| {
            shutdown::shut_down(&cluster.connect_host(Some(0)), DRAIN_TIMEOUT, async { Ok(()) })
                .await
                .unwrap();
        })
    })
}

/// Counts the rollbacks that `status` reports after a `down` whose copy takes `copy_duration`. With
/// `restarts_gateway`, the last gateway restarts during that copy.
fn count_rollbacks_after_down(copy_duration: Duration, restarts_gateway: bool) -> Result<usize> {
    let mut plan = build_plan(0, 4);
    plan.settings.snapshot.interval_ms = 300_000;
    let cluster = start_supervised_cluster(plan)?;
    let host = cluster.connect_host(Some(0));
    let copy_snapshot = async {
        if restarts_gateway {
            let fault = Fault::Stop(vec![NodeId::new(Role::Gateway, 3)], StopMode::Crash);
            cluster.use_simulation(|simulation| simulation.inject_fault(fault, milliseconds(10)));
        }
        host.sleep(copy_duration).await;
        Ok(())
    };
    let result = cluster.run_procedure(shutdown::shut_down(&host, DRAIN_TIMEOUT, copy_snapshot))?;
    assert_eq!(result.is_err(), restarts_gateway, "{result:?}");
    cluster.start_cold();
    cluster.run_procedure(host.sleep(milliseconds(100)))?;
    cluster.use_simulation(|simulation| {
        simulation.finish()?;
        Ok(simulation.get_status()?.list_lossy_rollbacks().count())
    })
}

#[test]
fn a_start_after_a_down_with_a_long_copy_is_no_rollback() -> Result {
    assert_eq!(count_rollbacks_after_down(milliseconds(10_000), false)?, 0);
    Ok(())
}

#[test]
fn a_start_after_a_down_that_fails_behind_its_final_snapshot_is_a_rollback() -> Result {
    assert_eq!(count_rollbacks_after_down(milliseconds(1_000), true)?, 1);
    Ok(())
}

#[test]
fn concurrent_restarts_replace_every_process_without_a_rollback() -> Result {
    for seed in 0..SEED_COUNT {
        let cluster = start_supervised_cluster(build_plan(seed, 3))?;
        let old_processes = cluster.list_processes();
        let restarts = (0..3).map(|machine| {
            let host = cluster.connect_host(Some(machine));
            async move {
                restart::restart_machine(&host, host.clone(), machine, DRAIN_TIMEOUT).await.unwrap()
            }
        });
        cluster.run_procedure(join(join_all(restarts), inject_fault(&cluster, seed)))?;
        let processes = cluster.list_processes();
        assert!(old_processes.iter().all(|(node, old)| processes[node] != *old));
        finish_without_rollback(&cluster)?;
    }
    Ok(())
}

#[test]
fn a_restart_kills_no_node_after_another_machine_has_failed() -> Result {
    let cluster = start_supervised_cluster(build_plan(0, 3))?;
    let leader = cluster.use_simulation(|it| it.get_status())?.leader;
    let [restarted, lost] = [1, 2].map(|offset| (leader.index + offset) % 3);
    let old_processes = cluster.list_processes();
    let host = cluster.connect_host(Some(restarted));
    let destroy_machine = async {
        let server = NodeId::new(Role::Server, restarted);
        while !host.get_status().await.unwrap().nodes[&server].is_drained {}
        let nodes = Vec::from_iter(old_processes.keys().copied().filter(|node| node.index == lost));
        cluster.use_simulation(|it| it.inject_fault(isolate_nodes(&nodes), 4 * DRAIN_TIMEOUT));
    };
    let restart = restart::restart_machine(&host, host.clone(), restarted, milliseconds(10_000));
    assert!(cluster.run_procedure(join(restart, destroy_machine))?.0.is_err());
    assert_eq!(cluster.list_processes(), old_processes);
    assert!(cluster.use_simulation(|it| has_progress(it, milliseconds(1_000)))?);
    Ok(())
}

#[test]
fn the_machines_of_a_rack_restart_together_without_a_rollback() -> Result {
    for seed in 0..SEED_COUNT {
        let cluster =
            start_supervised_cluster(Plan { machines_per_rack: 2, ..build_plan(seed, 8) })?;
        let old_processes = cluster.list_processes();
        let restarts = [6, 7].map(|machine| {
            let host = cluster.connect_host(Some(machine));
            async move {
                restart::restart_machine(&host, host.clone(), machine, DRAIN_TIMEOUT).await.unwrap()
            }
        });
        let host = cluster.connect_host(None);
        let wait_for_overlap = async {
            let servers = [6, 7].map(|index| NodeId::new(Role::Server, index));
            while !host.get_status().await.is_ok_and(|status| {
                servers
                    .iter()
                    .all(|it| status.nodes[it].is_restarting && status.nodes[it].is_drained)
            }) {
                host.sleep(milliseconds(20)).await;
            }
            inject_fault(&cluster, seed).await;
        };
        cluster.run_procedure(join(join_all(restarts), wait_for_overlap))?;
        let processes = cluster.list_processes();
        let replaced = old_processes.iter().filter(|(node, old)| processes[node] != **old);
        assert!(replaced.filter(|(node, _)| node.index >= 6).count() == 6);
        finish_without_rollback(&cluster)?;
    }
    Ok(())
}

#[test]
fn a_repeated_replacement_leaves_one_successor_without_a_rollback() -> Result {
    for seed in 0..SEED_COUNT {
        let cluster = start_supervised_cluster(build_plan(seed, 3))?;
        let host = cluster.connect_host(None);
        let replace = async {
            membership::start_replacement(&host, 0, None).await.unwrap();
            let replacement = membership::start_replacement(&host, 0, None).await.unwrap();
            membership::finish_replacement(&host, replacement).await.unwrap();
        };
        cluster.run_procedure(join(replace, inject_fault(&cluster, seed)))?;
        assert!(host.get_topology().machines.keys().eq(&[1, 2, 3]));
        finish_without_rollback(&cluster)?;
    }
    Ok(())
}

#[test]
fn machines_can_be_removed_after_a_patch() -> Result {
    let plan = Plan { build: Some(Build::Original), ..build_plan(0, 5) };
    let cluster = SupervisedCluster::without_supervisors(start_loaded_cluster(plan)?);
    let host = cluster.connect_host(None);
    let program_hash = cluster.use_simulation(|it| it.compute_program_hash(Build::Extended));
    cluster.run_procedure(async {
        let patching_host = host.clone().with_build(Build::Extended);
        patch::prepare_patch(&patching_host, program_hash, &[0, 1, 2, 3, 4]).await.unwrap();
        patch::activate_patch(&host, program_hash).await.unwrap();
        for machine in [4, 3] {
            membership::remove_machine(&host, machine).await.unwrap();
        }
    })?;
    assert!(host.get_topology().machines.keys().eq(&[0, 1, 2]));
    Ok(())
}
