//! Predicts each character's assets in a snapshot from the clients' history.

use std::collections::{BTreeMap, HashSet};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Generation, ItemId, ObjectId};

use super::Violations;
use crate::bench::recording::{ActionRecord, SnapshotId};

/// Gold and a digest of a set of items, or a change of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assets {
    gold: i64,
    item_count: i64,
    item_digest: u64,
}

pub type AssetsByObject = foldhash::HashMap<ObjectId, Assets>;

impl Assets {
    pub fn new(gold: i64, items: &[ItemId]) -> Self {
        let hashes = items.iter().map(|item| FixedState::default().hash_one(item));
        Self {
            gold,
            item_count: items.len() as i64,
            item_digest: hashes.fold(0, u64::wrapping_add),
        }
    }
}

impl std::ops::AddAssign for Assets {
    fn add_assign(&mut self, other: Self) {
        self.gold += other.gold;
        self.item_count += other.item_count;
        self.item_digest = self.item_digest.wrapping_add(other.item_digest);
    }
}

/// The effect of the history on one snapshot.
pub struct Prediction {
    snapshot: SnapshotId,
    /// The runs of generations that lead to the snapshot, each with its last snapshot.
    /// A restore ends one run, and abandons what came after the restored snapshot.
    lineage: Vec<(Generation, SnapshotId)>,
    changes: AssetsByObject,
    /// The parties to actions that may have been under way at the cut of a snapshot in `lineage`.
    indeterminate: HashSet<ObjectId>,
}

impl Prediction {
    pub fn new(snapshot: SnapshotId, restores: &BTreeMap<Generation, SnapshotId>) -> Self {
        let mut lineage = Vec::new();
        let mut last = snapshot;
        while let Some((generation, restored)) = restores.range(..=last.generation).next_back() {
            lineage.push((*generation, last));
            last = *restored;
        }
        lineage.push((0, last));
        Self { snapshot, lineage, changes: Default::default(), indeterminate: HashSet::new() }
    }

    pub fn add_action(&mut self, action: &ActionRecord) {
        let mut runs = self.lineage.iter();
        let Some((_, last)) =
            runs.find(|(first, last)| (*first..=last.generation).contains(&action.generation))
        else {
            return;
        };
        if action.epoch.is_some_and(|epoch| epoch <= last.epoch) {
            self.apply_action(action);
        } else if action.floor < last.epoch {
            self.indeterminate.insert(action.actor);
            self.indeterminate.extend(action.counterparty);
        }
    }

    fn apply_action(&mut self, action: &ActionRecord) {
        let gain = &action.gain;
        let mut apply = |object, gold, added: &[ItemId], removed: &[ItemId]| {
            let removed = Assets::new(0, removed);
            let change = self.changes.entry(object).or_default();
            *change += Assets::new(gold, added);
            change.item_count -= removed.item_count;
            change.item_digest = change.item_digest.wrapping_sub(removed.item_digest);
        };
        apply(action.actor, gain.gold, &gain.added_items, &gain.removed_items);
        if let Some(counterparty) = action.counterparty {
            apply(counterparty, -gain.gold, &gain.removed_items, &gain.added_items);
        }
    }

    /// Compares the characters of the snapshot with those of the `initial` one plus the history,
    /// and returns how many had determinate assets.
    pub fn check_characters(
        &self,
        initial: &AssetsByObject,
        actual: &AssetsByObject,
        violations: &mut Violations,
    ) -> u64 {
        let snapshot = self.snapshot.epoch;
        let mut checked_count = 0;
        for (character, initial_assets) in initial {
            let Some(actual) = actual.get(character) else {
                let example = format_args!("snapshot {snapshot} lacks character {character}");
                violations.add_violation("missing_character", example);
                continue;
            };
            if self.indeterminate.contains(character) {
                continue;
            }
            checked_count += 1;
            let mut expected = *initial_assets;
            expected += self.changes.get(character).copied().unwrap_or_default();
            if expected != *actual {
                let example = format_args!(
                    "character {character} has {actual:?} in snapshot {snapshot}, \
                     but its durable actions give {expected:?}"
                );
                violations.add_violation("history", example);
            }
        }
        checked_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::recording::Gain;

    const PAYER: ObjectId = ObjectId(1);
    const PAYEE: ObjectId = ObjectId(2);

    fn create_snapshot(generation: Generation, epoch: u64) -> SnapshotId {
        SnapshotId { epoch, generation }
    }

    fn create_payment(gold: i64, generation: Generation, epoch: u64) -> ActionRecord {
        let gain = Gain { gold: -gold, ..Gain::default() };
        let (floor, epoch) = (epoch - 1, Some(epoch));
        ActionRecord { actor: PAYER, counterparty: Some(PAYEE), gain, generation, floor, epoch }
    }

    fn create_world(payer: Assets, payee: Assets) -> AssetsByObject {
        AssetsByObject::from_iter([(PAYER, payer), (PAYEE, payee)])
    }

    /// Returns a world in which the payer has paid `gold` of its initial 100.
    fn create_paid_world(gold: i64) -> AssetsByObject {
        create_world(Assets::new(100 - gold, &[ItemId(7), ItemId(8)]), Assets::new(gold, &[]))
    }

    fn check(
        mut prediction: Prediction,
        history: &[ActionRecord],
        actual: &AssetsByObject,
    ) -> (Vec<String>, u64) {
        history.iter().for_each(|action| prediction.add_action(action));
        let mut violations = Violations::default();
        let count = prediction.check_characters(&create_paid_world(0), actual, &mut violations);
        (violations.list_rules().into_iter().map(str::to_owned).collect(), count)
    }

    fn predict_without_restores() -> Prediction {
        Prediction::new(create_snapshot(1, 10), &BTreeMap::new())
    }

    #[test]
    fn a_durable_payment_must_apply_exactly_once() {
        let history = [create_payment(5, 1, 10), create_payment(50, 1, 11)];
        let check_world = |world| check(predict_without_restores(), &history, &world);
        assert_eq!(check_world(create_paid_world(5)), (vec![], 2));
        for paid_gold in [0, 10, 55] {
            assert_eq!(check_world(create_paid_world(paid_gold)).0, ["history"]);
        }
        let half_transfer = create_world(create_paid_world(5)[&PAYER], Assets::default());
        assert_eq!(check_world(half_transfer).0, ["history"]);
    }

    #[test]
    fn the_item_that_moves_must_be_the_one_that_was_given() {
        let gain = Gain { removed_items: vec![ItemId(7)], ..Gain::default() };
        let history = [ActionRecord { gain, ..create_payment(0, 1, 3) }];
        let check_items = |kept, moved| {
            let world = create_world(Assets::new(100, &[kept]), Assets::new(0, &[moved]));
            check(predict_without_restores(), &history, &world).0
        };
        assert!(check_items(ItemId(8), ItemId(7)).is_empty());
        assert_eq!(check_items(ItemId(7), ItemId(8)), ["history"]);
    }

    #[test]
    fn a_character_must_not_disappear() {
        let mut world = create_paid_world(0);
        world.remove(&PAYEE);
        assert_eq!(check(predict_without_restores(), &[], &world).0, ["missing_character"]);
    }

    #[test]
    fn an_action_that_spans_the_cut_makes_its_parties_indeterminate() {
        let history = [ActionRecord { floor: 9, ..create_payment(5, 1, 11) }];
        let result = check(predict_without_restores(), &history, &create_paid_world(5));
        assert_eq!(result, (vec![], 0));
    }

    #[test]
    fn a_restore_revokes_later_actions_and_a_second_one_can_reinstate_them() {
        let history = [
            create_payment(1, 1, 5),
            create_payment(2, 1, 15),
            create_payment(4, 2, 45),
            create_payment(8, 3, 75),
        ];
        let restores = BTreeMap::from([(2, create_snapshot(1, 10)), (3, create_snapshot(1, 20))]);
        for (snapshot, paid_gold) in [(create_snapshot(2, 50), 5), (create_snapshot(3, 80), 11)] {
            let check_world = |world| check(Prediction::new(snapshot, &restores), &history, &world);
            assert_eq!(check_world(create_paid_world(paid_gold)), (vec![], 2));
            assert_eq!(check_world(create_paid_world(15)).0, ["history"]);
        }
    }
}
