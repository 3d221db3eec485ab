//! The `update` frames that tell players what is near them.
//!
//! Each frame is a whole view, not a change. So a client needs no repair after a lost frame, a
//! migration or a rollback: the next frame replaces what it shows.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use bytes::Bytes;
use foldhash::fast::FixedState;
use serde::Serialize;
use serde_json::value::RawValue;

use super::{Circle, Shard};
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
        let (shard, executor) = (&*self.shard, &mut *self.executor);
        if !shard.replicas.is_complete || shard.table.indexes.connections.is_empty() {
            return;
        }
        let (map, generation, tick) = (executor.map, executor.generation, executor.tick);
        let mut search = Search {
            shard,
            map,
            radius,
            first_radius: radius,
            found: Vec::new(),
            ranked: Vec::new(),
        };
        let header =
            format!(r#"{{"type":"update","generation":{generation},"tick":{tick},"objects":["#);
        let mut encoder = FrameEncoder::new(self.game, shard, header);
        for (player, connection) in &self.shard.table.indexes.connections {
            let Some(own) = shard.table.indexes.positions.get_position(*player) else { continue };
            // An outdated split can send a player to a shard whose frames would have a gap.
            if self.shard.covers_object(map, *player, own) {
                let others = search.find_nearest(*player, own, max_object_count.saturating_sub(1));
                let objects = [(*player, own)].into_iter().chain(others).take(max_object_count);
                let kind =
                    EventKind::Update { actor: *player, json: encoder.encode_frame(objects) };
                let event = connection.build_event(executor, self.shard.id, kind);
                executor.events.extend(event);
            }
        }
    }
}

/// Finds the nearest objects of one player after another.
struct Search<'a> {
    shard: &'a Shard,
    map: WorldMap,
    radius: f32,
    /// In a crowd, searching all of `radius` for each player would take quadratic time.
    first_radius: f32,
    found: Vec<(ObjectId, Position)>,
    /// The bits of a squared distance, which sorts as they do, above an index in `found`.
    ranked: Vec<u64>,
}

impl Search<'_> {
    /// Lists up to `count` objects other than `player` around `center`, nearest first.
    fn find_nearest(
        &mut self,
        player: ObjectId,
        center: Position,
        count: usize,
    ) -> impl Iterator<Item = (ObjectId, Position)> {
        let mut radius = self.first_radius;
        loop {
            let circle = Circle::new(self.map, center, radius);
            self.found.clear();
            self.found.extend(self.shard.find_nearby(circle).filter(|(id, _)| *id != player));
            self.ranked.clear();
            self.ranked.extend(self.found.iter().zip(0..).map(|((_, position), index)| {
                u64::from(circle.measure_squared_distance(*position).to_bits()) << u32::BITS | index
            }));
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
        let needed =
            farthest.map_or(radius, |rank| f32::from_bits((rank >> u32::BITS) as u32).sqrt());
        self.first_radius = (needed * SEARCH_RADIUS_RATIO).max(MIN_SEARCH_RADIUS).min(self.radius);
        self.ranked.iter().map(|rank| self.found[*rank as u32 as usize])
    }
}

/// Encodes each object once, and copies that text into every frame that shows it.
struct FrameEncoder<'a> {
    game: &'a Game,
    shard: &'a Shard,
    /// A frame up to its first object.
    header: String,
    /// The JSON of objects, each followed by a comma.
    text: Vec<u8>,
    /// The range of each object in `text`.
    ranges: HashMap<ObjectId, Range<usize>, FixedState>,
    frame: Vec<u8>,
}

impl<'a> FrameEncoder<'a> {
    fn new(game: &'a Game, shard: &'a Shard, header: String) -> Self {
        Self {
            game,
            shard,
            header,
            text: Vec::new(),
            ranges: HashMap::default(),
            frame: Vec::new(),
        }
    }

    fn encode_frame(&mut self, objects: impl Iterator<Item = (ObjectId, Position)>) -> Bytes {
        self.frame.clear();
        self.frame.extend_from_slice(self.header.as_bytes());
        for (id, position) in objects {
            let range = self.ranges.entry(id).or_insert_with(|| {
                let start = self.text.len();
                encode_object(self.game, self.shard, id, position, &mut self.text);
                self.text.push(b',');
                start..self.text.len()
            });
            self.frame.extend_from_slice(&self.text[range.clone()]);
        }
        self.frame.pop_if(|byte| *byte == b',');
        self.frame.extend_from_slice(b"]}");
        Bytes::copy_from_slice(&self.frame)
    }
}

/// Leaves out a component that this build cannot read.
fn encode_object(game: &Game, shard: &Shard, id: ObjectId, position: Position, text: &mut Vec<u8>) {
    let visible = shard.get_visible(id).expect("a search has found the object");
    let mut components = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (key, value) in visible.list_components(game) {
        if let (Some(entry), Ok(json)) = (game.types.get(&value.tag), game.convert_to_json(value)) {
            let json = serde_json::from_slice(&json).expect("serde_json wrote it");
            components
                .entry(crate::api::shorten_type_name(entry.name))
                .or_default()
                .insert(key, json);
        }
    }
    let kind = visible.get_kind();
    serde_json::to_writer(text, &VisibleObject { id, kind, position, components })
        .expect("it is plain data");
}
