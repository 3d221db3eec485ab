//! The proofs without which a store deletes no data that may be a last copy.

use std::time::Duration;

use worldcut_protocol::protocol::store_status::{DeletionProof, DeletionRequest, StoreStatus};

use super::{Cluster, SECOND, to_server, to_store};

const REQUEST_TIME: Duration = Duration::from_secs(77);

/// Reports damaged data of group 0, and asks to delete it. Group 99 does not exist.
fn request_deletion(status: &mut StoreStatus) {
    status.replicas.entry(0).or_default().newest_epoch = None;
    status.deletion_request =
        Some(DeletionRequest { time: REQUEST_TIME, groups: [0, 1, 99].into() });
}

fn get_proofs(cluster: &Cluster, store_index: u32) -> &[DeletionProof] {
    &cluster.nodes[&to_store(store_index)].deletion_proofs
}

#[test]
fn a_proof_names_its_request_and_a_snapshot_from_after_it() {
    let mut cluster = Cluster::launch(3, 3);
    let min_epoch = cluster.newest.complete;
    cluster.edit_store_status(to_store(0), request_deletion);
    cluster.run_for(3 * SECOND);
    let proof = &get_proofs(&cluster, 0)[0];
    assert_eq!((proof.request_time, &proof.groups), (REQUEST_TIME, &[0, 1].into()));
    assert_eq!(proof.placement, cluster.get_placement().get_id());
    assert!(proof.epoch >= min_epoch, "{proof:?}, min_epoch = {min_epoch}");
    assert_eq!(get_proofs(&cluster, 1), []);
}

#[test]
fn a_proof_omits_only_the_group_of_which_a_witness_lacks_data() {
    let edits: [fn(&mut StoreStatus); 4] = [
        |status| status.replicas.entry(0).or_default().newest_epoch = None,
        |status| status.replicas.entry(0).or_default().newest_epoch = Some(1),
        |status| status.replicas.entry(0).or_default().missing_pins = [1].into(),
        request_deletion,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut cluster = Cluster::launch(3, 3);
        cluster.expect_progress(SECOND);
        cluster.edit_store_status(to_store(0), request_deletion);
        cluster.edit_store_status(to_store(1), edit);
        cluster.run_for(10 * SECOND);
        let proofs = get_proofs(&cluster, 0);
        assert!(!proofs.is_empty(), "index = {index}");
        assert!(proofs.iter().all(|it| it.groups == [1].into()), "index = {index}: {proofs:?}");
    }
}

#[test]
fn a_proof_names_the_last_pin_of_a_group_that_no_quorum_has() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_store_status(to_store(0), request_deletion);
    for (index, pins) in [(1, [1, 2]), (2, [1, 5])] {
        cluster.edit_store_status(to_store(index), move |status| {
            status.replicas.entry(0).or_default().missing_pins = pins.into();
        });
    }
    cluster.run_for(3 * SECOND);
    let proof = &get_proofs(&cluster, 0)[0];
    assert_eq!((&proof.groups, &proof.last_unproven_pins), (&[1].into(), &[(0, 5)].into()));
}

#[test]
fn a_status_from_before_the_request_is_no_witness() {
    let edits: [fn(&mut StoreStatus); 2] =
        [|status| status.directive_echo.1 = Duration::ZERO, |status| status.directive_echo.0 -= 1];
    for edit in edits {
        let mut cluster = Cluster::launch(3, 3);
        cluster.edit_store_status(to_store(0), request_deletion);
        cluster.edit_store_status(to_store(1), edit);
        cluster.run_for(3 * SECOND);
        assert_eq!(get_proofs(&cluster, 0)[0].groups, [1].into());
    }
}

#[test]
fn a_full_store_is_a_witness_and_a_dead_one_is_not() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_store_status(to_store(0), request_deletion);
    cluster.edit_store_status(to_store(1), |status| status.disk_error = Some("no space".into()));
    cluster.kill_node(to_store(2));
    cluster.run_for(3 * SECOND);
    assert_eq!(get_proofs(&cluster, 0)[0].groups, [1].into());
}

#[test]
fn a_proof_says_whether_a_snapshot_from_before_the_request_is_still_open() {
    let mut cluster = Cluster::launch(3, 3);
    cluster.edit_server_status(to_server(0), |status| status.parts.clear());
    cluster.run_for(SECOND);
    cluster.edit_store_status(to_store(0), request_deletion);
    cluster.run_for(3 * SECOND);
    assert!(get_proofs(&cluster, 0)[0].has_open_epochs);
    cluster.status_edits.remove(&to_server(0));
    cluster.run_for(3 * SECOND);
    assert!(get_proofs(&cluster, 0).last().is_some_and(|proof| !proof.has_open_epochs));
}
