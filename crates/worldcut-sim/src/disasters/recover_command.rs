//! Runs the real procedure of `manager recover`, from a directory in which every node is local.

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use worldcut_manager::procedure::{Environment, NodeState, Procedure, Refusal};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterStatus, RecoveryChoice};

use crate::check::Violation;
use crate::simulation::Simulation;

/// The command's connections retransmit, so one poll is this many messages to a silent node.
const POLL_ATTEMPT_COUNT: u32 = 10;
const POLL_ATTEMPT_DURATION: Duration = Duration::from_millis(50);

enum Failure {
    Refused(String),
    Violated(Violation),
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal.to_string())
    }
}

impl From<Violation> for Failure {
    fn from(violation: Violation) -> Self {
        Self::Violated(violation)
    }
}

/// Each call runs the simulation until it has its result, so no future is ever pending. Unlike the
/// command it spends no timeout on stopped nodes, so that a reconstruction can follow a fault at once.
struct SimulatedEnvironment<'a>(&'a mut Simulation);

impl Environment for SimulatedEnvironment<'_> {
    type Error = Failure;

    fn get_time(&self) -> Time {
        self.0.get_time()
    }

    async fn sleep(&mut self, duration: Duration) -> Result<(), Failure> {
        Ok(self.0.run_for(duration)?)
    }

    async fn get_status(&mut self, timeout: Duration) -> Result<Option<ClusterStatus>, Failure> {
        let cluster = &self.0.cluster;
        if !cluster.topology.list_nodes(Role::Manager).any(|it| cluster.is_running(it)) {
            return Ok(None);
        }
        let deadline = self.0.get_time() + timeout;
        let request = self.0.send_admin_request(AdminRequest::GetStatus);
        self.0.run_until("the status arrives or times out", |it| {
            it.operator.replies.contains_key(&request) || it.get_time() >= deadline
        })?;
        self.0.operator.pending.remove(&request);
        Ok(match self.0.operator.replies.remove(&request) {
            Some(AdminReply::Status(status)) => Some(*status),
            _ => None,
        })
    }

    async fn poll_nodes(&mut self, nodes: &[NodeId]) -> Result<Vec<(NodeId, AdminReply)>, Failure> {
        self.0.operator.start_poll();
        for _ in 0..POLL_ATTEMPT_COUNT {
            let mut running = nodes.iter().filter(|node| self.0.cluster.is_running(**node));
            if running.any(|node| !self.0.operator.poll_replies.contains_key(node)) {
                self.0.operator.poll_nodes(nodes, &mut self.0.cluster);
                self.0.run_for(POLL_ATTEMPT_DURATION)?;
            }
        }
        Ok(std::mem::take(&mut self.0.operator.poll_replies).into_iter().collect())
    }

    fn get_node_state(&self, node: NodeId) -> Result<NodeState, Failure> {
        Ok(if self.0.cluster.is_running(node) { NodeState::Running } else { NodeState::Stopped })
    }

    fn has_foreign_data(&self, _: NodeId) -> Result<bool, Failure> {
        Ok(false)
    }

    async fn force_quorum(&mut self, _: &[NodeId], survivors: &[NodeId]) -> Result<(), Failure> {
        self.0.force_quorum(survivors);
        Ok(())
    }

    async fn send_choice(&mut self, choice: RecoveryChoice) -> Result<(), Failure> {
        self.0.finish_recovery(choice)?.map_err(Failure::Refused)
    }
}

impl Simulation {
    /// Runs `manager recover`. The inner error is the command's refusal.
    pub fn recover_managers(
        &mut self,
        survivors: &[NodeId],
        choice: Option<RecoveryChoice>,
    ) -> Result<Result<(), String>, Violation> {
        let (topology, settings) = (self.cluster.topology.clone(), &self.plan.settings.clone());
        let procedure = Procedure { topology, settings, survivors, choice };
        let mut environment = SimulatedEnvironment(self);
        match pin!(procedure.run(&mut environment)).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(())) => Ok(Ok(())),
            Poll::Ready(Err(Failure::Refused(reason))) => Ok(Err(reason)),
            Poll::Ready(Err(Failure::Violated(violation))) => Err(violation),
            Poll::Pending => unreachable!("the procedure awaits only its environment"),
        }
    }
}
