//! Moves replicas between working stores. The successor joins as a further member, and `groups`
//! retires the surplus one once the copy has finished.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::capacity::CopyClass;
use worldcut_protocol::ids::NodeId;

use super::ReplicaPlanner;
use super::layout::get_max_group_count;
use super::stores::StoreInfo;
use super::usage::{LOW_SPACE_PERCENT, is_in_sync};

const CLASS: CopyClass = CopyClass::Redundancy;
/// The most groups that a store copies at once so that they span racks again.
const MAX_RACK_COPY_COUNT: usize = 4;
/// The most groups that a store copies at once while it has far fewer than the mean.
const MAX_REFILL_COPY_COUNT: usize = 3;
/// The most stores for which one plan searches all groups for a replica to take over.
const MAX_TARGET_COUNT: usize = 8;
/// The most pairs of a group and a store that one plan examines for groups that lack a rack.
const MAX_RACK_SEARCH_SIZE: usize = 1 << 17;
/// Beside play, a copy reaches about this fraction of `store.repair_bytes_per_s`.
const COPY_RATE_DIVISOR: u64 = 4;

impl ReplicaPlanner<'_> {
    /// A quorum hides one store on a slow machine. Of two, one gets a successor, once both have been late
    /// for about as long as the copy takes. Shorter lateness would probably end before the copy does.
    pub(crate) fn restore_fast_quorum(&mut self, index: usize) {
        let rate = (self.context.settings.store.repair_bytes_per_s / COPY_RATE_DIVISOR).max(1);
        let duration = Duration::from_secs((self.usage.get_group_bytes(index) / rate).max(1));
        let is_slow = |store: NodeId| self.stores[&store].is_on_slow_machine;
        let is_late = |store| self.history.lateness.was_late_for(store, duration) && is_slow(store);
        let group = &self.groups[index];
        if group.retiring.is_empty()
            && group.stores.iter().filter(|store| !is_late(**store)).count() < group.get_quorum()
            && let Some(store) = self.choose_store(index, &group.stores, CLASS)
            && !is_slow(store)
            && self.has_ample_space(index, store)
            && is_slow(self.find_displaced_store(index, store))
        {
            self.add_store(index, store, CLASS);
        }
    }

    /// Starts to move replicas away from slow disks, to racks that their groups lack, and to the stores
    /// with the fewest groups, such as new or returned ones. Repairs precede all that.
    pub(crate) fn balance_stores(&mut self) {
        let health = self.context.health;
        let is_in_repair = |(index, _): &(usize, NodeId)| {
            self.groups[*index].stores.len() <= self.group_size && !self.is_steady(*index)
        };
        let mut members = self.groups.iter().flat_map(|group| &group.stores);
        let has_failed = |store: &NodeId| !health.is_writable(*store) && !self.is_flapping(*store);
        if self.usage.copies.keys().any(is_in_repair) || members.any(has_failed) {
            return;
        }
        let (mut steady, changing): (Vec<_>, Vec<_>) =
            (0..self.groups.len()).partition(|index| self.is_steady(*index));
        let mut move_counts = MoveCounts::default();
        changing.iter().for_each(|index| move_counts.add_move(&self.groups[*index].stores));
        let searched_groups = self.choose_rack_searches(&steady);
        steady.retain(|&index| {
            let successor = self.choose_faster_successor(index, &move_counts);
            let Some(store) = successor.or_else(|| {
                searched_groups.get(&index)?;
                self.choose_rack_successor(index, &move_counts)
            }) else {
                return true;
            };
            self.add_store(index, store, CLASS);
            move_counts.add_move(&self.groups[index].stores);
            false
        });
        self.equalize_group_counts(&steady, move_counts);
    }

    /// A store takes part in one such move at a time, so the counts that chose a move also choose its
    /// surplus store. Only a target that stays below `mean_count` takes several groups at once.
    fn equalize_group_counts(&mut self, steady: &[usize], mut move_counts: MoveCounts) {
        let health = self.context.health;
        let max_count = self.stores.values().map(|info| info.group_count).max().unwrap_or(0);
        let targets = self.stores.iter().filter(|(store, info)| {
            info.is_candidate
                && info.group_count + 1 < max_count
                && health.get_uptime(**store) >= health.timeout
                && steady.first().is_some_and(|index| self.has_ample_space(*index, **store))
        });
        let mut targets = Vec::from_iter(targets.map(|(store, info)| (info.group_count, *store)));
        if targets.is_empty() {
            return;
        }
        targets.sort_unstable();
        // The parts of a split group raise the group counts of its members, but not their data.
        let mut weights = vec![0; self.groups.len()];
        self.context.placement.shards.iter().for_each(|shard| weights[shard.group as usize] += 1);
        weights.iter_mut().for_each(|weight| *weight = usize::max(*weight, 1));
        let mut loads = BTreeMap::from_iter(self.stores.keys().map(|store| (*store, 0)));
        for (group, weight) in self.groups.iter().zip(&weights) {
            group.stores.iter().for_each(|store| *loads.entry(*store).or_default() += weight);
        }
        let mean_count = self.groups.len() * self.group_size / self.stores.len();
        for (group_count, target) in targets.into_iter().take(MAX_TARGET_COUNT) {
            let max_move_count =
                if group_count + 2 < mean_count { MAX_REFILL_COPY_COUNT } else { 1 };
            let index = steady.iter().copied().find(|&index| {
                let members = &self.groups[index].stores;
                move_counts.get_count(target) < max_move_count
                    && move_counts.are_idle(members)
                    && members.iter().any(|it| self.stores[it].group_count > group_count + 1)
                    && !self.shares_machine(target, members)
                    && {
                        let displaced = self.find_displaced_store(index, target);
                        self.stores[&displaced].group_count > group_count + 1
                            && loads[&displaced] > loads[&target] + weights[index]
                    }
                    && self.has_ample_space(index, target)
            });
            if let Some(index) = index {
                self.add_store(index, target, CLASS);
                move_counts.add_move(&self.groups[index].stores);
            }
        }
    }

    /// Returns whether `store` reports a disk error now, as it has often done recently. Its replacement
    /// must not wait for a plan that falls between two errors.
    fn is_flapping(&self, store: NodeId) -> bool {
        let health = self.context.health;
        health.is_up(store)
            && !health.is_writable(store)
            && health.get_store_outage(store) < health.timeout
            && self.history.disk_scores.is_degraded(store)
    }

    /// Returns whether the group at `index` has all its replicas, and no move is under way.
    fn is_steady(&self, index: usize) -> bool {
        let (group, lagging) = (&self.groups[index], self.list_lagging_stores(index));
        let is_intact = |store: &NodeId| {
            (self.stores[store].is_candidate || self.is_flapping(*store))
                && (is_in_sync(self.context, index, *store) || lagging.contains(store))
        };
        group.retiring.is_empty()
            && group.stores.len() == self.group_size
            && *group == self.context.placement.groups[index]
            && group.stores.iter().all(is_intact)
    }

    /// Returns whether `store` can take the group at `index` without becoming low on space, which
    /// would cost every store periodic snapshots.
    fn has_ample_space(&self, index: usize, store: NodeId) -> bool {
        !self.stores[&store].is_avoided
            && !self.history.error_times.contains_key(&store)
            && !self.would_be_low_on_space(index, store)
    }

    fn would_be_low_on_space(&self, index: usize, store: NodeId) -> bool {
        let byte_count = self.usage.get_missing_bytes(index, store);
        self.usage.stores[&store].get_projected_percent(byte_count) >= LOW_SPACE_PERCENT
    }

    /// Returns the store that would leave the group at `index` after `successor` has joined it.
    fn find_displaced_store(&self, index: usize, successor: NodeId) -> NodeId {
        self.choose_surplus(&[self.groups[index].stores.as_slice(), &[successor]].concat())
    }

    /// Chooses those of the `steady` groups that have two stores in one rack. In a large cluster they
    /// take turns, since each search visits every store.
    fn choose_rack_searches(&self, steady: &[usize]) -> BTreeSet<usize> {
        let indices = Vec::from_iter(steady.iter().copied().filter(|index| {
            let members = &self.groups[*index].stores;
            members.iter().any(|store| self.shares_rack(*store, members))
        }));
        let max_count = MAX_RACK_SEARCH_SIZE.div_ceil(self.stores.len().max(1));
        choose_turn(indices, max_count, self.history.plan_count)
    }

    /// Chooses a store from another rack for the group at `index`, two of whose stores share one.
    fn choose_rack_successor(&self, index: usize, move_counts: &MoveCounts) -> Option<NodeId> {
        let members = &self.groups[index].stores;
        #[cfg(test)]
        crate::tests::RACK_SEARCH_COUNT.set(crate::tests::RACK_SEARCH_COUNT.get() + 1);
        let candidate_count = self.stores.values().filter(|info| info.is_candidate).count();
        let mean_count = (self.groups.len() * self.group_size).div_ceil(candidate_count);
        let health = self.context.health;
        // The emptiest store may have the most groups, if those are the parts of a split.
        let max_count = get_max_group_count(mean_count);
        let is_eligible = |info: &StoreInfo| {
            info.group_count < max_count
                && !info.is_unsuitable
                && members.iter().all(|member| self.stores[member].rack != info.rack)
        };
        self.choose_store_among(index, members, CLASS, is_eligible).filter(|store| {
            // Until it spans the racks, the loss of one stops the group. That outweighs a recent overflow.
            let has_space =
                !self.stores[store].is_avoided || !self.would_be_low_on_space(index, *store);
            has_space
                && !self.history.error_times.contains_key(store)
                && move_counts.get_count(*store) < MAX_RACK_COPY_COUNT
                && health.get_uptime(*store) >= health.timeout
        })
    }

    /// Lists the members of a group whose disks are clearly worse than another member's. If all are
    /// degraded, the cause is probably an overload, which a further copy would make worse.
    fn list_lagging_stores(&self, index: usize) -> Vec<NodeId> {
        let (scores, members) = (&self.history.disk_scores, &self.groups[index].stores);
        self.list_members(index, |store| {
            members.iter().any(|it| scores.is_clearly_better(*it, store))
        })
    }

    /// Chooses a successor for a lagging store of a group, unless the group would lose a rack.
    fn choose_faster_successor(&self, index: usize, move_counts: &MoveCounts) -> Option<NodeId> {
        self.list_lagging_stores(index).into_iter().find_map(|lagging| {
            let others = self.list_members(index, |store| store != lagging);
            self.choose_store(index, &others, CLASS).filter(|store| {
                move_counts.are_idle(&[lagging])
                    && !self.stores[store].reports_slow_disk
                    && self.history.disk_scores.is_clearly_better(*store, lagging)
                    && self.has_ample_space(index, *store)
                    && self.find_displaced_store(index, *store) == lagging
            })
        })
    }
}

/// Returns up to `max_count` of `indices`. Each `turn` continues after those of the previous one.
fn choose_turn(mut indices: Vec<usize>, max_count: usize, turn: usize) -> BTreeSet<usize> {
    let start = turn.wrapping_mul(max_count) % indices.len().max(1);
    indices.rotate_left(start);
    indices.into_iter().take(max_count).collect()
}

/// For each store, the number of its groups whose members are changing.
#[derive(Default)]
struct MoveCounts(BTreeMap<NodeId, usize>);

impl MoveCounts {
    fn add_move(&mut self, members: &[NodeId]) {
        members.iter().for_each(|store| *self.0.entry(*store).or_default() += 1);
    }

    fn get_count(&self, store: NodeId) -> usize {
        self.0.get(&store).copied().unwrap_or(0)
    }

    fn are_idle(&self, stores: &[NodeId]) -> bool {
        stores.iter().all(|store| self.get_count(*store) == 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_turns_cover_every_index() {
        let indices = Vec::from_iter(0..10);
        let covered = (7..10).flat_map(|turn| choose_turn(indices.clone(), 4, turn));
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(covered)), indices);
    }
}
