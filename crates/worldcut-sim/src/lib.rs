//! A deterministic simulator of a worldcut cluster.
//!
//! It runs the real servers, stores, managers, gateways and client sessions in one thread, with a
//! fake clock, network and disks, and checks each promise as it goes. A seed chooses a [`Plan`],
//! and a plan replays exactly.
//!
//! ```
//! let statistics = worldcut_sim::run_plan(worldcut_sim::Plan::from_seed(7)).unwrap();
//! assert!(statistics.durable_action_count > 0);
//! ```

mod check;
mod clients;
mod cluster;
mod disasters;
mod faults;
pub mod game;
mod network;
mod operator;
mod plan;
mod process;
mod queue;
mod random;
mod row_eviction;
mod scale;
mod simulation;
mod statistics;
mod supervision;
mod transfers;
mod workload;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use check::{Check, FeatureCounts, Location, Snapshot, Violation};
pub use clients::Sightings;
pub use cluster::{CpuCosts, StopMode};
pub use disasters::{Backup, Disaster, DiskImages};
pub use faults::{Fault, FaultKind};
pub use network::{Congestion, NetworkProfile, Outage};
pub use operator::RequestId;
pub use plan::Plan;
pub use random::Latency;
pub use scale::{EventReport, ScaleEvent, ScaleOptions, ScaleReport, Volume, measure_scale};
pub use simulation::{LIVENESS_TIMEOUT, Simulation};
pub use statistics::Statistics;
pub use supervision::{SimulatedHost, SupervisedCluster};
pub use transfers::TransferLog;
pub use workload::OperationKind;

/// Runs `plan` to its end. A panic of a node is a [`Check::NodeInvariant`] violation.
pub fn run_plan(plan: Plan) -> Result<Statistics, Violation> {
    catch_unwind(AssertUnwindSafe(|| Simulation::new(plan).run())).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| payload.downcast_ref::<&str>().copied());
        Err(Check::NodeInvariant.fail(text.unwrap_or("a panic without a message")))
    })
}
