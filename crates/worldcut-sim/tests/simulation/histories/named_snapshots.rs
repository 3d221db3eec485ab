//! Recoveries whose catalog lacks the result of a `snapshot create` or `snapshot delete`.

use worldcut_protocol::ids::{Epoch, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_sim::{Fault, Latency, Plan, Simulation, StopMode};

use crate::support::*;

fn build_request() -> AdminRequest {
    AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: Some("named".into()) }
}

/// Recovers from the disk of the last manager alone, and lists the snapshots that have a name.
fn recover_named_snapshots(simulation: &mut Simulation) -> Result<Vec<Epoch>> {
    simulation.replace_disks(&MANAGERS[..2], None);
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    take_snapshot(simulation)?;
    let request = simulation.send_admin_request(AdminRequest::ListSnapshots);
    let AdminReply::Snapshots(snapshots) = simulation.wait_for_reply(request)? else {
        panic!("the leader has listed no snapshots")
    };
    Ok(snapshots.iter().filter(|info| info.name.is_some()).map(|info| info.id).collect())
}

#[test]
fn a_recovery_does_not_repeat_an_order_that_the_lost_managers_have_finished() -> Result {
    for delay_ms in 0..12 {
        let mut simulation = start_cluster(build_manual_plan())?;
        simulation.run_for(milliseconds(10_000))?;
        let request = simulation.send_admin_request(build_request());
        simulation.run_for(milliseconds(delay_ms))?;
        simulation.inject_fault(Fault::Pause(MANAGERS[2..].into()), milliseconds(20_000));
        simulation.wait_for_reply(request)?;
        simulation.run_for(milliseconds(1_000))?;
        simulation.power_off(&MANAGERS);
        let ids = recover_named_snapshots(&mut simulation)?;
        assert_eq!(ids.len(), 1, "delay_ms={delay_ms}: {ids:?}");
    }
    Ok(())
}

/// Starts a cluster whose disk jobs take 20 ms, and returns it at the reply to a named snapshot.
fn start_with_named_snapshot() -> Result<(Simulation, Epoch)> {
    let plan = Plan { jobs: Latency::without_outliers(milliseconds(20)), ..build_manual_plan() };
    let mut simulation = start_cluster(plan)?;
    simulation.run_for(milliseconds(1_000))?;
    let id = create_named_snapshot(&mut simulation)?;
    Ok((simulation, id))
}

fn create_named_snapshot(simulation: &mut Simulation) -> Result<Epoch> {
    let request = simulation.send_admin_request(build_request());
    match simulation.wait_for_reply(request)? {
        AdminReply::Snapshot(info) => Ok(info.id),
        reply => panic!("unexpected {reply:?}"),
    }
}

/// Stops every manager and store, and starts the stores again.
fn interrupt_power(simulation: &mut Simulation) {
    let stores = simulation.get_placement().topology.list_nodes(Role::Store).collect::<Vec<_>>();
    simulation.power_off(&[&MANAGERS[..], &stores].concat());
    simulation.power_on(&stores, milliseconds(100));
}

#[test]
fn a_named_snapshot_outlives_every_catalog_from_its_reply_on() -> Result {
    let (mut simulation, id) = start_with_named_snapshot()?;
    interrupt_power(&mut simulation);
    simulation.replace_disks(&MANAGERS[2..], None);
    let ids = recover_named_snapshots(&mut simulation)?;
    assert!(ids.contains(&id), "the recovery has dropped the named snapshot");
    Ok(())
}

#[test]
fn a_deletion_outlives_every_current_catalog_from_its_reply_on() -> Result {
    for catalog_index in 0..3 {
        let (mut simulation, expected_id) = start_with_named_snapshot()?;
        let before_creation = simulation.copy_disks();
        let id = create_named_snapshot(&mut simulation)?;
        let images = [None, Some(before_creation), Some(simulation.copy_disks())];
        let request = simulation.send_admin_request(AdminRequest::DeleteSnapshot { id });
        assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Done));
        interrupt_power(&mut simulation);
        simulation.replace_disks(&MANAGERS[2..], images[catalog_index].as_ref());
        let ids = recover_named_snapshots(&mut simulation)?;
        assert!(
            ids.contains(&expected_id) && !ids.contains(&id),
            "catalog_index={catalog_index}: {ids:?}"
        );
    }
    Ok(())
}

#[test]
fn a_named_snapshot_is_created_beside_a_failed_store() -> Result {
    for fault in [
        Fault::Stop(vec![STORES[0]], StopMode::Crash),
        Fault::FailDisk(STORES[0], 1.0),
        Fault::HangDisk { node: STORES[0], includes_writes: true },
    ] {
        let mut simulation = start_cluster(build_manual_plan())?;
        simulation.inject_fault(fault, milliseconds(3_600_000));
        let request = simulation.send_admin_request(build_request());
        let reply = simulation.wait_for_reply(request)?;
        assert!(matches!(reply, AdminReply::Snapshot(_)), "unexpected {reply:?}");
    }
    Ok(())
}
