//! Cold starts from disks that predate a rollback, and so complete an epoch which it had abandoned.

use worldcut_client::Outcome;
use worldcut_protocol::ids::Role;
use worldcut_protocol::protocol::Message;
use worldcut_sim::{DiskImages, Simulation};

use super::pay_durably;
use crate::support::*;

/// Abandons an epoch of which every layer is stored, and returns the disks from before that rollback.
fn abandon_stored_epoch(simulation: &mut Simulation) -> Result<DiskImages> {
    simulation.hold_messages(|from, _, message| {
        from.role == Role::Store
            && !matches!(message, Message::StoreStatus(_) | Message::Fetched(_))
    });
    cut_servers(simulation, &SERVERS)?;
    simulation.run_for(milliseconds(100))?;
    let images = simulation.copy_disks();
    force_rollback(simulation, SERVERS[2])?;
    simulation.discard_messages();
    Ok(images)
}

#[test]
fn an_action_that_finished_in_an_abandoned_epoch_takes_effect_once() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    simulation.hold_messages(|_, _, message| matches!(message, Message::Traffic(_)));
    let payment = submit_payment(&mut simulation, 0, 2);
    wait_for_held_message(&mut simulation)?;
    simulation.run_for(milliseconds(20))?;
    let request = cut_servers(&mut simulation, &SERVERS)?;
    simulation.release_messages();
    let start_epoch = wait_for_snapshot(&mut simulation, request)?.epoch;
    wait_for_result(&mut simulation, payment)?;
    let images = abandon_stored_epoch(&mut simulation)?;
    assert_eq!(simulation.get_placement().base, start_epoch);
    wait_for_completion(&mut simulation)?;
    simulation.run_for(milliseconds(300))?;
    pay_durably(&mut simulation, 0)?;
    assert!(matches!(wait_for_outcome(&mut simulation, payment)?, Outcome::Durable(_)));

    simulation.start_from_stale_disks(&images, &[])?;
    simulation.connect_player(0, GATEWAYS[1])?;
    assert_eq!(simulation.get_placement().base, start_epoch + 1);
    assert!(simulation.get_newest_snapshot().get_effect(payment).is_some());
    simulation.finish().map(drop)
}

/// This is outside the promises: no disk has a record of the rollback that reported the loss.
#[test]
fn an_action_that_was_lost_with_an_abandoned_epoch_takes_effect_if_every_disk_goes_back() -> Result
{
    let mut simulation = start_cluster(build_manual_plan())?;
    let payment = submit_payment(&mut simulation, 0, 2);
    wait_for_result(&mut simulation, payment)?;
    let images = abandon_stored_epoch(&mut simulation)?;
    assert_eq!(wait_for_outcome(&mut simulation, payment)?, Outcome::Lost);
    pay_durably(&mut simulation, 0)?;

    simulation.start_from_stale_disks(&images, &[])?;
    simulation.connect_player(0, GATEWAYS[1])?;
    assert!(simulation.get_newest_snapshot().get_effect(payment).is_some());
    simulation.finish().map(drop)
}
