//! The loss of a log's last records looks like a torn write. The restart rule covers both.

use worldcut_protocol::defect::{Defect, Defects};
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::NodeId;

use super::{Cluster, SECOND, expect_wait_for_leader, force_quorum, to_manager};

const FILE_NAME: &str = "catalog.log";

/// Each edit takes the file and the offset of the first lost record.
const EDITS: [fn(&mut Vec<u8>, usize); 3] = [
    |bytes, offset| bytes[offset..].fill(0),
    |bytes, offset| bytes[offset..].fill(0xff),
    |bytes, offset| bytes.truncate(offset),
];

fn get_log_length(cluster: &Cluster, id: NodeId) -> usize {
    let files = cluster.disks[&id].list_files().unwrap();
    files.into_iter().find(|(name, _)| name == FILE_NAME).unwrap().1 as usize
}

/// Commits one snapshot on the leader and the first follower only, pauses the leader, and applies
/// `edit` to that follower's records of it. Returns the cluster, the leader and that follower.
fn erase_acknowledged_records(
    edit: fn(&mut Vec<u8>, usize),
    defects: Defects,
) -> (Cluster, NodeId, NodeId) {
    let mut cluster = Cluster::new(1, 3, 3);
    (cluster.defects, cluster.settings.manager.max_log_bytes) = (defects, 1 << 30);
    let mut cluster = cluster.create_world();
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.disconnect(followers[1], |peer| peer == leader);
    let (voter, offset) = (followers[0], get_log_length(&cluster, followers[0]));
    cluster.expect_progress(SECOND);
    cluster.paused.insert(leader);
    cluster.kill_node(voter);
    let disk = &cluster.disks[&voter];
    let mut bytes = disk.read_at(FILE_NAME, 0, get_log_length(&cluster, voter)).unwrap();
    assert!(bytes.len() > offset);
    edit(&mut bytes, offset);
    disk.remove_file(FILE_NAME).unwrap();
    disk.append(FILE_NAME, &[&bytes]).unwrap();
    (cluster, leader, voter)
}

fn restart_with_erased_records(defects: Defects, is_cold_start: bool) {
    for edit in EDITS {
        let (mut cluster, leader, voter) = erase_acknowledged_records(edit, defects);
        let (term, complete) = (cluster.newest.term, cluster.newest.complete);
        if is_cold_start {
            cluster.kill_all();
        }
        cluster.start_all();
        cluster.paused.insert(leader);
        expect_wait_for_leader(&mut cluster, voter, leader, term);
        let placement = cluster.get_placement();
        assert!(if is_cold_start { placement.base >= complete } else { placement.generation == 1 });
    }
}

#[test]
fn a_voter_whose_last_records_were_erased_catches_up_before_it_votes() {
    restart_with_erased_records(Defects::default(), false);
    restart_with_erased_records(Defects::default(), true);
}

#[test]
#[should_panic(expected = "managers that lack committed entries elected a leader")]
fn without_the_restart_rule_a_voter_whose_last_records_were_erased_votes() {
    restart_with_erased_records(Defects(Some(Defect::SkipRestartRule)), false);
}

/// The restart rule tolerates one such disk. With more, the stores prove that the catalog is old.
#[test]
fn a_snapshot_survives_the_loss_of_every_record_of_its_completion() {
    let (mut cluster, leader, _) = erase_acknowledged_records(EDITS[0], Defects::default());
    cluster.run_for(SECOND / 20);
    let complete = cluster.newest.complete;
    cluster.kill_all();
    cluster.disks.remove(&leader);
    cluster.broken_links.clear();
    cluster.start_all();
    cluster.expect_no_progress(3 * SECOND);
    cluster.expect_blocked("but the catalog ends at");
    force_quorum(&mut cluster, &[0, 1, 2].map(to_manager));
    assert_eq!(cluster.get_placement().base, complete);
}
