//! Checks the rows of spaces, keyed objects and resources in a snapshot. See [`crate::game::Feature`].

use std::collections::{BTreeMap, BTreeSet};

use worldcut_core::api::Stored;
use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::ids::{Epoch, ObjectId, UniqueId};
use worldcut_protocol::rows::{Body, Envelope, Meta, RowKey, tag};

use super::recount::decode_value;
use super::{Check, Location, Snapshot, Violation, ensure};
use crate::game::{CAVE_KIND, Contradiction, PendingAlarm};

const CONTRADICTION_TAG: u32 = tag::FIRST_COMPONENT + Contradiction::TAG;
const PENDING_ALARM_TAG: u32 = tag::FIRST_COMPONENT + PendingAlarm::TAG;

/// How much of each feature a snapshot holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeatureCounts {
    pub member_count: usize,
    pub keyed_object_count: usize,
    pub alarm_count: usize,
    pub job_count: usize,
    /// The number of different values of the resource that handlers have read.
    pub edition_count: usize,
}

#[derive(Default)]
struct Rows<'a> {
    /// Each member, and its space.
    memberships: BTreeMap<ObjectId, ObjectId>,
    /// The same pairs, as the spaces record them.
    records: BTreeSet<(ObjectId, ObjectId)>,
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
        let is_recorded = rows.records.contains(&(*member, *space));
        ensure!(is_recorded, ConsistentCut, "space {space} has not recorded its member {member}");
        ensure!(
            !rows.positioned_objects.contains(member),
            ConsistentCut,
            "{member} is on two maps"
        );
        if let [Location::Shard(first), Location::Shard(second)] =
            [member, space].map(|id| snapshot.objects[id])
        {
            ensure!(first == second, ConsistentCut, "{member} is not in the shard of its space");
        }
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
        ..rows.counts
    };
    Ok(())
}

impl<'a> Rows<'a> {
    fn add_row(
        &mut self,
        object: ObjectId,
        key: RowKey,
        mut value: &'a [u8],
    ) -> Result<(), Violation> {
        match key.tag {
            tag::META => {
                self.cave_count += u64::from(decode_value::<Meta>(value)?.kind == CAVE_KIND)
            }
            tag::POSITION if key == RowKey::POSITION => _ = self.positioned_objects.insert(object),
            tag::SPACE if key == RowKey::MEMBERSHIP => {
                let space = worldcut_protocol::codec::decode_next(&mut value);
                self.memberships
                    .insert(object, space.map_err(|it| Check::ReplicaContents.fail(it))?);
            }
            tag::SPACE_MEMBER => _ = self.records.insert((ObjectId(key.key), object)),
            tag::OBJECT_KEY => _ = self.keys.entry(value).or_default().insert(object),
            tag::JOB => self.counts.job_count += 1,
            tag::EVENT => {
                let (_, epoch, _, name, json): (UniqueId, Epoch, ObjectId, &str, &str) =
                    decode_value(value)?;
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
