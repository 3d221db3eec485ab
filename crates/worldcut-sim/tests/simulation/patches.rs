//! Live patches under load, with a fault at each stage.

mod commands;
mod contended_hosts;
mod lazy_standbys;
mod machines;
mod moves;

use std::ops::Range;

use futures_util::future::join;
use worldcut_operations::Environment;
use worldcut_operations::patch::{self, PatchEnvironment, is_program_active};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::patch::PatchStage;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, NodeStatus};
use worldcut_sim::game::Build;
use worldcut_sim::{
    Fault, FaultKind, Outage, Plan, Simulation, Statistics, StopMode, SupervisedCluster,
};

use crate::support::*;

/// The outcome of a command, with its error as text.
type CommandResult = Result<std::result::Result<(), String>>;

fn build_plan(seed: u64) -> Plan {
    let mut plan = Plan {
        build: Some(Build::Original),
        machine_count: 4,
        server_count: 4,
        shards_per_server: 2,
        has_views: false,
        ..Plan::without_faults(seed)
    };
    plan.settings.snapshot.interval_ms = [50, 300_000][seed as usize % 2];
    plan
}

struct Operator(SupervisedCluster);

impl Operator {
    fn start_cluster(plan: Plan) -> Result<Self> {
        Ok(Self(SupervisedCluster::without_supervisors(start_loaded_cluster(plan)?)))
    }

    fn hash_program(&self, build: Build) -> u64 {
        self.0.use_simulation(|simulation| simulation.compute_program_hash(build))
    }

    fn run_command<T>(&self, command: impl Future<Output = anyhow::Result<T>>) -> CommandResult {
        Ok(self.0.run_procedure(command)?.map(drop).map_err(|error| format!("{error:#}")))
    }

    fn prepare_machines(&self, build: Build, machines: Range<u32>) -> CommandResult {
        let (host, hash) = (self.0.connect_host(None).with_build(build), self.hash_program(build));
        self.run_command(patch::prepare_patch(&host, hash, &Vec::from_iter(machines)))
    }

    fn prepare_patch(&self, build: Build) -> CommandResult {
        self.prepare_machines(build, 0..self.0.use_simulation(|it| it.get_plan().machine_count))
    }

    fn activate_patch(&self, build: Build) -> CommandResult {
        self.run_command(patch::activate_patch(
            &self.0.connect_host(None),
            self.hash_program(build),
        ))
    }

    fn abort_patch(&self) -> CommandResult {
        self.run_command(patch::abort_patch(&self.0.connect_host(None)))
    }

    /// Repeats both commands until they succeed, and checks that `build` then runs every shard.
    fn finish_patch(&self, build: Build) -> Result {
        let mut errors = Vec::new();
        while errors.len() < 10 {
            match self.prepare_patch(build)?.and(self.activate_patch(build)?) {
                Ok(()) => return self.expect_build(build),
                Err(error) => errors.push(error),
            }
            self.0.use_simulation(|simulation| simulation.run_for(milliseconds(2_000)))?;
        }
        panic!("the patch has not finished: {errors:#?}");
    }

    /// Also checks that no patch is in progress, and that each server's standby has left.
    fn expect_build(&self, build: Build) -> Result {
        let summary = self.0.run_procedure(self.0.connect_host(None).get_summary())?.unwrap();
        assert!(is_program_active(&summary, self.hash_program(build)), "{build:?} is not active");
        let server_count = self.0.use_simulation(|it| it.get_plan().server_count) as usize;
        assert_eq!((self.list_servers().len(), self.get_stage()), (server_count, None));
        Ok(())
    }

    fn list_servers(&self) -> Vec<NodeId> {
        self.0.use_simulation(|it| it.get_placement().topology.list_nodes(Role::Server).collect())
    }

    fn get_stage(&self) -> Option<PatchStage> {
        self.0.use_simulation(|simulation| simulation.get_placement().get_patch_stage())
    }

    /// Activates `build` with a command that is killed at once, and runs until `is_reached` holds.
    fn run_until_stage(&self, build: Build, is_reached: fn(PatchStage) -> bool) -> Result {
        let program_hash = self.hash_program(build);
        self.0.use_simulation(|simulation| {
            simulation.send_admin_request(AdminRequest::ActivatePatch { program_hash });
            simulation.run_until("the patch reaches the stage", |it| {
                it.get_placement().get_patch_stage().is_some_and(is_reached)
            })
        })
    }

    fn finish_simulation(&self) -> Result<Statistics> {
        self.0.use_simulation(Simulation::finish)
    }
}

fn is_starting(stage: PatchStage) -> bool {
    matches!(stage, PatchStage::Starting { .. })
}

#[test]
fn two_patches_under_load_lose_no_action_and_reuse_the_servers_names() -> Result {
    for seed in 0..6 {
        let operator = Operator::start_cluster(build_plan(seed))?;
        let names = operator.list_servers();
        for build in [Build::Extended, Build::Corrected] {
            assert_eq!(operator.prepare_patch(build)?, Ok(()));
            operator.0.use_simulation(|it| it.run_for(milliseconds(seed * 1_500)))?;
            assert_eq!(operator.activate_patch(build)?, Ok(()));
            operator.expect_build(build)?;
            assert_eq!(operator.list_servers() == names, build == Build::Corrected);
            // A repeat changes nothing.
            operator.finish_patch(build)?;
        }
        let statistics = operator.finish_simulation()?;
        assert_eq!((statistics.rollback_count, statistics.lost_action_count), (2, 0));
    }
    Ok(())
}

#[test]
fn an_activation_pauses_saving_for_under_half_a_second() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Pausing)?;
    operator.0.use_simulation(|simulation| {
        let start_time = simulation.get_time();
        simulation
            .run_until("the new build saves", |it| it.get_newest_snapshot().generation == 2)?;
        let pause = simulation.get_time() - start_time;
        assert!(pause < milliseconds(500), "{pause:?}");
        Ok(())
    })
}

/// Each fault gets the leader, a server of the old build, and its standby.
const FAULTS: [fn(&Simulation, [NodeId; 3]) -> Fault; 9] = [
    |_, [leader, ..]| Fault::Stop(vec![leader], StopMode::Crash),
    |_, [leader, ..]| Fault::Pause(vec![leader]),
    |_, [_, old, _]| Fault::Stop(vec![old], StopMode::Crash),
    |_, [.., new]| Fault::Stop(vec![new], StopMode::Crash),
    |_, [_, old, _]| isolate_nodes(&[old]),
    |_, [.., new]| isolate_nodes(&[new]),
    |_, _| Fault::Stop(vec![STORES[1], GATEWAYS[1]], StopMode::Crash),
    |_, [_, old, new]| {
        Fault::Stop(vec![old, new, MANAGERS[1], STORES[1], GATEWAYS[1]], StopMode::PowerLoss)
    },
    |simulation, _| Fault::Stop(simulation.list_nodes(), StopMode::PowerLoss),
];

/// Injects each of [`FAULTS`] in the stage for which `is_reached` holds, early and later in it.
fn inject_each_fault(is_reached: fn(PatchStage) -> bool) -> Result {
    let cases = (0..).zip(FAULTS.into_iter().flat_map(|fault| [fault; 2]));
    let lazy_cases = cases.clone().step_by(3).map(|case| (case, Some(milliseconds(500))));
    for ((seed, build_fault), stream_delay) in cases.map(|case| (case, None)).chain(lazy_cases) {
        let operator = Operator::start_cluster(Plan { stream_delay, ..build_plan(seed / 2) })?;
        assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
        let leader = operator.0.use_simulation(Simulation::get_status)?.leader;
        let standby = operator.0.use_simulation(|it| it.get_placement().list_standbys().nth(1));
        let (old, new) = standby.expect("every server has a standby");
        operator.run_until_stage(Build::Extended, is_reached)?;
        operator.0.use_simulation(|simulation| {
            simulation.run_for(milliseconds(seed % 2 * 3))?;
            let fault = build_fault(simulation, [leader, old, new]);
            simulation.inject_fault(fault, milliseconds([600, 5_000][seed as usize % 2]));
            simulation.run_for(milliseconds(1_000))
        })?;
        operator.finish_patch(Build::Extended)?;
        operator.finish_simulation()?;
    }
    Ok(())
}

#[test]
fn a_patch_survives_each_fault_while_it_is_prepared() -> Result {
    inject_each_fault(|stage| stage == PatchStage::Preparing)
}

#[test]
fn a_patch_survives_each_fault_while_the_world_pauses() -> Result {
    inject_each_fault(|stage| stage == PatchStage::Pausing)
}

#[test]
fn a_patch_survives_each_fault_while_the_final_snapshot_is_checked() -> Result {
    inject_each_fault(|stage| stage == PatchStage::Checking)
}

#[test]
fn a_patch_survives_each_fault_while_the_new_build_starts() -> Result {
    inject_each_fault(is_starting)
}

#[test]
fn a_patch_survives_each_fault_while_the_old_servers_retire() -> Result {
    inject_each_fault(|stage| stage == PatchStage::Retiring)
}

#[test]
fn a_patch_survives_the_loss_of_every_catalog_in_each_stage() -> Result {
    let stages: [fn(PatchStage) -> bool; 4] = [
        |stage| stage == PatchStage::Pausing,
        |stage| stage == PatchStage::Checking,
        is_starting,
        |stage| stage == PatchStage::Retiring,
    ];
    for (is_reached, delay_ms) in stages.into_iter().flat_map(|it| [(it, 0), (it, 20)]) {
        let operator = Operator::start_cluster(build_plan(0))?;
        assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
        operator.run_until_stage(Build::Extended, is_reached)?;
        operator.0.use_simulation(|simulation| {
            simulation.run_for(milliseconds(delay_ms))?;
            let mut nodes = simulation.list_nodes();
            simulation.power_off(&nodes);
            let managers = Vec::from_iter(nodes.extract_if(.., |it| it.role == Role::Manager));
            simulation.replace_disks(&managers, None);
            simulation.power_on(&nodes, milliseconds(100));
            assert_eq!(simulation.recover_managers(&managers, None)?, Ok(()));
            wait_for_completion(simulation)
        })?;
        operator.finish_patch(Build::Extended)?;
        operator.finish_simulation()?;
    }
    Ok(())
}

#[test]
fn every_promise_holds_while_patches_run_under_random_faults() -> Result {
    use FaultKind::*;
    for seed in 0..20 {
        let plan = focus_faults(
            seed,
            &[
                Crash,
                PowerLoss,
                Pause,
                Partition,
                PartialPartition,
                ConnectionReset,
                ClusterRestart,
                DiskLoss,
                SlowJobs,
                Reconnect,
                Snapshot,
                Restore,
                Drain,
            ],
        );
        let operator = Operator::start_cluster(Plan { build: Some(Build::Original), ..plan })?;
        println!("seed {seed}");
        for build in [Build::Extended, Build::Corrected] {
            _ = operator.prepare_patch(build)?;
            let program_hash = operator.hash_program(build);
            operator.0.use_simulation(|simulation| {
                simulation.start_load();
                simulation.start_faults();
                for _ in 0..5 {
                    simulation.send_admin_request(AdminRequest::ActivatePatch { program_hash });
                    simulation.run_for(milliseconds(400))?;
                }
                simulation.finish()
            })?;
            operator.finish_patch(build)?;
        }
        operator.finish_simulation()?;
    }
    Ok(())
}

#[test]
fn a_build_that_cannot_read_the_world_is_refused_and_play_goes_on() -> Result {
    let operator = Operator::start_cluster(Plan { build: Some(Build::Extended), ..build_plan(0) })?;
    for refusal in
        [operator.prepare_patch(Build::Original)?, operator.activate_patch(Build::Original)?]
    {
        assert!(refusal.as_ref().is_err_and(|it| it.contains("(tag 900,")), "{refusal:?}");
    }
    let refusal = operator.prepare_patch(Build::Corrected)?.unwrap_err();
    assert!(refusal.contains("a patch with another binary"), "{refusal}");
    assert_eq!(operator.abort_patch()?, Ok(()));
    operator.expect_build(Build::Extended)?;
    let statistics = operator.finish_simulation()?;
    assert_eq!((statistics.rollback_count, statistics.lost_action_count), (0, 0));
    Ok(())
}

#[test]
fn a_preparation_replaces_a_standby_that_another_command_has_started_from_the_old_build() -> Result
{
    let operator = Operator::start_cluster(build_plan(0))?;
    let [old_host, new_host] =
        [Build::Original, Build::Extended].map(|it| operator.0.connect_host(None).with_build(it));
    let start_old_standby = async {
        loop {
            let status = old_host.get_status().await?;
            let is_started = |(_, it): &(_, &NodeStatus)| {
                it.standby.is_some()
                    && it.program_hash == Some(operator.hash_program(Build::Extended))
            };
            if let Some((standby, _)) = status.nodes.iter().find(is_started) {
                return old_host.start_standbys(&[*standby]).await;
            }
        }
    };
    let preparation = patch::prepare_patch(&new_host, operator.hash_program(Build::Extended), &[0]);
    let commands = async {
        let (prepared, started) = join(preparation, start_old_standby).await;
        started.and(prepared)
    };
    assert_eq!(operator.run_command(commands)?, Ok(()));
    operator.finish_patch(Build::Extended)
}

#[test]
fn an_activation_needs_the_standbys_of_every_machine() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    assert!(
        operator.activate_patch(Build::Extended)?.unwrap_err().contains("no patch is prepared")
    );
    assert_eq!(operator.prepare_machines(Build::Extended, 0..3)?, Ok(()));
    let refusal = operator.activate_patch(Build::Extended)?.unwrap_err();
    assert!(refusal.contains("no standby with the new build runs for server-3"), "{refusal}");
    assert_eq!(operator.prepare_machines(Build::Extended, 3..4)?, Ok(()));
    assert_eq!(operator.activate_patch(Build::Extended)?, Ok(()));
    operator.expect_build(Build::Extended)
}

#[test]
fn a_server_that_has_missed_a_patch_of_code_gets_no_shard_until_its_program_is_allowed() -> Result {
    let (operator, server) = patch_without_one_server()?;
    let status = operator.0.use_simulation(Simulation::get_status)?;
    assert!(status.nodes[&server].is_up);
    operator.expect_build(Build::Corrected)?;
    let warning = "server-3 cannot take shards: a patch has replaced its binary";
    assert!(status.warnings.iter().any(|it| it.contains(warning)), "{:?}", status.warnings);

    let (program_hash, executable_hash) =
        (operator.hash_program(Build::Extended), Build::Extended as u64);
    operator.0.use_simulation(|simulation| {
        simulation.send_admin_request(AdminRequest::AllowProgram { program_hash, executable_hash });
        simulation
            .run_until("the server joins", |it| it.get_placement().members.contains_key(&server))
    })
}

/// Returns a cluster that runs [`Build::Corrected`], and the server that has missed that patch.
fn patch_without_one_server() -> Result<(Operator, NodeId)> {
    let operator = Operator::start_cluster(Plan { build: Some(Build::Extended), ..build_plan(0) })?;
    let outdated = NodeId::new(Role::Server, 3);
    operator.0.use_simulation(|simulation| {
        simulation.inject_fault(Fault::Pause(vec![outdated]), milliseconds(12_000));
        simulation.run_for(milliseconds(4_000))
    })?;
    assert_eq!(operator.prepare_machines(Build::Corrected, 0..3)?, Ok(()));
    assert_eq!(operator.activate_patch(Build::Corrected)?, Ok(()));
    operator.0.use_simulation(|simulation| simulation.run_for(milliseconds(20_000)))?;
    Ok((operator, outdated))
}

#[test]
fn manager_recover_after_a_shutdown_admits_no_minority_with_a_replaced_build() -> Result {
    let (operator, outdated) = patch_without_one_server()?;
    operator.0.use_simulation(|simulation| {
        simulation.send_admin_request(AdminRequest::AllowTypeChange { suspension_ms: None });
        simulation.run_for(milliseconds(2_000))?;
        let (mut nodes, generation) =
            (simulation.list_nodes(), simulation.get_placement().generation);
        simulation.power_off(&nodes);
        let managers = Vec::from_iter(nodes.extract_if(.., |it| it.role == Role::Manager));
        simulation.replace_disks(&managers, None);
        simulation.power_on(&nodes, milliseconds(100));
        assert_eq!(simulation.recover_managers(&managers, None)?, Ok(()));
        simulation
            .run_until("the world resumes", |it| it.get_placement().generation > generation)?;
        assert!(!simulation.get_placement().members.contains_key(&outdated));
        wait_for_completion(simulation)
    })?;
    operator.expect_build(Build::Corrected)
}

#[test]
fn manager_recover_gives_no_shard_to_a_replaced_build() -> Result {
    let (operator, outdated) = patch_without_one_server()?;
    operator.0.use_simulation(|simulation| {
        let mut nodes = simulation.list_nodes();
        simulation.power_off(&nodes);
        let managers = Vec::from_iter(nodes.extract_if(.., |it| it.role == Role::Manager));
        let patched =
            Vec::from_iter(nodes.extract_if(.., |it| it.role == Role::Server && *it != outdated));
        simulation.replace_disks(&managers, None);
        simulation.power_on(&nodes, milliseconds(100));
        let generation = simulation.get_placement().generation;
        assert_eq!(simulation.recover_managers(&managers, None)?, Ok(()));
        simulation.run_for(milliseconds(15_000))?;
        let state = format!("{:?}", simulation.get_status()?.state);
        assert!(state.contains("a patch has replaced the binary of server-3"), "{state}");
        assert!(simulation.get_placement().generation <= generation);
        simulation.power_on(&patched, milliseconds(100));
        wait_for_completion(simulation)
    })?;
    operator.expect_build(Build::Corrected)
}

#[test]
fn a_patch_admits_no_successor_of_a_partitioned_server() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    // Each machine has one server, whose standby takes the next free name.
    let list_servers = |machine| [machine, machine + 4].map(|it| NodeId::new(Role::Server, it));
    operator.0.use_simulation(|simulation| {
        let outage = Outage::between(list_servers(0).into(), list_servers(1).into());
        simulation.inject_fault(Fault::Outage(outage), milliseconds(120_000));
        simulation.run_until("one server is out", |it| it.get_placement().members.len() == 3)
    })?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    assert_eq!(operator.activate_patch(Build::Extended)?, Ok(()));
    operator.0.use_simulation(|simulation| {
        simulation.run_for(milliseconds(20_000))?;
        let placement = simulation.get_placement();
        assert_eq!((placement.generation, placement.members.len()), (3, 3));
        Ok(())
    })
}

#[test]
fn the_old_build_resumes_without_a_rollback_if_the_final_check_is_late_or_aborted() -> Result {
    for is_aborted in [false, true] {
        let operator = Operator::start_cluster(build_plan(0))?;
        assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
        operator.run_until_stage(Build::Extended, |stage| stage == PatchStage::Pausing)?;
        operator.0.use_simulation(|simulation| {
            simulation.hold_messages(|_, to, it| {
                matches!(it, Message::Fetched(_)) && to.role == Role::Server
            });
            wait_for_held_message(simulation)
        })?;
        if !is_aborted {
            operator.0.use_simulation(|simulation| {
                simulation.run_until("the pause ends", |it| !it.get_placement().is_paused())?;
                let failure =
                    simulation.get_placement().patch.as_ref().and_then(|it| it.failure.clone());
                assert!(failure.is_some_and(|it| it.contains("was not checked within")));
                wait_for_completion(simulation)
            })?;
        }
        assert_eq!(operator.abort_patch()?, Ok(()));
        operator.expect_build(Build::Original)?;
        let statistics = operator.finish_simulation()?;
        assert_eq!((statistics.rollback_count, statistics.lost_action_count), (0, 0));
    }
    Ok(())
}

#[test]
fn the_world_returns_to_the_old_build_if_the_new_one_saves_nothing() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    let host = operator.0.connect_host(None);
    let standbys = operator.0.use_simulation(|simulation| {
        let standbys = Vec::from_iter(simulation.get_placement().list_standbys().map(|it| it.1));
        let senders = standbys.clone();
        simulation.hold_messages(move |from, _, it| {
            matches!(it, Message::Write(_)) && senders.contains(&from)
        });
        standbys
    });
    let stop_new_servers = async {
        while !operator.get_stage().is_some_and(is_starting) {
            host.sleep(milliseconds(1)).await;
        }
        let fault = Fault::Stop(standbys, StopMode::Crash);
        operator.0.use_simulation(|simulation| simulation.inject_fault(fault, milliseconds(300)));
    };
    let activation = patch::activate_patch(&host, operator.hash_program(Build::Extended));
    let error = operator.0.run_procedure(join(activation, stop_new_servers))?.0.unwrap_err();
    assert!(error.to_string().contains("the new build completed no snapshot"), "{error}");
    operator.0.use_simulation(|simulation| {
        simulation.discard_messages();
        wait_for_completion(simulation)
    })?;
    let status = operator.0.use_simulation(Simulation::get_status)?;
    let hash = Some(operator.hash_program(Build::Original));
    let members = status.placement.iter().flat_map(|placement| placement.members.keys());
    assert_eq!(members.filter(|it| status.nodes[it].program_hash == hash).count(), 4);
    operator.finish_patch(Build::Extended)?;
    operator.finish_simulation().map(drop)
}

#[test]
fn a_drained_server_stays_drained_and_the_last_snapshot_before_a_patch_can_be_restored() -> Result {
    let operator = Operator::start_cluster(build_plan(0))?;
    assert_eq!(operator.prepare_patch(Build::Extended)?, Ok(()));
    let drain = operator.0.connect_host(None);
    let request = AdminRequest::DrainServer { server: SERVERS[2] };
    assert_eq!(operator.run_command(drain.send_request(request))?, Ok(()));
    operator.finish_patch(Build::Extended)?;
    operator.0.use_simulation(|simulation| {
        simulation.run_for(milliseconds(3_000))?;
        let (status, placement) = (simulation.get_status()?, simulation.get_placement().clone());
        let drained = status.nodes.iter().filter(|(_, node)| node.is_drained);
        let drained = Vec::from_iter(drained.map(|(server, _)| *server));
        assert_eq!(
            Vec::from_iter(drained.iter().map(|it| placement.topology.nodes[it].machine)),
            [2]
        );
        assert!(placement.shards.iter().all(|shard| shard.server != drained[0]));
        let request =
            simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: placement.base });
        assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Snapshot(_)));
        Ok(())
    })?;
    operator.finish_simulation().map(drop)
}
