//! The replica groups of a new world (`journal/decisions/replica-layout.md`).

use std::collections::BTreeMap;

use worldcut_protocol::failure_domains::{FailureDomains, assign_failure_domains};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::placement::{ReplicaGroup, ShardPlacement};
use worldcut_protocol::topology::{MachineIndex, Topology, order_by_rack};

use crate::groups::REPLICA_COUNT;

/// With fewer groups for each machine, machines share the groups of one ring.
const MIN_SCATTERED_GROUP_COUNT: usize = 3;
/// They also share them if the total would exceed this, since each group costs the leader time in every
/// snapshot. In so large a cluster, a group of the ring is already a small part of the world.
const MAX_SCATTERED_GROUP_COUNT: usize = 512;

/// Returns the groups, and the placements of shards whose owners are `servers`. The shards of each
/// machine are divided among up to `groups_per_machine` groups. More groups spread the load and the
/// repair of a lost machine over more stores, but a server makes three writes in each snapshot for
/// each of its groups.
pub(crate) fn build_initial_layout(
    topology: &Topology,
    servers: &[NodeId],
    groups_per_machine: usize,
) -> (Vec<ReplicaGroup>, Vec<ShardPlacement>) {
    let stores = topology.list_nodes(Role::Store).map(|it| (topology.nodes[&it].machine, it));
    let stores = BTreeMap::from_iter(stores);
    let machines = order_by_rack(&topology.machines).into_iter();
    let ring = Vec::from_iter(machines.filter_map(|it| Some((it, *stores.get(&it)?))));
    let positions = BTreeMap::from_iter(ring.iter().zip(0..).map(|(it, index)| (it.0, index)));
    let mut shards_by_position = BTreeMap::<usize, Vec<usize>>::new();
    for (shard_index, server) in servers.iter().enumerate() {
        let machine = topology.nodes[server].machine;
        let position = positions.get(&machine).copied().unwrap_or(machine as usize % ring.len());
        shards_by_position.entry(position).or_default().push(shard_index);
    }

    let spread = groups_per_machine.min(ring.len() / REPLICA_COUNT).max(1);
    // By the number of the group among those of its machine, and that machine's position in `ring`.
    let mut shard_sets = BTreeMap::<(usize, usize), Vec<usize>>::new();
    for (position, shard_indices) in shards_by_position {
        for (offset, shard_index) in shard_indices.iter().enumerate() {
            let rank = offset * spread / shard_indices.len();
            shard_sets.entry((rank, position)).or_default().push(*shard_index);
        }
    }
    let is_scattered =
        spread >= MIN_SCATTERED_GROUP_COUNT && shard_sets.len() <= MAX_SCATTERED_GROUP_COUNT;
    let mut shards =
        Vec::from_iter(servers.iter().map(|&server| ShardPlacement { server, group: 0 }));
    for (set_index, ((rank, position), shard_indices)) in shard_sets.iter().enumerate() {
        let ring_index =
            (*position as isize + get_ring_offset(*rank)).rem_euclid(ring.len() as isize) as usize;
        let group_index = if is_scattered { set_index } else { ring_index };
        shard_indices.iter().for_each(|index| shards[*index].group = group_index as u32);
    }
    let copysets = match is_scattered {
        true => {
            let owners = Vec::from_iter(shard_sets.keys().map(|(_, position)| *position));
            build_scattered_copysets(&list_domains(topology, &ring), &owners)
        }
        false => build_ring_copysets(ring.len()),
    };
    let build_group = |copyset: Vec<usize>| ReplicaGroup {
        stores: copyset.into_iter().map(|position| ring[position].1).collect(),
        retiring: Vec::new(),
    };
    (copysets.into_iter().map(build_group).collect(), shards)
}

/// Returns the most groups that a store gets so that groups span racks, if stores have `mean_count`.
/// Without this limit, the only store of a rack would be in every group.
pub(super) fn get_max_group_count(mean_count: usize) -> usize {
    mean_count + (mean_count / 3).max(1)
}

/// Returns where a machine's group number `rank` starts in the ring, relative to its own store.
/// The first two groups contain that store, which saves network traffic; no other store is in two.
fn get_ring_offset(rank: usize) -> isize {
    let distance = (rank / 2 * REPLICA_COUNT) as isize;
    if rank.is_multiple_of(2) { distance } else { 1 - REPLICA_COUNT as isize - distance }
}

fn list_domains(topology: &Topology, ring: &[(MachineIndex, NodeId)]) -> Vec<FailureDomains> {
    let domains = assign_failure_domains(&topology.machines);
    ring.iter().map(|(machine, _)| domains[machine]).collect()
}

/// Makes one copyset of consecutive positions for each store. Neighbors are in different racks.
fn build_ring_copysets(store_count: usize) -> Vec<Vec<usize>> {
    let size = REPLICA_COUNT.min(store_count);
    let build_copyset = |start| (start..start + size).map(|it| it % store_count).collect();
    (0..store_count).map(build_copyset).collect()
}

/// Makes one copyset for each of `owners`, which are indices into `domains`. It has that store, and
/// the least loaded ones of other failure domains with which it shares the fewest groups.
fn build_scattered_copysets(domains: &[FailureDomains], owners: &[usize]) -> Vec<Vec<usize>> {
    let store_count = domains.len();
    let max_load = get_max_group_count((owners.len() * REPLICA_COUNT).div_ceil(store_count));
    let (mut loads, mut peers) = (vec![0; store_count], vec![Vec::<usize>::new(); store_count]);
    owners.iter().for_each(|owner| loads[*owner] += 1);
    Vec::from_iter(owners.iter().map(|&owner| {
        let mut copyset = vec![owner];
        // For each store, the domains and the groups that it shares with the members so far.
        let mut shared_counts = vec![(0, 0); store_count];
        while let Some(&last) = copyset.last().filter(|_| copyset.len() < REPLICA_COUNT) {
            for (counts, domain) in shared_counts.iter_mut().zip(domains) {
                counts.0 += domain.count_shared(domains[last]);
            }
            peers[last].iter().for_each(|peer| shared_counts[*peer].1 += 1);
            let candidates = (owner..store_count).chain(0..owner);
            let next = candidates.filter(|it| !copyset.contains(it)).min_by_key(|&it| {
                (loads[it] >= max_load, shared_counts[it].0, loads[it], shared_counts[it].1)
            });
            let next = next.expect("a scattered layout has more stores than replicas");
            loads[next] += 1;
            copyset.push(next);
        }
        copyset.iter().for_each(|member| peers[*member].extend(&copyset));
        copyset
    }))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use worldcut_protocol::topology::{Machine, WorldMap};

    use super::*;

    fn build_layout(
        machine_count: u32,
        rack_size: u32,
        server_count: u32,
    ) -> (Vec<ReplicaGroup>, Vec<ShardPlacement>) {
        let build_machine = |index| Machine { host: String::new(), rack: index / rack_size };
        let map = WorldMap::new(server_count, 8);
        let topology = Topology::new((0..machine_count).map(build_machine).collect(), map, |_| 0);
        let servers = Vec::from_iter(map.list_shards().map(|shard| map.get_initial_server(shard)));
        build_initial_layout(&topology, &servers, 4)
    }

    fn count_zones(group: &ReplicaGroup, get_zone: impl Fn(u32) -> u32) -> usize {
        BTreeSet::from_iter(group.stores.iter().map(|store| get_zone(store.index))).len()
    }

    #[test]
    fn each_of_63_stores_in_three_zones_has_twelve_groups_and_each_server_writes_to_one() {
        let (groups, shards) = build_layout(63, 21, 252);
        assert!(groups.iter().all(|group| count_zones(group, |index| index / 21) == 3));
        for store in (0..63).map(|index| NodeId::new(Role::Store, index)) {
            let own_groups = groups.iter().filter(|group| group.stores.contains(&store));
            assert_eq!(own_groups.clone().count(), 12);
            let members = BTreeSet::from_iter(own_groups.flat_map(|group| &group.stores));
            assert!(members.len() > 10, "{store} shares groups with {members:?}");
        }
        assert_eq!(BTreeSet::from_iter(shards.iter().map(|it| (it.server, it.group))).len(), 252);
        for shard in shards {
            assert_eq!(groups[shard.group as usize].stores[0].index, shard.server.index % 63);
        }
    }

    #[test]
    fn in_a_ring_of_250_machines_the_shards_of_each_are_spread_over_eleven_stores() {
        let (groups, shards) = build_layout(250, 10, 250);
        let own_shards = shards.iter().filter(|shard| shard.server.index == 5);
        let stores = own_shards.flat_map(|shard| &groups[shard.group as usize].stores);
        assert_eq!(BTreeSet::from_iter(stores).len(), 11);
        for index in 0..250 {
            assert_eq!(shards.iter().filter(|shard| shard.group == index).count(), 8);
        }
    }

    #[test]
    fn without_racks_no_third_of_the_machines_has_two_replicas_of_a_group() {
        for machine_count in 9..70 {
            for group in build_layout(machine_count, 1, machine_count).0 {
                let third_count = count_zones(&group, |index| index * 3 / machine_count);
                assert_eq!(third_count, 3, "machine_count = {machine_count}: {group:?}");
                if machine_count % 3 == 0 {
                    assert_eq!(count_zones(&group, |index| index % 3), 3, "{machine_count}");
                }
            }
        }
    }
}
