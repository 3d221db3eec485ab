//! A store whose disk works, but badly.

use std::time::Duration;

use worldcut_protocol::ids::Role;
use worldcut_sim::{Fault, Outage, Plan};

use crate::support::*;

#[test]
fn a_store_with_a_tenth_of_its_writes_failing_is_replaced_and_stays_out() -> Result {
    let mut simulation =
        start_loaded_cluster(Plan { machine_count: 4, ..Plan::without_faults(6) })?;
    let timeout = simulation.get_plan().get_failure_timeout();
    simulation
        .inject_fault(Fault::FailDisk(STORES[1], 0.1), 45 * timeout + Duration::from_secs(20));
    simulation.run_for(45 * timeout)?;
    for _ in 0..20 {
        let groups = &simulation.get_placement().groups;
        assert!(groups.iter().all(|group| !group.stores.contains(&STORES[1])), "{groups:?}");
        simulation.run_for(Duration::from_secs(1))?;
    }
    simulation.finish().map(drop)
}

#[test]
fn a_store_that_needs_a_repair_and_reaches_no_other_store_is_replaced() -> Result {
    let mut simulation = start_cluster(Plan { machine_count: 4, ..build_manual_plan() })?;
    let duration = 45 * simulation.get_plan().get_failure_timeout();
    let stores = simulation.get_placement().topology.list_nodes(Role::Store);
    let outage = Outage::between(vec![STORES[1]], stores.filter(|it| *it != STORES[1]).collect());
    simulation.inject_fault(Fault::Outage(outage), duration);
    simulation.inject_fault(Fault::WipeDisk(STORES[1]), milliseconds(100));
    simulation.run_for(duration)?;
    let groups = &simulation.get_placement().groups;
    assert!(
        groups.iter().all(|it| it.stores.len() == 3 && !it.stores.contains(&STORES[1])),
        "{groups:?}"
    );
    simulation.finish().map(drop)
}
