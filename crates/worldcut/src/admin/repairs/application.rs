//! Applies a plan: in order where repairs share an object, and otherwise concurrently.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use worldcut_core::api::{ApplyRepairs, PlannedRepair, RepairOutcome, RepairOutcomes};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ItemId, ObjectId};

use super::preparation::check_item_is_absent;
use super::{PlanEntry, RepairPlan};
use crate::admin::AdminClient;

/// The most batches in flight.
const LANE_COUNT: usize = 32;
/// Each step of a batch saves the rest of it, so its cost is quadratic in these limits.
const MAX_BATCH_REPAIRS: usize = 64;
const MAX_BATCH_BYTES: usize = 32 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The command ends after this many consecutive rounds in which every repair was deferred.
const MAX_IDLE_ROUNDS: usize = 40;

/// What the engine applies atomically: one repair, or a destruction and recreations of its items. Each
/// comes with its index in the plan.
type Step = Vec<(usize, PlannedRepair)>;

impl AdminClient {
    /// Returns the outcome of each repair of `plan`, once all are durable.
    pub(crate) async fn apply_plan(
        &self,
        plan: &RepairPlan,
        operator: &str,
    ) -> Result<Vec<RepairOutcome>> {
        let (ids, lane_indexes) = (plan.compute_ids(), assign_lanes(&plan.repairs));
        let deferred = RepairOutcome::Deferred("an earlier repair was deferred".into());
        let mut outcomes = vec![deferred; ids.len()];
        let (mut pending, mut idle_rounds) = (Vec::from_iter(0..ids.len()), 0);
        let sources = self.open_sources(&plan.repairs).await;
        while !pending.is_empty() && idle_rounds < MAX_IDLE_ROUNDS {
            let entries = Vec::from_iter(pending.iter().map(|it| (ids[*it], &plan.repairs[*it])));
            let current = self.open_new_snapshot().await?;
            let (preparations, resets) = self.prepare_repairs(&current, &sources, &entries).await?;
            let build_step = |indexes: Vec<usize>| {
                let get_repair = |it: usize| Some((pending[it], preparations[it].clone().ok()?));
                Step::from_iter(indexes.into_iter().filter_map(get_repair))
            };
            let resets = resets.into_iter().map(|(index, it)| (pending[index], build_step(it)));
            let mut resets = HashMap::<_, _>::from_iter(resets);
            let mut ready = Vec::from_iter(pending.iter().copied().zip(preparations));
            let mut barrier = ScanBarrier::default();
            ready.retain(|(index, it)| it.is_err() || barrier.admit_entry(&plan.repairs[*index]));
            let items = ready.iter().filter(|(_, preparation)| preparation.is_ok());
            let items = items.filter_map(|(index, _)| plan.repairs[*index].get_recreated_item());
            let holders = current.locate_items(&items.collect()).await?;
            drop(current);
            let mut lanes = BTreeMap::<_, Vec<_>>::new();
            for (index, preparation) in ready {
                let preparation = preparation.and_then(|repair| {
                    let result = check_item_is_absent(&plan.repairs[index], &holders);
                    result.map(|()| repair).map_err(|it| RepairOutcome::Failed(it.to_string()))
                });
                match preparation {
                    Ok(repair) => {
                        let recreations = resets.remove(&index).unwrap_or_default();
                        let step = [(index, repair)].into_iter().chain(recreations).collect();
                        lanes.entry(lane_indexes[index]).or_default().push(step)
                    }
                    Err(outcome) => outcomes[index] = outcome,
                }
            }
            let admin = self.with_shared_status();
            let runs = lanes.values().map(|lane| admin.run_lane(operator, &plan.ticket, lane));
            let results = try_join_all(runs).await;
            let results =
                results.context("the plan may be partly applied; repeating it is safe")?;
            for (index, outcome) in results.into_iter().flatten() {
                outcomes[index] = outcome;
            }
            pending.retain(|index| matches!(outcomes[*index], RepairOutcome::Deferred(_)));
            idle_rounds = if pending.len() == entries.len() { idle_rounds + 1 } else { 0 };
            if !pending.is_empty() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        Ok(outcomes)
    }

    /// Runs the steps of `lane` up to a deferred one. Unless a destruction is applied, its recreations
    /// get no outcome, and a later round's scan decides them.
    async fn run_lane(
        &self,
        operator: &str,
        ticket: &str,
        mut lane: &[Step],
    ) -> Result<Vec<(usize, RepairOutcome)>> {
        let mut results = Vec::new();
        while !lane.is_empty() && !matches!(results.last(), Some((_, RepairOutcome::Deferred(_)))) {
            let mut byte_count = 0;
            let fitting = lane.iter().take(MAX_BATCH_REPAIRS).take_while(|step| {
                byte_count += codec::encode(step).len();
                byte_count <= MAX_BATCH_BYTES
            });
            let batch;
            (batch, lane) = lane.split_at(fitting.count().max(1));
            let repairs = batch.iter().flatten().map(|(_, repair)| repair.clone()).collect();
            let fields = ApplyRepairs { operator: operator.into(), ticket: ticket.into(), repairs };
            let mut action = serde_json::to_value(fields)?;
            action["kind"] = "apply_repairs".into();
            let (_, json) = self.run_action_with_value(&action).await?;
            let RepairOutcomes(outcomes) = serde_json::from_slice(&json)?;
            for (step, outcome) in batch.iter().zip(outcomes) {
                let count = if outcome == RepairOutcome::Applied { step.len() } else { 1 };
                results.extend(step[..count].iter().map(|(index, _)| (*index, outcome.clone())));
            }
        }
        Ok(results)
    }
}

/// Chooses the entries of one round. A scan decides a recreation, so that waits until the earlier
/// entries with its item have run. So do the entries that must follow it.
#[derive(Default)]
struct ScanBarrier {
    earlier_items: HashSet<ItemId>,
    waiting_items: HashSet<ItemId>,
    waiting_objects: HashSet<ObjectId>,
}

impl ScanBarrier {
    /// Returns whether `entry`, the next one of the plan, runs in this round.
    fn admit_entry(&mut self, entry: &PlanEntry) -> bool {
        let (items, objects) = (entry.list_items(), entry.list_objects());
        let must_wait =
            entry.get_recreated_item().is_some_and(|it| self.earlier_items.contains(&it))
                || items.iter().any(|item| self.waiting_items.contains(item))
                || objects.iter().any(|object| self.waiting_objects.contains(object));
        self.earlier_items.extend(items);
        if must_wait {
            self.waiting_items.extend(items);
            self.waiting_objects.extend(objects);
        }
        !must_wait
    }
}

/// Returns the lane of each entry. Entries that are connected by shared objects have the same one.
fn assign_lanes(entries: &[PlanEntry]) -> Vec<usize> {
    // A union-find structure over the indexes of `entries`.
    let mut parents = Vec::from_iter(0..entries.len());
    let find_root = |parents: &mut [usize], mut index: usize| {
        while parents[index] != index {
            parents[index] = parents[parents[index]];
            index = parents[index];
        }
        index
    };
    let mut first_users = HashMap::new();
    for (index, entry) in entries.iter().enumerate() {
        for object in entry.list_objects() {
            let first_user = *first_users.entry(object).or_insert(index);
            let root = find_root(&mut parents, index);
            parents[root] = find_root(&mut parents, first_user);
        }
    }
    let mut lanes = HashMap::new();
    let assign_lane = |index| {
        let next_lane = lanes.len() % LANE_COUNT;
        *lanes.entry(find_root(&mut parents, index)).or_insert(next_lane)
    };
    (0..entries.len()).map(assign_lane).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_joins_the_lanes_of_its_source_and_its_target() {
        let mint = |id| format!(r#"{{"mint": {{"object": "{id}", "amount": 1}}}}"#);
        let transfer = r#"{"move": {"object": "1", "amount": 1, "to": "3"}}"#.to_owned();
        let repairs = [mint(1), mint(2), mint(3), transfer, mint(2)].join(",");
        let plan = RepairPlan::parse(&format!(r#"{{"ticket": "T", "repairs": [{repairs}]}}"#));
        assert_eq!(assign_lanes(&plan.unwrap().repairs), [0, 1, 0, 0, 1]);
    }
}
