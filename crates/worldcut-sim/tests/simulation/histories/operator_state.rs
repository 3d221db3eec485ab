//! What an operator has set outlives every catalog.

use worldcut_core::protocol::admin::{AdminReply, AdminRequest, RecoveryChoice};
use worldcut_sim::Simulation;

use super::{lose_catalog, pay_durably, prove_fork};
use crate::support::*;

/// No handler of the game has this tag.
const TAG: u32 = 9_999;

fn run_request(simulation: &mut Simulation, request: AdminRequest) -> Result {
    let request = simulation.send_admin_request(request);
    let reply = simulation.wait_for_reply(request)?;
    assert!(matches!(reply, AdminReply::Done), "unexpected {reply:?}");
    Ok(())
}

fn recover_without_catalog(simulation: &mut Simulation) -> Result {
    simulation.run_for(milliseconds(300))?;
    lose_catalog(simulation, &[]);
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    take_snapshot(simulation).map(drop)
}

fn has_quarantine(simulation: &Simulation) -> bool {
    simulation.get_placement().quarantined.iter().any(|handler| handler.tag == TAG)
}

#[test]
fn a_quarantine_and_its_release_outlive_every_catalog() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    for is_quarantined in [true, false] {
        // Any later change of the pins or the groups would save the quarantine too.
        simulation.run_for(milliseconds(5_000))?;
        run_request(&mut simulation, AdminRequest::SetQuarantine { tag: TAG, is_quarantined })?;
        recover_without_catalog(&mut simulation)?;
        assert_eq!(has_quarantine(&simulation), is_quarantined);
    }
    Ok(())
}

#[test]
fn a_quarantine_outlives_the_abandonment_of_its_branch() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let images = simulation.copy_disks();
    run_request(&mut simulation, AdminRequest::SetQuarantine { tag: TAG, is_quarantined: true })?;
    pay_durably(&mut simulation, 0)?;
    let [_, running] = prove_fork(&mut simulation, &images)?;
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(running))?, Ok(()));
    assert!(has_quarantine(&simulation));
    Ok(())
}

#[test]
#[should_panic(expected = "the drain is forgotten")]
fn known_issue_a_drain_outlives_every_catalog() {
    let (mut simulation, server) = (start_cluster(build_manual_plan()).unwrap(), SERVERS[1]);
    run_request(&mut simulation, AdminRequest::DrainServer { server }).unwrap();
    recover_without_catalog(&mut simulation).unwrap();
    assert!(simulation.get_status().unwrap().nodes[&server].is_drained, "the drain is forgotten");
}
