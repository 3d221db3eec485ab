//! Tells the sources and targets of urgent copies their classes, and the rates that their deadline needs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::capacity::{CopyClass, RepairPlan};
use worldcut_protocol::ids::NodeId;

use super::ReplicaPlanner;
use super::usage::has_finished_copy;
use crate::groups::REPLACEMENT_TIMEOUTS;

/// The successors of a lost store should finish within this time. At the default failure timeout that is
/// 40 s after the loss (`journal/decisions/replica-layout.md`).
const COPY_DURATION: Duration = Duration::from_secs(30);
/// Near and after its deadline, a copy is paced as if this much time remained.
const MIN_REMAINING_DURATION: Duration = Duration::from_secs(3);
/// A copy that is this late is not limited by its rate, and keeps only its nominal rate.
const MAX_LATENESS: Duration = Duration::from_secs(40);
/// No deadline raises the rate at which a store writes copies above this. It reads up to twice as fast.
const MAX_DEADLINE_BYTES_PER_S: u64 = 40 << 20;
/// The repair of more stores, as of a zone, has no deadline. It involves nearly every machine, so each
/// snapshot would wait for the one that it delays most.
const MAX_LOST_STORE_COUNT: usize = 2;

impl ReplicaPlanner<'_> {
    /// Returns a plan for each running store that holds a group with a copy that is above the lowest
    /// class or has a minimum rate.
    pub(crate) fn build_repair_plans(&self) -> BTreeMap<NodeId, RepairPlan> {
        let mut plans = BTreeMap::<NodeId, RepairPlan>::new();
        let has_deadlines = !self.has_large_loss();
        let has_nominal_rates = has_deadlines && self.has_few_degraded_groups();
        for (&(index, target), &class) in &self.usage.copies {
            let deadline_rate =
                has_deadlines.then(|| self.compute_deadline_rate(index, target)).flatten();
            let nominal_rate = (has_nominal_rates || deadline_rate.is_some())
                .then(|| self.compute_nominal_rate(index, target))
                .flatten();
            let rate = deadline_rate.max(nominal_rate);
            if class == CopyClass::Redundancy && rate.is_none() {
                continue;
            }
            let holders = self.groups[index].list_holders();
            for store in holders.filter(|store| self.context.health.is_up(*store)) {
                let plan = plans.entry(store).or_default();
                plan.classes.insert((index as u32, target), class);
                // The target chooses its sources, so each one must be able to supply all of the copy.
                let (sum, max_sum) = match store == target {
                    true => (&mut plan.min_write_bytes_per_s, MAX_DEADLINE_BYTES_PER_S),
                    false => (&mut plan.min_read_bytes_per_s, 2 * MAX_DEADLINE_BYTES_PER_S),
                };
                *sum = sum.saturating_add(rate.unwrap_or(0)).min(max_sum);
            }
        }
        plans
    }

    /// Returns whether groups list more than [`MAX_LOST_STORE_COUNT`] stores that are down or failing.
    pub(super) fn has_large_loss(&self) -> bool {
        let holders = self.groups.iter().flat_map(|group| group.list_holders());
        BTreeSet::from_iter(holders.filter(|store| !self.context.health.is_writable(*store))).len()
            > MAX_LOST_STORE_COUNT
    }

    /// Returns whether fewer than `group_size` members of the group at `index` have all its bases.
    fn is_degraded(&self, index: usize) -> bool {
        let finished = self.list_members(index, |it| has_finished_copy(self.context, index, it));
        finished.len() < self.group_size
    }

    /// Returns whether no more groups are degraded than [`MAX_LOST_STORE_COUNT`] average stores hold.
    fn has_few_degraded_groups(&self) -> bool {
        let mean_count = (self.groups.len() * self.group_size).div_ceil(self.stores.len().max(1));
        let indices = BTreeSet::from_iter(self.usage.copies.keys().map(|(index, _)| *index));
        let degraded_count = indices.into_iter().filter(|index| self.is_degraded(*index)).count();
        degraded_count <= MAX_LOST_STORE_COUNT * mean_count
    }

    /// Returns the bytes per second that copy the whole group at `index` in [`COPY_DURATION`], if it is
    /// degraded and `target` lacks a base.
    ///
    /// No store need have been lost: `target` may have missed the first bases, or restarted on an empty
    /// disk. The bytes that it holds are ignored, since they include abandoned partial layers.
    fn compute_nominal_rate(&self, index: usize, target: NodeId) -> Option<u64> {
        (!has_finished_copy(self.context, index, target) && self.is_degraded(index))
            .then(|| self.usage.get_group_bytes(index) / COPY_DURATION.as_secs())
    }

    /// Returns the bytes per second at which `target` meets the deadline for the group at `index`, if
    /// its copy replaces a lost store.
    fn compute_deadline_rate(&self, index: usize, target: NodeId) -> Option<u64> {
        let health = self.context.health;
        let lost = self.groups[index].retiring.iter().filter(|store| !health.is_writable(**store));
        let outage = lost.map(|store| health.get_store_outage(*store)).min()?;
        let deadline = health.timeout * REPLACEMENT_TIMEOUTS + COPY_DURATION;
        let remaining = deadline.saturating_sub(outage).max(MIN_REMAINING_DURATION);
        let byte_count = self.usage.get_missing_bytes(index, target);
        (outage < deadline + MAX_LATENESS)
            .then(|| (byte_count as f64 / remaining.as_secs_f64()) as u64)
    }
}
