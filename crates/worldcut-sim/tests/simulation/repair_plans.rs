//! Planned repairs across rollbacks, migrations and restores.

use serde_json::{Value, json};
use worldcut_core::api::Stored;
use worldcut_protocol::ids::{ItemId, ObjectId};
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_sim::game::Change;
use worldcut_sim::{Simulation, Snapshot};

use crate::support::*;

/// Returns what `change` mints and destroys, which the checker expects wherever its record is.
fn describe_issuance(object: ObjectId, change: &Value) -> String {
    let get_item = |path| serde_json::from_value(change.pointer(path)?.clone()).ok();
    let changes = [
        change["repair"]["mint"]["amount"].as_i64().map(|amount| Change::Gold(object, amount)),
        get_item("/repair/destroy/items/0").map(|item| Change::Item(object, item, -1)),
        get_item("/recreate/item").map(|item| Change::Item(object, item, 1)),
    ];
    json!(Vec::from_iter(changes.into_iter().flatten())).to_string()
}

/// Sends a command with `repairs`, each with its id, and waits for no snapshot.
fn send_repairs(simulation: &mut Simulation, repairs: &[(u64, ObjectId, Value)]) -> Result {
    let repairs = Vec::from_iter(repairs.iter().map(|(id, object, change)| {
        let description = describe_issuance(*object, change);
        json!({"id": id, "object": object, "description": description, "change": change})
    }));
    let action =
        json!({"kind": "apply_repairs", "operator": "o", "ticket": "t", "repairs": repairs});
    simulation.send_command(simulation.get_time().as_micros() as u64, &action);
    simulation.run_for(milliseconds(300))
}

fn apply_repairs(
    simulation: &mut Simulation,
    repairs: &[(u64, ObjectId, Value)],
) -> Result<Snapshot> {
    send_repairs(simulation, repairs)?;
    take_snapshot(simulation)
}

fn retain_snapshot(simulation: &mut Simulation) -> Result<Snapshot> {
    let request = request_retained_snapshot(simulation, false);
    wait_for_snapshot(simulation, request)
}

fn restore_snapshot(simulation: &mut Simulation, snapshot: &Snapshot) -> Result<Snapshot> {
    let request =
        simulation.send_admin_request(AdminRequest::RestoreSnapshot { id: snapshot.epoch });
    simulation.wait_for_reply(request)?;
    take_snapshot(simulation)
}

#[test]
fn a_plan_has_one_effect_across_a_rollback_a_migration_and_a_restore() -> Result {
    let simulation = &mut start_cluster(build_manual_plan())?;
    let players = [1, 2].map(|index| simulation.get_plan().get_player(index));
    let transfer = json!({"currency": 0, "amount": 3, "items": [], "to": players[1]});
    let plan = [
        (1, players[0], json!({"repair": {"mint": {"currency": 0, "amount": 10}}})),
        (2, players[0], json!({"repair": {"move": transfer}})),
    ];
    let before = retain_snapshot(simulation)?;
    let get_gains = |after: Snapshot| players.map(|id| after.gold[&id] - before.gold[&id]);

    send_repairs(simulation, &plan)?;
    force_rollback(simulation, SERVERS[1])?;
    assert_eq!(get_gains(take_snapshot(simulation)?), [0, 0]);
    assert_eq!(get_gains(apply_repairs(simulation, &plan)?), [7, 3]);

    let migration = submit_migration(simulation, 1, 0);
    wait_for_result(simulation, migration)?;
    assert_eq!(get_gains(apply_repairs(simulation, &plan)?), [7, 3]);
    force_rollback(simulation, SERVERS[0])?;
    take_snapshot(simulation)?;
    assert_eq!(get_gains(apply_repairs(simulation, &plan)?), [7, 3]);

    assert_eq!(get_gains(restore_snapshot(simulation, &before)?), [0, 0]);
    assert_eq!(get_gains(apply_repairs(simulation, &plan)?), [7, 3]);
    // The final check predicts the balances from the players' actions alone.
    restore_snapshot(simulation, &before)?;
    simulation.finish().map(drop)
}

fn build_recreation(item: ItemId, scanned: &Snapshot) -> Value {
    json!({"recreate": {"item": item, "tag": <() as Stored>::TAG, "row": [0],
        "scanned_snapshot": scanned.epoch, "scanned_generation": scanned.generation}})
}

#[test]
fn a_restore_between_the_scan_and_the_recreation_duplicates_no_item() -> Result {
    let simulation = &mut start_cluster(build_manual_plan())?;
    let [owner, other] = [1, 2].map(|index| simulation.get_plan().get_player(index));
    let loot = submit_loot(simulation, 1);
    wait_for_result(simulation, loot)?;
    let before = retain_snapshot(simulation)?;
    let (&item, _) = before.item_owners.iter().find(|(_, id)| **id == owner).unwrap();
    let change = json!({"repair": {"destroy": {"currency": 0, "amount": 0, "items": [item]}}});
    let destruction = [(1, owner, change)];
    let scanned = apply_repairs(simulation, &destruction)?;
    assert!(!scanned.item_owners.contains_key(&item));

    restore_snapshot(simulation, &before)?;
    let after = apply_repairs(simulation, &[(2, other, build_recreation(item, &scanned))])?;
    assert_eq!(after.item_owners[&item], owner);

    let change = build_recreation(item, &apply_repairs(simulation, &destruction)?);
    let after = apply_repairs(simulation, &[(2, owner, change.clone()), (3, other, change)])?;
    assert_eq!(after.item_owners[&item], owner);
    simulation.finish().map(drop)
}
