//! The procedure of `manager recover`, when the other machines return while it waits for stores.

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::{AdminReply, ClusterStatus, RecoveryChoice};
use worldcut_protocol::settings::Settings;

use super::cluster::Cluster;
use crate::procedure::{Environment, NodeState, Procedure, Refusal};
use crate::reconstruction::tests::{build_status, build_topology};

/// Only the nodes with index 0 run at first. The others start during the first sleep.
struct ReturningMachines {
    time: Time,
    /// The leader's status once they have started, or `None` if the election takes longer.
    status: Option<ClusterStatus>,
}

impl ReturningMachines {
    fn is_running(&self, node: NodeId) -> bool {
        node == NodeId::new(node.role, 0) || self.time > Time::ZERO
    }
}

impl Environment for ReturningMachines {
    type Error = Refusal;

    fn get_time(&self) -> Time {
        self.time
    }

    async fn sleep(&mut self, duration: Duration) -> Result<(), Refusal> {
        self.time += duration;
        Ok(())
    }

    async fn get_status(&mut self, _: Duration) -> Result<Option<ClusterStatus>, Refusal> {
        Ok(self.status.clone().filter(|_| self.time > Time::ZERO))
    }

    async fn poll_nodes(&mut self, nodes: &[NodeId]) -> Result<Vec<(NodeId, AdminReply)>, Refusal> {
        let build_reply = |node: NodeId| match node.role {
            Role::Store => AdminReply::Store(Box::new(build_status(9, true))),
            _ => AdminReply::NotLeader { leader: None, reason: String::new() },
        };
        let running = nodes.iter().filter(|node| self.is_running(**node));
        Ok(running.map(|node| (*node, build_reply(*node))).collect())
    }

    fn get_node_state(&self, node: NodeId) -> Result<NodeState, Refusal> {
        Ok(if self.is_running(node) { NodeState::Running } else { NodeState::Stopped })
    }

    fn has_foreign_data(&self, _: NodeId) -> Result<bool, Refusal> {
        Ok(false)
    }

    async fn force_quorum(&mut self, _: &[NodeId], survivors: &[NodeId]) -> Result<(), Refusal> {
        panic!("the procedure has forced a quorum of {survivors:?}");
    }

    async fn send_choice(&mut self, choice: RecoveryChoice) -> Result<(), Refusal> {
        panic!("the procedure has sent {choice:?}");
    }
}

#[track_caller]
fn expect_refusal(status: Option<ClusterStatus>) -> Refusal {
    let (topology, settings) = (build_topology(), &Settings::default());
    let procedure = Procedure { topology, settings, survivors: &[], choice: None };
    let mut environment = ReturningMachines { time: Time::ZERO, status };
    match pin!(procedure.run(&mut environment)).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(Err(refusal)) => refusal,
        result => panic!("expected a refusal, found {result:?}"),
    }
}

#[test]
fn a_recovery_is_refused_if_a_returned_quorum_is_in_its_cold_start() {
    let status = ClusterStatus { is_recovery_pending: true, ..Cluster::launch(3, 3).get_status() };
    assert!(matches!(expect_refusal(Some(status)), Refusal::HasQuorum(_)));
}

#[test]
fn a_recovery_is_refused_if_returned_managers_have_not_elected_a_leader_yet() {
    assert!(matches!(expect_refusal(None), Refusal::StartedManager(_)));
}
