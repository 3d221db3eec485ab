//! Repairs join a path of which every store has only some layers.

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::inventory::can_join_fragments;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::Directive;

use super::cluster::{Cluster, get_store_id};
use super::{SECOND, build_cluster};

/// Returns a cluster whose stores are stopped. For each of `holders`, three more epochs are complete
/// and only on that store.
fn scatter_layers(holders: &[usize]) -> Cluster {
    let mut cluster = build_cluster(1, 0);
    cluster.run_for(SECOND);
    (0..3).for_each(|store| cluster.kill_store(store));
    let (first, mut writes) = (cluster.complete, Vec::new());
    for holder in holders.iter().flat_map(|holder| [*holder; 3]) {
        writes.push((holder, cluster.build_snapshot(false)));
        cluster.complete += 1;
    }
    let last = std::mem::replace(&mut cluster.complete, first);
    for (holder, blocks) in writes {
        cluster.start_store(holder);
        cluster.run_for(SECOND / 10);
        assert_eq!(cluster.send_write(&[holder], &blocks).len(), 1);
        cluster.kill_store(holder);
    }
    cluster.complete = last;
    cluster
}

const HOLDERS: [&[usize]; 3] = [&[0, 1, 2], &[0, 1, 0], &[2, 0, 1, 0, 2, 1]];

#[test]
fn repairs_join_a_snapshot_that_is_in_three_or_more_pieces() {
    for holders in HOLDERS {
        let mut cluster = scatter_layers(holders);
        (0..3).for_each(|store| cluster.start_store(store));
        cluster.assert_replicas_converge();
    }
}

#[test]
fn inventories_show_that_three_or_more_pieces_form_a_snapshot() {
    for holders in HOLDERS {
        let mut cluster = scatter_layers(holders);
        let inventories = [0, 1, 2].map(|store| {
            cluster.start_store(store);
            let recovery = Directive { term: 2, ..Directive::default() };
            cluster.post_message(store, Message::Directive(recovery));
            cluster.run_for(SECOND / 10);
            cluster.get_status(store).inventory.expect("the leader has no generation")
        });
        let can_join = |stores: &[usize]| {
            let inventories = stores.iter().map(|store| &inventories[*store]);
            let fragments = inventories.clone().filter_map(|it| it.fragments.get(&ShardId(0)));
            let whole = inventories.map(|it| &it.epochs[&ShardId(0)]);
            can_join_fragments(whole, &Vec::from_iter(fragments.flatten()), cluster.complete)
        };
        assert_eq!([can_join(&[0, 1, 2]), can_join(&[0, 2])], [true, false], "{holders:?}");
    }
}

/// Each failure waits for two silent stores, so a turn for every shard takes most of a minute.
#[test]
fn shards_that_no_store_supplies_do_not_starve_the_repair_of_another() {
    for (has_new_bases, duration) in [(false, 90 * SECOND), (true, 5 * SECOND)] {
        let (mut cluster, shard) = (Cluster::with_shard_count(1, 120), ShardId(119));
        cluster.run_for(SECOND / 10);
        let mut blocks = cluster.build_snapshot(true);
        blocks.retain(|block| block.layer.shard == shard);
        (1..4).for_each(|store| cluster.kill_store(store));
        cluster.send_write(&[0], &blocks);
        cluster.complete = 1;
        cluster.change_placement(|placement| placement.groups[0].stores.push(get_store_id(3)));
        cluster.start_store(3);
        cluster.run_for(SECOND / 10);
        if has_new_bases {
            let mut bases = cluster.build_snapshot(true);
            bases.retain(|block| block.layer.shard != shard);
            cluster.send_write(&[3], &bases);
        }
        cluster.run_for(duration);
        let image = cluster.fetch_image(&[3], blocks[0].layer, |_, _| {});
        assert!(image.is_some(), "has_new_bases = {has_new_bases}");
    }
}
