//! The leader's choice between a repair by the stores and a rewrite by the servers.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_sim::{Fault, Plan, Simulation};

use crate::support::*;

/// Wipes two of the three stores, and holds their repairs. The flag is set by any write of a base.
fn wipe_two_stores() -> Result<(Simulation, Rc<Cell<bool>>)> {
    let mut simulation = start_loaded_cluster(Plan::without_faults(6))?;
    let has_rewritten = Rc::new(Cell::new(false));
    let flag = has_rewritten.clone();
    simulation.hold_messages(move |from: NodeId, _, message| {
        flag.set(flag.get() || matches!(message, Message::Write(write) if write.is_bulk()));
        from.role == Role::Store && matches!(message, Message::Fetch(_))
    });
    for store in &STORES[..2] {
        simulation.inject_fault(Fault::WipeDisk(*store), milliseconds(100));
    }
    Ok((simulation, has_rewritten))
}

#[test]
fn no_server_rewrites_a_group_that_one_store_can_still_supply() -> Result {
    let (mut simulation, has_rewritten) = wipe_two_stores()?;
    simulation.run_for(4 * simulation.get_plan().get_failure_timeout())?;
    assert!(!has_rewritten.get(), "a server has written a base");
    simulation.release_messages();
    assert!(has_progress(&mut simulation, Duration::from_secs(3))?, "nothing is saved");
    assert_eq!(simulation.get_placement().generation, 1);
    simulation.finish().map(drop)
}

#[test]
fn servers_rewrite_a_group_whose_repair_makes_no_progress() -> Result {
    let (mut simulation, has_rewritten) = wipe_two_stores()?;
    let timeout = simulation.get_plan().get_failure_timeout();
    simulation.run_for(timeout)?;
    assert!(has_progress(&mut simulation, 8 * timeout)?, "nothing is saved");
    assert!(has_rewritten.get() && simulation.get_placement().generation == 1);
    simulation.release_messages();
    simulation.finish().map(drop)
}
