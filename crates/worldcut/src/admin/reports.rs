//! The JSON forms of the managers' records, shared by the command line and the HTTP API.

use serde::Serialize;
use utoipa::ToSchema;
use worldcut_protocol::protocol::admin::SnapshotInfo;

/// A complete snapshot.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SnapshotReport {
    /// The snapshot's epoch.
    pub id: u64,
    /// The generation in which it was cut.
    pub generation: u32,
    /// The name under which it is retained, if it has one.
    pub name: Option<String>,
    /// Whether it is kept after a newer snapshot completes.
    pub retained: bool,
    /// When it completed, by the leader's clock.
    pub unix_time_ms: u64,
    /// The world's tick at the cut.
    pub tick: u64,
    /// From the cut until every part was durable.
    pub duration_ms: f32,
    /// The size of the changes since the previous snapshot, on one replica.
    pub byte_count: u64,
    /// The number of messages that were in flight at the cut.
    pub in_flight_count: u64,
    /// The number of objects in the world.
    pub object_count: u64,
    /// The gold in all objects and in-flight messages.
    pub gold_supply: u64,
    /// The server whose part took longest.
    pub slowest_server: Option<String>,
}

impl From<SnapshotInfo> for SnapshotReport {
    fn from(info: SnapshotInfo) -> Self {
        Self {
            id: info.id,
            generation: info.generation,
            name: info.name,
            retained: info.is_retained,
            unix_time_ms: info.unix_time_ms,
            tick: info.tick,
            duration_ms: info.duration_ms,
            byte_count: info.byte_count,
            in_flight_count: info.in_flight_count,
            object_count: info.object_count,
            gold_supply: info.gold_supply,
            slowest_server: info.slowest_server.map(|server| server.to_string()),
        }
    }
}
