//! Steps that several scenarios share.

use std::ops::Range;
use std::time::Duration;

use worldcut_client::Outcome;
use worldcut_protocol::ids::{NodeId, Role, ShardId};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState};
use worldcut_sim::game::{ActionIndex, Hop, Operation};
use worldcut_sim::{
    Fault, FaultKind, Plan, RequestId, Simulation, Snapshot, Statistics, StopMode, Violation,
    run_plan,
};

pub type Result<T = ()> = std::result::Result<T, Violation>;

pub const MANAGERS: [NodeId; 3] = list_first_nodes(Role::Manager);
pub const SERVERS: [NodeId; 3] = list_first_nodes(Role::Server);
pub const STORES: [NodeId; 3] = list_first_nodes(Role::Store);
pub const GATEWAYS: [NodeId; 3] = list_first_nodes(Role::Gateway);

const fn list_first_nodes(role: Role) -> [NodeId; 3] {
    [NodeId::new(role, 0), NodeId::new(role, 1), NodeId::new(role, 2)]
}

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Returns a plan in which a cut happens only when the scenario asks for one. Player `k` starts in
/// shard `k`, on server `k`.
pub fn build_manual_plan() -> Plan {
    let mut plan = Plan { player_count: 3, ..Plan::without_faults(1) };
    plan.settings.snapshot.interval_ms = 300_000;
    plan.settings.manager.balance = false;
    plan
}

/// Returns a running cluster with no load.
pub fn start_cluster(plan: Plan) -> Result<Simulation> {
    let mut simulation = Simulation::new(plan);
    simulation.create_world()?;
    simulation.run_for(milliseconds(300))?;
    Ok(simulation)
}

/// Returns a running cluster that has been under load for a while, and stays so.
pub fn start_loaded_cluster(plan: Plan) -> Result<Simulation> {
    let mut simulation = start_cluster(plan)?;
    simulation.start_load();
    simulation.run_for(milliseconds(400))?;
    Ok(simulation)
}

pub fn submit_payment(simulation: &mut Simulation, from: usize, to: usize) -> ActionIndex {
    let route = vec![Hop::new(simulation.get_plan().get_player(to))];
    simulation.submit_action(from, Operation::Pay { route, amount: 10 })
}

pub fn submit_migration(simulation: &mut Simulation, player: usize, shard: u16) -> ActionIndex {
    simulation.submit_action(player, Operation::Wander { shards: vec![ShardId(shard)] })
}

pub fn submit_loot(simulation: &mut Simulation, player: usize) -> ActionIndex {
    simulation.submit_action(player, Operation::Loot { amount: 10 })
}

pub fn wait_for_result(simulation: &mut Simulation, action: ActionIndex) -> Result {
    simulation.run_until("the action has a result", |simulation| simulation.has_result(action))
}

pub fn wait_for_outcome(simulation: &mut Simulation, action: ActionIndex) -> Result<Outcome> {
    simulation.run_until("the action has an outcome", |s| s.get_outcome(action).is_some())?;
    Ok(simulation.get_outcome(action).cloned().expect("the wait has ended"))
}

pub fn wait_for_held_message(simulation: &mut Simulation) -> Result {
    simulation
        .run_until("a message is held", |simulation| !simulation.get_held_messages().is_empty())
}

/// Asks for a snapshot, and runs until each of `servers` has cut it.
pub fn cut_servers(simulation: &mut Simulation, servers: &[NodeId]) -> Result<RequestId> {
    let epoch = simulation.get_server_epoch(servers[0]);
    let request = simulation.request_snapshot();
    simulation.run_until("the servers have cut", |simulation| {
        servers.iter().all(|server| simulation.get_server_epoch(*server) > epoch)
    })?;
    Ok(request)
}

pub fn wait_for_snapshot(simulation: &mut Simulation, request: RequestId) -> Result<Snapshot> {
    let reply = simulation.wait_for_reply(request)?;
    let AdminReply::Snapshot(info) = reply else { panic!("expected a snapshot, found {reply:?}") };
    Ok(simulation.list_snapshots(info.id).next().expect("the checker has read it").clone())
}

pub fn take_snapshot(simulation: &mut Simulation) -> Result<Snapshot> {
    let request = simulation.request_snapshot();
    wait_for_snapshot(simulation, request)
}

pub fn request_retained_snapshot(simulation: &mut Simulation, is_full: bool) -> RequestId {
    simulation.send_admin_request(AdminRequest::CreateSnapshot {
        is_full,
        is_retained: true,
        name: None,
    })
}

/// Crashes `server`, and runs until the next generation has started.
pub fn force_rollback(simulation: &mut Simulation, server: NodeId) -> Result {
    let generation = simulation.get_placement().generation;
    simulation.inject_fault(Fault::Stop(vec![server], StopMode::Crash), milliseconds(300));
    simulation.run_until("a generation starts", |s| s.get_placement().generation > generation)
}

/// Runs until one more snapshot is complete than now.
pub fn wait_for_completion(simulation: &mut Simulation) -> Result {
    let epoch = simulation.get_newest_snapshot().epoch;
    simulation.run_until("a snapshot completes", |s| s.get_newest_snapshot().epoch > epoch)
}

/// Runs for `duration`, and returns whether a snapshot completed in it.
pub fn has_progress(simulation: &mut Simulation, duration: Duration) -> Result<bool> {
    let epoch = simulation.get_newest_snapshot().epoch;
    simulation.run_for(duration)?;
    Ok(simulation.get_newest_snapshot().epoch > epoch)
}

pub fn get_blocked_reason(simulation: &mut Simulation) -> Result<String> {
    match simulation.get_status()?.state {
        ClusterState::Blocked { reason, .. } => Ok(reason),
        state => panic!("expected a blocked cluster, found {state:?}"),
    }
}

pub fn list_all_nodes(simulation: &Simulation) -> Vec<NodeId> {
    simulation.get_placement().topology.nodes.keys().copied().collect()
}

pub fn isolate_nodes(nodes: &[NodeId]) -> Fault {
    Fault::Isolate {
        nodes: nodes.into(),
        drops_incoming: true,
        drops_outgoing: true,
        is_buffered: false,
    }
}

/// Runs the plan of each seed, and returns the sum of their statistics.
pub fn run_seeds(seeds: Range<u64>, build_plan: impl Fn(u64) -> Plan) -> Statistics {
    let mut total = Statistics::default();
    for seed in seeds {
        let result = run_plan(build_plan(seed));
        total.add_run(&result.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")));
    }
    total
}

/// Returns the plan of `seed` with only the given kinds of faults.
pub fn focus_faults(seed: u64, kinds: &[FaultKind]) -> Plan {
    Plan {
        loses_a_machine: false,
        disasters: Vec::new(),
        ..Plan::from_seed(seed).with_faults(kinds)
    }
}
