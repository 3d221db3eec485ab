//! The sets of machines that may fail together, beyond their racks.
//!
//! A cluster without racks may still span three availability zones. Its hosts are then usually listed
//! either zone by zone or in rotation, so replicas and voters are spread for both orders.

use std::collections::{BTreeMap, BTreeSet};

use crate::topology::{Machine, MachineIndex};

/// In a smaller cluster no three machines differ in both assumed zones often enough.
const MIN_MACHINE_COUNT: usize = 9;
const ZONE_COUNT: usize = 3;

/// A machine's zone if hosts are listed zone by zone, and if they are listed in rotation. Both are
/// its rack if the cluster has racks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FailureDomains([u32; 2]);

impl FailureDomains {
    pub fn count_shared(self, other: Self) -> usize {
        self.0.iter().zip(other.0).filter(|(own, other)| **own == *other).count()
    }
}

/// Returns whether some rack has several of `machines`.
pub fn has_racks(machines: &BTreeMap<MachineIndex, Machine>) -> bool {
    BTreeSet::from_iter(machines.values().map(|machine| machine.rack)).len() < machines.len()
}

pub fn assign_failure_domains(
    machines: &BTreeMap<MachineIndex, Machine>,
) -> BTreeMap<MachineIndex, FailureDomains> {
    let machine_count = machines.len();
    let assumes_zones = machine_count >= MIN_MACHINE_COUNT && !has_racks(machines);
    BTreeMap::from_iter(machines.iter().enumerate().map(|(position, (index, machine))| {
        let third = (position * ZONE_COUNT / machine_count) as u32;
        let domains = match (assumes_zones, machine_count.is_multiple_of(ZONE_COUNT)) {
            (false, _) => [machine.rack; 2],
            (true, true) => [third, (position % ZONE_COUNT) as u32],
            // With unequal zones, both constraints together would load the stores unevenly.
            (true, false) => [third; 2],
        };
        (*index, FailureDomains(domains))
    }))
}

/// Chooses `count` of `machines`, each of which shares the fewest domains with those before it.
pub fn choose_spread_machines(
    machines: &BTreeMap<MachineIndex, Machine>,
    count: usize,
) -> Vec<MachineIndex> {
    let domains = assign_failure_domains(machines);
    let mut chosen = Vec::<MachineIndex>::new();
    for _ in 0..count {
        let next = domains.iter().min_by_key(|(index, own)| {
            let shared_count: usize = chosen.iter().map(|it| own.count_shared(domains[it])).sum();
            (chosen.iter().filter(|it| it == index).count(), shared_count)
        });
        chosen.extend(next.map(|(index, _)| *index));
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_racks_no_third_of_the_machines_has_three_of_five_voters() {
        for machine_count in 9..100 {
            let machines =
                (0..machine_count).map(|rack| (rack, Machine { host: String::new(), rack }));
            let voters = choose_spread_machines(&machines.collect(), 5);
            for zone in 0..3 {
                let in_third = voters.iter().filter(|it| *it * 3 / machine_count == zone);
                assert!(in_third.count() <= 2, "{voters:?} of {machine_count}");
                let in_rotation = voters.iter().filter(|it| *it % 3 == zone);
                assert!(in_rotation.count() <= 2 || machine_count % 3 != 0, "{voters:?}");
            }
        }
    }
}
