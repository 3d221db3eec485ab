//! Tells the sources and targets of urgent copies their classes.

use std::collections::BTreeMap;

use worldcut_protocol::capacity::{CopyClass, RepairPlan};
use worldcut_protocol::ids::NodeId;

use super::ReplicaPlanner;

impl ReplicaPlanner<'_> {
    /// Returns a plan for each running store that holds a group with a copy above the lowest class.
    pub(crate) fn build_repair_plans(&self) -> BTreeMap<NodeId, RepairPlan> {
        let mut plans = BTreeMap::<NodeId, RepairPlan>::new();
        let copies = self.usage.copies.iter().filter(|(_, it)| **it != CopyClass::Redundancy);
        for (&(index, target), class) in copies {
            let holders = self.groups[index].list_holders();
            for store in holders.filter(|store| self.context.health.is_up(*store)) {
                plans.entry(store).or_default().classes.insert((index as u32, target), *class);
            }
        }
        plans
    }
}
