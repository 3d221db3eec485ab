//! Restarts the nodes of one machine without a rollback.

mod lease;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tokio::time::sleep;
use worldcut_operations::supervisor::{Request, StartOptions, describe_stopped_machine};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::{AdminRequest, ClusterState, ClusterStatus};
use worldcut_protocol::replicas::Requirement;
use worldcut_protocol::router::Grid;
use worldcut_protocol::settings::TransportSettings;
use worldcut_protocol::topology::MachineIndex;

use self::lease::RestartLease;
use super::supervisor::Connection;
use super::{Cluster, format_machine};
use crate::admin::AdminClient;
use crate::runtime::{format_build, hash_file};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// How long after a renewal of the lease the supervisor may kill nodes. The lease lasts longer.
const KILL_TIMEOUT: Duration = Duration::from_secs(10);
const SUPERVISOR_EXITED: &str = "another command has stopped or replaced the supervisor";

impl Cluster {
    /// Moves every shard off `machine`.
    pub async fn drain_machine(&self, admin: &AdminClient, machine: MachineIndex) -> Result<()> {
        self.request_drains(admin, machine, |server| AdminRequest::DrainServer { server }).await
    }

    async fn request_drains(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
        build_request: fn(NodeId) -> AdminRequest,
    ) -> Result<()> {
        let status = admin.get_status().await?;
        let servers = self.list_servers(machine)?;
        let mut others = status.nodes.iter().filter(|(node, _)| node.role == Role::Server);
        ensure!(
            others.any(|(node, other)| other.is_up && !other.is_drained && !servers.contains(node)),
            "no server outside {} can take its shards",
            format_machine(machine)
        );
        // All at once, so that no shard moves between two of them.
        try_join_all(servers.iter().map(|server| admin.wait_until_done(build_request(*server))))
            .await?;
        Ok(())
    }

    /// Returns the servers of `machine`.
    pub fn list_servers(&self, machine: MachineIndex) -> Result<Vec<NodeId>> {
        let nodes = self.list_nodes(Some(machine))?.into_iter();
        Ok(nodes.filter(|node| node.role == Role::Server).collect())
    }

    /// Drains `machine`, restarts its nodes with this executable, one role at a time, and undrains
    /// it. Around each step, it waits up to `timeout` for every node and replica to be in service.
    pub async fn restart_machine(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
        timeout: Duration,
    ) -> Result<()> {
        self.config.check_misplaced_settings()?;
        self.refresh_topology(admin).await?;
        let (name, nodes) = (format_machine(machine), self.list_nodes(Some(machine))?);
        ensure!(nodes.iter().all(|node| self.is_local(*node)), "run this command on {name}");
        if self.supervisors.connect_to_machine(machine)?.is_none() {
            let pids = nodes.iter().map(|node| self.get_pid(*node)).collect::<Result<Vec<_>>>()?;
            ensure!(pids.iter().any(Option::is_some), describe_stopped_machine(machine));
            ensure!(
                !pids.contains(&None),
                "{name} has lost its supervisor; run `up --machine {name}` first"
            );
            self.supervisors.spawn_supervisor(Some(machine), false)?;
        }
        let (mut supervisor, state) =
            self.supervisors.connect_to_machine(machine)?.context(SUPERVISOR_EXITED)?;
        let options = self.supervisors.build_start_options(&supervisor, &state);
        supervisor.send_request(&Request::BeginRestart { machine, options: options.clone() })?;
        let lease = RestartLease::acquire(admin, machine, timeout)
            .await
            .context("nothing was restarted")?;
        let result =
            self.restart_under_lease(admin, machine, &lease, supervisor, options, timeout).await;
        lease.release().await;
        result
    }

    async fn restart_under_lease(
        &self,
        admin: &AdminClient,
        machine: MachineIndex,
        lease: &RestartLease,
        mut supervisor: Connection,
        options: StartOptions,
        timeout: Duration,
    ) -> Result<()> {
        let (name, nodes) = (format_machine(machine), self.list_nodes(Some(machine))?);
        self.wait_until_healthy(admin, timeout).await.context("nothing was restarted")?;
        let generation = self.refresh_topology(admin).await?.generation;
        let status = admin.get_status().await?;
        self.check_routing(&status, &nodes)?;
        self.correct_routing(&status)?;
        let restart_nodes = async {
            let build_request = |server| AdminRequest::DrainForRestart { server };
            let drain_admin = admin.with_step_timeout(timeout);
            // A small cluster can have several voters on one machine, so each restarts by itself.
            let is_same_step = |a: &NodeId, b: &NodeId| a.role == b.role && a.role != Role::Manager;
            for step in nodes.chunk_by(is_same_step) {
                // Without the lease, a drain would undo an operator's undrain.
                lease.renew().await?;
                // A rollback gives shards to a drained server if no other is left.
                self.request_drains(&drain_admin, machine, build_request).await?;
                let deadline =
                    supervisor.get_state()?.context(SUPERVISOR_EXITED)?.time + KILL_TIMEOUT;
                lease.renew().await?;
                let request =
                    Request::Replace { nodes: step.into(), options: options.clone(), deadline };
                supervisor.send_request(&request)?.context(SUPERVISOR_EXITED)?;
                if step[0].role == Role::Manager {
                    // A status does not name a manager's process, so the old one's contact must expire.
                    sleep(self.config.get_settings().failure.get_timeout()).await;
                }
                self.wait_until_healthy(admin, timeout).await?;
                self.wait_for_build(admin, step, timeout).await?;
            }
            let undrain_server =
                |server| admin.wait_until_done(AdminRequest::UndrainAfterRestart { server });
            try_join_all(self.list_servers(machine)?.into_iter().map(undrain_server)).await
        };
        restart_nodes
            .await
            .with_context(|| format!("{name} stays drained until a repeat or `machine undrain`"))?;
        supervisor.send_request(&Request::FinishRestart { machine })?;
        let is_same_generation = self.refresh_topology(admin).await?.generation == generation;
        ensure!(is_same_generation, "{name} was restarted, but the world rolled back meanwhile");
        Ok(())
    }

    /// Fails if `nodes` would restart with other routers than the rest use. The two parts could not
    /// exchange messages.
    fn check_routing(&self, status: &ClusterStatus, nodes: &[NodeId]) -> Result<()> {
        let (topology, settings) = (self.get_topology(), &self.config.get_settings().transport);
        let others =
            status.nodes.iter().filter(|(node, other)| other.is_up && !nodes.contains(node));
        let mut routings = Vec::from_iter(others.filter_map(|(_, other)| other.routing));
        routings.dedup();
        for (mode, relay_count) in routings {
            let running = TransportSettings { mode, relay_count, ..settings.clone() };
            ensure!(
                Grid::new(&topology, &running) == Grid::new(&topology, settings),
                "other nodes run with transport.mode = {mode:?} and transport.relay_count = \
                 {relay_count}; a change of those needs `down` and `up`, so nothing was restarted"
            );
        }
        Ok(())
    }

    /// Fails unless `nodes` report this executable's build. In the supervisor's container, its path
    /// may name another file.
    async fn wait_for_build(
        &self,
        admin: &AdminClient,
        nodes: &[NodeId],
        timeout: Duration,
    ) -> Result<()> {
        let (start, expected) = (Instant::now(), hash_file(&self.supervisors.executable)?);
        loop {
            let reported = admin.get_status().await?.nodes;
            let get_build = |node| reported.get(node).and_then(|status| status.build);
            let others = join_names(nodes.iter().filter(|node| get_build(*node) != Some(expected)));
            if others.is_empty() {
                return Ok(());
            }
            ensure!(
                start.elapsed() < timeout,
                "{others} did not start with build {}; can the supervisor read {}?",
                format_build(expected),
                self.supervisors.executable.display()
            );
            sleep(POLL_PERIOD).await;
        }
    }

    async fn wait_until_healthy(&self, admin: &AdminClient, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        loop {
            self.supervisors.check_started_nodes()?;
            match self.find_degradation(&admin.get_status().await?)? {
                None => return Ok(()),
                Some(cause) if start.elapsed() > timeout => bail!("after {timeout:?}, {cause}"),
                Some(cause) => admin.progress.set_message(format!("waiting: {cause}")),
            }
            sleep(POLL_PERIOD).await;
        }
    }

    /// Returns why the cluster cannot spare another node, if it cannot.
    fn find_degradation(&self, status: &ClusterStatus) -> Result<Option<String>> {
        let down = status.nodes.iter().filter(|(_, node)| !node.is_up && !node.is_drained);
        let down = join_names(down.map(|(node, _)| *node));
        let groups = status.placement.iter().flat_map(|placement| &placement.groups);
        let mut replicas = (0..)
            .zip(groups)
            .flat_map(|(index, group)| group.stores.iter().map(move |store| (index, store)));
        let lagging = replicas.find(|(index, store)| {
            !status.get_replicas().is_some_and(|replicas| {
                replicas.has_replica(**store, *index, Requirement::InSync)
                    && replicas
                        .list_unrepairable_pins(*index)
                        .all(|(_, sources)| sources.is_empty())
            })
        });
        let voter_count = status.expected_voter_count.min(self.list_role(Role::Manager).len());
        Ok(if status.state != ClusterState::Running {
            Some(format!("the cluster is {:?}", status.state))
        } else if !down.is_empty() {
            Some(format!("these nodes are down: {down}"))
        } else if status.voters.len() < voter_count {
            Some(format!("only {} managers vote", status.voters.len()))
        } else if !self.has_every_node_joined(status)? {
            Some("a restarted node has not joined".into())
        } else {
            lagging.map(|(index, store)| format!("{store} lacks data of replica group {index}"))
        })
    }
}
