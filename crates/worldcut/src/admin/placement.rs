//! Explains why the leader's status has no placement.

use std::sync::Arc;

use anyhow::{Result, bail};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus};

/// Returns the placement of `status`. A leader that has lost its catalog has none either, although
/// the world exists.
pub(crate) fn require_placement(status: &ClusterStatus) -> Result<Arc<Placement>> {
    match (&status.placement, &status.state) {
        (Some(placement), _) => Ok(Arc::clone(placement)),
        (None, ClusterState::Blocked { reason, .. }) => bail!("the cluster is blocked: {reason}"),
        (None, _) => bail!("the world has not been created yet"),
    }
}
