//! Replaces failed, full and departing stores, as far as the remaining disks have the space.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use worldcut_protocol::capacity::CopyClass;
use worldcut_protocol::ids::NodeId;

use super::ReplicaPlanner;
use super::usage::{LOW_SPACE_PERCENT, get_copy_class, has_finished_copy, is_in_sync};
use crate::groups::REPLACEMENT_TIMEOUTS;
use crate::observations::LeaderContext;
use crate::residency::has_partial_shards;
use crate::retirement::is_abandoned;

/// Above this use of its capacity, a store gives up the replicas that it has taken over from others.
/// It lies between the limit of third replicas and that of deltas.
const MAX_EXCESS_PERCENT: u64 = 83;

/// A store that stays full for this long cannot free its garbage, and counts as failed.
const MAX_FULL_DURATION: Duration = Duration::from_mins(2);

/// After an outage of this many failure timeouts, a store's successors wait for no server's loading.
const MAX_DEFERRAL_TIMEOUTS: u32 = 60;

impl ReplicaPlanner<'_> {
    /// Allocates the stores' space to the groups that lack replicas, one class after the other.
    pub(crate) fn plan_repairs(&mut self) {
        self.cancel_copies();
        let indices = 0..self.groups.len();
        indices.clone().for_each(|index| self.reinstate_returned_store(index));
        let is_reloading = self.has_large_loss() && has_partial_shards(self.context);
        for class in [CopyClass::Quorum, CopyClass::Evacuation, CopyClass::Redundancy] {
            for index in indices.clone() {
                if class != CopyClass::Redundancy || !is_reloading || !self.may_defer_copy(index) {
                    self.replace_failed_stores(index, class);
                }
                self.fill_group(index, class);
                self.restore_undrained_quorum(index, class);
            }
        }
        self.release_excess_replicas();
    }

    /// Returns whether the third replica of the group at `index` may wait while servers load the cold rows
    /// of a lost zone. Both would read the same disks, and players wait only for the rows.
    fn may_defer_copy(&self, index: usize) -> bool {
        let health = self.context.health;
        self.groups[index].stores.iter().all(|store| {
            health.is_writable(*store)
                || !health.is_up(*store)
                    && health.get_store_outage(*store) < health.timeout * MAX_DEFERRAL_TIMEOUTS
        })
    }

    /// Returns the class of the next member of the group at `index`.
    fn get_next_class(&self, index: usize) -> CopyClass {
        let group = &self.groups[index];
        let writable = group.stores.iter().filter(|it| self.context.health.is_writable(**it));
        get_copy_class(self.context, &self.usage.drained_stores, group, writable.count())
    }

    /// Ends the unfinished copies that no longer fit, those with the least progress first. A copy for
    /// a quorum ends only if another store can take it.
    fn cancel_copies(&mut self) {
        let mut copies = Vec::from_iter(self.usage.copies.iter().map(|(key, it)| (*key, *it)));
        copies.retain(|&((index, store), _)| {
            self.history.overcommitted_stores.contains(&store)
                && !has_finished_copy(self.context, index, store)
        });
        copies.sort_by_key(|&((index, store), class)| {
            Reverse((class, self.usage.get_missing_bytes(index, store)))
        });
        for ((index, store), class) in copies {
            if self.usage.stores[&store].get_available_bytes(class).is_some() {
                continue;
            }
            let others = self.list_members(index, |member| member != store);
            let successor = self.choose_store(index, &others, class);
            let has_copy = |it: &&NodeId| {
                self.context.health.is_up(**it) && has_finished_copy(self.context, index, **it)
            };
            let is_optional = class != CopyClass::Quorum
                || others.iter().filter(has_copy).count() >= self.groups[index].get_quorum();
            if is_optional || successor.is_some() {
                tracing::warn!("{store} lacks the disk space to finish its copy of group {index}");
                self.retire_store(index, store);
                successor.into_iter().for_each(|it| self.add_store(index, it, class));
            }
        }
    }

    /// Exchanges the unfinished copies for a replaced store that has returned with more of the data, as
    /// far as the group has enough members without them.
    fn reinstate_returned_store(&mut self, index: usize) {
        let context @ LeaderContext { health, .. } = self.context;
        let group = &self.groups[index];
        let returned = group.retiring.iter().copied().find(|store| {
            self.stores.get(store).is_some_and(|info| info.is_candidate && !info.is_avoided)
                && !self.history.error_times.contains_key(store)
                && has_finished_copy(context, index, *store)
                && self.usage.stores[store].can_start_copy(CopyClass::Redundancy, 0)
        });
        // A failed member is replaced first, and the returned store is the preferred successor.
        let are_all_writable = || group.stores.iter().all(|store| health.is_writable(*store));
        let Some(returned) = returned.filter(|_| are_all_writable()) else { return };
        let get_missing_bytes = |store| self.usage.get_missing_bytes(index, store);
        let mut unfinished = self.list_members(index, |store| {
            !has_finished_copy(context, index, store)
                && get_missing_bytes(returned) < get_missing_bytes(store)
        });
        unfinished.sort_by_key(|store| get_missing_bytes(*store));
        let surplus_count = (group.stores.len() + 1).saturating_sub(self.group_size);
        let rack_copy = unfinished.iter().rfind(|store| self.shares_rack(returned, &[**store]));
        // A further member has its own purpose. Only a lacking rack, or a store of its own rack, replaces it.
        let replaced = match surplus_count > 1 && self.shares_rack(returned, &group.stores) {
            true => rack_copy.map_or(&[][..], std::slice::from_ref),
            false => &unfinished[unfinished.len().saturating_sub(surplus_count)..],
        };
        if !replaced.is_empty() {
            replaced.iter().rev().for_each(|store| self.retire_store(index, *store));
            self.add_store(index, returned, self.get_next_class(index));
        }
    }

    fn replace_failed_stores(&mut self, index: usize, class: CopyClass) {
        let LeaderContext { health, rounds, catalog, .. } = self.context;
        let mut failed_stores = self.list_members(index, |store| !health.is_writable(store));
        // A replacement is filled by a holder, or else by servers that have the shards in memory.
        // A new world has nothing to copy.
        if failed_stores.is_empty()
            || !rounds.is_running && catalog.highest_epoch > 0 && !self.has_holder(index)
        {
            return;
        }
        let max_outage = self.get_max_outage(index);
        failed_stores.retain(|store| health.get_store_outage(*store) > max_outage);
        failed_stores.sort_by_key(|store| self.is_full(*store));
        for failed in failed_stores {
            let others = self.list_members(index, |store| store != failed);
            if others.len() >= self.group_size && !self.can_restore_rack(index, failed, &others) {
                self.retire_store(index, failed);
            } else if self.get_next_class(index) == class
                && (class == CopyClass::Quorum || !self.is_releasing_enough(failed))
                && let Some(successor) = self.choose_store(index, &others, class)
                // After a fault that both disks had, `failed` is probably about to recover too.
                && !(health.is_up(failed) && self.history.error_times.contains_key(&successor))
            {
                self.retire_store(index, failed);
                self.add_store(index, successor, class);
            }
        }
    }

    /// Returns whether `failed` is down, `others` span fewer racks than the group at `index` should,
    /// and a successor would add a rack.
    ///
    /// A further member shares the rack of the one that it is to replace. If it replaced `failed`
    /// instead, the loss of that rack would leave one replica.
    fn can_restore_rack(&self, index: usize, failed: NodeId, others: &[NodeId]) -> bool {
        let racks = BTreeSet::from_iter(others.iter().map(|store| self.stores[store].rack));
        !self.context.health.is_up(failed)
            && racks.len() < self.group_size
            && self
                .choose_store(index, others, self.get_next_class(index))
                .is_some_and(|successor| !self.shares_rack(successor, others))
    }

    /// Returns whether too few of the committed members of the group at `index` can write.
    pub(super) fn lacks_quorum(&self, index: usize) -> bool {
        let (group, health) = (&self.context.placement.groups[index], self.context.health);
        group.stores.iter().filter(|store| health.is_writable(**store)).count() < group.get_quorum()
    }

    /// Returns the outage after which a member of the group at `index` is replaced.
    pub(super) fn get_max_outage(&self, index: usize) -> Duration {
        let LeaderContext { health, rounds, .. } = self.context;
        // Before the world runs, the missing stores may just be starting.
        let is_urgent = self.lacks_quorum(index) && rounds.is_running && rounds.is_fenced();
        health.timeout * if is_urgent { 1 } else { REPLACEMENT_TIMEOUTS }
    }

    /// Returns whether a store that is up may have the data of the group at `index`.
    fn has_holder(&self, index: usize) -> bool {
        let (group, health) = (&self.groups[index], self.context.health);
        group.stores.iter().any(|store| is_in_sync(self.context, index, *store))
            || group.retiring.iter().any(|store| health.is_up(*store))
    }

    /// Returns whether the lack of space explains why `store` cannot write.
    pub(super) fn is_full(&self, store: NodeId) -> bool {
        self.context.health.is_up(store) && self.history.exhaustion_times.contains_key(&store)
    }

    /// Returns whether `store` is full, and the groups that it has left will free enough space. It
    /// then keeps its other groups.
    fn is_releasing_enough(&self, store: NodeId) -> bool {
        let health = self.context.health;
        self.is_full(store)
            && health.get_store_outage(store) < MAX_FULL_DURATION
            && self.usage.stores[&store].get_remaining_percent() <= LOW_SPACE_PERCENT
    }

    /// Adds a store if the group at `index` has too few that are staying in the topology.
    fn fill_group(&mut self, index: usize, class: CopyClass) {
        let staying = self.list_members(index, |store| !self.context.catalog.is_departing(store));
        if staying.len() < self.group_size
            && self.get_next_class(index) == class
            && let Some(store) = self
                .choose_store(index, &staying, class)
                .or_else(|| self.choose_stopped_store(index))
        {
            self.add_store(index, store, class);
        }
    }

    /// Adds a store if too few of the members that stay are on undrained machines.
    fn restore_undrained_quorum(&mut self, index: usize, class: CopyClass) {
        let group = &self.groups[index];
        let staying = self.list_members(index, |store| !self.context.catalog.is_departing(store));
        if self.usage.drained_stores.lacks_quorum(group, staying)
            && self.get_next_class(index) == class
            && let Some(store) = self.choose_store(index, &group.stores, class)
            && !self.usage.drained_stores.contains(store)
        {
            self.add_store(index, store, class);
        }
    }

    /// Chooses a store that does not work either, in place of a dead one that is being removed. That
    /// removal would otherwise wait for the replacement of another machine.
    fn choose_stopped_store(&self, index: usize) -> Option<NodeId> {
        let LeaderContext { catalog, health, .. } = self.context;
        let members = &self.groups[index].stores;
        let is_needed = members.len() <= self.group_size
            && members.iter().any(|it| is_abandoned(self.context, *it));
        self.stores.keys().copied().find(|store| {
            is_needed
                && !health.is_writable(*store)
                && !catalog.is_departing(*store)
                && !self.shares_machine(*store, members)
        })
    }

    /// Drops third replicas from the stores that have more than their share of groups, if those stores
    /// have grown too full or a quorum needs the space. So an earlier repair never stops the saving.
    fn release_excess_replicas(&mut self) {
        let LeaderContext { health, catalog, .. } = self.context;
        let lacks_quorum = (0..self.groups.len()).any(|index| {
            self.get_next_class(index) == CopyClass::Quorum
                && self.groups[index]
                    .stores
                    .iter()
                    .any(|store| health.get_store_outage(*store) > health.timeout)
        });
        let max_percent = if lacks_quorum { LOW_SPACE_PERCENT } else { MAX_EXCESS_PERCENT };
        let store_count = self.stores.keys().filter(|store| !catalog.is_departing(**store)).count();
        let mean_count = (self.groups.len() * self.group_size).div_ceil(store_count.max(1));
        let has_excess = |planner: &Self, store: NodeId| {
            planner.stores[&store].group_count > mean_count
                && health.is_up(store)
                && planner.usage.stores[&store].get_remaining_percent() > max_percent
        };
        let mut replicas = Vec::new();
        for (index, group) in self.groups.iter().enumerate() {
            let stores = group.stores.iter().filter(|store| has_excess(self, **store));
            replicas.extend(stores.map(|it| (!self.shares_rack(*it, &group.stores), index, *it)));
        }
        replicas.sort_unstable();
        for (_, index, store) in replicas {
            let others = self.list_members(index, |it| {
                it != store && !catalog.is_departing(it) && is_in_sync(self.context, index, it)
            });
            if has_excess(self, store) && others.len() >= self.groups[index].get_quorum() {
                tracing::warn!(
                    "{store} gives up its replica of group {index} for lack of disk space"
                );
                self.retire_store(index, store);
            }
        }
    }
}
