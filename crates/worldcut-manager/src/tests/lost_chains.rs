//! The verdict on a group whose members lack the newest snapshot.

use std::cell::Cell;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::control::ChainVerdict;

use super::{Cluster, SECOND, to_server, to_store};

/// Makes `stores` lack group 0, while server 0 saves nothing and uses up the cuts.
fn break_chain(cluster: &mut Cluster, stores: impl Iterator<Item = NodeId>) {
    for store in stores {
        cluster.edit_store_status(store, |status| _ = status.replicas.remove(&0));
    }
    cluster.edit_server_status(to_server(0), |status| {
        status.parts.clear();
        (status.needs_cut, status.needs_repair_cut) = (true, true);
        status.broken_groups = [0].into();
    });
}

fn get_verdict(cluster: &Cluster) -> &ChainVerdict {
    cluster.nodes.values().find_map(|node| node.chain_verdict.as_deref()).expect("no verdict")
}

#[test]
fn a_holder_that_returns_and_supplies_the_chain_cancels_the_rewrite() {
    let mut cluster = Cluster::launch(3, 3);
    break_chain(&mut cluster, (0..3).map(to_store));
    cluster.run_for(3 * SECOND);
    assert_eq!(get_verdict(&cluster).lost_groups, [0].into());
    cluster.status_edits.remove(&to_store(0));
    let repaired_bytes = Cell::new(0);
    cluster.edit_store_status(to_store(1), move |status| {
        status.replicas.remove(&0);
        status.repaired_bytes = repaired_bytes.replace(repaired_bytes.get() + 1);
    });
    cluster.run_for(60 * SECOND);
    let verdict = get_verdict(&cluster);
    assert_eq!((&verdict.lost_groups, &verdict.repairing_groups), (&[].into(), &[0].into()));
    assert_eq!(cluster.get_placement().generation, 1);
}

#[test]
fn a_chain_that_only_retiring_stores_hold_causes_no_rollback() {
    let mut cluster = Cluster::launch(6, 6);
    let holders = cluster.get_placement().groups[0].stores.clone();
    break_chain(&mut cluster, (0..6).map(to_store).filter(|store| !holders.contains(store)));
    for store in &holders {
        cluster.edit_store_status(*store, |status| status.disk_error = Some("read-only".into()));
    }
    cluster.run_for(60 * SECOND);
    let placement = cluster.get_placement();
    assert_eq!((placement.groups[0].retiring.len(), placement.generation), (3, 1));
}

#[test]
fn a_rollback_for_a_rewrite_is_repeated_only_after_a_store_has_changed() {
    let mut cluster = Cluster::launch(3, 3);
    break_chain(&mut cluster, (0..3).map(to_store));
    cluster.run_for(60 * SECOND);
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.get_placement().generation, 2);
    cluster.start_node(to_store(1));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.get_placement().generation, 3);
}
