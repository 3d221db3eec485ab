//! The leader's decisions to divide and merge zones, for a crowd whose load follows the layout.

use std::cell::RefCell;
use std::rc::Rc;

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::protocol::control::ShardLoad;
use worldcut_protocol::split::{CellLoad, Line, Split};
use worldcut_protocol::topology::{Position, WorldMap};

use super::{Cluster, SECOND, to_server};

const ZONE: ShardId = ShardId(0);

/// The objects of [`ZONE`], which move at once when its split changes.
struct Crowd {
    map: WorldMap,
    split: Split,
    positions: Vec<Position>,
    busy_fraction: f32,
    allows_splits: bool,
}

impl Crowd {
    fn add_load(&self, load: &mut ShardLoad) {
        let Self { map, split, .. } = self;
        load.split = (load.shard == ZONE).then(|| split.clone().into());
        if !split.involves_shard(load.shard) {
            return;
        }
        let is_held = |at: &Position| split.find_holder(*map, &split.layout, *at) == load.shard;
        let held = Vec::from_iter(self.positions.iter().copied().filter(is_held));
        load.busy_fraction += self.busy_fraction * held.len() as f32 / self.positions.len() as f32;
        load.cells.push(CellLoad {
            zone: ZONE,
            shard: load.shard,
            version: split.version,
            object_count: held.len() as u32,
            median: Line::from_positions(&held),
            is_drained: true,
        });
    }

    fn count_cells(&self) -> usize {
        self.split.layout.list_cells(self.map.get_zone_area(ZONE)).len()
    }
}

/// Returns a cluster of 6 servers with a crowd of `object_count` that takes `busy_fraction`.
fn launch_crowd(object_count: u16, busy_fraction: f32) -> (Cluster, Rc<RefCell<Crowd>>) {
    let mut cluster = Cluster::launch(3, 6);
    let get_position = |index| Position { x: f32::from(index % 20), y: f32::from(index / 20) };
    let crowd = Rc::new(RefCell::new(Crowd {
        map: cluster.topology.map,
        split: Split::new(ZONE),
        positions: (0..object_count).map(get_position).collect(),
        busy_fraction,
        allows_splits: true,
    }));
    for server in (0..6).map(to_server) {
        let crowd = Rc::clone(&crowd);
        cluster.edit_server_status(server, move |status| {
            let Some(load) = &mut status.load else { return };
            (load.generation, load.allows_splits) =
                (status.generation, crowd.borrow().allows_splits);
            load.shards.iter_mut().for_each(|shard| crowd.borrow().add_load(shard));
        });
    }
    (cluster, crowd)
}

/// Runs for `second_count` seconds, and applies the leader's orders.
fn run_crowd(cluster: &mut Cluster, crowd: &RefCell<Crowd>, second_count: u32) {
    for _ in 0..second_count * 10 {
        cluster.run_for(SECOND / 10);
        let split = &mut crowd.borrow_mut().split;
        for order in cluster.nodes.values_mut().flat_map(|node| node.split_orders.drain(..)) {
            *split = split.apply_order(&order, 0, 0).unwrap_or_else(|| split.clone());
        }
    }
}

#[test]
fn a_crowded_zone_is_divided_recursively_and_merged_when_the_load_has_gone() {
    let (mut cluster, crowd) = launch_crowd(400, 0.6);
    let shards = cluster.get_placement().shards.clone();
    run_crowd(&mut cluster, &crowd, 15);
    let split = crowd.borrow().split.clone();
    let cells = split.list_cells(cluster.topology.map);
    let mut servers = Vec::from_iter(cells.map(|(shard, _)| shards[shard.to_index()].server));
    servers.sort();
    servers.dedup();
    assert_eq!((servers.len(), &cluster.get_placement().shards), (4, &shards));

    // Between the thresholds for dividing and for merging, nothing changes.
    for busy_fraction in [0.75, 0.25] {
        crowd.borrow_mut().busy_fraction = busy_fraction;
        run_crowd(&mut cluster, &crowd, 15);
        assert_eq!(crowd.borrow().split, split);
    }
    crowd.borrow_mut().busy_fraction = 0.05;
    run_crowd(&mut cluster, &crowd, 8);
    assert!(crowd.borrow().split.is_whole());
    assert_eq!(cluster.newest.generation, 1);
}

#[test]
fn a_zone_is_not_divided_unless_it_is_both_busy_and_crowded_and_the_game_allows_it() {
    for (object_count, busy_fraction, allows_splits) in
        [(400, 0.15, true), (20, 0.6, true), (400, 0.6, false)]
    {
        let (mut cluster, crowd) = launch_crowd(object_count, busy_fraction);
        crowd.borrow_mut().allows_splits = allows_splits;
        run_crowd(&mut cluster, &crowd, 15);
        assert_eq!(crowd.borrow().split.version, 0);
    }
}

#[test]
fn the_cells_follow_a_crowd_that_moves_within_its_zone() {
    let (mut cluster, crowd) = launch_crowd(400, 0.35);
    for _ in 0..4 {
        run_crowd(&mut cluster, &crowd, 25);
        assert!((2..=3).contains(&crowd.borrow().count_cells()), "{:?}", crowd.borrow().split);
        let cells = cluster.get_status().split_zones.remove(0).cells;
        assert!(cells.iter().all(|cell| cell.object_count <= 200), "{cells:?}");
        for position in &mut crowd.borrow_mut().positions {
            *position = Position { x: position.x + 20.0, y: position.y + 20.0 };
        }
    }
}

#[test]
fn an_operators_split_stays_until_the_game_no_longer_allows_splits() {
    let (mut cluster, crowd) = launch_crowd(400, 0.0);
    let request = AdminRequest::SplitZone { zone: ZONE, cell_count: 5 };
    cluster.ask_managers(1, &request);
    run_crowd(&mut cluster, &crowd, 8);
    assert!(matches!(cluster.finish_request(1, request), AdminReply::Done));
    run_crowd(&mut cluster, &crowd, 20);
    assert_eq!(crowd.borrow().count_cells(), 5);
    crowd.borrow_mut().allows_splits = false;
    run_crowd(&mut cluster, &crowd, 4);
    assert!(crowd.borrow().split.is_whole());
}

#[test]
fn an_impossible_split_is_refused_with_its_cause() {
    let (mut cluster, crowd) = launch_crowd(400, 0.0);
    for (zone, cell_count, allows_splits, expected) in [
        (24, 2, true, "zone 24 does not exist"),
        (0, 1, true, "2 to 16 cells, not 1"),
        (0, 7, true, "only 5 other servers"),
        (0, 2, false, "allow_zone_splits"),
    ] {
        crowd.borrow_mut().allows_splits = allows_splits;
        run_crowd(&mut cluster, &crowd, 1);
        let reply =
            cluster.run_request(AdminRequest::SplitZone { zone: ShardId(zone), cell_count });
        assert!(
            matches!(&reply, AdminReply::Failed(message) if message.contains(expected)),
            "{reply:?}"
        );
    }
}

#[test]
fn the_delayed_order_of_an_interrupted_split_does_not_undo_a_later_merge() {
    let (mut cluster, crowd) = launch_crowd(400, 0.0);
    run_crowd(&mut cluster, &crowd, 1);
    cluster.ask_managers(2, &AdminRequest::SplitZone { zone: ZONE, cell_count: 2 });
    let is_merged = (0..10).any(|_| {
        let replies = cluster.ask_managers(1, &AdminRequest::MergeZone { zone: ZONE });
        run_crowd(&mut cluster, &crowd, 1);
        replies.iter().any(|reply| matches!(reply, AdminReply::Done))
    });
    run_crowd(&mut cluster, &crowd, 12);
    assert!(is_merged && crowd.borrow().split.is_whole());
}
