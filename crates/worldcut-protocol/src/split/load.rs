//! What shards report of their cells, and the orders that follow from it.

use serde::{Deserialize, Serialize};

use super::{Layout, Line, Split, SplitOrder};
use crate::ids::ShardId;
use crate::topology::WorldMap;

/// One shard's measurement of its share of one zone.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    pub zone: ShardId,
    pub shard: ShardId,
    /// The version of the zone's split that the shard has.
    pub version: u64,
    /// Counts only objects with a position.
    pub object_count: u32,
    /// The line that would halve them.
    pub median: Option<Line>,
    /// The shard has migrated every object that is outside its cell, and expects no more.
    pub is_drained: bool,
}

/// A zone's split, and the measurements that were made under that version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ZoneLoad {
    pub split: Split,
    pub cells: Vec<CellLoad>,
}

impl ZoneLoad {
    /// Adds `cell`, unless it belongs to another zone or version.
    pub fn add_cell(&mut self, cell: CellLoad) {
        if (cell.zone, cell.version) == (self.split.zone, self.split.version) {
            self.cells.push(cell);
        }
    }

    pub fn find_cell(&self, shard: ShardId) -> Option<&CellLoad> {
        self.cells.iter().find(|cell| cell.shard == shard)
    }

    /// Returns whether a change can start: none is under way, and every cell has been measured.
    pub fn is_settled(&self, map: WorldMap) -> bool {
        let mut cells = self.split.list_cells(map);
        self.split.previous.is_none() && cells.all(|(shard, _)| self.find_cell(shard).is_some())
    }

    /// Returns the order that ends the change under way, once every object has moved.
    pub fn plan_settlement(&self, map: WorldMap) -> Option<SplitOrder> {
        let is_drained = |shard| self.find_cell(shard).is_some_and(|cell| cell.is_drained);
        let Split { previous, layout, is_pinned, .. } = &self.split;
        (previous.is_some() && self.split.list_cells(map).all(|(shard, _)| is_drained(shard)))
            .then(|| self.split.build_order(layout.clone(), *is_pinned))
    }

    /// Returns `layout` with half of the objects in `cell` given to `secondary`. If no line divides
    /// them, it is half of the area.
    pub fn divide_cell(
        &self,
        map: WorldMap,
        layout: &Layout,
        cell: &CellLoad,
        secondary: ShardId,
    ) -> Layout {
        let area = layout.find_area(map.get_zone_area(self.split.zone), cell.shard);
        let area = area.expect("a settled zone has measurements of its layout's cells only");
        layout.divide_cell(cell.shard, cell.median.unwrap_or(Line::from_area(area)), secondary)
    }
}
