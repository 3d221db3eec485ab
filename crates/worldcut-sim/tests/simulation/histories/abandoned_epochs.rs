//! Worlds that continue an epoch which a client's branch had abandoned, as from disks that predate a rollback.

use worldcut_client::Outcome;
use worldcut_protocol::ids::{Role, ShardId};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::RecoveryChoice;
use worldcut_protocol::transfers::EpochRange;
use worldcut_sim::{DiskImages, Simulation};

use super::{pay_across_cut, pay_durably, prove_fork, restart_cluster, start_late_store};
use crate::support::*;

/// Stores every layer of an epoch without completing it, and returns the disks.
fn store_open_epoch(simulation: &mut Simulation) -> Result<DiskImages> {
    simulation.hold_messages(|from, _, message| {
        from.role == Role::Store
            && !matches!(message, Message::StoreStatus(_) | Message::Fetched(_))
    });
    cut_servers(simulation, &SERVERS)?;
    simulation.run_for(milliseconds(100))?;
    Ok(simulation.copy_disks())
}

/// Abandons an epoch of which every layer is stored, and returns the disks from before that rollback.
fn abandon_stored_epoch(simulation: &mut Simulation) -> Result<DiskImages> {
    let images = store_open_epoch(simulation)?;
    force_rollback(simulation, SERVERS[2])?;
    simulation.discard_messages();
    Ok(images)
}

#[test]
fn an_action_that_finished_in_an_abandoned_epoch_takes_effect_once() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    let (payment, start_epoch) = pay_across_cut(&mut simulation)?;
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

/// Each further rollback adds a record to the client's `resume`, and nine displace the first.
#[test]
fn a_lost_action_becomes_unknown_if_old_disks_complete_its_abandoned_epoch() -> Result {
    for (is_session_saved, later_rollback_count) in [(false, 0), (true, 0), (true, 1), (true, 9)] {
        let mut simulation = start_cluster(build_manual_plan())?;
        if is_session_saved {
            pay_durably(&mut simulation, 0)?;
        }
        let payment = submit_payment(&mut simulation, 0, 2);
        wait_for_result(&mut simulation, payment)?;
        let images = abandon_stored_epoch(&mut simulation)?;
        assert_eq!(wait_for_outcome(&mut simulation, payment)?, Outcome::Lost);
        for _ in 0..later_rollback_count {
            pay_durably(&mut simulation, 0)?;
            let owner = simulation.get_placement().shards[0].server;
            force_rollback(&mut simulation, owner)?;
            simulation.run_for(milliseconds(500))?;
        }
        pay_durably(&mut simulation, 0)?;

        simulation.start_from_stale_disks(&images, &[])?;
        simulation.connect_player(0, GATEWAYS[1])?;
        assert!(simulation.get_newest_snapshot().get_effect(payment).is_some());
        assert_eq!(wait_for_outcome(&mut simulation, payment)?, Outcome::Unknown);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn a_lost_action_that_the_abandoned_epoch_lacks_stays_lost() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    let images = store_open_epoch(&mut simulation)?;
    let payment = submit_payment(&mut simulation, 0, 2);
    wait_for_result(&mut simulation, payment)?;
    force_rollback(&mut simulation, SERVERS[2])?;
    simulation.discard_messages();
    assert_eq!(wait_for_outcome(&mut simulation, payment)?, Outcome::Lost);
    let base = simulation.get_placement().base;

    simulation.start_from_stale_disks(&images, &[])?;
    simulation.connect_player(0, GATEWAYS[1])?;
    assert_eq!(simulation.get_placement().base, base + 1);
    assert_eq!(wait_for_outcome(&mut simulation, payment)?, Outcome::Lost);
    simulation.finish().map(drop)
}

#[test]
fn a_lost_action_becomes_unknown_if_the_chosen_branch_of_a_fork_has_it() -> Result {
    for (choice_index, expected) in [Outcome::Unknown, Outcome::Lost].into_iter().enumerate() {
        let mut simulation = start_cluster(build_manual_plan())?;
        pay_durably(&mut simulation, 0)?;
        let images = simulation.copy_disks();
        // The client misses the notice that the first branch has saved its payment.
        let payment = submit_payment(&mut simulation, 0, 2);
        wait_for_result(&mut simulation, payment)?;
        simulation.set_player_online(0, false);
        take_snapshot(&mut simulation)?;
        simulation.run_for(milliseconds(1_000))?;
        let first = simulation.get_history();
        simulation.start_from_stale_disks(&images, &STORES[..1])?;
        simulation.set_player_online(0, true);
        assert_eq!(wait_for_outcome(&mut simulation, payment)?, Outcome::Lost);

        let histories = [first, start_late_store(&mut simulation)?];
        let choice = RecoveryChoice::from_history(histories[choice_index]);
        assert_eq!(simulation.finish_recovery(choice)?, Ok(()));
        simulation.connect_player(0, GATEWAYS[1])?;
        assert_eq!(wait_for_outcome(&mut simulation, payment)?, expected);
        simulation.finish()?;
    }
    Ok(())
}

/// `ClientProtocol` fails at a `history_lost` after the first `sync` of the chosen branch.
#[test]
fn a_client_keeps_its_history_after_the_sync_of_a_forks_choice() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    let images = simulation.copy_disks();
    pay_durably(&mut simulation, 1)?;
    let chosen_epoch = simulation.get_newest_snapshot().epoch;
    let [first, _] = prove_fork(&mut simulation, &images)?;
    assert_eq!(simulation.get_restored_snapshot(0), None);
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(first))?, Ok(()));
    for gateway in [GATEWAYS[1], GATEWAYS[2]] {
        simulation.connect_player(0, gateway)?;
        assert_eq!(simulation.get_restored_snapshot(0), Some(chosen_epoch));
        pay_durably(&mut simulation, 0)?;
    }
    restart_cluster(&mut simulation)?;
    simulation.finish().map(drop)
}

/// The shards of the payer and the payee in [`fork_at_abandoned_epoch`].
const PAYMENT_SHARDS: [ShardId; 2] = [ShardId(0), ShardId(2)];

/// One branch abandons the epoch of a payment, and the other completes it. Returns that epoch, once the
/// world continues the branch at `choice_index`, and whether the world has the payment.
fn fork_at_abandoned_epoch(choice_index: usize) -> Result<(Simulation, SnapshotRef, bool)> {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    let epoch = simulation.get_newest_snapshot().epoch + 1;
    let epoch = SnapshotRef { history: simulation.get_history(), epoch };
    let payment = submit_payment(&mut simulation, 0, 2);
    wait_for_result(&mut simulation, payment)?;
    simulation.set_player_online(0, false);
    let images = abandon_stored_epoch(&mut simulation)?;
    take_snapshot(&mut simulation)?;
    simulation.run_for(milliseconds(6_000))?;
    let histories = prove_fork(&mut simulation, &images)?;
    let choice = RecoveryChoice::from_history(histories[choice_index]);
    assert_eq!(simulation.finish_recovery(choice)?, Ok(()));
    let has_payment = take_snapshot(&mut simulation)?.get_effect(payment).is_some();
    simulation.run_for(milliseconds(6_000))?;
    Ok((simulation, epoch, has_payment))
}

#[test]
fn the_records_of_a_disputed_epoch_are_revoked_unless_the_chosen_branch_has_completed_it() -> Result
{
    for (choice_index, is_completed) in [false, true].into_iter().enumerate() {
        let (mut simulation, disputed, has_payment) = fork_at_abandoned_epoch(choice_index)?;
        assert_eq!(has_payment, is_completed);
        let (placement, SnapshotRef { history, epoch }) = (simulation.get_placement(), disputed);
        let expected = EpochRange { history, first_epoch: epoch, last_epoch: epoch };
        assert_eq!(placement.disputed_epochs, [expected]);
        let newest = placement.lineage.locate(simulation.get_newest_snapshot().epoch);
        assert_eq!(placement.is_ancestor(disputed, newest), is_completed);
        assert!(
            placement.is_ancestor(SnapshotRef { epoch: disputed.epoch - 1, ..disputed }, newest)
        );
        // Each reader asks another store first.
        for _ in STORES {
            let log = simulation.read_transfers(None, None)?;
            let entries = log.list_entries();
            let disputed_entries = entries.iter().filter(|it| it.id.epoch == epoch);
            let shards = Vec::from_iter(disputed_entries.map(|it| it.id.shard));
            assert_eq!(shards, PAYMENT_SHARDS);
            let gap = log.missing.list_spans().find(|it| PAYMENT_SHARDS.contains(&it.shard));
            assert_eq!(gap, None);
        }
        simulation.check_transfer_log()?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "a shard without records has a gap")]
fn known_issue_a_shard_without_records_in_a_disputed_epoch_has_no_gap() {
    let (mut simulation, SnapshotRef { history, epoch }, _) = fork_at_abandoned_epoch(1).unwrap();
    let log = simulation.read_transfers(None, None).unwrap();
    assert!(!log.missing.contains(history, ShardId(1), epoch), "a shard without records has a gap");
}

#[test]
fn a_late_store_does_not_prove_that_a_disputed_epoch_has_no_records() -> Result {
    let (mut simulation, SnapshotRef { history, epoch }, _) = fork_at_abandoned_epoch(1)?;
    let log = simulation.read_transfers(None, Some(STORES[0]))?;
    assert!(log.missing.contains(history, ShardId(0), epoch));
    assert_eq!(log.missing, log.missing.clip(epoch..=epoch));
    Ok(())
}

#[test]
fn a_fork_has_no_disputed_epoch_if_both_branches_have_completed_the_same_ones() -> Result {
    let mut simulation = start_cluster(build_manual_plan())?;
    pay_durably(&mut simulation, 0)?;
    let images = simulation.copy_disks();
    force_rollback(&mut simulation, SERVERS[2])?;
    take_snapshot(&mut simulation)?;
    let histories = prove_fork(&mut simulation, &images)?;
    assert_eq!(simulation.finish_recovery(RecoveryChoice::from_history(histories[0]))?, Ok(()));
    assert_eq!(simulation.get_placement().disputed_epochs, []);
    Ok(())
}
