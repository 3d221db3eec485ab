//! This host's side of [`worldcut_operations::restart`]: its supervisor, executable and settings.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use worldcut_operations::restart::LocalMachine;
use worldcut_operations::supervisor::{Reply, Request, StartOptions, describe_stopped_machine};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::{AdminRequest, ClusterStatus};
use worldcut_protocol::router::Grid;
use worldcut_protocol::settings::TransportSettings;
use worldcut_protocol::topology::MachineIndex;

use super::supervisor::Connection;
use super::{Cluster, format_machine};
use crate::admin::AdminClient;
use crate::runtime::{format_build, hash_file};

const SUPERVISOR_EXITED: &str = "another command has stopped or replaced the supervisor";

pub(super) struct RestartingMachine<'a> {
    cluster: &'a Cluster,
    admin: &'a AdminClient,
    program_hash: Option<u64>,
    supervisor: Connection,
    options: StartOptions,
    /// The hash of the executable in `options`.
    expected_build: u64,
}

impl<'a> RestartingMachine<'a> {
    pub(super) fn connect(
        cluster: &'a Cluster,
        admin: &'a AdminClient,
        machine: MachineIndex,
        program_hash: Option<u64>,
    ) -> Result<Self> {
        let (name, nodes) = (format_machine(machine), cluster.list_nodes(Some(machine))?);
        ensure!(nodes.iter().all(|node| cluster.is_local(*node)), "run this command on {name}");
        let supervisors = &cluster.supervisors;
        if supervisors.connect_to_machine(machine)?.is_none() {
            let pids =
                nodes.iter().map(|node| cluster.get_pid(*node)).collect::<Result<Vec<_>>>()?;
            ensure!(pids.iter().any(Option::is_some), describe_stopped_machine(machine));
            ensure!(
                !pids.contains(&None),
                "{name} has lost its supervisor; run `up --machine {name}` first"
            );
            supervisors.spawn_supervisor(Some(machine), false)?;
        }
        let (supervisor, state) =
            supervisors.connect_to_machine(machine)?.context(SUPERVISOR_EXITED)?;
        let options = supervisors.build_start_options(&supervisor, &state);
        let expected_build = hash_file(&supervisors.get_executable())?;
        Ok(Self { cluster, admin, program_hash, supervisor, options, expected_build })
    }
}

impl LocalMachine for RestartingMachine<'_> {
    async fn send_request(&mut self, request: Request) -> Result<Reply> {
        let reply = self.supervisor.send_request(&request)?.context(SUPERVISOR_EXITED)?;
        // A restart that fails before this step must admit no replaced build.
        if let (Request::Replace { nodes, .. }, Some(program_hash)) = (&request, self.program_hash)
            && nodes.iter().any(|node| node.role == Role::Server)
        {
            let request =
                AdminRequest::AllowProgram { program_hash, executable_hash: self.expected_build };
            self.admin.wait_until_done(request).await?;
        }
        Ok(reply)
    }

    fn get_start_options(&self) -> StartOptions {
        self.options.clone()
    }

    fn get_failure_timeout(&self) -> Duration {
        self.cluster.config.get_settings().failure.get_timeout()
    }

    /// Nodes that restarted with other routers than the rest use could not exchange messages with them.
    fn check_configuration(&self, status: &ClusterStatus, nodes: &[NodeId]) -> Result<()> {
        let (topology, settings) =
            (self.cluster.get_topology(), &self.cluster.config.get_settings().transport);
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
        self.cluster.get_routing_record().correct_routing(status)
    }

    /// In the supervisor's container, the executable's path may name another file.
    fn find_missing_process(
        &self,
        status: &ClusterStatus,
        replaced: &[NodeId],
    ) -> Result<Option<String>> {
        self.cluster.supervisors.check_started_nodes()?;
        // A server whose build the leader refuses joins only once this restart has replaced it.
        let mut expected = status.clone();
        expected.nodes.retain(|id, node| !node.has_other_types || replaced.contains(id));
        if !self.cluster.get_startup().has_every_node_joined(&expected)? {
            return Ok(Some("a restarted node has not joined".into()));
        }
        let get_build = |node| status.nodes.get(node).and_then(|status| status.build);
        let others =
            join_names(replaced.iter().filter(|it| get_build(*it) != Some(self.expected_build)));
        Ok((!others.is_empty()).then(|| {
            format!(
                "{others} did not start with build {}; can the supervisor read {}?",
                format_build(self.expected_build),
                self.cluster.supervisors.get_executable().display()
            )
        }))
    }

    fn report_wait(&self, reason: &str) {
        self.admin.progress.set_message(format!("waiting: {reason}"));
    }
}
