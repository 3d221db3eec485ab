//! Decides when to divide a zone among more shards and when to merge it, by measured load or at an
//! operator's request. The servers store the splits, so a new leader continues from their reports.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, ShardId, Tick};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::ShardLoad;
use worldcut_protocol::split::{
    CellLoad, FencedOrder, Layout, MAX_CELL_COUNT, Split, SplitOrder, ZoneLoad,
};
use worldcut_protocol::topology::WorldMap;

use super::balancer::{MIN_BUSY_FRACTION, REQUIRED_SAMPLES, SAMPLE_PERIOD};
use super::observations::LeaderContext;

/// A cell with fewer objects is not divided: if it is busy, a crowd is not the cause.
const MIN_CROWD_COUNT: u32 = 32;

/// A secondary cell with fewer objects is merged, however busy its shard is.
const MIN_CELL_OBJECT_COUNT: u32 = 4;

/// A division must be expected to lower the load of the busier of its two servers to this share.
const MAX_PEAK_RATIO: f64 = 0.85;

/// Cells are merged if the result would have under half of the load at which one is divided.
const MAX_MERGED_EXCESS: f64 = MIN_BUSY_FRACTION / 2.0;

/// How long the balancer waits for a change of a split, whose objects may be unable to migrate.
const CHANGE_TIMEOUT_TICKS: Tick = 600;

#[derive(Default)]
pub(super) struct Splitter {
    next_sample_time: Duration,
    /// For how many consecutive samples each cell, by zone and shard, has been worth dividing.
    crowded_counts: BTreeMap<(ShardId, ShardId), u32>,
    /// The same for merging.
    sparse_counts: BTreeMap<(ShardId, ShardId), u32>,
    /// The servers whose load a split is about to change, so that moving their shards is premature.
    pub affected_servers: BTreeSet<NodeId>,
}

impl Splitter {
    /// Returns the orders that are due. One that is lost is planned again from the next sample.
    pub(super) fn plan_orders(&mut self, context: LeaderContext) -> Vec<SplitOrder> {
        if context.health.clock < self.next_sample_time {
            return Vec::new();
        }
        let next_sample_time = context.health.clock + SAMPLE_PERIOD;
        let previous = std::mem::replace(self, Self { next_sample_time, ..Self::default() });
        let mut loads = Loads::new(context);
        let zones = std::mem::take(&mut loads.zones);
        zones.values().filter_map(|zone| self.plan_order(&previous, &mut loads, zone)).collect()
    }

    fn plan_order(
        &mut self,
        previous: &Self,
        loads: &mut Loads,
        zone: &ZoneLoad,
    ) -> Option<SplitOrder> {
        let (split, context) = (&zone.split, loads.context);
        if split.previous.is_some() && context.rounds.tick < split.start_tick + CHANGE_TIMEOUT_TICKS
        {
            let holders = split.list_cells(loads.map).map(|(shard, _)| loads.get_server(shard));
            self.affected_servers.extend(holders);
        }
        if !zone.is_settled(loads.map) {
            return zone.plan_settlement(loads.map);
        }
        // A patch has given the game a system that needs whole zones.
        if !loads.allows_splits {
            return (!split.is_whole()).then(|| split.build_order(Layout::Cell(split.zone), false));
        }
        if !context.settings.manager.balance {
            return None;
        }
        let mut layout = self.divide_crowded_cells(previous, loads, zone);
        if layout == split.layout && !split.is_pinned {
            layout = self.merge_sparse_cell(previous, loads, zone);
        }
        (layout != split.layout).then(|| split.build_order(layout, split.is_pinned))
    }

    fn divide_crowded_cells(
        &mut self,
        previous: &Self,
        loads: &mut Loads,
        zone: &ZoneLoad,
    ) -> Layout {
        let (mut layout, mut cell_count) = (zone.split.layout.clone(), zone.cells.len());
        for cell in &zone.cells {
            let source = loads.get_server(cell.shard);
            if cell_count < MAX_CELL_COUNT
                && loads.is_crowded(cell)
                && let Some(secondary) = loads.choose_secondary(&layout, |server| server != source)
                && loads.should_divide(cell.shard, secondary)
            {
                self.affected_servers.insert(source);
                if count_sample(&previous.crowded_counts, &mut self.crowded_counts, cell) {
                    tracing::info!(
                        "dividing zone {} between shards {} and {secondary}",
                        cell.zone,
                        cell.shard
                    );
                    layout = zone.divide_cell(loads.map, &layout, cell, secondary);
                    loads.record_division(cell.shard, secondary);
                    cell_count += 1;
                }
            }
        }
        layout
    }

    /// Merges one cell at a time, because that changes the load of the others, unless all of them
    /// together have little load.
    fn merge_sparse_cell(&mut self, previous: &Self, loads: &Loads, zone: &ZoneLoad) -> Layout {
        let secondary_cells = zone.cells.iter().filter(|cell| cell.shard != cell.zone);
        let due = secondary_cells
            .filter(|cell| loads.is_sparse(zone, cell))
            .filter(|cell| count_sample(&previous.sparse_counts, &mut self.sparse_counts, cell));
        let Some(cell) = due.min_by_key(|cell| cell.object_count) else {
            return zone.split.layout.clone();
        };
        let total: f64 = zone.cells.iter().map(|cell| loads.get_excess(cell.shard)).sum();
        if total < MAX_MERGED_EXCESS {
            tracing::info!("merging zone {}", cell.zone);
            return Layout::Cell(cell.zone);
        }
        tracing::info!("merging the cell of zone {} in shard {}", cell.zone, cell.shard);
        zone.split.layout.remove_cell(cell.shard)
    }
}

/// Counts one more consecutive sample for `cell`, and returns whether there are enough to act.
fn count_sample(
    previous: &BTreeMap<(ShardId, ShardId), u32>,
    counts: &mut BTreeMap<(ShardId, ShardId), u32>,
    cell: &CellLoad,
) -> bool {
    let count = previous.get(&(cell.zone, cell.shard)).unwrap_or(&0) + 1;
    counts.insert((cell.zone, cell.shard), count);
    count >= REQUIRED_SAMPLES
}

/// What an operator's request to split or merge a zone needs next.
pub(super) enum Progress {
    Order(SplitOrder),
    Waiting,
    /// The zone is as requested in the snapshot of this epoch.
    Finished(Epoch),
}

/// Plans the next step toward at least `cell_count` cells of `zone`, each on another server, or
/// toward a whole zone if `cell_count` is 1.
///
/// An earlier order for `ordered_version` may still take effect. If the zone has that version, an
/// order that changes nothing else replaces it.
pub(super) fn plan_request(
    context: LeaderContext,
    zone: ShardId,
    cell_count: usize,
    ordered_version: Option<u64>,
) -> Result<Progress, String> {
    let mut loads = Loads::new(context);
    let zone_count = loads.map.get_shard_count();
    if zone.to_index() >= zone_count {
        return Err(format!("zone {zone} does not exist: the world has {zone_count} zones"));
    }
    // Just after a generation's start, a server that has not reported its load may be the only
    // target.
    let has_load = |server| {
        let load = context.health.servers.get(server).and_then(|record| record.load.as_ref());
        load.is_some_and(|it| {
            it.generation == context.placement.generation && !it.shards.is_empty()
        })
    };
    if !context.rounds.get_owners(0).iter().all(has_load) {
        return Ok(Progress::Waiting);
    }
    let Some(zone) = loads.zones.remove(&zone).filter(|zone| zone.is_settled(loads.map)) else {
        return Ok(Progress::Waiting);
    };
    let (split, is_pinned) = (&zone.split, cell_count > 1);
    let layout = match is_pinned {
        true => divide_largest_cells(&mut loads, &zone, cell_count)?,
        false => Layout::Cell(split.zone),
    };
    let is_as_requested = (&layout, is_pinned) == (&split.layout, split.is_pinned);
    Ok(match is_as_requested && ordered_version != Some(split.version) {
        true => Progress::Finished(split.epoch),
        false => Progress::Order(split.build_order(layout, is_pinned)),
    })
}

/// Divides each cell at most once, since only a new measurement shows how to divide its halves.
fn divide_largest_cells(
    loads: &mut Loads,
    zone: &ZoneLoad,
    cell_count: usize,
) -> Result<Layout, String> {
    if !loads.allows_splits {
        return Err("the game has systems, and does not call `Game::allow_zone_splits`".into());
    }
    let mut cells = zone.cells.clone();
    cells.sort_by_key(|cell| Reverse(cell.object_count));
    let mut used = BTreeSet::from_iter(cells.iter().map(|cell| loads.get_server(cell.shard)));
    let missing_count = cell_count.saturating_sub(cells.len());
    let free_count = loads.list_targets().filter(|server| !used.contains(server)).count();
    if free_count < missing_count {
        return Err(format!(
            "zone {} needs {missing_count} more cells, but only {free_count} other servers have shards",
            zone.split.zone
        ));
    }
    let mut layout = zone.split.layout.clone();
    for cell in cells.iter().take(missing_count) {
        let secondary = loads.choose_secondary(&layout, |server| !used.contains(&server));
        let secondary =
            secondary.expect("a server without a cell has a shard that is not in the layout");
        used.insert(loads.get_server(secondary));
        layout = zone.divide_cell(loads.map, &layout, cell, secondary);
    }
    Ok(layout)
}

/// Addresses `order` to the server of its zone.
pub(super) fn address_order(context: LeaderContext, order: SplitOrder) -> (NodeId, Message) {
    let server = context.placement.shards[order.zone.to_index()].server;
    (server, Message::SplitOrder(FencedOrder { generation: context.placement.generation, order }))
}

/// Lists the zones that are split, or are being split or merged.
pub(super) fn list_split_zones(context: LeaderContext) -> Vec<ZoneLoad> {
    Loads::new(context).zones.into_values().filter(|zone| !zone.split.is_whole()).collect()
}

/// The servers' newest reports of this generation, for the shards that they own.
struct Loads<'a> {
    context: LeaderContext<'a>,
    map: WorldMap,
    allows_splits: bool,
    zones: BTreeMap<ShardId, ZoneLoad>,
    shards: BTreeMap<ShardId, &'a ShardLoad>,
    /// Each server's busy fraction after the divisions planned so far.
    busy_fractions: BTreeMap<NodeId, f64>,
    /// What a shard costs without a crowd: the lower quartile of their busy fractions.
    base_fraction: f64,
}

impl<'a> Loads<'a> {
    fn new(context: LeaderContext<'a>) -> Self {
        let (placement, mut allows_splits) = (context.placement, true);
        let (mut shards, mut busy_fractions) = (BTreeMap::new(), BTreeMap::new());
        for server in placement.members.keys() {
            let load = context.health.servers.get(server).and_then(|record| record.load.as_ref());
            let Some(load) = load.filter(|load| load.generation == placement.generation) else {
                continue;
            };
            let is_owned =
                |shard: &&ShardLoad| placement.shards[shard.shard.to_index()].server == *server;
            for shard in load.shards.iter().filter(is_owned) {
                allows_splits &= load.allows_splits;
                shards.insert(shard.shard, shard);
                *busy_fractions.entry(*server).or_default() += f64::from(shard.busy_fraction);
            }
        }
        let mut zones = BTreeMap::from_iter(shards.iter().map(|(id, shard)| {
            let split = shard.split.as_deref().cloned().unwrap_or_else(|| Split::new(*id));
            (*id, ZoneLoad { split, cells: Vec::new() })
        }));
        for cell in shards.values().flat_map(|shard| &shard.cells) {
            zones.entry(cell.zone).and_modify(|zone| zone.add_cell(*cell));
        }
        let mut fractions = Vec::from_iter(shards.values().map(|shard| shard.busy_fraction));
        fractions.sort_unstable_by(f32::total_cmp);
        let base_fraction = fractions.get(fractions.len() / 4).copied().unwrap_or_default().into();
        let map = placement.topology.map;
        Self { context, map, allows_splits, zones, shards, busy_fractions, base_fraction }
    }

    fn get_server(&self, shard: ShardId) -> NodeId {
        self.context.placement.shards[shard.to_index()].server
    }

    /// Returns the part of the busy fraction of `shard` that a crowd may be the cause of.
    fn get_excess(&self, shard: ShardId) -> f64 {
        (f64::from(self.shards[&shard].busy_fraction) - self.base_fraction).max(0.0)
    }

    /// Time is measured by shard, so it is attributed to the shard's cell with the most objects.
    fn is_crowded(&self, cell: &CellLoad) -> bool {
        let cells = self.shards[&cell.shard].cells.iter();
        self.get_excess(cell.shard) > MIN_BUSY_FRACTION
            && cell.object_count >= MIN_CROWD_COUNT
            && cell.median.is_some()
            && cells.max_by_key(|other| other.object_count) == Some(cell)
    }

    fn is_sparse(&self, zone: &ZoneLoad, cell: &CellLoad) -> bool {
        let others = zone.cells.iter().filter(|other| other.shard != cell.shard);
        let busiest = others.map(|other| self.get_excess(other.shard)).fold(0.0, f64::max);
        cell.object_count < MIN_CELL_OBJECT_COUNT
            || self.get_excess(cell.shard) + busiest < MAX_MERGED_EXCESS
    }

    fn should_divide(&self, holder: ShardId, secondary: ShardId) -> bool {
        let [source, target] =
            [holder, secondary].map(|shard| self.busy_fractions[&self.get_server(shard)]);
        target + self.get_excess(holder) / 2.0 < source * MAX_PEAK_RATIO
    }

    fn record_division(&mut self, holder: ShardId, secondary: ShardId) {
        let moved = self.get_excess(holder) / 2.0;
        for (shard, change) in [(holder, -moved), (secondary, moved)] {
            *self.busy_fractions.entry(self.get_server(shard)).or_default() += change;
        }
    }

    /// Lists the servers that have shards and can take more load.
    fn list_targets(&self) -> impl Iterator<Item = NodeId> {
        let LeaderContext { catalog, health, .. } = self.context;
        let servers = self.busy_fractions.keys().copied();
        servers.filter(|server| catalog.is_assignable(*server) && health.is_responsive(*server))
    }

    /// Chooses a shard without a cell in `layout`, on the least busy server that `is_allowed`.
    /// It prefers one without secondary cells, whose time then measures the new cell.
    fn choose_secondary(
        &self,
        layout: &Layout,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<ShardId> {
        let servers = BTreeSet::from_iter(self.list_targets().filter(|server| is_allowed(*server)));
        let candidates = self.shards.values().filter(|shard| {
            servers.contains(&self.get_server(shard.shard)) && !layout.contains_shard(shard.shard)
        });
        // The bits of a fraction, which is not negative, sort as the fraction does.
        let best = candidates.min_by_key(|shard| {
            let server_fraction = self.busy_fractions[&self.get_server(shard.shard)];
            (server_fraction.to_bits(), shard.cells.len(), shard.busy_fraction.to_bits())
        });
        best.map(|shard| shard.shard)
    }
}
