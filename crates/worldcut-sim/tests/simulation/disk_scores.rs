//! A store whose disk works, but badly.

use std::time::Duration;

use worldcut_sim::{Fault, Plan};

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
