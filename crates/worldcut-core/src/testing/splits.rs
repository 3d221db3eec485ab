//! Zone splitting in a [`TestWorld`], where the test takes the balancer's decisions.

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::split::{Layout, Split, SplitOrder, ZoneLoad};

use super::TestWorld;

/// A change that has not finished after this many ticks has an object that cannot migrate.
const MAX_CHANGE_TICKS: u64 = 10_000;

impl TestWorld {
    /// Starts to give `secondary` half of the objects in the fullest cell of `zone`, or of all of
    /// `zone` if it is unsplit. They migrate during later ticks: see [`Self::finish_splits`].
    ///
    /// # Panics
    /// If the game does not allow splits, or `secondary` has a cell of `zone` already.
    pub fn split_zone(&mut self, zone: ShardId, secondary: ShardId) {
        assert!(self.game.allows_splits(), "a game with systems must call `allow_zone_splits`");
        self.finish_splits();
        let load = self.measure_zone(zone);
        let layout = &load.split.layout;
        assert!(
            !layout.contains_shard(secondary),
            "shard {secondary} has a cell of zone {zone} already"
        );
        let cell = load.cells.iter().max_by_key(|cell| cell.object_count);
        let cell = cell.expect("a zone's own shard has a cell");
        let layout = load.divide_cell(self.executor.map, layout, cell, secondary);
        self.send_order(&load.split.build_order(layout, true));
    }

    /// Starts to merge all cells of `zone`.
    pub fn merge_zone(&mut self, zone: ShardId) {
        self.finish_splits();
        let order = self.measure_zone(zone).split.build_order(Layout::Cell(zone), false);
        self.send_order(&order);
    }

    /// Runs ticks until no split or merge is under way. Starting another one does this first.
    pub fn finish_splits(&mut self) {
        for _ in 0..MAX_CHANGE_TICKS {
            let mut copies =
                self.shards.iter().flat_map(|shard| shard.table.indexes.splits.values());
            if copies.all(|split| split.previous.is_none()) {
                return;
            }
            self.run_ticks(1);
        }
        panic!("a split has not finished after {MAX_CHANGE_TICKS} ticks");
    }

    /// Ends each change whose objects have moved, as the leader does.
    pub(super) fn settle_splits(&mut self) {
        for zone in self.executor.map.list_shards() {
            let split = self.shards[zone.to_index()].table.indexes.splits.get(&zone);
            if split.is_some_and(|split| split.previous.is_some())
                && let Some(order) = self.measure_zone(zone).plan_settlement(self.executor.map)
            {
                self.send_order(&order);
            }
        }
    }

    fn measure_zone(&self, zone: ShardId) -> ZoneLoad {
        let split = self.shards[zone.to_index()].read_split(zone);
        let mut load = ZoneLoad { split: split.unwrap_or(Split::new(zone)), cells: Vec::new() };
        let (map, tick) = (self.executor.map, self.executor.tick);
        let cells = self.shards.iter().flat_map(|shard| shard.measure_cells(map, tick));
        cells.for_each(|cell| load.add_cell(cell));
        load
    }

    fn send_order(&mut self, order: &SplitOrder) {
        self.run_system(order.zone, |zone| zone.dispatcher.apply_split_order(order));
    }
}
