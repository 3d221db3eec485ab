//! Recoveries whose catalog lacks the result of a `snapshot create`.

use worldcut_core::ids::{Epoch, Role};
use worldcut_core::protocol::admin::{AdminReply, AdminRequest};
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

#[test]
fn a_named_snapshot_outlives_every_catalog_from_its_reply_on() {
    let plan = Plan { jobs: Latency::without_outliers(milliseconds(20)), ..build_manual_plan() };
    let mut simulation = start_cluster(plan).unwrap();
    simulation.run_for(milliseconds(1_000)).unwrap();
    let request = simulation.send_admin_request(build_request());
    let AdminReply::Snapshot(info) = simulation.wait_for_reply(request).unwrap() else {
        panic!("the leader has created no snapshot")
    };
    let stores = simulation.get_placement().topology.list_nodes(Role::Store).collect::<Vec<_>>();
    simulation.power_off(&[&MANAGERS[..], &stores].concat());
    simulation.replace_disks(&MANAGERS[2..], None);
    simulation.power_on(&stores, milliseconds(100));
    let ids = recover_named_snapshots(&mut simulation).unwrap();
    assert!(ids.contains(&info.id), "the recovery has dropped the named snapshot");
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
