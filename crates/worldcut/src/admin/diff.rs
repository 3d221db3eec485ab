//! What differs between two snapshots, or two states of one object.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;
use tokio::task::spawn_blocking;
use worldcut_protocol::archive::{Block, Change, HotTags, ShardImage};
use worldcut_protocol::ids::{Currency, ItemId, ObjectId, ShardId};
use worldcut_protocol::rows::RowKey;
use xxhash_rust::xxh3::Xxh3Default;

use super::{Assets, ObjectRecord, SnapshotReader};

/// The most objects in one query. Each request for a chunk repeats them.
const MAX_LISTED_OBJECTS: usize = 512;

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

/// What happened to an object between two snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// Only the second snapshot has it.
    Created,
    /// Only the first snapshot has it.
    Destroyed,
    /// Both have it, in different states.
    Modified,
}

/// How one object differs. Its position, timers and sessions are not compared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ObjectChange {
    /// The object's id.
    pub id: ObjectId,
    /// The kind with which the object was created.
    pub kind: String,
    /// Whether it was created, destroyed or modified.
    pub change: ChangeKind,
    /// Its gold in the second snapshot, minus that in the first.
    pub gold_change: i128,
    /// Currencies other than gold.
    pub currency_changes: BTreeMap<Currency, i128>,
    /// The items that it holds only in the second snapshot.
    pub items_gained: Vec<ItemId>,
    /// The items that it holds only in the first snapshot.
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

/// The objects of one shard, before and after.
type States = [BTreeMap<ObjectId, ObjectState>; 2];

/// Counts the changes of one shard after another, and keeps the `limit` largest.
struct ChangeRanking {
    currency: Currency,
    limit: usize,
    changed_count: usize,
    /// By the change of `currency`, and then by the number of items gained or lost.
    largest: BTreeMap<(Reverse<(u128, usize)>, ObjectId), ObjectChange>,
    /// The objects seen in only one snapshot so far. A later shard has those that have migrated.
    unmatched: States,
}

impl ChangeRanking {
    fn new(currency: Currency, limit: usize) -> Self {
        let (largest, unmatched) = Default::default();
        Self { currency, limit, changed_count: 0, largest, unmatched }
    }

    fn add_shard(&mut self, [old, mut new]: States) {
        for (id, before) in old {
            match new.remove(&id).or_else(|| self.unmatched[1].remove(&id)) {
                Some(after) => self.add_object(id, Some(&before), Some(&after)),
                None => _ = self.unmatched[0].insert(id, before),
            }
        }
        for (id, after) in new {
            match self.unmatched[0].remove(&id) {
                Some(before) => self.add_object(id, Some(&before), Some(&after)),
                None => _ = self.unmatched[1].insert(id, after),
            }
        }
    }

    fn add_object(
        &mut self,
        id: ObjectId,
        before: Option<&ObjectState>,
        after: Option<&ObjectState>,
    ) {
        let Some(change) = ObjectChange::compare_states(id, before, after) else { return };
        let amount = match self.currency {
            Currency::GOLD => change.gold_change,
            currency => change.currency_changes.get(&currency).copied().unwrap_or(0),
        };
        let size = (amount.unsigned_abs(), change.items_gained.len() + change.items_lost.len());
        self.changed_count += 1;
        self.largest.insert((Reverse(size), id), change);
        if self.largest.len() > self.limit {
            self.largest.pop_last();
        }
    }

    fn finish(mut self) -> (usize, Vec<ObjectChange>) {
        let [destroyed, created] = std::mem::take(&mut self.unmatched);
        destroyed.into_iter().for_each(|(id, state)| self.add_object(id, Some(&state), None));
        created.into_iter().for_each(|(id, state)| self.add_object(id, None, Some(&state)));
        (self.changed_count, self.largest.into_values().collect())
    }
}

impl SnapshotReader {
    /// Lists every object that differs from `before`, in the order of [`Self::rank_changes`].
    pub async fn list_changes(
        &self,
        before: &Self,
        currency: Currency,
    ) -> Result<Vec<ObjectChange>> {
        Ok(self.rank_changes(before, currency, usize::MAX).await?.1)
    }

    /// Returns the number of objects that differ from `before`, and the first `limit` of them: the
    /// largest change of `currency` first, and then the most items gained or lost. Memory grows
    /// only with `limit` and with the objects that were created, destroyed or migrated.
    pub async fn rank_changes(
        &self,
        before: &Self,
        currency: Currency,
        limit: usize,
    ) -> Result<(usize, Vec<ObjectChange>)> {
        let read_shard = |after: Self, shard| {
            let before = before.clone();
            async move { after.read_states(before, shard).await }
        };
        let mut ranking = ChangeRanking::new(currency, limit);
        let add_shard = |states| {
            ranking.add_shard(states);
            Ok(())
        };
        self.map_shards(read_shard, add_shard).await?;
        Ok(ranking.finish())
    }

    /// Returns the states of the objects of `shard` in `before` and in this snapshot. An object whose
    /// components are equal in both may lack them in both.
    async fn read_states(self, before: Self, shard: ShardId) -> Result<States> {
        let blocks = self.read_blocks(shard, vec![0, before.get_snapshot().id]).await?;
        let is_base = blocks.first().is_some_and(|block| block.layer.from == 0);
        let (blocks, changed_objects) = spawn_blocking(move || {
            let objects = if is_base { None } else { Some(list_cold_changes(&blocks)?) };
            anyhow::Ok((blocks, objects))
        })
        .await??;
        let mut image = match changed_objects {
            Some(objects) => before.read_with_components(shard, &objects).await?,
            None => before.read_shard(shard).await?,
        };
        let decode_states = move || {
            let old_states = before.decode_states(shard, &image)?;
            if is_base {
                image = ShardImage::default();
            }
            blocks.into_iter().try_for_each(|block| image.apply_block(&block))?;
            Ok([old_states, self.decode_states(shard, &image)?])
        };
        spawn_blocking(decode_states).await?
    }

    /// Reads the hot rows of `shard`, and at least the components of `objects`.
    async fn read_with_components(
        &self,
        shard: ShardId,
        objects: &[ObjectId],
    ) -> Result<ShardImage> {
        let mut image = self.read_hot_rows(shard).await?;
        let object_count = image.rows.keys().filter(|(_, key)| *key == RowKey::META).count();
        if objects.len() > MAX_LISTED_OBJECTS.max(object_count / 2) {
            return self.read_shard(shard).await;
        }
        for objects in objects.chunks(MAX_LISTED_OBJECTS) {
            image.rows.extend(self.read_objects(shard, objects).await?.rows);
        }
        Ok(image)
    }

    fn decode_states(
        &self,
        shard: ShardId,
        image: &ShardImage,
    ) -> Result<BTreeMap<ObjectId, ObjectState>> {
        let mut states = BTreeMap::new();
        self.visit_objects(shard, image, |record| _ = states.insert(record.id, (&record).into()))?;
        Ok(states)
    }
}

/// Lists the objects of which `blocks` change a row that [`SnapshotReader::read_hot_rows`] omits. The
/// departure or arrival of an object changes all its rows.
fn list_cold_changes(blocks: &[Block]) -> Result<Vec<ObjectId>> {
    let (hot_tags, mut objects) = (HotTags::default(), BTreeSet::new());
    for block in blocks {
        for change in block.open_changes()?.list_changes() {
            let Change { object, key, .. } = change?;
            objects.extend((!hot_tags.is_hot(object, key.tag)).then_some(object));
        }
    }
    Ok(objects.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_states(
        gold_by_id: impl IntoIterator<Item = (u64, u128)>,
    ) -> BTreeMap<ObjectId, ObjectState> {
        let build_state = |(id, gold)| {
            let assets = Assets { gold, ..Assets::default() };
            (ObjectId(id), ObjectState { assets, ..ObjectState::default() })
        };
        gold_by_id.into_iter().map(build_state).collect()
    }

    #[test]
    fn modified_objects_beyond_the_limit_are_counted_and_not_kept() {
        let mut ranking = ChangeRanking::new(Currency::GOLD, 2);
        ranking.add_shard(
            [0, 1].map(|factor| build_states((0..100).map(|id| (id, factor * u128::from(id))))),
        );
        assert_eq!(ranking.largest.len(), 2);
        assert!(ranking.unmatched.iter().all(BTreeMap::is_empty));
        let (changed_count, changes) = ranking.finish();
        assert_eq!((changed_count, changes[0].gold_change, changes[1].gold_change), (99, 99, 98));
    }

    #[test]
    fn migrated_objects_are_matched_in_either_direction() {
        let mut ranking = ChangeRanking::new(Currency::GOLD, 10);
        ranking.add_shard([build_states([(1, 10), (2, 10), (4, 3)]), build_states([(3, 1)])]);
        ranking.add_shard([build_states([(3, 10)]), build_states([(1, 10), (2, 15), (5, 3)])]);
        let (_, changes) = ranking.finish();
        let actual = Vec::from_iter(changes.iter().map(|it| (it.id.0, it.change, it.gold_change)));
        let expected = [
            (3, ChangeKind::Modified, -9),
            (2, ChangeKind::Modified, 5),
            (4, ChangeKind::Destroyed, -3),
            (5, ChangeKind::Created, 3),
        ];
        assert_eq!(actual, expected);
    }
}
