//! Explains why the leader's status has no placement.

use std::sync::Arc;

use anyhow::{Result, bail};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus};

/// Returns the placement of `status`. A leader that has lost its catalog has none either, although
/// the world exists.
pub(crate) fn require_placement(status: &ClusterStatus) -> Result<Arc<Placement>> {
    unwrap_placement(status.placement.as_ref(), &status.state)
}

/// Like [`require_placement`], with the two fields that a summary has too.
pub(crate) fn unwrap_placement(
    placement: Option<&Arc<Placement>>,
    state: &ClusterState,
) -> Result<Arc<Placement>> {
    match (placement, state) {
        (Some(placement), _) => Ok(Arc::clone(placement)),
        (None, ClusterState::Blocked { reason, .. }) => bail!("the cluster is blocked: {reason}"),
        (None, _) => bail!("the world has not been created yet"),
    }
}
