//! The `update` frames that tell players what is near them.
//!
//! Each frame is a whole view, not a change. So a client needs no repair after a lost frame, a
//! migration or a rollback: the next frame replaces what it shows.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Serialize;
use serde_json::value::RawValue;

use super::{Replica, Replicas};
use crate::api::{Game, MAX_VIEW_RADIUS, Zone};
use crate::ids::ObjectId;
use crate::protocol::session::EventKind;
use crate::topology::{Position, WorldMap};

/// A search starts at this multiple of the radius that filled the previous frame. In an even crowd
/// that is nearly always enough, and finds under twice as many objects as a frame has.
const SEARCH_RADIUS_RATIO: f32 = 1.3;
const MIN_SEARCH_RADIUS: f32 = 1.0;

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
        // In the first round no neighbor's set may have arrived, and a frame would have a gap.
        if replicas.round_count == 1 || self.shard.table.indexes.connections.is_empty() {
            return;
        }
        let (map, generation, tick) = (executor.map, executor.generation, executor.tick);
        let mut search = Search { replicas, map, radius, first_radius: radius, ranked: Vec::new() };
        let header =
            format!(r#"{{"type":"update","generation":{generation},"tick":{tick},"objects":["#);
        let mut encoder = FrameEncoder::new(self.game, replicas, header);
        for (player, connection) in &self.shard.table.indexes.connections {
            let Some(own) = replicas.find_index(*player) else { continue };
            // An outdated split can send a player to a shard whose frames would have a gap.
            if self.shard.covers_object(map, *player, replicas.get_by_index(own).position) {
                let others = search.find_nearest(own, max_object_count.saturating_sub(1));
                let indices = [own].into_iter().chain(others).take(max_object_count);
                let kind =
                    EventKind::Update { actor: *player, json: encoder.encode_frame(indices) };
                let event = connection.build_event(executor, self.shard.id, kind);
                executor.events.extend(event);
            }
        }
    }
}

/// Finds the nearest replicas of one player after another.
struct Search<'a> {
    replicas: &'a Replicas,
    map: WorldMap,
    radius: f32,
    /// In a crowd, searching all of `radius` for each player would take quadratic time.
    first_radius: f32,
    /// The bits of a distance, which is not negative and so sorts as they do, above an index.
    ranked: Vec<u64>,
}

impl Search<'_> {
    /// Lists the indices of up to `count` other replicas around the one at `own`, nearest first.
    fn find_nearest(&mut self, own: usize, count: usize) -> impl Iterator<Item = usize> {
        let (center, mut radius) = (self.replicas.get_by_index(own).position, self.first_radius);
        loop {
            self.ranked.clear();
            let nearby = self.replicas.find_nearby(self.map, center, radius);
            nearby.filter(|(_, index)| *index != own).for_each(|(distance, index)| {
                self.ranked.push(u64::from(distance.to_bits()) << u32::BITS | index as u64);
            });
            if self.ranked.len() >= count || radius >= self.radius {
                break;
            }
            radius = self.radius.min(radius * 2.0);
        }
        if self.ranked.len() > count {
            self.ranked.select_nth_unstable(count);
            self.ranked.truncate(count);
        }
        self.ranked.sort_unstable();
        let farthest = self.ranked.last().filter(|_| self.ranked.len() == count);
        let needed = farthest.map_or(radius, |rank| f32::from_bits((rank >> u32::BITS) as u32));
        self.first_radius = (needed * SEARCH_RADIUS_RATIO).max(MIN_SEARCH_RADIUS).min(self.radius);
        self.ranked.iter().map(|rank| *rank as u32 as usize)
    }
}

/// Encodes each replica once, and copies that text into every frame that shows it.
struct FrameEncoder<'a> {
    game: &'a Game,
    replicas: &'a Replicas,
    /// A frame up to its first object.
    header: String,
    /// The JSON of replicas, each followed by a comma.
    text: Vec<u8>,
    /// The range of each replica in `text`, which is empty until a frame needs it.
    ranges: Vec<Range<usize>>,
    frame: Vec<u8>,
}

impl<'a> FrameEncoder<'a> {
    fn new(game: &'a Game, replicas: &'a Replicas, header: String) -> Self {
        let ranges = vec![0..0; replicas.get_count()];
        Self { game, replicas, header, text: Vec::new(), ranges, frame: Vec::new() }
    }

    fn encode_frame(&mut self, indices: impl Iterator<Item = usize>) -> Bytes {
        self.frame.clear();
        self.frame.extend_from_slice(self.header.as_bytes());
        for index in indices {
            if self.ranges[index].is_empty() {
                let start = self.text.len();
                encode_replica(self.game, self.replicas.get_by_index(index), &mut self.text);
                self.text.push(b',');
                self.ranges[index] = start..self.text.len();
            }
            self.frame.extend_from_slice(&self.text[self.ranges[index].clone()]);
        }
        self.frame.pop_if(|byte| *byte == b',');
        self.frame.extend_from_slice(b"]}");
        Bytes::copy_from_slice(&self.frame)
    }
}

/// Leaves out a component that this build cannot read.
fn encode_replica(game: &Game, replica: &Replica, text: &mut Vec<u8>) {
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
    serde_json::to_writer(text, &VisibleObject { id, kind, position, components })
        .expect("it is plain data");
}
