//! Split zones, as `status` reports them.

use serde::Serialize;
use utoipa::ToSchema;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::split::ZoneLoad;

/// A zone that is divided among several shards.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SplitReport {
    /// The zone's index, which is also that of its own shard.
    pub zone: u16,
    /// An operator split the zone, so the balancer does not merge it.
    pub pinned: bool,
    /// Objects are still on their way to these cells.
    pub migrating: bool,
    /// The rectangles into which it is divided.
    pub cells: Vec<CellReport>,
}

/// One rectangle of a split zone.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct CellReport {
    /// The shard that holds the cell's objects.
    pub shard: u16,
    /// The server of that shard.
    pub server: String,
    /// The lowest and the highest coordinate.
    pub x: [f32; 2],
    /// The cell's lower and upper bound on the y axis.
    pub y: [f32; 2],
    /// The objects that have a position. It is absent for a moment after each change.
    pub object_count: Option<u32>,
}

impl SplitReport {
    /// Lists the zones that are split according to `status`.
    pub fn list_from_status(status: &ClusterStatus) -> Vec<Self> {
        let Some(placement) = &status.placement else { return Vec::new() };
        status.split_zones.iter().map(|zone| Self::new(zone, placement)).collect()
    }

    fn new(zone: &ZoneLoad, placement: &Placement) -> Self {
        let split = &zone.split;
        let cells = split.layout.list_cells(placement.topology.map.get_zone_area(split.zone));
        let cells = cells.into_iter().map(|(shard, area)| CellReport {
            shard: shard.0,
            server: placement.shards[shard.to_index()].server.to_string(),
            x: [area.min.x, area.max.x],
            y: [area.min.y, area.max.y],
            object_count: zone.find_cell(shard).map(|cell| cell.object_count),
        });
        Self {
            zone: split.zone.0,
            pinned: split.is_pinned,
            migrating: split.previous.is_some(),
            cells: cells.collect(),
        }
    }
}
