//! `machine drain` and `machine restart`, neither of which causes a rollback.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{select, try_join_all};
use worldcut_protocol::departure::{DepartureKind, Obstacle};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::{
    AdminReply, AdminRequest, ClusterState, ClusterStatus, LeaseAction,
};
use worldcut_protocol::replicas::{Requirement, StoreStatuses};
use worldcut_protocol::topology::MachineIndex;
use worldcut_protocol::transfers::Copies;

use crate::environment::{list_machine_nodes, reject_reply, run_with_timeout};
use crate::supervisor::{Reply, Request, StartOptions};
use crate::{Environment, format_machine};

const POLL_PERIOD: Duration = Duration::from_millis(100);
const LEASE_RENEWAL_PERIOD: Duration = Duration::from_secs(1);
const LEASE_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long after a renewal of the lease the supervisor may kill nodes. The lease lasts longer.
const KILL_TIMEOUT: Duration = Duration::from_secs(10);

/// The machine that is being restarted, which is the one that runs the procedure.
#[expect(async_fn_in_trait, reason = "the simulator's futures are not `Send`")]
pub trait LocalMachine {
    /// Sends `request` to its supervisor, always as the same client. `Failed` is an error.
    async fn send_request(&mut self, request: Request) -> Result<Reply>;

    /// Returns the options of the new processes.
    fn get_start_options(&self) -> StartOptions;

    /// Returns the time after which the leader has noticed the exit of a manager.
    fn get_failure_timeout(&self) -> Duration;

    /// Fails if the new processes of `nodes` could not join the cluster that has `status`.
    fn check_configuration(&self, status: &ClusterStatus, nodes: &[NodeId]) -> Result<()>;

    /// Returns why `status` is not about the current processes yet, of which `replaced` are new.
    /// Fails if a new one has exited with an error.
    fn find_missing_process(
        &self,
        status: &ClusterStatus,
        replaced: &[NodeId],
    ) -> Result<Option<String>>;

    /// Shows the operator why the restart is waiting.
    fn report_wait(&self, reason: &str);
}

/// Moves every shard and the vote off `machine`, and copies the data that only drained machines have.
pub async fn drain_machine(environment: &impl Environment, machine: MachineIndex) -> Result<()> {
    let nodes = list_machine_nodes(&environment.get_topology(), machine)?;
    if nodes.iter().any(|node| node.role == Role::Server) {
        return request_drains(environment, machine, |server| AdminRequest::DrainServer { server })
            .await;
    }
    let gateway = nodes.into_iter().find(|node| node.role == Role::Gateway);
    let server =
        gateway.with_context(|| format!("{} has no server or gateway", format_machine(machine)))?;
    environment.send_request(AdminRequest::DrainServer { server }).await.map(drop)
}

/// Reverses [`drain_machine`].
pub async fn undrain_machine(environment: &impl Environment, machine: MachineIndex) -> Result<()> {
    let status = environment.get_status().await?;
    for server in list_machine_nodes(&environment.get_topology(), machine)? {
        if server.role == Role::Server || status.nodes.get(&server).is_some_and(|it| it.is_drained)
        {
            environment.send_request(AdminRequest::UndrainServer { server }).await?;
        }
    }
    Ok(())
}

/// Returns the leader's reasons why `machines` may not leave now.
pub async fn list_obstacles(
    environment: &impl Environment,
    machines: BTreeSet<MachineIndex>,
    kind: DepartureKind,
) -> Result<BTreeSet<Obstacle>> {
    match environment.send_request(AdminRequest::CheckDeparture { machines, kind }).await? {
        AdminReply::Obstacles(obstacles) => Ok(obstacles),
        reply => reject_reply(&reply),
    }
}

async fn request_drains(
    environment: &impl Environment,
    machine: MachineIndex,
    build_request: fn(NodeId) -> AdminRequest,
) -> Result<()> {
    let status = environment.get_status().await?;
    let nodes = list_machine_nodes(&environment.get_topology(), machine)?;
    let mut others = status.nodes.iter().filter(|(node, _)| node.role == Role::Server);
    ensure!(
        others.any(|(node, other)| other.is_up && !other.is_drained && !nodes.contains(node)),
        "no server outside {} can take its shards",
        format_machine(machine)
    );
    send_for_each_server(environment, machine, build_request).await
}

/// Sends all requests at once, so that no shard moves between two servers of `machine`.
async fn send_for_each_server(
    environment: &impl Environment,
    machine: MachineIndex,
    build_request: fn(NodeId) -> AdminRequest,
) -> Result<()> {
    let nodes = list_machine_nodes(&environment.get_topology(), machine)?;
    let servers = nodes.into_iter().filter(|node| node.role == Role::Server);
    try_join_all(servers.map(|it| environment.send_request(build_request(it)))).await.map(drop)
}

/// Drains `machine`, replaces its processes one role at a time, and undrains it. Around each step,
/// it waits up to `timeout` for every node and replica to be in service, except those of the machines
/// that restart together with it.
pub async fn restart_machine(
    environment: &impl Environment,
    mut local: impl LocalMachine,
    machine: MachineIndex,
    timeout: Duration,
) -> Result<()> {
    local
        .send_request(Request::BeginRestart { machine, options: local.get_start_options() })
        .await?;
    let environment = &environment.with_step_timeout(timeout);
    change_lease(environment, machine, LeaseAction::Acquire)
        .await
        .context("cannot acquire the lease, while the world cannot spare another machine")
        .context("nothing was restarted")?;
    let renew_lease = async {
        loop {
            environment.sleep(LEASE_RENEWAL_PERIOD).await;
            _ = change_lease(environment, machine, LeaseAction::Renew).await;
        }
    };
    let restart = Restart { environment, local, machine, timeout };
    let result = select(pin!(restart.run_steps()), pin!(renew_lease)).await.factor_first().0;
    // If this fails, the lease expires.
    let release = change_lease(environment, machine, LeaseAction::Release);
    run_with_timeout(environment, LEASE_RELEASE_TIMEOUT, release).await;
    result
}

async fn change_lease(
    environment: &impl Environment,
    machine: MachineIndex,
    action: LeaseAction,
) -> Result<()> {
    environment.send_request(AdminRequest::RestartLease { machine, action }).await.map(drop)
}

/// A restart that has the lease.
struct Restart<'a, E, M> {
    environment: &'a E,
    local: M,
    machine: MachineIndex,
    timeout: Duration,
}

impl<E: Environment, M: LocalMachine> Restart<'_, E, M> {
    async fn run_steps(mut self) -> Result<()> {
        let Self { environment, machine, .. } = self;
        let name = format_machine(machine);
        let nodes = list_machine_nodes(&environment.get_topology(), machine)?;
        self.wait_until_healthy(&[], false).await.context("nothing was restarted")?;
        let generation = environment.refresh_topology().await?.generation;
        self.local.check_configuration(&environment.get_status().await?, &nodes)?;
        let replace_all = async {
            // A small cluster can have several voters on one machine, so each restarts by itself.
            let is_same_step = |a: &NodeId, b: &NodeId| a.role == b.role && a.role != Role::Manager;
            for step in nodes.chunk_by(is_same_step) {
                self.replace_nodes(step).await?;
            }
            let build_request = |server| AdminRequest::UndrainAfterRestart { server };
            send_for_each_server(environment, machine, build_request).await
        };
        replace_all
            .await
            .with_context(|| format!("{name} stays drained until a repeat or `machine undrain`"))?;
        self.local.send_request(Request::FinishRestart { machine }).await?;
        let is_same_generation = environment.refresh_topology().await?.generation == generation;
        ensure!(is_same_generation, "{name} was restarted, but the world rolled back meanwhile");
        Ok(())
    }

    async fn replace_nodes(&mut self, nodes: &[NodeId]) -> Result<()> {
        let Self { environment, machine, .. } = *self;
        // Without the lease, a drain would undo an operator's undrain.
        change_lease(environment, machine, LeaseAction::Renew).await?;
        // A rollback gives shards to a drained server if no other is left.
        request_drains(environment, machine, |server| AdminRequest::DrainForRestart { server })
            .await?;
        // Another machine may have failed during the drain.
        self.wait_until_healthy(&[], true).await?;
        // The supervisor's clock is read before the renewal, so the lease outlasts `deadline`.
        let deadline = match self.local.send_request(Request::GetState).await? {
            Reply::State(state) => state.time + KILL_TIMEOUT,
            reply => bail!("unexpected reply from the supervisor: {reply:?}"),
        };
        change_lease(environment, machine, LeaseAction::Renew).await?;
        let options = self.local.get_start_options();
        self.local
            .send_request(Request::Replace { nodes: nodes.into(), options, deadline })
            .await?;
        if nodes[0].role == Role::Manager {
            // A status does not name a manager's process, so the old one's contact must expire.
            environment.sleep(self.local.get_failure_timeout()).await;
        }
        self.wait_until_healthy(nodes, false).await
    }

    /// If it `precedes_kill`, it also waits until the leader can spare the machine.
    async fn wait_until_healthy(&mut self, replaced: &[NodeId], precedes_kill: bool) -> Result<()> {
        let Self { environment, timeout, .. } = *self;
        let start_time = environment.get_time();
        loop {
            self.local.send_request(Request::CheckRestart { machine: self.machine }).await?;
            let status = environment.get_status().await?;
            let missing_process = self.local.find_missing_process(&status, replaced)?;
            // The leader has given other machines a lease only if the world can spare them too.
            let topology = environment.get_topology();
            let is_needed = |node| {
                topology.get_machine(node) == Some(self.machine)
                    || !status.nodes.get(&node).is_some_and(|it| it.is_restarting)
            };
            let mut reason = find_degradation(&status, is_needed).or(missing_process);
            if reason.is_none() && precedes_kill {
                let obstacles =
                    list_obstacles(environment, [self.machine].into(), DepartureKind::Restart)
                        .await?;
                reason = obstacles.first().map(Obstacle::to_string);
            }
            let Some(reason) = reason else { return Ok(()) };
            ensure!(environment.get_time() - start_time <= timeout, "after {timeout:?}, {reason}");
            self.local.report_wait(&reason);
            environment.sleep(POLL_PERIOD).await;
        }
    }
}

/// Returns why the cluster cannot spare another machine, if the world does not run or a node for
/// which `is_selected` holds is not in service.
pub fn find_degradation(
    status: &ClusterStatus,
    is_selected: impl Fn(NodeId) -> bool,
) -> Option<String> {
    let down = status.nodes.iter().filter(|(_, node)| !node.is_up && !node.is_drained);
    let down = down.filter(|(_, node)| !node.is_switched_off);
    let down = join_names(down.map(|(node, _)| *node).filter(|node| is_selected(*node)));
    let groups = status.placement.iter().flat_map(|placement| &placement.groups);
    let replicas = (0..)
        .zip(groups)
        .flat_map(|(index, group)| group.stores.iter().map(move |store| (index, *store)));
    let lagging = replicas.filter(|(_, store)| is_selected(*store)).find(|(index, store)| {
        !status.get_replicas().is_some_and(|replicas| {
            replicas.has_replica(*store, *index, Requirement::InSync)
                && replicas.list_unrepairable_pins(*index).all(|(_, sources)| sources.is_empty())
        })
    });
    let managers = || status.nodes.keys().filter(|node| node.role == Role::Manager);
    let lacks_voter = status.voters.len() < status.expected_voter_count.min(managers().count())
        && managers().any(|manager| is_selected(*manager) && !status.voters.contains(manager));
    if status.state != ClusterState::Running {
        Some(format!("the cluster is {:?}", status.state))
    } else if !down.is_empty() {
        Some(format!("these nodes are down: {down}"))
    } else if lacks_voter {
        Some(format!("only {} managers vote", status.voters.len()))
    } else {
        lagging.map(|(index, store)| format!("{store} lacks data of replica group {index}"))
    }
}

/// Returns why the machine with `nodes` is not in service, so that the next one may not be replaced yet.
pub fn find_unreadiness(status: &ClusterStatus, nodes: &[NodeId]) -> Option<String> {
    find_degradation(status, |node| nodes.contains(&node)).or_else(|| {
        let copies = Copies::new(status.get_replicas()?);
        let mut members =
            copies.list_sources().flat_map(|(group, _)| copies.list_copying_members(group));
        // A store that cannot save the log would never become ready, and the world runs without it.
        let can_copy = |store: &NodeId| {
            status.get_store_status(*store).is_some_and(|it| !it.transfer_log.has_failed)
        };
        let store = members.find(|store| nodes.contains(store) && can_copy(store))?;
        Some(format!("{store} has yet to copy the transfer log"))
    })
}
