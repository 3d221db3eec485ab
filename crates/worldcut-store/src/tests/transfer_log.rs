//! No section of a complete delta is given up before a synced segment has it.

use std::sync::Arc;

use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, Role};
use worldcut_protocol::lineage::{Cause, HistoryId};
use worldcut_protocol::node::JobClass;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::transfers::{
    Excerpt, KeyFilter, Query, TransferReplyBody, TransferRequest,
};
use worldcut_protocol::transfers::{Coverage, Key, Reader, list_complete_spans};

use super::SECOND;
use super::cluster::{Cluster, SHARDS, get_store_id};

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.has_transfer_sections = true;
    cluster.complete_snapshots(3);
    cluster.run_for(20 * SECOND);
    cluster
}

/// Asks store 0 for every complete epoch. Returns those that it does not supply, and its reply.
fn query_store(cluster: &mut Cluster) -> (Coverage, Excerpt) {
    let ranges = list_complete_spans(&cluster.placement.lineage, cluster.complete);
    query_epochs(cluster, Coverage::from_ranges(ranges, SHARDS.into_iter()))
}

fn query_epochs(cluster: &mut Cluster, epochs: Coverage) -> (Coverage, Excerpt) {
    let (min_epoch, query) = (cluster.complete, Query::Epochs(epochs.clone()));
    let request = TransferRequest { reader_id: 1, sequence: 1, min_epoch, query };
    cluster.post_message(0, Message::TransferRequest(request.into()));
    let deadline = cluster.now + 3 * SECOND;
    while cluster.now < deadline {
        cluster.run_step();
        for (_, message) in cluster.inbox.drain(..) {
            if let Message::TransferReply(reply) = message
                && let TransferReplyBody::Entries(excerpt) = reply.body
            {
                return (epochs.subtract(&excerpt.batch.coverage), excerpt);
            }
        }
    }
    panic!("store 0 does not answer");
}

fn list_logs(cluster: &Cluster) -> Vec<String> {
    cluster.list_file_names(0).into_iter().filter(|name| name.ends_with(".log")).collect()
}

/// Completes far more deltas than `MAX_PENDING_BYTES` has room for, and stops the peers of store 0.
fn exceed_pending_bytes(cluster: &mut Cluster) {
    for _ in 0..30 {
        cluster.complete_snapshots(20);
        cluster.run_for(4 * SECOND);
    }
    (1..3).for_each(|store| cluster.kill_store(store));
}

#[test]
fn sections_that_arrive_while_jobs_hang_are_read_from_their_files() {
    for restarts in [false, true] {
        let mut cluster = start_cluster();
        cluster.hung_jobs = Some((0, JobClass::Background));
        exceed_pending_bytes(&mut cluster);
        let log_count = list_logs(&cluster).len();
        cluster.hung_jobs = None;
        if restarts {
            cluster.start_store(0);
        }
        cluster.run_for(30 * SECOND);
        assert_eq!(query_store(&mut cluster).0, Coverage::default(), "restarts = {restarts}");
        assert!(list_logs(&cluster).len() < log_count / 4, "{:?}", list_logs(&cluster));
    }
}

#[test]
fn a_store_whose_extraction_hangs_saves_snapshots_keeps_its_logs_and_answers_pending() {
    let mut cluster = start_cluster();
    // The job that hangs can also be another one.
    let has_hung = (0..100).any(|_| {
        cluster.is_oldest_job_hung = false;
        cluster.run_for(SECOND / 7);
        cluster.is_oldest_job_hung = true;
        cluster.run_for(SECOND);
        cluster.complete_snapshots(1);
        cluster.run_for(SECOND / 10);
        !query_store(&mut cluster).0.is_empty()
    });
    assert!(has_hung);
    let first_epoch = cluster.complete;
    exceed_pending_bytes(&mut cluster);
    assert_eq!(cluster.get_status(0).replicas[&0].newest_epoch, Some(cluster.complete));
    let (missing, excerpt) = query_store(&mut cluster);
    assert!(!missing.is_empty() && excerpt.pending_epoch == Some(first_epoch), "{excerpt:?}");
    cluster.is_oldest_job_hung = false;
    cluster.run_for(30 * SECOND);
    let (missing, excerpt) = query_store(&mut cluster);
    assert_eq!((missing, excerpt.pending_epoch), (Coverage::default(), None));
}

#[test]
fn a_delta_in_two_files_is_joined_after_one_of_them_was_misread() {
    let mut cluster = start_cluster();
    (1..3).for_each(|store| cluster.kill_store(store));
    cluster.max_row_bytes = 2 << 20;
    let blocks = cluster.build_snapshot(false);
    let (last_blocks, other_blocks): (Vec<_>, Vec<_>) =
        blocks.into_iter().partition(|it| it.is_last);
    let epoch: Epoch = other_blocks[0].layer.to;
    cluster.send_write(&[0], &other_blocks);
    let first_name = list_logs(&cluster).into_iter().max().unwrap();
    cluster.run_for(2 * SECOND);
    cluster.send_write(&[0], &last_blocks);
    assert_ne!(list_logs(&cluster).into_iter().max().unwrap(), first_name);

    cluster.disks[0].set_misread_bytes(&first_name, 0..u64::MAX);
    cluster.start_store(0);
    cluster.complete = epoch;
    cluster.run_for(30 * SECOND);
    let (missing, excerpt) = query_store(&mut cluster);
    assert!(!missing.is_empty() && missing.subtract(&excerpt.unreadable).is_empty(), "{excerpt:?}");
    assert_eq!(cluster.get_status(0).transfer_log.unreadable_files, [first_name]);
    cluster.disks[0].set_misread_bytes("", 0..0);
    cluster.run_for(30 * SECOND);
    let (missing, excerpt) = query_store(&mut cluster);
    assert_eq!((missing, excerpt.unreadable), Default::default());
}

#[test]
fn the_status_names_an_unindexed_segment_for_as_long_as_it_may_hide_records() {
    let mut cluster = start_cluster();
    exceed_pending_bytes(&mut cluster);
    cluster.run_for(20 * SECOND);
    let names = cluster.list_file_names(0).into_iter();
    let name = names.filter(|name| name.ends_with(".entries")).max().unwrap();
    cluster.disks[0].set_misread_bytes(&name, 0..u64::MAX);
    cluster.start_store(0);
    cluster.run_for(30 * SECOND);
    assert!(!query_store(&mut cluster).1.unreadable.is_empty());
    let status = &cluster.get_status(0).transfer_log;
    assert_eq!((status.damaged_segment_count, &status.unreadable_files), (1, &vec![name]));

    cluster.disks[0].set_misread_bytes("", 0..0);
    cluster.run_for(30 * SECOND);
    let status = &cluster.get_status(0).transfer_log;
    assert_eq!((status.damaged_segment_count, &status.unreadable_files), (0, &Vec::new()));
}

#[test]
fn a_log_that_is_corrupt_at_the_start_is_not_kept_for_an_older_permanent_gap() {
    let mut cluster = Cluster::new(1);
    cluster.complete_snapshots(5);
    cluster.run_for(80 * SECOND);
    cluster.has_transfer_sections = true;
    cluster.complete_snapshots(5);
    cluster.run_for(80 * SECOND);
    cluster.complete_snapshots(1);
    let name = list_logs(&cluster).into_iter().max().unwrap();
    cluster.disks[0].corrupt_byte(&name, 0);
    cluster.start_store(0);
    cluster.run_for(30 * SECOND);
    let (missing, excerpt) = query_store(&mut cluster);
    assert!(missing.find_last_epoch() == 5 && excerpt.unreadable.is_empty(), "{excerpt:?}");
    assert!(!list_logs(&cluster).contains(&name));
}

/// Searches as a tool does while only store 0 runs, whose background jobs hang for `hang_s`. Returns
/// whether epochs are missing, and whether the reader knows that the store has yet to supply them.
fn search_slow_store(hang_s: u32) -> (bool, bool) {
    let (mut cluster, store) = (start_cluster(), NodeId::new(Role::Store, 0));
    (1..3).for_each(|store| cluster.kill_store(store));
    let ranges = list_complete_spans(&cluster.placement.lineage, cluster.complete);
    let epochs = Coverage::from_ranges(ranges, SHARDS.into_iter());
    let mut reader = Reader::new(1, epochs, &cluster.placement, 10 * SECOND)
        .with_key(KeyFilter::new(Key::Object(ObjectId(0))))
        .with_pending_timeout(60 * SECOND);
    let (hang_end, mut sends) = (cluster.now + hang_s * SECOND, Vec::new());
    while reader.poll(cluster.now, &mut sends).is_some() {
        cluster.hung_jobs = (cluster.now < hang_end).then_some((0, JobClass::Background));
        for (_, message) in sends.drain(..).filter(|(to, _)| *to == store) {
            cluster.post_message(0, message);
        }
        cluster.run_step();
        for (_, message) in cluster.inbox.drain(..) {
            if let Message::TransferReply(reply) = message {
                reader.handle_reply(store, *reply);
            }
        }
    }
    (!reader.get_missing().is_empty(), reader.list_pending_holders().eq([store]))
}

#[test]
fn a_slow_search_is_awaited_and_is_never_taken_for_a_gap() {
    assert_eq!([15, 100].map(search_slow_store), [(false, false), (true, true)]);
}

#[test]
fn an_unreadable_segment_is_repaired_for_the_shards_of_a_group_that_the_store_has_left() {
    let mut cluster = start_cluster();
    cluster.change_placement(|placement| placement.groups[0].stores[0] = get_store_id(3));
    cluster.complete_snapshots(3);
    cluster.run_for(20 * SECOND);
    let names = cluster.list_file_names(0).into_iter();
    let name = names.filter(|name| name.ends_with(".entries")).max().unwrap();
    cluster.disks[0].append(&name, &[&[7; 30]]).unwrap();
    cluster.start_store(0);
    cluster.run_for(30 * SECOND);
    let status = &cluster.get_status(0).transfer_log;
    assert_eq!((status.damaged_segment_count, &status.unreadable_files), (0, &Vec::new()));
    assert_eq!(query_store(&mut cluster).1.unreadable, Coverage::default());
}

#[test]
fn a_new_member_copies_the_records_of_the_branch_that_a_fork_has_abandoned() {
    let mut cluster = start_cluster();
    let base = cluster.pin_snapshot();
    cluster.start_history(HistoryId(1));
    cluster.complete_snapshots(3);
    let epochs = (HistoryId(1), cluster.placement.first_epoch..=cluster.complete);
    let abandoned = Coverage::from_ranges([epochs], SHARDS.into_iter());
    cluster.run_for(10 * SECOND);
    cluster.start_history_at(HistoryId(2), base);
    cluster.change_placement(|placement| {
        let mut histories = placement.lineage.list_histories().to_vec();
        (histories[1].end, histories[2].cause) = (None, Cause::Fork);
        placement.lineage = histories.try_into().unwrap();
    });
    cluster.complete_snapshots(3);
    cluster.disks[0] = Arc::new(MemoryDisk::new(0));
    cluster.start_store(0);
    cluster.run_for(20 * SECOND);
    assert_eq!(query_epochs(&mut cluster, abandoned).0, Coverage::default());
    let status = cluster.get_status(0);
    assert_eq!(status.transfer_log.unavailable_epochs, None);
    assert!(!status.replicas[&0].transfers.is_copying);
}

#[test]
fn the_records_of_a_failed_write_count_as_copied_only_once_they_are_saved() {
    let mut cluster = start_cluster();
    for _ in 0..4 {
        cluster.disks[0].set_error_probability(1.0);
        cluster.complete_snapshots(1);
        cluster.disks[0].set_error_probability(0.0);
        (1..3).for_each(|store| cluster.kill_store(store));
        let deadline = cluster.now + 10 * SECOND;
        while cluster.get_status(0).replicas[&0].transfers.epoch < cluster.complete {
            assert!(cluster.now < deadline, "the records are not saved");
            cluster.run_step();
        }
        cluster.start_store(0);
        cluster.run_for(SECOND);
        assert_eq!(query_store(&mut cluster).0, Coverage::default());
        (1..3).for_each(|store| cluster.start_store(store));
        cluster.run_for(10 * SECOND);
    }
}
