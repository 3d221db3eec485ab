//! A reconstruction adopts the stores' checkpoint of the catalog, and needs a readable one.

use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::lineage::Cause;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, SnapshotInfo};
use worldcut_sim::Simulation;

use super::recoveries::DATA_LOSS;
use super::{lose_catalog, pay_durably};
use crate::support::*;

fn run_request(simulation: &mut Simulation, request: AdminRequest) -> Result<AdminReply> {
    let request = simulation.send_admin_request(request);
    simulation.wait_for_reply(request)
}

fn list_retained(simulation: &mut Simulation) -> Result<Vec<SnapshotInfo>> {
    let reply = run_request(simulation, AdminRequest::ListSnapshots)?;
    let AdminReply::Snapshots(snapshots) = reply else { panic!("unexpected {reply:?}") };
    Ok(snapshots.into_iter().filter(|info| info.is_retained).collect())
}

/// Returns a cluster and its retained snapshots: a periodic one and a named one.
fn start_with_snapshots() -> Result<(Simulation, Vec<SnapshotInfo>)> {
    let mut plan = build_manual_plan();
    plan.settings.retention.period_s = 3_600;
    let mut simulation = start_cluster(plan)?;
    let (is_full, is_retained, name) = (false, true, Some("release".into()));
    run_request(&mut simulation, AdminRequest::CreateSnapshot { is_full, is_retained, name })?;
    pay_durably(&mut simulation, 0)?;
    let retained = list_retained(&mut simulation)?;
    assert_eq!(retained.len(), 2);
    Ok((simulation, retained))
}

/// Cuts the power of `stores`, and flips one bit of each one's checkpoint.
fn flip_checkpoint_bits(simulation: &mut Simulation, stores: &[NodeId]) {
    simulation.power_off(stores);
    let mut images = simulation.copy_disks();
    stores.iter().for_each(|store| images.corrupt_file(*store, "recovery", 40));
    simulation.replace_disks(stores, Some(&images));
}

#[test]
fn periodic_snapshots_rollbacks_probations_and_the_backups_age_outlive_every_catalog() -> Result {
    let (mut simulation, expected) = start_with_snapshots()?;
    run_request(&mut simulation, AdminRequest::RecordBackup { id: 1, unix_time_ms: 0 })?;
    for _ in 0..2 {
        simulation.run_until("server 1 has shards", |it| {
            it.get_placement().shards.iter().any(|shard| shard.server == SERVERS[1])
        })?;
        force_rollback(&mut simulation, SERVERS[1])?;
    }
    simulation.run_for(milliseconds(1_500))?;
    let before = simulation.get_status()?;
    let warning = before
        .warnings
        .iter()
        .find(|it| it.contains("server-1"))
        .expect("server 1 is on probation");
    lose_catalog(&mut simulation, &[]);
    assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
    wait_for_completion(&mut simulation)?;
    let after = simulation.get_status()?;
    assert_eq!(list_retained(&mut simulation)?, expected);
    assert_eq!(after.rollbacks[..2], before.rollbacks);
    assert!(after.warnings.contains(warning), "{:?} lacks {warning:?}", after.warnings);
    assert!(after.backup_age_ms.is_some());
    simulation.finish().map(drop)
}

#[test]
fn no_timeout_lets_a_reconstruction_ignore_unreadable_checkpoints() -> Result {
    for stores in [&STORES[1..], &STORES] {
        let (mut simulation, expected) = start_with_snapshots()?;
        flip_checkpoint_bits(&mut simulation, stores);
        lose_catalog(&mut simulation, &[]);
        simulation.run_for(Duration::from_mins(15))?;
        let result = simulation.recover_managers(&MANAGERS, None)?;
        assert!(result.as_ref().is_err_and(|it| it.contains("the file `recovery`")), "{result:?}");
        // The leader applies the rule too.
        simulation.force_quorum(&MANAGERS);
        assert!(!has_progress(&mut simulation, milliseconds(60_000))?);
        flip_checkpoint_bits(&mut simulation, stores);
        simulation.power_on(stores, Duration::ZERO);
        wait_for_completion(&mut simulation)?;
        assert_eq!(list_retained(&mut simulation)?, expected);
    }
    Ok(())
}

#[test]
fn giving_up_every_checkpoint_loses_no_snapshot_and_revokes_no_action() -> Result {
    let (mut simulation, expected) = start_with_snapshots()?;
    flip_checkpoint_bits(&mut simulation, &STORES);
    lose_catalog(&mut simulation, &[]);
    assert_eq!(simulation.recover_managers(&MANAGERS, Some(DATA_LOSS))?, Ok(()));
    pay_durably(&mut simulation, 0)?;
    assert_eq!(simulation.get_placement().lineage.get_current().cause, Cause::Recovery);
    let names =
        Vec::from_iter(list_retained(&mut simulation)?.into_iter().filter_map(|it| it.name));
    assert_eq!(names, Vec::from_iter(expected.iter().map(|it| format!("recovered-{}", it.id))));
    Ok(())
}

#[test]
fn a_running_leader_replaces_damaged_checkpoints() -> Result {
    for (is_cold_start, timeout_ms) in [(true, 5_000), (false, 35_000)] {
        let (mut simulation, expected) = start_with_snapshots()?;
        flip_checkpoint_bits(&mut simulation, &STORES);
        let nodes = if is_cold_start { simulation.list_nodes() } else { STORES.into() };
        simulation.power_on(&nodes, Duration::ZERO);
        simulation.run_for(milliseconds(timeout_ms))?;
        lose_catalog(&mut simulation, &[]);
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        wait_for_completion(&mut simulation)?;
        assert_eq!(list_retained(&mut simulation)?, expected);
    }
    Ok(())
}

#[test]
fn the_command_changes_nothing_beside_a_quorum_whose_leader_it_may_not_reach() -> Result {
    let (mut simulation, _) = start_with_snapshots()?;
    let (leader, history) = (simulation.get_status()?.leader, simulation.get_history());
    let result = simulation.recover_managers(&MANAGERS, Some(DATA_LOSS))?;
    assert!(result.as_ref().is_err_and(|it| it.contains("have a quorum, led by")), "{result:?}");
    simulation.hold_messages(move |from, to, _| from == leader && to.role == Role::Tool);
    let result = simulation.recover_managers(&[], Some(DATA_LOSS))?;
    assert!(result.as_ref().is_err_and(|it| it.contains("hears its leader")), "{result:?}");
    assert_eq!(simulation.get_history(), history);
    Ok(())
}

#[test]
fn a_suspended_restore_is_not_executed_again_after_a_reconstruction() -> Result {
    let (mut simulation, snapshots) = start_with_snapshots()?;
    for _ in 0..2 {
        let reply = run_request(&mut simulation, AdminRequest::GetSequence)?;
        let AdminReply::Sequence(sequence) = reply else { panic!("unexpected {reply:?}") };
        let request = AdminRequest::RestoreSnapshot { id: snapshots[1].id }.into();
        let restore = AdminRequest::Once { sequence, request };
        assert!(matches!(run_request(&mut simulation, restore.clone())?, AdminReply::Snapshot(_)));
        lose_catalog(&mut simulation, &[]);
        assert_eq!(simulation.recover_managers(&MANAGERS, None)?, Ok(()));
        wait_for_completion(&mut simulation)?;
        let history = simulation.get_history();
        let reply = format!("{:?}", run_request(&mut simulation, restore)?);
        assert!(reply.contains("may already have taken effect"), "{reply}");
        assert_eq!(simulation.get_history(), history);
    }
    Ok(())
}
