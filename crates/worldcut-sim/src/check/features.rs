//! Checks the rows of spaces, keyed objects and resources in a snapshot, and the pushed events. See [`crate::game::Feature`].

use std::collections::{BTreeMap, BTreeSet};

use worldcut_core::api::{CELL_KIND, Stored};
use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::ids::{Epoch, ObjectId, UniqueId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::rows::{Body, Envelope, Meta, RowKey, tag};

use super::recount::decode_value;
use super::{Check, Checker, Location, Snapshot, Violation, ensure};
use crate::game::{CAVE_KIND, Contradiction, PendingAlarm};

const CONTRADICTION_TAG: u32 = tag::FIRST_COMPONENT + Contradiction::TAG;
const PENDING_ALARM_TAG: u32 = tag::FIRST_COMPONENT + PendingAlarm::TAG;

/// How much of each feature a snapshot holds.
#[derive(Clone, Debug, Default)]
pub struct FeatureCounts {
    pub member_count: usize,
    pub keyed_object_count: usize,
    pub alarm_count: usize,
    pub job_count: usize,
    /// The number of different values of the resource that handlers have read.
    pub edition_count: usize,
    /// The number of cells of the continent that has the most.
    pub max_cell_count: usize,
    /// The epoch and the JSON of each event in the outboxes.
    pub events: BTreeMap<UniqueId, (Epoch, String)>,
}

#[derive(Default)]
struct Rows<'a> {
    /// Each member, and its space.
    memberships: BTreeMap<ObjectId, ObjectId>,
    /// Each member, and the space or cell that records it.
    records: BTreeSet<(ObjectId, ObjectId)>,
    /// The members that a cell has recorded, and that cell.
    recording_cells: BTreeMap<ObjectId, ObjectId>,
    /// The cell objects of each continent.
    cells: BTreeMap<ObjectId, Vec<ObjectId>>,
    positioned_objects: BTreeSet<ObjectId>,
    /// The objects that have each key, and the entries in their home shards.
    keys: BTreeMap<&'a [u8], BTreeSet<ObjectId>>,
    home_entries: BTreeSet<ObjectId>,
    editions: BTreeMap<Epoch, BTreeSet<&'a str>>,
    cave_count: u64,
    counts: FeatureCounts,
}

/// `snapshot` must already have the locations of all objects.
pub(super) fn check_features<'a>(
    images: impl Iterator<Item = &'a ShardImage>,
    snapshot: &mut Snapshot,
) -> Result<(), Violation> {
    let mut rows = Rows::default();
    for (shard, image) in images.enumerate() {
        for ((object, key), value) in &image.rows {
            rows.add_row(*object, *key, value)?;
            let is_entry = *key == RowKey::OBJECT_KEY && object.get_home().to_index() == shard;
            rows.home_entries.extend(is_entry.then_some(object));
        }
        for message in &image.tail.in_flight {
            if let Envelope { to, body: Body::Migration { rows: moved }, .. } =
                decode_value(message)?
            {
                moved.into_iter().try_for_each(|(key, value)| rows.add_row(to, key, value.0))?;
            }
        }
    }
    for (member, space) in &rows.memberships {
        let recording_cell = rows.recording_cells.get(member);
        let is_recorded = rows.records.contains(&(*member, *recording_cell.unwrap_or(space)))
            && recording_cell.is_none_or(|cell| rows.records.contains(&(*cell, *space)));
        ensure!(is_recorded, ConsistentCut, "space {space} has not recorded its member {member}");
        ensure!(
            !rows.positioned_objects.contains(member),
            ConsistentCut,
            "{member} is on two maps"
        );
        let holders = rows.cells.get(space).map_or(std::slice::from_ref(space), Vec::as_slice);
        let may_hold = |holder| match [member, holder].map(|id| snapshot.objects[id]) {
            [Location::Shard(first), Location::Shard(second)] => first == second,
            _ => true,
        };
        ensure!(
            holders.iter().any(may_hold),
            ConsistentCut,
            "{member} is in no shard of its space"
        );
    }
    for objects in rows.keys.values() {
        ensure!(objects.len() == 1, ObjectCount, "the objects {objects:?} have one key");
        ensure!(
            objects.is_subset(&rows.home_entries),
            ObjectCount,
            "no shard finds the key of {objects:?}"
        );
    }
    for (epoch, editions) in &rows.editions {
        ensure!(
            editions.len() == 1,
            ConsistentCut,
            "epoch {epoch} has read the editions {editions:?}"
        );
    }
    snapshot.unfinished_count += rows.cave_count + rows.counts.alarm_count as u64;
    snapshot.features = FeatureCounts {
        member_count: rows.memberships.len(),
        keyed_object_count: rows.keys.len(),
        edition_count: BTreeSet::from_iter(rows.editions.values()).len(),
        max_cell_count: rows.cells.values().map(Vec::len).max().unwrap_or(0),
        ..rows.counts
    };
    Ok(())
}

impl Checker {
    /// A consumer may get an event only once a complete snapshot holds it.
    pub fn check_pushed_event(
        &mut self,
        id: UniqueId,
        epoch: Epoch,
        json: &str,
    ) -> Result<(), Violation> {
        let saved =
            self.catalog.list_all_snapshots(epoch).find_map(|it| it.features.events.get(&id));
        ensure!(
            saved.is_some_and(
                |(saved_epoch, saved_json)| (*saved_epoch, &**saved_json) == (epoch, json)
            ),
            DurableResult,
            "event {id} of epoch {epoch} was pushed as {json}, but the snapshots have {saved:?}"
        );
        self.pushed_events.insert(id);
        Ok(())
    }

    /// The outboxes are empty, so the consumer must have every event of the current history and its base.
    pub(super) fn check_event_delivery(&self, placement: &Placement) -> Result<(), Violation> {
        let history = placement.lineage.get_current();
        let base = self.catalog.get_snapshot(history.base.epoch);
        for snapshot in base.into_iter().chain(self.catalog.list_snapshots(history.first_epoch)) {
            let mut ids = snapshot.features.events.keys();
            let missing = ids.find(|id| !self.pushed_events.contains(id));
            ensure!(
                missing.is_none(),
                DurableResult,
                "event {missing:?} of snapshot {} was never pushed",
                snapshot.epoch
            );
        }
        Ok(())
    }
}

impl<'a> Rows<'a> {
    fn add_row(&mut self, object: ObjectId, key: RowKey, value: &'a [u8]) -> Result<(), Violation> {
        match key.tag {
            tag::META => {
                let kind = decode_value::<Meta>(value)?.kind;
                self.cave_count += u64::from([CAVE_KIND, CELL_KIND].contains(&kind));
            }
            tag::POSITION if key == RowKey::POSITION => _ = self.positioned_objects.insert(object),
            tag::SPACE if key == RowKey::MEMBERSHIP => {
                self.memberships.insert(object, decode_first_id(value)?);
            }
            tag::CONTINENT if key == RowKey::CELL => {
                self.cells.entry(decode_first_id(value)?).or_default().push(object);
            }
            tag::CONTINENT if key == RowKey::RECORDING_CELL => {
                self.recording_cells.insert(object, decode_value(value)?);
            }
            tag::SPACE_MEMBER => _ = self.records.insert((ObjectId(key.key), object)),
            tag::OBJECT_KEY => _ = self.keys.entry(value).or_default().insert(object),
            tag::JOB => self.counts.job_count += 1,
            tag::EVENT => {
                let (id, epoch, _, name, json): (UniqueId, Epoch, ObjectId, &str, &str) =
                    decode_value(value)?;
                self.counts.events.insert(id, (epoch, json.into()));
                if name == "u64" {
                    self.editions.entry(epoch).or_default().insert(json);
                }
            }
            PENDING_ALARM_TAG => self.counts.alarm_count += 1,
            CONTRADICTION_TAG => {
                let (_version, Contradiction(claim)): (u16, _) = decode_value(value)?;
                return Err(
                    Check::ConsistentCut.fail(format!("object {object} disproves that {claim}"))
                );
            }
            _ => {}
        }
        Ok(())
    }
}

fn decode_first_id(mut row: &[u8]) -> Result<ObjectId, Violation> {
    worldcut_protocol::codec::decode_next(&mut row).map_err(|it| Check::ReplicaContents.fail(it))
}
