//! The `update` frames that tell players what is near them.

use serde::Serialize;

use crate::api::Zone;
use crate::ids::{ObjectId, Tick};
use crate::protocol::session::EventKind;
use crate::topology::Position;

/// The most objects in one frame.
const MAX_NEARBY_COUNT: usize = 16;

#[derive(Serialize)]
#[serde(tag = "type", rename = "update")]
struct Update {
    tick: Tick,
    position: Option<Position>,
    nearby: Vec<(ObjectId, Position)>,
}

impl Zone<'_> {
    /// Sends each player in this zone an `update` with the zone's objects within `radius`.
    pub fn send_views(&mut self, radius: f32) {
        let indexes = &self.shard.table.indexes;
        for (player, connection) in &indexes.connections {
            let position = indexes.positions.get(player).copied();
            let nearby = indexes.positions.iter().filter(|(id, other)| {
                *id != player
                    && position.is_some_and(|p| (p.x - other.x).hypot(p.y - other.y) <= radius)
            });
            let nearby = nearby.map(|(id, other)| (*id, *other)).take(MAX_NEARBY_COUNT).collect();
            let update = Update { tick: self.executor.tick, position, nearby };
            let json = serde_json::to_vec(&update).expect("an update is plain data").into();
            let event =
                connection.build_event(self.executor, self.shard.id, EventKind::Update { json });
            self.executor.events.extend(event);
        }
    }
}
