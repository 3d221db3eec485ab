//! The `update` frames that tell players what is near them.
//!
//! Each frame is a whole view, not a change. So a client needs no repair after a lost frame, a
//! migration or a rollback: the next frame replaces what it shows.

use std::collections::{BTreeMap, HashMap};

use foldhash::fast::FixedState;
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use super::Replica;
use crate::api::{Game, MAX_VIEW_RADIUS, Zone};
use crate::ids::{Generation, ObjectId, Tick};
use crate::protocol::session::EventKind;
use crate::topology::{Position, ZONE_SIZE};

#[derive(Serialize)]
#[serde(tag = "type", rename = "update")]
struct Update<'a> {
    generation: Generation,
    tick: Tick,
    /// The player first, and then the others by distance.
    objects: Vec<&'a RawValue>,
}

#[derive(Serialize)]
struct VisibleObject<'a> {
    id: ObjectId,
    kind: &'a str,
    #[serde(flatten)]
    position: Position,
    /// By the name of the type, and then by key.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    components: BTreeMap<&'static str, BTreeMap<u64, Box<RawValue>>>,
}

impl Zone<'_> {
    /// Refreshes the replicas that [`crate::api::Context::find_nearby`] reads here and in adjacent
    /// zones, and sends each player that has a position an `update` frame. The frame has the
    /// nearest `max_object_count` objects within `radius`, which is at most [`MAX_VIEW_RADIUS`].
    ///
    /// Call it from a system at the same rate in every zone, or use [`Game::enable_views`].
    pub fn refresh_views(&mut self, radius: f32, max_object_count: usize) {
        let radius = radius.clamp(0.0, MAX_VIEW_RADIUS);
        self.refresh_replicas(radius);
        let (replicas, executor) = (&self.shard.replicas, &mut *self.executor);
        if replicas.round_count == 1 {
            // No neighbor's set may have arrived yet, and a frame without them would be a gap.
            return;
        }
        // In an even crowd, this radius holds three times as many objects as a frame does.
        let object_count = self.shard.table.indexes.positions.len();
        let crowd_radius = ZONE_SIZE * (max_object_count as f32 / object_count as f32).sqrt();
        let mut encoded = HashMap::<ObjectId, Box<RawValue>, FixedState>::default();
        let mut nearest = Vec::new();
        for (player, connection) in &self.shard.table.indexes.connections {
            let Some(own) = replicas.get_replica(*player) else { continue };
            if !self.shard.covers_object(executor.map, *player, own.position) {
                // An outdated split has sent it here, and its frame could have a gap.
                continue;
            }
            for search_radius in [radius.min(crowd_radius), radius] {
                nearest.clear();
                nearest.extend(replicas.find_nearby(executor.map, own.position, search_radius));
                if nearest.len() >= max_object_count || search_radius == radius {
                    break;
                }
            }
            // The bits of a distance, which is not negative, sort as the distance does.
            let get_rank = |(distance, replica): &(f32, &Replica)| {
                (replica.id != *player, distance.to_bits(), replica.id)
            };
            if nearest.len() > max_object_count {
                nearest.select_nth_unstable_by_key(max_object_count, get_rank);
                nearest.truncate(max_object_count);
            }
            nearest.sort_unstable_by_key(get_rank);
            for (_, replica) in &nearest {
                encoded.entry(replica.id).or_insert_with(|| encode_replica(self.game, replica));
            }
            let objects = nearest.iter().map(|(_, replica)| &*encoded[&replica.id]).collect();
            let update = Update { generation: executor.generation, tick: executor.tick, objects };
            let json = serde_json::to_vec(&update).expect("an update is plain data").into();
            let kind = EventKind::Update { actor: *player, json };
            let event = connection.build_event(executor, self.shard.id, kind);
            executor.events.extend(event);
        }
    }
}

/// Leaves out a component that this build cannot read.
fn encode_replica(game: &Game, replica: &Replica) -> Box<RawValue> {
    let mut components = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (key, value) in replica.list_components() {
        if let (Some(entry), Ok(json)) = (game.types.get(&value.tag), game.convert_to_json(value)) {
            let json = serde_json::from_slice(&json).expect("serde_json wrote it");
            components
                .entry(crate::api::shorten_type_name(entry.name))
                .or_default()
                .insert(key, json);
        }
    }
    let (id, position, kind) = (replica.id, replica.position, replica.get_meta().kind);
    to_raw_value(&VisibleObject { id, kind, position, components }).expect("it is plain data")
}
