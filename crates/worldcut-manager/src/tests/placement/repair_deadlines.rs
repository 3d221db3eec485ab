//! The rates that the leader demands of the successors and sources of a lost store, and of stores that
//! lack bases.

use std::time::Duration;

use worldcut_protocol::capacity::GroupUsage;
use worldcut_protocol::ids::Role;

use crate::tests::cluster::Cluster;
use crate::tests::{SECOND, to_store};

const MIB: u64 = 1 << 20;

/// Returns a cluster whose groups have 300 MiB, which has just lost `lost_count` stores of different
/// groups. No copy makes any progress.
fn lose_stores(lost_count: u32) -> Cluster {
    let mut cluster = Cluster::new(1, 18, 18);
    cluster.settings.store.groups_per_machine = 1;
    let mut cluster = cluster.create_world();
    let groups = cluster.get_placement().groups.clone();
    for store in (0..18).map(to_store) {
        let groups = groups.iter().zip(0..).filter(|(group, _)| group.stores.contains(&store));
        let indices = Vec::from_iter(groups.map(|(_, index)| index));
        cluster.edit_store_status(store, move |status| {
            let usage = GroupUsage { byte_count: 300 * MIB, min_epoch: 1, max_epoch: 1 };
            status.group_usage = indices.iter().map(|index| (*index, usage)).collect();
            status.replicas.retain(|index, _| indices.contains(index));
        });
    }
    let mut sharing = Vec::new();
    for _ in 0..lost_count {
        let store = (0..18).map(to_store).find(|store| !sharing.contains(store)).unwrap();
        let groups = groups.iter().filter(|group| group.stores.contains(&store));
        sharing.extend(groups.flat_map(|group| group.stores.clone()));
        cluster.kill_node(store);
    }
    cluster
}

/// Returns the highest write and read rates, in MiB/s, that any store is told after `delay`.
fn measure_rates(cluster: &mut Cluster, delay: Duration) -> (u64, u64) {
    cluster.run_for(delay);
    cluster.nodes.values_mut().for_each(|node| node.repair_plan = Default::default());
    cluster.run_for(SECOND / 2);
    let stores = cluster.nodes.iter().filter(|(id, _)| id.role == Role::Store);
    stores.fold((0, 0), |(write, read), (_, node)| {
        let plan = &node.repair_plan;
        (write.max(plan.min_write_bytes_per_s / MIB), read.max(plan.min_read_bytes_per_s / MIB))
    })
}

#[test]
fn the_repair_of_one_store_accelerates_until_its_deadline_is_out_of_reach() {
    let mut cluster = lose_stores(1);
    let replacement_delay = 5 * cluster.settings.failure.get_timeout();
    let (write, read) = measure_rates(&mut cluster, replacement_delay + SECOND);
    assert!(write == 10 && (10..=21).contains(&read), "{write} and {read} MiB/s");
    assert_eq!(measure_rates(&mut cluster, 30 * SECOND), (40, 80));
    assert_eq!(measure_rates(&mut cluster, 40 * SECOND), (10, 20));
}

#[test]
fn the_repair_of_many_stores_has_no_deadline() {
    let mut cluster = lose_stores(3);
    let replacement_delay = 5 * cluster.settings.failure.get_timeout();
    assert_eq!(measure_rates(&mut cluster, replacement_delay + SECOND), (0, 0));
    assert!(cluster.get_placement().groups.iter().any(|group| !group.retiring.is_empty()));
}

/// Returns a cluster whose groups have 300 MiB, and in which `store_count` stores report that size
/// for each of their three groups, but no base.
fn remove_bases(store_count: u32) -> Cluster {
    let mut cluster = lose_stores(0);
    for store in (0..store_count).map(|index| to_store(3 * index)) {
        cluster.edit_store_status(store, |status| {
            status.replicas.values_mut().for_each(|replica| replica.newest_epoch = None);
            let usage = GroupUsage { byte_count: 300 * MIB, min_epoch: 0, max_epoch: 1 };
            status.group_usage = status.replicas.keys().map(|index| (*index, usage)).collect();
        });
    }
    cluster
}

#[test]
fn a_member_that_lacks_bases_keeps_a_minimum_rate_although_no_store_is_lost() {
    let mut cluster = remove_bases(1);
    assert_eq!(measure_rates(&mut cluster, SECOND).0, 30);
    assert_eq!(measure_rates(&mut cluster, 100 * SECOND).0, 30);
}

#[test]
fn many_members_that_lack_bases_have_no_minimum_rate() {
    assert_eq!(measure_rates(&mut remove_bases(6), SECOND), (0, 0));
}
