//! Recounts a snapshot's export. It shares no code with the engine's audit.

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use worldcut::admin::{self, Record};
use worldcut_protocol::ids::{Epoch, MAX_SHARD_COUNT};

use super::Violations;
use super::assets::{Assets, AssetsByObject};
use crate::workload::Kind;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotReport {
    pub id: Epoch,
    pub objects: u64,
    pub migrating_objects: u64,
    pub in_flight_messages: u64,
    pub dungeons: u64,
    pub characters_in_dungeons: u64,
    /// Those whose assets were compared with the history.
    pub checked_characters: u64,
}

/// A set of ids, in well under a byte each: the ids of one shard are nearly consecutive once the
/// shard's bits have moved to the top.
#[derive(Debug, Default, Serialize, Deserialize)]
struct IdSet(RoaringTreemap);

impl IdSet {
    fn insert_id(&mut self, id: u64) -> bool {
        self.0.insert(id.rotate_right(MAX_SHARD_COUNT.ilog2()))
    }

    /// Returns an id that both sets had, if there is one.
    fn insert_set(&mut self, other: Self) -> Option<u64> {
        let common = (&other.0 & &self.0).min();
        self.0 |= other.0;
        common.map(|id| id.rotate_left(MAX_SHARD_COUNT.ilog2()))
    }
}

/// The totals of a snapshot, or of some of its shards.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Recount {
    report: SnapshotReport,
    gold: u128,
    objects: IdSet,
    items: IdSet,
    /// Each ledger's additions and removals of gold, items and objects.
    ledgers: Vec<[(u128, u128); 3]>,
    /// The recounts that were merged into this one. Each brings one more ledger.
    merged_count: usize,
    characters: AssetsByObject,
    /// What messages carry to each object.
    deliveries: AssetsByObject,
    violations: Violations,
}

impl Recount {
    pub fn new(id: Epoch) -> Self {
        Self { report: SnapshotReport { id, ..SnapshotReport::default() }, ..Self::default() }
    }

    pub fn add_record(&mut self, record: Record) {
        match record {
            Record::Object(object) => {
                self.report.objects += 1;
                self.report.migrating_objects += u64::from(object.migrating);
                if !self.objects.insert_id(object.id.0) {
                    let example = format_args!("{} in snapshot {}", object.id, self.report.id);
                    self.violations.add_violation("duplicate_object", example);
                }
                let assets = self.add_assets(&object.assets);
                self.report.dungeons += u64::from(object.kind == crate::game::dungeons::DUNGEON);
                if object.kind == Kind::Character.get_name() {
                    self.report.characters_in_dungeons += u64::from(object.space.is_some());
                    self.characters.insert(object.id, assets);
                }
            }
            Record::Message(message) => {
                self.report.in_flight_messages += 1;
                let assets = self.add_assets(&message.assets);
                *self.deliveries.entry(message.to).or_default() += assets;
            }
            Record::Ledger(ledger) => self.ledgers.push([
                (ledger.gold_minted, ledger.gold_destroyed),
                (ledger.items_minted, ledger.items_destroyed),
                (ledger.objects_created, ledger.objects_destroyed),
            ]),
        }
    }

    pub fn get_snapshot(&self) -> Epoch {
        self.report.id
    }

    /// Adds the recount of other shards of the same snapshot.
    pub fn add_recount(&mut self, other: Self) {
        self.report.objects += other.report.objects;
        self.report.migrating_objects += other.report.migrating_objects;
        self.report.in_flight_messages += other.report.in_flight_messages;
        self.report.dungeons += other.report.dungeons;
        self.report.characters_in_dungeons += other.report.characters_in_dungeons;
        self.gold += other.gold;
        for (rule, duplicate) in [
            ("duplicate_object", self.objects.insert_set(other.objects)),
            ("duplicate_item", self.items.insert_set(other.items)),
        ] {
            if let Some(id) = duplicate {
                let example = format_args!("{id} in snapshot {}", self.report.id);
                self.violations.add_violation(rule, example);
            }
        }
        self.ledgers.extend(other.ledgers);
        self.merged_count += other.merged_count + 1;
        self.characters.extend(other.characters);
        for (target, delivery) in other.deliveries {
            *self.deliveries.entry(target).or_default() += delivery;
        }
        self.violations.add_violations(&other.violations);
    }

    fn add_assets(&mut self, assets: &admin::Assets) -> Assets {
        self.gold += assets.gold;
        for item in &assets.items {
            if !self.items.insert_id(item.0) {
                let example = format_args!("{item} in snapshot {}", self.report.id);
                self.violations.add_violation("duplicate_item", example);
            }
        }
        Assets::new(assets.gold as i64, &assets.items)
    }

    /// Compares the totals with the ledger. Returns each character's assets, with those that are
    /// on their way to it.
    pub fn finish(mut self, violations: &mut Violations) -> (SnapshotReport, AssetsByObject) {
        violations.add_violations(&self.violations);
        let id = self.report.id;
        if self.ledgers.len() == self.merged_count + 1 {
            let (item_count, object_count) = (self.items.0.len(), self.objects.0.len());
            let totals = [
                ("gold", self.gold),
                ("items", item_count.into()),
                ("objects", object_count.into()),
            ];
            for (index, (name, found)) in totals.into_iter().enumerate() {
                let added: u128 = self.ledgers.iter().map(|ledger| ledger[index].0).sum();
                let removed: u128 = self.ledgers.iter().map(|ledger| ledger[index].1).sum();
                if found + removed != added {
                    let example = format_args!(
                        "snapshot {id} holds {found} {name}, but its ledger has {added} - {removed}"
                    );
                    violations.add_violation("conservation", example);
                }
            }
        } else {
            let example = format_args!("snapshot {id} has {} ledgers", self.ledgers.len());
            violations.add_violation("conservation", example);
        }
        for (target, delivery) in self.deliveries {
            self.characters.entry(target).and_modify(|assets| *assets += delivery);
        }
        (self.report, self.characters)
    }
}

#[cfg(test)]
mod tests {
    use worldcut::admin::{LedgerRecord, MessageRecord, ObjectRecord};
    use worldcut_protocol::ids::{ItemId, NodeId, ObjectId, Role, ShardId};

    use super::*;

    fn create_assets(gold: u128, items: &[u64]) -> admin::Assets {
        admin::Assets {
            gold,
            items: items.iter().copied().map(ItemId).collect(),
            ..Default::default()
        }
    }

    fn create_object(id: u64, gold: u128, items: &[u64]) -> Record {
        Record::Object(ObjectRecord {
            id: ObjectId(id),
            kind: "character".into(),
            server: NodeId::new(Role::Server, 0),
            shard: ShardId(0),
            migrating: false,
            key: None,
            space: None,
            assets: create_assets(gold, items),
            payload: None,
            escrow: [].into(),
            repairs: [].into(),
            item_data: [].into(),
        })
    }

    fn create_export() -> Vec<Record> {
        let message = MessageRecord { to: ObjectId(2), assets: create_assets(10, &[8]) };
        let ledger = LedgerRecord {
            gold_minted: 105,
            gold_destroyed: 5,
            items_minted: 2,
            objects_created: 3,
            ..LedgerRecord::default()
        };
        let objects =
            [create_object(1, 90, &[7]), create_object(2, 0, &[]), create_object(3, 0, &[])];
        objects.into_iter().chain([Record::Message(message), Record::Ledger(ledger)]).collect()
    }

    fn recount_export(records: Vec<Record>) -> (Violations, AssetsByObject) {
        let (mut recount, mut violations) = (Recount::new(1), Violations::default());
        records.into_iter().for_each(|record| recount.add_record(record));
        let (_, characters) = recount.finish(&mut violations);
        (violations, characters)
    }

    #[test]
    fn assets_in_flight_count_for_the_total_and_for_their_target() {
        let (violations, characters) = recount_export(create_export());
        assert!(violations.list_rules().is_empty());
        assert_eq!(characters[&ObjectId(2)], Assets::new(10, &[ItemId(8)]));
    }

    #[test]
    fn no_record_may_be_missing_or_repeated() {
        for index in 0..create_export().len() {
            let (mut shorter, mut longer) = (create_export(), create_export());
            longer.push(shorter.remove(index));
            assert_eq!(recount_export(shorter).0.list_rules(), ["conservation"]);
            assert!(!recount_export(longer).0.list_rules().is_empty());
        }
    }

    #[test]
    fn merged_recounts_find_what_one_recount_finds() {
        let merge_exports = |mut records: Vec<Record>| {
            let mut others = records.split_off(2);
            records.push(Record::Ledger(LedgerRecord::default()));
            let [mut first, mut second] = [Recount::new(1), Recount::new(1)];
            records.drain(..).for_each(|record| first.add_record(record));
            others.drain(..).for_each(|record| second.add_record(record));
            first.add_recount(second);
            let mut violations = Violations::default();
            let (_, characters) = first.finish(&mut violations);
            (violations, characters)
        };
        let replacements =
            [(3, 0, &[][..]), (3, 1, &[]), (3, 0, &[7]), (1, 0, &[])].into_iter().enumerate();
        for (index, (id, gold, items)) in replacements {
            let mut records = create_export();
            records[2] = create_object(id, gold, items);
            let (merged, whole) = (merge_exports(records.clone()), recount_export(records));
            assert_eq!(merged.0.list_descriptions(), whole.0.list_descriptions());
            assert_eq!(merged.0.list_rules().is_empty(), index == 0);
            assert_eq!(merged.1, whole.1);
        }
    }

    #[test]
    fn an_item_has_one_holder() {
        let mut records = create_export();
        records[2] = create_object(3, 0, &[7]);
        assert_eq!(recount_export(records).0.list_rules(), ["duplicate_item"]);
    }
}
