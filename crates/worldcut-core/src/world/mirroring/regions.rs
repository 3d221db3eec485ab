//! The parts of the map that each neighbor of a shard can see.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::topology::{Area, Position, WorldMap, ZONE_SIZE};

use crate::api::BORDER_HYSTERESIS;
use crate::world::Shard;
use crate::world::grid::measure_separation;
use crate::world::spaces::Cell;

/// A rectangle on a map that wraps.
#[derive(PartialEq)]
pub(super) struct Region {
    center: Position,
    half_size: Position,
    map_size: Position,
}

impl Region {
    fn new(map_size: Position, area: Area, margin: f32) -> Self {
        let center = area.get_center();
        let half_size =
            Position { x: area.max.x - center.x + margin, y: area.max.y - center.y + margin };
        Self { center, half_size, map_size }
    }

    #[inline]
    fn contains(&self, Position { x, y }: Position) -> bool {
        (measure_separation(x, self.center.x, self.map_size.x) <= self.half_size.x)
            & (measure_separation(y, self.center.y, self.map_size.y) <= self.half_size.y)
    }
}

#[inline]
pub(super) fn is_in_regions(regions: &[Region], position: Position) -> bool {
    regions.iter().any(|region| region.contains(position))
}

impl Shard {
    /// Returns the regions that each adjacent shard's objects can see, if they see as far as
    /// `radius`.
    pub(super) fn list_neighbors(
        &self,
        map: WorldMap,
        radius: f32,
    ) -> BTreeMap<ShardId, Vec<Region>> {
        let own_zones = self.list_own_splits().map(|split| split.zone).chain([self.id]);
        let zones = own_zones.flat_map(|zone| list_surrounding_zones(map, zone));
        let mut neighbors = BTreeMap::<_, Vec<_>>::new();
        for zone in BTreeSet::from_iter(zones) {
            let split = self.table.indexes.splits.get(&zone);
            let cells = split.into_iter().flat_map(|split| split.list_cells(map));
            // A zone's own shard sees all of it even if it is split, for the objects without a
            // position.
            let areas = cells.filter(|(shard, _)| *shard != zone);
            let areas = areas.chain([(zone, map.get_zone_area(zone))]);
            for (shard, area) in areas.filter(|(shard, _)| *shard != self.id) {
                let region = Region::new(map.get_size(), area, BORDER_HYSTERESIS + radius);
                neighbors.entry(shard).or_default().push(region);
            }
        }
        neighbors
    }
}

/// Like [`Shard::list_neighbors`], for the `cell` that `holder` has of a continent.
pub(super) fn list_cell_neighbors(cell: &Cell, holder: ShardId) -> BTreeMap<ShardId, Vec<Region>> {
    let dimensions = cell.row.continent.dimensions;
    let margin = BORDER_HYSTERESIS + dimensions.view_radius;
    let mut areas = BTreeMap::from_iter(cell.row.layout.list_covered_areas());
    let own = areas.remove(&holder).expect("a cell object is in the shard of its cell");
    // The holder's own members can be outside its area too.
    let max_gap = margin + BORDER_HYSTERESIS;
    areas.retain(|_, Area { min, max }| {
        let gaps = [min.x - own.max.x, own.min.x - max.x, min.y - own.max.y, own.min.y - max.y];
        gaps.into_iter().all(|gap| gap <= max_gap)
    });
    let build_regions = |area| vec![Region::new(dimensions.get_wrap_size(), area, margin)];
    areas.into_iter().map(|(shard, area)| (shard, build_regions(area))).collect()
}

/// Lists `zone` and those that share an edge or a corner with it. On a small map they repeat.
fn list_surrounding_zones(map: WorldMap, zone: ShardId) -> impl Iterator<Item = ShardId> {
    let (center, steps) = (map.get_zone_center(zone), [-ZONE_SIZE, 0.0, ZONE_SIZE]);
    let points = steps.map(|x| steps.map(|y| Position { x: center.x + x, y: center.y + y }));
    points.into_iter().flatten().map(move |point| map.find_shard(point))
}
