//! P2: a snapshot holds a zone's split consistently with the objects that it places.

use std::collections::BTreeMap;

use worldcut_core::api::BORDER_HYSTERESIS;
use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::ids::{ObjectId, ShardId};
use worldcut_protocol::rows::{RowKey, tag};
use worldcut_protocol::split::Split;
use worldcut_protocol::topology::{Position, WorldMap};

use super::recount::decode_value;
use super::{Snapshot, Violation, ensure};

/// Checks every object's zone and every copy of a split. Changes under way, and objects that are
/// outside their shards' cells, count as unfinished.
pub(super) fn check_splits<'a>(
    map: WorldMap,
    images: impl Iterator<Item = &'a ShardImage>,
    snapshot: &mut Snapshot,
) -> Result<(), Violation> {
    for (shard, image) in map.list_shards().zip(images) {
        let splits = read_splits(image)?;
        if shard == ShardId(0) {
            snapshot.splits.clone_from(&splits);
        }
        let is_announced = splits == snapshot.splits || snapshot.in_flight_count > 0;
        ensure!(is_announced, ConsistentCut, "shard {shard} has {splits:?}, unlike shard 0");
        snapshot.unfinished_count +=
            splits.values().filter(|split| split.previous.is_some()).count() as u64;
        for ((object, _), _) in image.rows.iter().filter(|((_, key), _)| *key == RowKey::META) {
            let zone = read_row(image, *object, RowKey::OFFLOADED_ZONE)?.unwrap_or(shard);
            let position: Option<Position> = read_row(image, *object, RowKey::POSITION)?;
            let is_in_zone =
                position.is_none_or(|at| map.is_near_zone(at, zone, BORDER_HYSTERESIS));
            ensure!(is_in_zone, ConsistentCut, "{object} is at {position:?}, outside zone {zone}");
            let is_placed = match (splits.get(&zone), position) {
                (Some(split), Some(position)) => split.covers_position(map, shard, position),
                _ => zone == shard,
            };
            snapshot.unfinished_count += u64::from(!is_placed);
            snapshot.offloaded_count += u64::from(zone != shard);
        }
    }
    Ok(())
}

fn read_splits(image: &ShardImage) -> Result<BTreeMap<ShardId, Split>, Violation> {
    let rows = image.rows.iter().filter(|((_, key), _)| key.tag == tag::SPLIT);
    rows.map(|(_, row)| decode_value(row).map(|split: Split| (split.zone, split))).collect()
}

fn read_row<T: serde::de::DeserializeOwned>(
    image: &ShardImage,
    object: ObjectId,
    key: RowKey,
) -> Result<Option<T>, Violation> {
    image.rows.get(&(object, key)).map(|row| decode_value(row)).transpose()
}
