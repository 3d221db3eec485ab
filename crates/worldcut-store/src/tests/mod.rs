mod authorization;
mod changes;
mod cluster;
mod copy_classes;
mod damage;
mod disk_errors;
mod durability;
mod fence;
mod fetching;
mod fragments;
mod fuzz;
mod histories;
mod last_copies;
mod misreads;
mod pacing;
mod prewritten;
mod read_errors;
mod retention;
mod selections;
mod space;
mod stored_files;
mod transfer_log;

use std::time::Duration;

use self::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);

/// Returns a cluster with a base and `delta_count` complete deltas.
fn build_cluster(seed: u64, delta_count: usize) -> Cluster {
    let mut cluster = Cluster::new(seed);
    cluster.complete_snapshots(1 + delta_count);
    cluster
}
