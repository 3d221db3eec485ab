//! What the status says of a world that runs, but does not save or ticks slowly.

use worldcut_protocol::protocol::admin::ClusterState;
use worldcut_protocol::protocol::save_stall::StallCause;
use worldcut_protocol::protocol::store_status::StoreStatus;

use super::{Cluster, SECOND, to_server, to_store};

/// Stops the snapshots while `edit` changes the statuses of `store_count` stores.
fn check_stall(store_count: u32, edit: fn(&mut StoreStatus), cause: StallCause, nodes: &str) {
    let mut cluster = Cluster::launch(3, 3);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_status().save_stall, None);
    cluster.edit_server_status(to_server(1), |status| status.parts.clear());
    (0..store_count).for_each(|index| cluster.edit_store_status(to_store(index), edit));
    cluster.run_for(5 * SECOND);
    let status = cluster.get_status();
    let stall = status.save_stall.expect("the world is not saving");
    assert_eq!((status.state, stall.cause), (ClusterState::Running, cause));
    assert!(stall.description.contains(nodes), "{stall}");
    cluster.status_edits.clear();
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_status().save_stall, None);
}

#[test]
fn the_status_of_a_world_that_is_not_saving_names_the_cause_and_the_nodes() {
    let fill_disk = |status: &mut StoreStatus| {
        (status.disk_bytes, status.free_bytes) = (1 << 30, Some(0));
        status.disk_error = Some("no space".into());
    };
    check_stall(2, fill_disk, StallCause::DisksFull, "store-1");
    check_stall(2, |it| it.disk_error = Some("EIO".into()), StallCause::DisksFailing, "store-1");
    check_stall(2, |it| it.replicas.clear(), StallCause::Repairing, "store-1");
    check_stall(3, |it| it.replicas.clear(), StallCause::ChainsLost, "store-2");
    check_stall(0, |_| {}, StallCause::PartsLate, "for server-1");
}

#[test]
fn a_low_tick_rate_is_a_warning() {
    for (gap_ms, expected_count) in [(51, 0), (77, 1)] {
        let mut cluster = Cluster::launch(3, 3);
        cluster.edit_server_status(to_server(2), move |status| {
            status
                .load
                .iter_mut()
                .for_each(|load| load.tick_gaps_ms = vec![(gap_ms, status.sequence)]);
        });
        cluster.run_for(15 * SECOND);
        let warnings = cluster.get_status().warnings;
        assert_eq!(warnings.len(), expected_count, "{warnings:?}");
        assert!(warnings.iter().all(|it| it.contains("server-2 is low, down to 13 ticks/s")));
    }
}
