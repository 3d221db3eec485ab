//! The JSON forms of the managers' records, shared by the command line and the HTTP API.

use serde::Serialize;
use utoipa::ToSchema;
use worldcut_core::protocol::admin::SnapshotInfo;

/// A complete snapshot.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SnapshotReport {
    /// The snapshot's epoch.
    pub id: u64,
    pub generation: u32,
    pub name: Option<String>,
    pub retained: bool,
    pub unix_time_ms: u64,
    pub tick: u64,
    /// From the cut until every part was durable.
    pub duration_ms: f32,
    /// The size of the changes since the previous snapshot, on one replica.
    pub byte_count: u64,
    pub in_flight_count: u64,
    pub object_count: u64,
    pub gold_supply: u64,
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
