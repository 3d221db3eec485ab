//! The fetch client against real stores.

use worldcut_protocol::archive::{Fetch, FetchEvent, LayerId};
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::storage::{FetchReply, FetchReplyBody};

use super::SECOND;
use super::cluster::{Cluster, SHARDS};

const BASE: LayerId = LayerId { shard: SHARDS[0], from: 0, to: 1 };

/// Returns a cluster whose bases have more chunks than a fetch's window.
fn build_large_cluster() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.max_row_bytes = 200_000;
    cluster.complete_snapshot(true);
    cluster.max_row_bytes = 200;
    cluster
}

#[test]
fn a_fetch_survives_loss_duplication_and_reordering() {
    let mut cluster = build_large_cluster();
    cluster.fault_probability = 0.3;
    assert!((0..5).all(|_| cluster.can_restore(&[0, 1, 2], 1)));
}

#[test]
fn a_fetch_skips_silent_and_empty_stores() {
    let mut cluster = build_large_cluster();
    cluster.kill_store(0);
    assert!(cluster.can_restore(&[0, 3, 1], 1));
    assert!(!cluster.can_restore(&[0, 3], 1));
}

#[test]
fn a_fetch_restarts_when_its_store_dies_restarts_or_finds_a_corrupt_block() {
    let corrupt_base = |cluster: &mut Cluster| {
        let files = cluster.disks[0].list_files().unwrap();
        let (name, length) = files.iter().max_by_key(|(_, length)| *length).unwrap();
        (1..50).for_each(|index| cluster.disks[0].corrupt_byte(name, length * index / 50));
    };
    let faults: [fn(&mut Cluster); 3] = [|c| c.kill_store(0), |c| c.start_store(0), corrupt_base];
    for fault in faults {
        let (mut cluster, mut fault, mut restart_count) = (build_large_cluster(), Some(fault), 0);
        let image = cluster.fetch_image(&[0, 1], BASE, |cluster, event| {
            fault.take().inspect(|fault| fault(cluster));
            restart_count += usize::from(*event == FetchEvent::Restart);
        });
        assert!(image.as_ref() == Some(&cluster.snapshots[&1][0]));
        assert_eq!(restart_count, 1);
    }
}

#[test]
fn a_slow_reader_keeps_a_snapshot_that_has_been_superseded() {
    let (mut cluster, mut is_superseded) = (build_large_cluster(), false);
    let image = cluster.fetch_image(&[0], BASE, |cluster, _| {
        if !std::mem::replace(&mut is_superseded, true) {
            cluster.complete_snapshot(true);
            cluster.run_for(5 * SECOND);
        }
    });
    assert!(image.as_ref() == Some(&cluster.snapshots[&1][0]));
    cluster.run_for(SECOND);
    assert!(cluster.get_status(0).disk_bytes < 100_000);
}

#[test]
fn urgent_fetches_share_the_widest_window() {
    for (fetch_count, expected_window) in [(1, 16), (2, 8), (24, 4)] {
        let (store, mut sends) = (NodeId::new(Role::Store, 0), Vec::new());
        let to = SnapshotRef { epoch: BASE.to, ..SnapshotRef::default() };
        let mut fetch = Fetch::new(1, BASE.shard, BASE.from, to, vec![store]);
        fetch.share_max_window(fetch_count);
        fetch.poll(Time::ZERO, &mut sends);
        let pending = vec![0, 1, 2, 3];
        let body = FetchReplyBody::Open {
            sequence: 1,
            stream_id: 1,
            chunk_count: 100,
            omits_cold_rows: false,
            pending,
        };
        fetch.handle_reply(Time::ZERO, store, FetchReply { fetch_id: 1, body });
        fetch.poll(Time::ZERO, &mut sends);
        let requests = sends.into_iter().filter_map(|(_, message)| match message {
            Message::Fetch(request) => request.chunks,
            _ => None,
        });
        assert!(requests.flatten().eq(0..expected_window), "{fetch_count} fetches");
    }
}

/// Each failed read ends a stream, and repair gives the store a new path that it cannot read either.
#[test]
fn a_fetch_leaves_a_store_that_keeps_replacing_its_stream() {
    let stores = [0, 1].map(|index| NodeId::new(Role::Store, index));
    let to = SnapshotRef { epoch: BASE.to, ..SnapshotRef::default() };
    let mut fetch = Fetch::new(1, BASE.shard, BASE.from, to, stores.into());
    let mut asked_stores = Vec::new();
    for step in 0..5 {
        let (now, mut sends) = (step * SECOND, Vec::new());
        fetch.poll(now, &mut sends);
        for (store, message) in sends {
            let Message::Fetch(request) = message else { unreachable!() };
            let (sequence, Some(pending)) = (request.sequence, request.chunks) else { continue };
            let stream_id = if store == stores[0] { sequence } else { 0 };
            let body = FetchReplyBody::Open {
                sequence,
                stream_id,
                chunk_count: 1,
                omits_cold_rows: false,
                pending,
            };
            fetch.handle_reply(now, store, FetchReply { fetch_id: 1, body });
            asked_stores.push(store.index);
        }
        assert!(!fetch.is_unavailable());
    }
    assert_eq!(asked_stores, [0, 0, 0, 1, 1]);
}

fn build_cluster_with_slow_store() -> Cluster {
    let mut cluster = Cluster::new(1);
    (cluster.max_row_bytes, cluster.has_paged_bases) = (600_000, false);
    cluster.complete_snapshots(1);
    cluster.are_fetches_awaited = true;
    cluster
}

#[test]
fn an_awaited_fetch_leaves_a_store_whose_reads_take_just_under_the_failure_timeout() {
    let mut cluster = build_cluster_with_slow_store();
    cluster.job_duration = SECOND * 6 / 5;
    let start_time = cluster.now;
    let image =
        cluster.fetch_image(&[0, 1, 2], BASE, |_, event| assert_ne!(*event, FetchEvent::Restart));
    assert!(image.as_ref() == Some(&cluster.snapshots[&1][0]));
    assert!(cluster.now < start_time + SECOND, "the fetch has stayed with the slow store");
}

#[test]
fn a_fetch_leaves_a_store_whose_reads_become_slow_after_its_first_chunk() {
    let mut cluster = build_cluster_with_slow_store();
    let start_time = cluster.now;
    cluster.fetch_image(&[0, 1, 2], BASE, |it, _| it.job_duration = SECOND * 6 / 5).unwrap();
    assert!(cluster.now < start_time + 2 * SECOND, "the fetch has stayed with the slow store");
}

/// Only the first store's reads take time in [`Cluster`], so these stores are scripted.
#[test]
fn a_fetch_stays_with_a_slow_store_if_the_others_are_slow_too_and_asks_them_a_few_times() {
    let stores = [0, 1, 2].map(|index| NodeId::new(Role::Store, index));
    let to = SnapshotRef { epoch: BASE.to, ..SnapshotRef::default() };
    let mut fetch = Fetch::new(1, BASE.shard, BASE.from, to, stores.into());
    fetch.share_max_window(1);
    let (mut hedge_count, mut due_chunks) = (0, vec![(1, stores[0])]);
    for step in 0..100 {
        let (now, mut sends) = (step * SECOND / 10, Vec::new());
        fetch.poll(now, &mut sends);
        for (store, message) in sends {
            let Message::Fetch(request) = message else { unreachable!() };
            let (sequence, Some(pending)) = (request.sequence, request.chunks) else { continue };
            let (stream_id, chunk_count, omits_cold_rows) = (0, 100, false);
            let body =
                FetchReplyBody::Open { sequence, stream_id, chunk_count, omits_cold_rows, pending };
            fetch.handle_reply(now, store, FetchReply { fetch_id: 1, body });
            if store != stores[0] {
                hedge_count += 1;
                due_chunks.push((step + 3, store));
            }
        }
        for (_, store) in due_chunks.extract_if(.., |(due_step, _)| *due_step == step) {
            let body = FetchReplyBody::Chunk { stream_id: 0, index: 1, blocks: Vec::new() };
            fetch.handle_reply(now, store, FetchReply { fetch_id: 1, body });
        }
    }
    let mut sends = Vec::new();
    fetch.poll(11 * SECOND, &mut sends);
    assert_eq!(Vec::from_iter(sends.iter().map(|(store, _)| *store)), [stores[0]]);
    assert!((2..=4).contains(&hedge_count), "hedge_count = {hedge_count}");
}
