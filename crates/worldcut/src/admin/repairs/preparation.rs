//! Turns a plan's entries into the engine's repairs, with the data that they take from snapshots.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use worldcut_core::api::{
    MAX_MESSAGE_BYTES, PlannedChange, PlannedRepair, Recreation, Repair, RepairOutcome,
};
use worldcut_core::compatibility::TypeRecord;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, Epoch, ItemId, ObjectId};

use super::PlanEntry;
use super::resets::find_resets;
use crate::admin::{AdminClient, ObjectRecord, Record, SnapshotReader};

pub(super) const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// Leaves room in a message for the operator and the ticket.
pub(super) const MAX_REPAIR_BYTES: usize = MAX_MESSAGE_BYTES - 1024;

/// A repair to send, or the outcome that a snapshot has already decided.
pub(super) type Preparation = Result<PlannedRepair, RepairOutcome>;

/// An object in an older snapshot, whose values a repair copies.
pub(crate) struct SourceObject {
    snapshot: Epoch,
    record: ObjectRecord,
    stored_types: TypeRecord,
    current_types: TypeRecord,
}

impl SourceObject {
    /// `current` must be a new snapshot, which has the types of the running build.
    pub(crate) async fn read(
        source: &SnapshotReader,
        current: &SnapshotReader,
        object: ObjectId,
    ) -> Result<Self> {
        let snapshot = source.get_snapshot().id;
        let record = source.require_object(object).await?;
        let stored_types = source.read_type_record(record.shard).await?;
        let current_types = current.read_type_record(object.get_home()).await?;
        Ok(Self { snapshot, record, stored_types, current_types })
    }

    /// Returns the repair that sets component `tag` to its rows in this object.
    pub(crate) fn build_component_repair(&self, tag: u32) -> Result<Repair> {
        let rows = self.record.payload.iter().flatten().filter(|row| row.tag == tag).map(|row| {
            let bytes = row.decode_bytes();
            self.check_layout("component", tag, &bytes)?;
            Ok((row.key.parse()?, bytes))
        });
        Ok(Repair::SetComponent { tag, rows: rows.collect::<Result<_>>()? })
    }

    fn get_item_data(&self, item: ItemId) -> Result<(u32, Vec<u8>)> {
        let (tag, row) = self.record.item_data.get(&item).with_context(|| {
            format!("object {} has no item {item} in snapshot {}", self.record.id, self.snapshot)
        })?;
        self.check_layout("item type", *tag, row)?;
        Ok((*tag, row.clone()))
    }

    /// Fails if the running build could misread `row`.
    fn check_layout(&self, subject: &str, tag: u32, row: &[u8]) -> Result<()> {
        if let Some(cause) = self.current_types.find_row_conflict(&self.stored_types, tag, row) {
            let id = self.snapshot;
            bail!("{subject} {tag} has changed since snapshot {id} without a new version: {cause}");
        }
        Ok(())
    }
}

impl SnapshotReader {
    pub(super) async fn require_object(&self, id: ObjectId) -> Result<ObjectRecord> {
        let snapshot = self.get_snapshot().id;
        self.find_object(id)
            .await?
            .with_context(|| format!("snapshot {snapshot} has no object {id}"))
    }

    /// Like [`Self::find_object`], but an id of no shard is a missing object too.
    pub(super) async fn find_any_object(&self, id: ObjectId) -> Result<Option<ObjectRecord>> {
        match id.get_home().to_index() < self.placement.shards.len() {
            true => self.find_object(id).await,
            false => Ok(None),
        }
    }

    /// Scans every object and message, and describes the holder of each of `items` that exists.
    pub(super) async fn locate_items(
        &self,
        items: &BTreeSet<ItemId>,
    ) -> Result<BTreeMap<ItemId, String>> {
        let mut holders = BTreeMap::new();
        let visit = |record| {
            let (holder, id, assets) = match record {
                Record::Object(object) => ("object", object.id, object.assets),
                Record::Message(message) => ("a message to object", message.to, message.assets),
                Record::Ledger(_) => return,
            };
            let found = assets.items.into_iter().filter(|item| items.contains(item));
            holders.extend(found.map(|item| (item, format!("{holder} {id}"))));
        };
        if !items.is_empty() {
            self.visit_records(visit).await?;
        }
        Ok(holders)
    }
}

/// An error fails only the entries that name the snapshot and are not yet applied.
pub(super) type SourceSnapshots = BTreeMap<Epoch, Result<SnapshotReader, String>>;

/// The snapshots that a list of entries needs.
struct Sources<'a> {
    current: &'a SnapshotReader,
    older: &'a SourceSnapshots,
}

impl AdminClient {
    /// Opens a snapshot that is cut after this call.
    pub(crate) async fn open_new_snapshot(&self) -> Result<SnapshotReader> {
        // The newest periodic snapshot may be a whole interval old.
        self.create_snapshot(false, false, None).await?;
        self.open_snapshot(None).await
    }

    /// Pins the snapshots that `entries` name, so that none expires while the result exists.
    pub(super) async fn open_sources(&self, entries: &[PlanEntry]) -> SourceSnapshots {
        let mut sources = BTreeMap::new();
        for id in BTreeSet::from_iter(entries.iter().filter_map(PlanEntry::get_source_snapshot)) {
            let reader = self.open_snapshot(Some(id)).await;
            sources.insert(id, reader.map_err(|error| format!("{error:#}")));
        }
        sources
    }

    /// Prepares each entry, which comes with its id, against the snapshot `current`. Also returns, by the
    /// index of a destruction, the recreations that must be sent with it. The caller must pass each
    /// recreation that it sends alone through [`check_item_is_absent`].
    pub(super) async fn prepare_repairs(
        &self,
        current: &SnapshotReader,
        older: &SourceSnapshots,
        entries: &[(u64, &PlanEntry)],
    ) -> Result<(Vec<Preparation>, HashMap<usize, Vec<usize>>)> {
        let sources = Sources { current, older };
        let preparations = Vec::from_iter(entries.iter().map(|(id, it)| sources.prepare(*id, it)));
        let mut preparations: Vec<_> =
            stream::iter(preparations).buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;

        // A plan that resets an item must not destroy it if it cannot bring it back.
        let mut resets = HashMap::new();
        for (index, reset) in
            find_resets(&Vec::from_iter(entries.iter().map(|it| it.1)), &preparations)
        {
            let (id, entry) = entries[index];
            match reset {
                Ok(recreations) => _ = resets.insert(index, recreations),
                Err(_) if sources.is_applied(id, entry.get_object()).await? => {
                    preparations[index] = Err(RepairOutcome::AlreadyApplied);
                }
                Err(cause) => preparations[index] = Err(RepairOutcome::Failed(cause)),
            }
        }
        Ok((preparations, resets))
    }
}

/// Fails if `entry` recreates an item that has one of the `holders`.
pub(super) fn check_item_is_absent(
    entry: &PlanEntry,
    holders: &BTreeMap<ItemId, String>,
) -> Result<()> {
    match entry.get_recreated_item().and_then(|item| holders.get_key_value(&item)) {
        Some((item, holder)) => bail!("item {item} still exists, in {holder}"),
        None => Ok(()),
    }
}

impl Sources<'_> {
    async fn is_applied(&self, id: u64, object: ObjectId) -> Result<bool> {
        let record = self.current.find_any_object(object).await?;
        Ok(record.is_some_and(|record| record.repairs.contains_key(&id)))
    }

    async fn prepare(&self, id: u64, entry: &PlanEntry) -> Result<Preparation> {
        let object = entry.get_object();
        // An applied repair needs no source, which may have expired, and its item does exist.
        if entry.get_source_snapshot().is_some() && self.is_applied(id, object).await? {
            return Ok(Err(RepairOutcome::AlreadyApplied));
        }
        if entry.get_recreated_item().is_some()
            && self.current.find_any_object(object).await?.is_none()
        {
            return Ok(Err(RepairOutcome::Failed(format!("object {object} does not exist"))));
        }
        let repair = self.build_change(entry).await.and_then(|change| {
            let repair = PlannedRepair { id, object, description: entry.to_string(), change };
            let byte_count = codec::encode(&repair).len();
            ensure!(
                byte_count <= MAX_REPAIR_BYTES,
                "the repair needs {byte_count} bytes, above the limit of {MAX_REPAIR_BYTES}"
            );
            Ok(repair)
        });
        Ok(repair.map_err(|error| RepairOutcome::Failed(format!("{error:#}"))))
    }

    async fn build_change(&self, entry: &PlanEntry) -> Result<PlannedChange> {
        Ok(PlannedChange::Repair(match entry.clone() {
            PlanEntry::Mint { amount, currency, .. } => {
                Repair::Mint { currency: Currency(currency), amount }
            }
            PlanEntry::Destroy(assets) | PlanEntry::Move(assets) => assets.into_repair(),
            PlanEntry::Component { object, tag, from_snapshot } => {
                self.read_source(object, from_snapshot).await?.build_component_repair(tag)?
            }
            PlanEntry::Recreate { object, item, from_snapshot } => {
                let source = self.read_source(object, from_snapshot).await?;
                let ((tag, row), scanned) =
                    (source.get_item_data(item)?, self.current.get_snapshot());
                return Ok(PlannedChange::Recreate(Recreation {
                    item,
                    tag,
                    row,
                    scanned_snapshot: scanned.id,
                    scanned_generation: scanned.generation,
                }));
            }
        }))
    }

    async fn read_source(&self, object: ObjectId, snapshot: Epoch) -> Result<SourceObject> {
        match &self.older[&snapshot] {
            Ok(source) => SourceObject::read(source, self.current, object).await,
            Err(cause) => bail!("cannot read snapshot {snapshot}: {cause}"),
        }
    }
}
