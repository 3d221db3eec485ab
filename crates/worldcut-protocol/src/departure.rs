//! The leader's answer to whether machines may stop, restart or be destroyed.

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, NodeId};

/// How machines leave, which determines the [`Obstacle`]s that apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DepartureKind {
    /// Their nodes restart, one role or one manager at a time, and keep their disks.
    Restart,
    /// They keep running, and hand over whatever the other machines can take.
    Drain,
    /// They stop, and may never return.
    Stop,
    /// They are lost with their disks, whether they run or not.
    Destruction,
}

/// A reason why machines may not leave. A `group` is an index into the placement's groups, and a
/// `remaining_count` counts responsive nodes on the machines that stay.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Obstacle {
    #[error("shards remain on {server}")]
    Shards { server: NodeId },
    #[error("the world is not running, so it may need any node")]
    NotRunning,
    #[error("{manager} has no successor as a voter, so saving may pause")]
    Vote { manager: NodeId },
    #[error(
        "{remaining_count} of the {voter_count} voting managers would remain, which is no quorum"
    )]
    ManagerQuorum { remaining_count: usize, voter_count: usize },
    #[error("replica group {group} would have no quorum, so saving may pause")]
    WriteQuorum { group: u32 },
    #[error("{server} reaches too few other stores of replica group {group}, so saving may pause")]
    BrokenLink { server: NodeId, group: u32 },
    /// `id` is a retained snapshot, or `None` for the newest one.
    #[error(
        "{} would remain of {}",
        format_count(*.remaining_count, "replica", "replicas"),
        describe_snapshot(*.id)
    )]
    Snapshot { remaining_count: usize, id: Option<Epoch> },
    #[error(
        "{} would remain of the transfer log of replica group {group}",
        format_count(*.remaining_count, "copy", "copies")
    )]
    Transfers { remaining_count: usize, group: u32 },
    #[error("fewer than two other stores have finished copying replica group {group}")]
    UnfinishedCopy { group: u32 },
    #[error("{server} may retain cold rows that their new owner has not loaded")]
    ColdRows { server: NodeId },
    #[error("{server} is loading cold rows of replica group {group}")]
    LoadingRows { server: NodeId, group: u32 },
    #[error("no running gateway would remain")]
    Gateways,
    /// It is reported alone, and ends within the failure timeout.
    #[error("the leader is probing the links to the other stores")]
    UnverifiedLinks,
}

fn format_count(count: usize, singular: &str, plural: &str) -> String {
    format!("{count} {}", if count == 1 { singular } else { plural })
}

fn describe_snapshot(id: Option<Epoch>) -> String {
    id.map_or("the newest snapshot".into(), |id| format!("snapshot {id}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_remaining_replica_is_in_the_singular() {
        let describe =
            |remaining_count| Obstacle::Snapshot { remaining_count, id: Some(2) }.to_string();
        assert_eq!(describe(1), "1 replica would remain of snapshot 2");
        assert_eq!(describe(0), "0 replicas would remain of snapshot 2");
    }
}
