use std::collections::{BTreeMap, BTreeSet};

use worldcut::{ObjectId, WorldMap};

use super::*;

const FORMAT: &str = include_str!("../../workloads/format.toml");

fn create_layout() -> (Workload, Layout) {
    let workload = Workload::from_toml(FORMAT).unwrap();
    let layout = Layout::new(&workload, WorldMap::new(workload.cluster.servers, 16));
    (workload, layout)
}

#[test]
fn every_workload_file_parses_the_same_from_toml_and_json() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/workloads");
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.is_file()) {
        let text = std::fs::read_to_string(path).unwrap();
        let json: serde_json::Value = toml::from_str(&text).unwrap();
        assert_eq!(Workload::from_toml(&text).unwrap(), Workload::parse(&json).unwrap());
    }
}

#[test]
fn an_error_names_the_bad_key() {
    for (valid, invalid, key) in [
        ("seed = 1", "sead = 1", "sead"),
        ("actor_zipf = 0.4", "actor_zip = 0.4", "actor_zip"),
        ("neighbor_fraction = 0.5", "neighbor_fraction = 1.5", "neighbor_fraction"),
        ("spawns_per_s = 20\n", "spawns_per_s = nan\n", "spawns_per_s"),
        ("players = 1_000", "players = -1", "load.players"),
        ("players = 1_000", "players = 50_000", "players"),
        ("positioned_fraction = 0.5", "positioned_fraction = 2", "positioned_fraction"),
        ("view_object_count = 16", "view_object_count = 0", "view_object_count"),
        ("moving_objects = 1_000", "moving_objects = 21_001", "moving_objects"),
        ("pay = 0.15", "tip = 0.15", "tip"),
        ("servers = 12", "servers = 0", "cluster.servers"),
        ("servers = [1]", "servers = [12]", "hotspot.servers"),
        ("ramp_s = 5", "ramp = 5", "ramp"),
        ("duration_s = 5", "delay_ms = 5", "delay_ms"),
        ("\"machine:2\"", "\"machine:6\"", "target"),
        ("\"machine:2\"", "\"host:2\"", "target"),
        ("kind = \"kill\"", "kind = \"crash\"", "crash"),
    ] {
        let error = Workload::from_toml(&FORMAT.replace(valid, invalid)).unwrap_err();
        assert!(format!("{error:#}").contains(key), "{invalid}: {error:#}");
    }
}

#[test]
fn an_event_may_target_every_manager_that_five_voters_need() {
    for (machine_count, manager_count) in [(3, 5), (6, 6)] {
        let parse = |index: u32| {
            let text = FORMAT.replace("machines = 6", &format!("machines = {machine_count}"));
            Workload::from_toml(&text.replace("\"machine:2\"", &format!("\"manager:{index}\"")))
        };
        assert_eq!(parse(manager_count - 1).unwrap().cluster.machines, machine_count);
        assert!(parse(manager_count).is_err());
    }
}

#[test]
fn phases_ramp_scalars_and_switch_tables() {
    let text = format!("{FORMAT}\n[[phase]]\nat_s = 20\nramp_s = 2\nhotspot = {{}}\nplayers = 0");
    let workload = Workload::from_toml(&text).unwrap();
    assert_eq!(workload.get_load(-1.0), workload.load);
    assert_eq!(workload.get_load(10.0).hotspot.objects, 4);
    assert_eq!(workload.get_load(12.5).actions_per_s, 3_000.0);
    let load = workload.get_load(21.0);
    assert_eq!((load.actions_per_s, load.players), (4_000.0, 500));
    assert_eq!(load.hotspot, Hotspot::default());
    assert_eq!((load.burst.get_factor(25.1), load.burst.get_factor(25.3)), (4.0, 1.0));
    assert!((load.burst.integrate_factor(5.1) - 6.0).abs() < 1e-9);
}

#[test]
fn shards_and_populations_list_the_same_objects() {
    let (workload, layout) = create_layout();
    let shards = layout.get_map().list_shards();
    let objects: BTreeMap<_, _> =
        shards.flat_map(|shard| layout.list_shard_objects(shard)).collect();
    assert_eq!(objects.len() as u64, workload.world.objects);
    for kind in Kind::ALL {
        let population = layout.get_population(kind..=kind);
        let members = (0..population.get_count()).map(|index| population.get_object(index));
        let members: BTreeSet<_> = members.collect();
        assert_eq!(members.len() as f64, (workload.world.kind_mix[&kind] * 60_000.0).round());
        assert!(members.iter().all(|id| objects[id] == kind && population.contains(*id)));
    }
    assert_eq!(layout.get_kind(ObjectId(3)), None);
    assert_eq!(layout.get_kind(ObjectId(u64::MAX)), None);
}

#[test]
fn players_are_distinct_characters_placed_by_zipf() {
    let (_, layout) = create_layout();
    assert_eq!(layout.list_players().collect::<BTreeSet<_>>().len(), 18_000);
    let mut counts = [0.0; 12];
    for player in layout.list_players().take(3_000) {
        assert_eq!(layout.get_kind(player), Some(Kind::Character));
        assert!(layout.get_initial_gold(player) >= 1_000);
        counts[layout.get_initial_server(player) as usize] += 1.0;
    }
    assert!((counts[11] / counts[0] - 12f64.powf(-0.3)).abs() < 0.01);
}

#[test]
fn popular_targets_are_scattered_over_servers() {
    let (_, layout) = create_layout();
    let population = layout.get_population(Kind::Shop..=Kind::BankAccount);
    let mut generator = layout.create_generator(ObjectId(0));
    let (ranks, mut counts) = (ZipfRanks::new(1.0), BTreeMap::<ObjectId, u32>::new());
    for _ in 0..100_000 {
        *counts.entry(population.choose_zipf(&ranks, &mut generator).unwrap()).or_default() += 1;
    }
    let popular = counts.iter().filter(|(_, count)| **count > 1_000);
    assert!(popular.clone().all(|(id, _)| population.is_popular(*id)));
    assert!(counts.keys().any(|id| !population.is_popular(*id)));
    let servers: BTreeSet<_> = popular.map(|(id, _)| layout.get_initial_server(*id)).collect();
    assert!(servers.len() >= 6, "{servers:?}");
}

#[test]
fn targets_follow_the_hot_set_and_neighbor_fractions() {
    let (workload, layout) = create_layout();
    let load = Load { neighbor_fraction: 1.0, ..workload.get_load(10.0) };
    let hot_set = layout.get_hot_set(&load.hotspot, Kind::Shop..=Kind::Shop);
    assert_eq!(hot_set.list_server_objects(1).count(), 4);
    assert_eq!(layout.get_hot_set(&load.hotspot, Kind::Chest..=Kind::Chest).get_count(), 0);
    let choice = TargetChoice::new(&layout, Kind::Shop..=Kind::Shop, &load, 0.8);
    let (neighbors, mut generator) =
        (layout.get_neighbors(6), layout.create_generator(ObjectId(0)));
    assert_eq!(neighbors.iter().copied().collect::<BTreeSet<_>>(), [2, 5, 7, 10].into());
    let targets = (0..10_000).map(|_| choice.choose_target(neighbors, &mut generator).unwrap());
    let cold: Vec<_> = targets.filter(|target| !hot_set.contains(*target)).collect();
    assert!((1_800..2_200).contains(&cold.len()));
    assert!(cold.iter().all(|target| neighbors.contains(&layout.get_initial_server(*target))));
}
