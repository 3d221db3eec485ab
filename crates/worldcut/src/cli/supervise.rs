//! The signals of a supervisor's process, in the foreground or in the background.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::signal::unix::{Signal, SignalKind, signal};
use worldcut_operations::supervisor::SupervisorOptions;
use worldcut_operations::termination::terminate_machine;
use worldcut_protocol::topology::MachineIndex;

use super::output::print_result;
use super::{Options, nodes};
use crate::cluster::supervisor::{RELEASE_SIGNAL, SupervisorHandle};
use crate::cluster::{Cluster, CommandEnvironment, PatchExecutables, format_machine};

#[derive(clap::Args)]
pub(super) struct SuperviseArguments {
    #[arg(long)]
    machine: Option<MachineIndex>,
    /// Leave crashed nodes down
    #[arg(long)]
    no_restart: bool,
    /// Start a node only when a command asks for it
    #[arg(long)]
    no_start: bool,
    /// Restart the servers that the leader refuses from the other executable of a live patch
    #[arg(long)]
    replace_refused: bool,
}

/// The main function of a background supervisor.
pub(super) async fn run_supervisor(
    cluster: &Cluster,
    options: &Options,
    SuperviseArguments { machine, no_restart, no_start, replace_refused }: SuperviseArguments,
) -> Result<()> {
    let signals = Signals::register()?;
    let supervisor_options =
        SupervisorOptions { machine, restarts_nodes: !no_restart, is_foreground: false };
    let supervisor = SupervisorHandle::start(cluster, supervisor_options, !no_start)?;
    let task = async {
        if replace_refused
            && let Err(error) = PatchExecutables::watch_servers(cluster, machine).await
        {
            tracing::error!("{error:#}");
        }
        std::future::pending().await
    };
    signals.supervise_nodes(cluster, options, machine, &supervisor, task).await
}

pub(super) struct Signals {
    interrupt: Signal,
    terminate: Signal,
    hangup: Signal,
    release: Signal,
    /// Read at the start, because a terminal that has hung up no longer counts as one.
    has_terminal: bool,
}

impl Signals {
    /// Call this before the supervisor takes its lock, since other commands signal the holder.
    pub(super) fn register() -> Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: signal(SignalKind::hangup())?,
            release: signal(SignalKind::from_raw(RELEASE_SIGNAL.as_raw()))?,
            has_terminal: io::stdin().is_terminal() || io::stderr().is_terminal(),
        })
    }

    /// Returns once `supervisor` has exited. When `task` ends, or on a signal that asks this process
    /// to exit, it stops `machine`, or the whole cluster.
    pub(super) async fn supervise_nodes(
        self,
        cluster: &Cluster,
        options: &Options,
        machine: Option<MachineIndex>,
        supervisor: &SupervisorHandle,
        task: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let Self { mut interrupt, mut terminate, mut hangup, mut release, has_terminal } = self;
        let wait_for_terminal_loss = async {
            // Without a terminal, as in a service or under `nohup`, SIGHUP asks for a reload.
            while hangup.recv().await.is_some() && !has_terminal {
                tracing::info!(
                    "SIGHUP has no effect: credentials and the topology reload by themselves"
                );
            }
        };
        let mut wait_for_release = std::pin::pin!(async {
            release.recv().await;
            supervisor.release_nodes();
            supervisor.wait_for_exit().await;
        });
        let result = tokio::select! {
            biased;
            () = &mut wait_for_release => return Ok(()),
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            () = wait_for_terminal_loss => Ok(()),
            result = task => result,
            () = supervisor.wait_for_exit() => return Ok(()),
        };
        supervisor.begin_termination();
        let admin = cluster.connect_admin().await?;
        let Some(index) = machine else {
            return result.and(
                nodes::run_down(cluster, &admin, options, None, nodes::SHUTDOWN_TIMEOUT, None)
                    .await,
            );
        };
        let name = format_machine(index);
        tracing::info!("draining {name}; SIGINT stops it at once");
        let timeout = Duration::from_millis(
            cluster.read_current_config().get_settings().failure.drain_timeout_ms,
        );
        let environment = CommandEnvironment::new(cluster, &admin);
        // A signal to the process group arrives again through `run-machine`, so SIGTERM has no further effect.
        let stopped = tokio::select! {
            biased;
            stopped = terminate_machine(&environment, index, timeout) => stopped,
            () = wait_for_release => return result,
            () = supervisor.wait_for_exit() => return result,
            _ = interrupt.recv() => cluster.stop_local_machines(machine).map(|()| None),
        };
        result.and(stopped.and_then(|id| {
            let suffix = id.map(|id| format!(" after snapshot {id}")).unwrap_or_default();
            print_result(
                options,
                json!({"name": name, "final_snapshot": id}),
                format!("Stopped {name}{suffix}."),
            )
        }))
    }
}
