//! What differs between two snapshots, or two states of one object.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;
use tokio::task::spawn_blocking;
use worldcut_core::ids::{Currency, ItemId, ObjectId, ShardId};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Assets, ObjectRecord, SnapshotReader};

/// An object without its location, and with a digest of each component in place of its rows.
#[derive(Default, PartialEq, Eq)]
pub struct ObjectState {
    kind: String,
    assets: Assets,
    component_digests: BTreeMap<u32, u64>,
}

impl From<&ObjectRecord> for ObjectState {
    fn from(record: &ObjectRecord) -> Self {
        let rows = record.payload.as_deref().unwrap_or_default();
        let components = rows.chunk_by(|left, right| left.tag == right.tag).map(|rows| {
            let mut hasher = Xxh3Default::new();
            for field in rows.iter().flat_map(|row| [&row.key, " ", &row.base64, " "]) {
                hasher.update(field.as_bytes());
            }
            (rows[0].tag, hasher.digest())
        });
        let (kind, assets) = (record.kind.clone(), record.assets.clone());
        Self { kind, assets, component_digests: components.collect() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Created,
    Destroyed,
    Modified,
}

/// How one object differs. Its position, timers and sessions are not compared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ObjectChange {
    pub id: ObjectId,
    pub kind: String,
    pub change: ChangeKind,
    pub gold_change: i128,
    /// Currencies other than gold.
    pub currency_changes: BTreeMap<Currency, i128>,
    pub items_gained: Vec<ItemId>,
    pub items_lost: Vec<ItemId>,
    /// The tags of the components whose rows differ.
    pub changed_tags: Vec<u32>,
}

impl ObjectChange {
    /// Returns `None` if the states are equal. An absent state means that the object did not exist.
    pub fn compare_states(
        id: ObjectId,
        before: Option<&ObjectState>,
        after: Option<&ObjectState>,
    ) -> Option<Self> {
        let (change, kind) = match (before, after) {
            (None, Some(state)) => (ChangeKind::Created, &state.kind),
            (Some(state), None) => (ChangeKind::Destroyed, &state.kind),
            (Some(before), Some(after)) if before != after => (ChangeKind::Modified, &after.kind),
            _ => return None,
        };
        let empty = ObjectState::default();
        let (before, after) = (before.unwrap_or(&empty), after.unwrap_or(&empty));
        let mut currency_changes = BTreeMap::<_, i128>::new();
        for (state, sign) in [(before, -1), (after, 1)] {
            for (currency, amount) in &state.assets.currencies {
                *currency_changes.entry(*currency).or_default() += sign * *amount as i128;
            }
        }
        currency_changes.retain(|_, change| *change != 0);
        let [old_items, new_items] =
            [before, after].map(|state| BTreeSet::from_iter(state.assets.items.iter().copied()));
        let (old_digests, new_digests) = (&before.component_digests, &after.component_digests);
        let mut tags: BTreeSet<_> = old_digests.keys().chain(new_digests.keys()).copied().collect();
        tags.retain(|tag| old_digests.get(tag) != new_digests.get(tag));
        Some(Self {
            id,
            kind: kind.clone(),
            change,
            gold_change: after.assets.gold as i128 - before.assets.gold as i128,
            currency_changes,
            items_gained: new_items.difference(&old_items).copied().collect(),
            items_lost: old_items.difference(&new_items).copied().collect(),
            changed_tags: tags.into_iter().collect(),
        })
    }
}

/// The objects that differ within one shard, as of each snapshot. One that has migrated is in two.
type States = [BTreeMap<ObjectId, ObjectState>; 2];

impl SnapshotReader {
    /// Lists the objects that differ from `before`, the largest change of `currency` first and then
    /// the most items gained or lost. Memory grows with the objects that changed or migrated.
    pub async fn list_changes(
        &self,
        before: &Self,
        currency: Currency,
    ) -> Result<Vec<ObjectChange>> {
        let compare_shard = |after: Self, shard| {
            let before = before.clone();
            async move {
                let mut states =
                    [before.read_states(shard).await?, after.read_states(shard).await?];
                let [old, new] = &mut states;
                old.retain(|id, state| new.get(id) != Some(state) || new.remove(id).is_none());
                Ok(states)
            }
        };
        let [mut old, mut new] = States::default();
        let add_shard = |[old_states, new_states]: States| {
            old.extend(old_states);
            new.extend(new_states);
            Ok(())
        };
        self.map_shards(compare_shard, add_shard).await?;
        let ids: BTreeSet<_> = old.keys().chain(new.keys()).collect();
        let compare = |id: &ObjectId| ObjectChange::compare_states(*id, old.get(id), new.get(id));
        let mut changes: Vec<_> = ids.into_iter().filter_map(compare).collect();
        changes.sort_by_key(|change| {
            let amount = match currency {
                Currency::GOLD => change.gold_change,
                _ => change.currency_changes.get(&currency).copied().unwrap_or(0),
            };
            Reverse((amount.abs(), change.items_gained.len() + change.items_lost.len()))
        });
        Ok(changes)
    }

    async fn read_states(self, shard: ShardId) -> Result<BTreeMap<ObjectId, ObjectState>> {
        let image = self.read_shard(shard).await?;
        let decode_states = move || {
            let mut states = BTreeMap::new();
            self.visit_objects(shard, &image, |record| {
                _ = states.insert(record.id, (&record).into())
            })?;
            Ok(states)
        };
        spawn_blocking(decode_states).await?
    }
}
