//! Which servers may write which layers.

use std::collections::BTreeMap;

use worldcut_protocol::archive::{Block, LayerId, ShardImage};
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::placement::Handoff;
use worldcut_protocol::timeouts::{MAX_REPLICA_LAG, MAX_WRITE_TIMEOUT};

use super::changes::build_random_layer;
use super::cluster::{Cluster, SHARDS};
use super::{SECOND, build_cluster};
use crate::authorization::BASE_TIMEOUT;

const OTHER_SERVER: NodeId = NodeId::new(Role::Server, 1);

/// Builds a base with other rows than snapshot `to`. It is a cheaper path than the true one.
fn build_false_base(cluster: &mut Cluster, shard: ShardId, to: Epoch) -> Vec<Block> {
    let layer = LayerId { shard, from: 0, to };
    build_random_layer(&mut cluster.random, layer, &mut ShardImage::default(), 8)
}

fn assert_snapshot_is_immutable(cluster: &mut Cluster, snapshot: Epoch) {
    let base = build_false_base(cluster, SHARDS[0], snapshot);
    let replies = cluster.send_write(&[0], &base);
    assert!(replies.values().all(|written| written.incomplete == [base[0].layer]));
    cluster.run_for(SECOND);
    assert!(cluster.can_restore(&[0], snapshot));
}

fn is_accepted(cluster: &mut Cluster, writer: NodeId, blocks: &[Block]) -> bool {
    let previous_writer = std::mem::replace(&mut cluster.writer, writer);
    let replies = cluster.send_write(&[0], blocks);
    cluster.writer = previous_writer;
    !replies.is_empty()
}

#[test]
fn a_server_cannot_write_a_shard_that_it_does_not_own() {
    let mut cluster = build_cluster(1, 5);
    let snapshot = cluster.pin_snapshot();
    let unknown_shard = build_false_base(&mut cluster, ShardId(99), snapshot);
    assert!(cluster.send_write(&[0], &unknown_shard).is_empty());
    cluster.writer = OTHER_SERVER;
    assert_snapshot_is_immutable(&mut cluster, snapshot);
    let delta = cluster.build_snapshot(false);
    assert!(cluster.send_write(&[0], &delta).is_empty());
}

#[test]
fn an_owner_cannot_replace_a_snapshot_of_an_earlier_generation() {
    let mut cluster = build_cluster(2, 5);
    let snapshot = cluster.pin_snapshot();
    cluster.start_generation(snapshot);
    assert_snapshot_is_immutable(&mut cluster, snapshot);
}

#[test]
fn an_owner_cannot_replace_an_old_snapshot_even_after_a_restart_of_the_store() {
    let mut cluster = build_cluster(3, 5);
    let snapshot = cluster.pin_snapshot();
    for _ in 0..2 {
        cluster.run_for(SECOND);
        cluster.now += BASE_TIMEOUT;
    }
    cluster.complete_snapshots(2);
    assert_snapshot_is_immutable(&mut cluster, snapshot);
    cluster.start_store(0);
    assert_snapshot_is_immutable(&mut cluster, snapshot);
}

#[test]
#[should_panic(expected = "differs")]
fn known_issue_an_owner_cannot_replace_a_recent_snapshot() {
    let mut cluster = build_cluster(3, 5);
    let snapshot = cluster.pin_snapshot();
    cluster.complete_snapshots(2);
    let base = build_false_base(&mut cluster, SHARDS[0], snapshot);
    cluster.send_write(&[0], &base);
    cluster.run_for(SECOND);
    assert!(cluster.can_restore(&[0], snapshot));
}

#[test]
fn a_write_with_an_uncommitted_generation_does_not_fence_the_owner() {
    let mut cluster = build_cluster(4, 1);
    let delta = cluster.build_snapshot(false);
    cluster.placement.generation += 1;
    cluster.post_write(&[0], &delta);
    cluster.placement.generation -= 1;
    assert!(!cluster.can_restore(&[0], delta[0].layer.to));
    assert_eq!(cluster.send_write(&[0], &delta)[&0].incomplete, []);
}

#[test]
fn the_source_of_a_handoff_writes_up_to_its_last_epoch_and_the_target_afterwards() {
    let mut cluster = build_cluster(5, 1);
    let (source, preload) = (cluster.writer, cluster.complete);
    let targets = BTreeMap::from(SHARDS.map(|shard| (shard, OTHER_SERVER)));
    let handoff = Handoff { targets, preload, last_epoch: Some(preload + 1), is_evacuation: false };
    cluster.change_placement(|placement| placement.handoff = Some(handoff));
    for (owner, other) in [(source, OTHER_SERVER), (OTHER_SERVER, source)] {
        let delta = cluster.build_snapshot(false);
        assert!(!is_accepted(&mut cluster, other, &delta));
        assert!(is_accepted(&mut cluster, owner, &delta));
        cluster.complete += 1;
    }
}

#[test]
fn a_write_that_precedes_its_placement_needs_no_retransmission_until_it_expires() {
    for (delay, is_expected) in [(SECOND / 10, true), (MAX_WRITE_TIMEOUT + SECOND, false)] {
        let mut cluster = build_cluster(6, 1);
        cluster.run_for(SECOND);
        (cluster.is_placement_sent, cluster.writer) = (false, OTHER_SERVER);
        cluster.start_generation(cluster.complete);
        cluster.placement.shards.iter_mut().for_each(|shard| shard.server = OTHER_SERVER);
        let delta = cluster.build_snapshot(false);
        assert!(cluster.send_write(&[0], &delta).is_empty());
        cluster.run_for(delay);
        cluster.is_placement_sent = true;
        assert_eq!(cluster.can_restore(&[0], delta[0].layer.to), is_expected, "after {delay:?}");
    }
}

#[test]
fn a_store_that_misses_the_last_write_before_a_handoff_repairs_it_at_once() {
    let mut cluster = build_cluster(5, 1);
    let (preload, last_epoch) = (cluster.complete, Some(cluster.complete + 1));
    let targets = BTreeMap::from(SHARDS.map(|shard| (shard, OTHER_SERVER)));
    cluster.change_placement(|it| {
        it.handoff = Some(Handoff { targets, preload, last_epoch, is_evacuation: false })
    });
    cluster.run_for(SECOND);
    let delta = cluster.build_snapshot(false);
    assert_eq!(cluster.send_write(&[1, 2], &delta).len(), 2);
    (cluster.complete, cluster.writer) = (cluster.complete + 1, OTHER_SERVER);
    cluster.run_for(MAX_REPLICA_LAG / 4);
    let delta = cluster.build_snapshot(false);
    assert_eq!(cluster.send_write(&[0], &delta)[&0].incomplete, []);
}
