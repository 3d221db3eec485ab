//! Real managers among nodes that speak only the control protocol, so that a test can make a node
//! report anything. `worldcut-sim` runs the managers with the real nodes.

mod addresses;
mod admin;
mod bans;
mod builds;
mod cluster;
mod consensus;
mod deletion_proofs;
mod disk_scores;
mod drains;
mod format;
mod health;
mod large_worlds;
mod lost_chains;
mod monitoring;
mod nodes;
mod placement;
mod planned_stops;
mod preparations;
mod probation;
mod quarantine;
mod reads;
mod recover_command;
mod recovery;
mod refills;
mod restart_leases;
mod rounds;
mod save_stalls;
mod silences;
mod splits;
mod store_links;

use std::cell::Cell;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::control::LoadFailure;

use self::cluster::Cluster;

thread_local! {
    /// How often the managers of this test have considered a server for a shard.
    pub(crate) static CANDIDATE_COUNT: Cell<usize> = const { Cell::new(0) };
    /// How often they have searched all stores for one in a rack that a group lacks.
    pub(crate) static RACK_SEARCH_COUNT: Cell<usize> = const { Cell::new(0) };
}

const SECOND: Duration = Duration::from_secs(1);

const fn to_manager(index: u32) -> NodeId {
    NodeId::new(Role::Manager, index)
}

const fn to_server(index: u32) -> NodeId {
    NodeId::new(Role::Server, index)
}

const fn to_store(index: u32) -> NodeId {
    NodeId::new(Role::Store, index)
}

fn build_incompatibility() -> LoadFailure {
    LoadFailure::IncompatibleBuild {
        shard: Default::default(),
        cause: "an unknown component".into(),
    }
}
