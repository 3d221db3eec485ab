//! Zone splitting: dividing the area of a crowded zone among several shards.
//!
//! A split creates no shard. It cuts the zone into rectangular *cells*. The zone's own shard keeps
//! one, and each other is held by a *secondary*: the shard of another zone, on another server. The
//! objects there are *offloaded*, and get to it by ordinary migration.
//!
//! The [`Split`] is world state, so whatever saves or restores the objects does the same for it.
//! It says only where an object should be. The directory finds the object wherever it is, so an
//! outdated copy of a split costs an extra migration and never a wrong result.
//!
//! A change takes four steps:
//!
//! 1. The leader sends a [`SplitOrder`] to the zone's server, which sends the new split to every
//!    shard as a counted message.
//! 2. Until [`Split::start_tick`] no object moves, but the new cells already get replicas.
//! 3. Each shard migrates the objects that it should no longer hold, a few in each tick.
//! 4. When every shard reports that it has, a second order drops [`Split::previous`].

mod layout;
mod load;

use serde::{Deserialize, Serialize};

pub use self::layout::{Axis, Layout, Line};
pub use self::load::{CellLoad, ZoneLoad};
use crate::ids::{Epoch, Generation, ShardId, Tick};
use crate::topology::{Area, BORDER_HYSTERESIS, Position, WorldMap};

/// The most cells of one zone. Each sends replicas to the others, so more would gain little.
pub const MAX_CELL_COUNT: usize = 16;

/// The time in which a new split reaches every shard, and replicas reach its new cells.
pub const ANNOUNCEMENT_TICKS: Tick = 20;

/// How one zone is divided. It is the value of a [`crate::rows::tag::SPLIT`] row, and so part of
/// the archive format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub zone: ShardId,
    /// Incremented by each change. A zone that was never split has version 0.
    pub version: u64,
    /// The epoch of the last change.
    pub epoch: Epoch,
    /// An operator asked for the split, so the balancer does not merge its cells.
    pub is_pinned: bool,
    pub layout: Layout,
    /// The layout before the last change, until no object is left where only it would put one.
    pub previous: Option<Layout>,
    /// The tick from which `layout` decides where objects go.
    pub start_tick: Tick,
}

/// The leader's command to change a split. It has no effect unless the split has `base_version`,
/// so it can be repeated and delayed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SplitOrder {
    pub zone: ShardId,
    pub base_version: u64,
    pub is_pinned: bool,
    /// The current layout ends a change. Another one starts a change, unless one is under way.
    pub layout: Layout,
}

/// A [`SplitOrder`] as sent. Versions repeat after a rollback, so it is void in another generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FencedOrder {
    pub generation: Generation,
    pub order: SplitOrder,
}

impl Split {
    /// Returns the state of a zone that was never split.
    pub fn new(zone: ShardId) -> Self {
        let layout = Layout::Cell(zone);
        Self { zone, version: 0, epoch: 0, is_pinned: false, layout, previous: None, start_tick: 0 }
    }

    /// Returns whether the zone's own shard holds all of it, and no change is under way.
    pub fn is_whole(&self) -> bool {
        matches!(self.layout, Layout::Cell(_)) && self.previous.is_none()
    }

    /// Returns the order that replaces the layout.
    pub fn build_order(&self, layout: Layout, is_pinned: bool) -> SplitOrder {
        SplitOrder { zone: self.zone, base_version: self.version, is_pinned, layout }
    }

    /// Returns the next version, if `order` applies to this one.
    pub fn apply_order(&self, order: &SplitOrder, epoch: Epoch, tick: Tick) -> Option<Self> {
        let is_new_layout = order.layout != self.layout;
        let applies =
            order.base_version == self.version && !(is_new_layout && self.previous.is_some());
        applies.then(|| Self {
            zone: self.zone,
            version: self.version + 1,
            epoch,
            is_pinned: order.is_pinned,
            layout: order.layout.clone(),
            previous: is_new_layout.then(|| self.layout.clone()),
            start_tick: if is_new_layout { tick + ANNOUNCEMENT_TICKS } else { self.start_tick },
        })
    }

    /// Returns the layout that decides where objects go at `tick`.
    pub fn get_layout(&self, tick: Tick) -> &Layout {
        self.previous.as_ref().filter(|_| tick < self.start_tick).unwrap_or(&self.layout)
    }

    /// Returns whether `shard` has a cell in either layout.
    pub fn involves_shard(&self, shard: ShardId) -> bool {
        self.list_layouts().any(|layout| layout.contains_shard(shard))
    }

    /// Lists the cells of both layouts: the areas in which each shard can have objects.
    pub fn list_cells(&self, map: WorldMap) -> impl Iterator<Item = (ShardId, Area)> {
        self.list_layouts().flat_map(move |layout| layout.list_cells(map.get_zone_area(self.zone)))
    }

    /// Returns whether an object of this zone at `position` is within the hysteresis of the cell
    /// of `shard` in `layout`.
    pub fn is_near_cell(
        &self,
        map: WorldMap,
        layout: &Layout,
        shard: ShardId,
        position: Position,
    ) -> bool {
        let area = layout.find_area(map.get_zone_area(self.zone), shard);
        // At exactly the hysteresis from the zone, rounding can put a point outside every cell.
        area.is_some_and(|area| {
            map.is_near_area(position, area, BORDER_HYSTERESIS)
                || self.find_holder(map, layout, position) == shard
        })
    }

    /// Returns whether `shard` gets every replica that an object at `position` can see.
    pub fn covers_position(&self, map: WorldMap, shard: ShardId, position: Position) -> bool {
        self.list_layouts().any(|layout| self.is_near_cell(map, layout, shard, position))
    }

    /// Returns the shard whose cell in `layout` is nearest to `position`.
    pub fn find_holder(&self, map: WorldMap, layout: &Layout, position: Position) -> ShardId {
        layout.find_shard(map.clamp_position(position, map.get_zone_area(self.zone)))
    }

    fn list_layouts(&self) -> impl Iterator<Item = &Layout> {
        std::iter::once(&self.layout).chain(&self.previous)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_form_is_stable() {
        let (zone, line) = (ShardId(5), Line { axis: Axis::Y, coordinate: 150.0 });
        let whole = Split::new(zone);
        let order = whole.build_order(whole.layout.divide_cell(zone, line, ShardId(9)), true);
        let stored = [5, 1, 7, 1, 1, 1, 0, 0, 22, 67, 0, 5, 0, 9, 1, 0, 5, 120];
        assert_eq!(crate::codec::decode(&stored).ok(), whole.apply_order(&order, 7, 100));
    }

    #[test]
    fn an_order_applies_once_and_not_during_another_change() {
        let (whole, line) = (Split::new(ShardId(0)), Line { axis: Axis::X, coordinate: 50.0 });
        let order = whole.build_order(whole.layout.divide_cell(ShardId(0), line, ShardId(7)), true);
        let changing = whole.apply_order(&order, 3, 100).unwrap();
        assert_eq!(changing.apply_order(&order, 3, 100), None);
        assert_eq!(changing.get_layout(100), &whole.layout);
        assert_eq!(changing.get_layout(100 + ANNOUNCEMENT_TICKS), &order.layout);

        let merge = |split: &Split| {
            split.apply_order(&split.build_order(whole.layout.clone(), false), 4, 200)
        };
        assert_eq!(merge(&changing), None);
        let settled =
            changing.apply_order(&changing.build_order(order.layout, true), 4, 200).unwrap();
        assert_eq!(settled.previous, None);
        let merging = merge(&settled).unwrap();
        assert!(!merging.is_whole() && merge(&merging).unwrap().is_whole());
    }
}
