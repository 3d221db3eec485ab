//! What each kind of outage may cost, including those beyond the fault model, which must block.

use std::time::Duration;

use worldcut_protocol::ids::Role;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_sim::{Fault, Plan, Simulation, StopMode};

use crate::support::*;

#[test]
fn losing_a_store_a_gateway_or_any_manager_causes_no_rollback() -> Result {
    for node in [STORES[0], GATEWAYS[0], MANAGERS[0], MANAGERS[1], MANAGERS[2]] {
        let mut simulation = start_loaded_cluster(Plan::without_faults(1))?;
        simulation.inject_fault(Fault::Stop(vec![node], StopMode::PowerLoss), milliseconds(4_000));
        simulation.run_for(milliseconds(1_500))?;
        assert!(has_progress(&mut simulation, milliseconds(500))?, "{node}");
        assert_eq!(simulation.finish()?.rollback_count, 0, "{node}");
    }
    Ok(())
}

#[test]
fn a_pause_of_any_node_for_under_a_second_causes_no_rollback() -> Result {
    let mut simulation = start_loaded_cluster(Plan {
        mean_action_gap: milliseconds(100),
        ..Plan::without_faults(2)
    })?;
    for node in list_all_nodes(&simulation) {
        simulation.inject_fault(Fault::Pause(vec![node]), milliseconds(990));
        simulation.run_for(milliseconds(1_200))?;
    }
    assert_eq!(simulation.finish()?.rollback_count, 0);
    Ok(())
}

#[test]
fn a_server_that_returns_after_it_was_declared_lost_is_fenced() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(3))?;
    simulation.inject_fault(Fault::Pause(vec![SERVERS[0], GATEWAYS[0]]), milliseconds(3_000));
    simulation.run_for(milliseconds(3_500))?;
    let statistics = simulation.finish()?;
    assert_eq!(statistics.rollback_count, 1);
    assert!(statistics.lost_action_count > 0);
    Ok(())
}

#[test]
fn repeated_short_pauses_cause_one_preload() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(3))?;
    let fetch_counts = SERVERS.map(|server| -> Result<usize> {
        simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
        simulation.inject_fault(Fault::Pause(vec![server]), milliseconds(900));
        simulation.run_for(milliseconds(1_500))?;
        let fetch_count = simulation.get_held_messages().len();
        simulation.release_messages();
        Ok(fetch_count)
    });
    assert!(matches!(fetch_counts, [Ok(1..), Ok(0), Ok(0)]), "{fetch_counts:?}");
    Ok(())
}

#[test]
fn survivors_load_a_silent_servers_shards_before_the_rollback() -> Result {
    let plan = Plan { shards_per_server: 3, ..Plan::without_faults(3) };
    let mut simulation = start_loaded_cluster(plan)?;
    simulation.inject_fault(Fault::Pause(vec![SERVERS[0]]), milliseconds(4_000));
    simulation.run_for(milliseconds(1_500))?;
    assert_eq!(simulation.get_placement().generation, 1);
    simulation.hold_messages(|_, _, message| matches!(message, Message::Fetch(_)));
    assert!(has_progress(&mut simulation, milliseconds(1_000))?);
    simulation.release_messages();
    assert_eq!(simulation.finish()?.rollback_count, 1);
    Ok(())
}

#[test]
fn without_an_up_to_date_replica_the_cluster_blocks_until_one_returns() -> Result {
    let mut simulation = start_loaded_cluster(Plan::without_faults(5))?;
    simulation.inject_fault(Fault::Stop(vec![STORES[0]], StopMode::Crash), milliseconds(500));
    simulation.run_for(milliseconds(450))?;
    simulation
        .inject_fault(Fault::Stop(STORES[1..].into(), StopMode::PowerLoss), milliseconds(8_000));
    simulation.run_for(milliseconds(100))?;
    force_rollback(&mut simulation, SERVERS[0])?;
    let base = simulation.get_placement().base;

    assert!(!has_progress(&mut simulation, milliseconds(5_000))?);
    let reason = get_blocked_reason(&mut simulation)?;
    assert!(reason.contains(&format!("shards 0 of snapshot {base}")), "{reason}");
    simulation.finish().map(drop)
}

#[test]
fn running_servers_refill_empty_stores_whether_the_world_is_busy_or_idle() -> Result {
    for start in [start_loaded_cluster, start_cluster] {
        let mut simulation = start(Plan::without_faults(6))?;
        for store in STORES {
            simulation.inject_fault(Fault::WipeDisk(store), milliseconds(500));
        }
        simulation.run_for(milliseconds(400))?;
        assert!(has_progress(&mut simulation, milliseconds(8_000))?);
        assert_eq!(simulation.get_placement().generation, 1);
        force_rollback(&mut simulation, SERVERS[0])?;
        take_snapshot(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn neither_many_servers_nor_full_journals_use_up_the_cuts_that_refill_empty_stores() -> Result {
    for (server_count, max_journal_bytes) in [(12, 1 << 30), (3, 2_000)] {
        let mut plan = Plan { server_count, ..Plan::without_faults(6) };
        plan.settings.server.max_journal_bytes = max_journal_bytes;
        let mut simulation = start_loaded_cluster(plan)?;
        for store in STORES {
            simulation.inject_fault(Fault::WipeDisk(store), milliseconds(500));
        }
        simulation.run_for(milliseconds(400))?;
        assert!(has_progress(&mut simulation, milliseconds(8_000))?, "{server_count} servers");
        assert_eq!(simulation.get_placement().generation, 1);
    }
    Ok(())
}

#[test]
fn with_every_archive_disk_empty_the_cluster_blocks_and_creates_no_world() -> Result {
    let mut simulation = start_cluster(Plan::without_faults(6))?;
    let base = simulation.get_newest_snapshot().epoch;
    STORES
        .into_iter()
        .for_each(|store| simulation.inject_fault(Fault::WipeDisk(store), Duration::ZERO));
    simulation.inject_fault(
        Fault::Stop(list_all_nodes(&simulation), StopMode::PowerLoss),
        milliseconds(50),
    );
    assert!(!has_progress(&mut simulation, milliseconds(20_000))?);
    let reason = get_blocked_reason(&mut simulation)?;
    assert!(reason.contains(&format!("shards 0, 1, 2 of snapshot {base}")), "{reason}");
    Ok(())
}

#[test]
fn with_every_catalog_empty_or_old_no_generation_starts() -> Result {
    for damage_disk in [Fault::WipeDisk, Fault::RevertDisk] {
        let mut simulation = start_cluster(Plan::without_faults(7))?;
        simulation.inject_fault(Fault::BackUpDisks, Duration::ZERO);
        simulation.start_load();
        simulation.run_for(milliseconds(1_500))?;
        for manager in MANAGERS {
            simulation.inject_fault(damage_disk(manager), Duration::ZERO);
        }
        let nodes = list_all_nodes(&simulation);
        simulation.inject_fault(Fault::Stop(nodes, StopMode::PowerLoss), milliseconds(50));
        assert!(!has_progress(&mut simulation, milliseconds(10_000))?);
        assert_eq!(simulation.get_placement().generation, 1);
    }
    Ok(())
}

#[test]
fn a_standby_and_other_stores_replace_a_destroyed_machine() -> Result {
    let plan =
        Plan { machine_count: 4, mean_action_gap: milliseconds(50), ..Plan::without_faults(8) };
    let mut simulation = start_loaded_cluster(plan)?;
    let machine = vec![MANAGERS[0], SERVERS[0], STORES[0], GATEWAYS[0]];
    simulation.inject_fault(Fault::Destroy(machine), Duration::ZERO);
    assert_eq!(simulation.finish()?.rollback_count, 1);
    let status = simulation.get_status()?;
    assert_eq!(status.voters.len(), 3);
    assert!(status.voters.iter().all(|voter| voter.role == Role::Manager && *voter != MANAGERS[0]));
    assert!(
        simulation.get_placement().groups.iter().all(|group| !group.stores.contains(&STORES[0]))
    );
    Ok(())
}

#[test]
fn a_restore_revokes_later_actions_and_can_be_undone() -> Result {
    let mut simulation = start_cluster(Plan::without_faults(9))?;
    let request = request_retained_snapshot(&mut simulation, false);
    let older = wait_for_snapshot(&mut simulation, request)?;
    let action = submit_payment(&mut simulation, 0, 1);
    wait_for_outcome(&mut simulation, action)?;
    let request = request_retained_snapshot(&mut simulation, false);
    let newer = wait_for_snapshot(&mut simulation, request)?;
    assert_ne!(older.gold, newer.gold);

    for snapshot in [older, newer] {
        let request =
            simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: snapshot.epoch });
        assert!(matches!(simulation.wait_for_reply(request)?, AdminReply::Snapshot(_)));
        assert_eq!(simulation.get_newest_snapshot().gold, snapshot.gold);
    }
    assert_eq!(simulation.finish()?.rollback_count, 2);
    Ok(())
}

/// Counts the rollbacks after a server crashes during the world's creation, while one store is up
/// and answers no write.
fn count_rollbacks_of_creation() -> Result<usize> {
    let mut plan = Plan { server_count: 2, shards_per_server: 4, ..Plan::without_faults(1) };
    plan.settings.failure.timeout_ms = 500;
    let mut simulation = Simulation::new(plan);
    simulation
        .hold_messages(|_, to, message| to == STORES[0] && matches!(message, Message::Write(_)));
    wait_for_held_message(&mut simulation)?;
    simulation.inject_fault(Fault::Stop(vec![SERVERS[0]], StopMode::Crash), milliseconds(300));
    simulation.run_for(Duration::from_secs(30))?;
    Ok(simulation.get_status()?.rollbacks.len())
}

#[test]
fn a_silent_store_causes_no_rollback_during_the_creation() {
    let count = count_rollbacks_of_creation().unwrap();
    assert!(count <= 1, "{count} rollbacks for one crash");
}
