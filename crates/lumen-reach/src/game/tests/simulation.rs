use std::collections::BTreeSet;

use worldcut::testing::Principal;
use worldcut::{Pocket, ShardId};

use super::*;
use crate::game::GOLD;
use crate::game::payload::Payload;

const OPERATOR: ObjectId = ObjectId(3);

impl Fixture {
    fn run_operator_action(&mut self, action: Json) -> worldcut::Result<Json> {
        self.world.connect_client(OPERATOR, Principal::Operator);
        self.world.run_action(OPERATOR, action)
    }

    fn set_load(&mut self, load: Json) {
        self.run_operator_action(json!({"kind": "set_load", "load": load})).unwrap();
    }

    fn sum_counter(&mut self, name: &str) -> u64 {
        let shards = self.layout.get_map().list_shards();
        let actions = shards.map(|shard| json!({"kind": "get_counters", "shard": shard}));
        actions
            .map(|action| self.run_operator_action(action).unwrap()[name].as_u64().unwrap())
            .sum()
    }

    fn read_payload(&mut self, object: ObjectId) -> Vec<u8> {
        let payload = self.world.run_handler(object, |context| {
            let chunks = (0..).map_while(|index| context.get_blob::<Payload>(index));
            Ok(Vec::from_iter(chunks).concat())
        });
        payload.unwrap()
    }

    /// Returns the number of objects in each zone, without the zone's own.
    fn count_zone_objects(&mut self) -> Vec<usize> {
        let shards = self.layout.get_map().list_shards();
        shards
            .map(|shard| self.world.run_system(shard, |zone| zone.get_object_count() - 1))
            .collect()
    }
}

#[test]
fn a_new_world_has_the_workloads_payloads_and_items() {
    let world = json!({
        "objects": 8_000, "payload_mean_bytes": 5_000, "payload_sigma": 1.0,
        "payload_max_bytes": 100_000, "items_by_kind": {"chest": 2.5},
    });
    let mut fixture = Fixture::with_parameters(create_parameters(world), 0);
    let chests = fixture.list_objects(Kind::Chest);
    let payloads: BTreeSet<_> = chests.iter().map(|chest| fixture.read_payload(*chest)).collect();
    assert_eq!(payloads.len(), 2_000);
    let mut sizes: Vec<_> = payloads.iter().map(Vec::len).collect();
    sizes.sort_unstable();
    // The median of a log-normal distribution is its mean divided by exp(sigma^2 / 2).
    assert!((4_600..5_400).contains(&(sizes.iter().sum::<usize>() / 2_000)));
    assert!((2_750..3_350).contains(&sizes[1_000]) && sizes[1_999] <= 100_000);
    let count_items = |chest: &ObjectId| {
        fixture.world.run_handler(*chest, |cx| Ok(cx.list_items(Pocket::Main).count())).unwrap()
    };
    assert!((4_800..5_200).contains(&chests.iter().map(count_items).sum::<usize>()));
}

#[test]
fn every_rate_is_reached_and_no_character_changes() {
    let mut parameters = create_parameters(json!({}));
    parameters["load"] = json!({
        "simulation_messages_per_s": 1_003.5, "payload_writes_per_s": 77, "payload_write_bytes": 64,
        "migrations_per_min": 3_000, "spawns_per_s": 7.5, "zipf_exponent": 0.99,
        "neighbor_fraction": 0.5,
    });
    let mut fixture = Fixture::with_parameters(parameters, 0);
    let characters = fixture.list_objects(Kind::Character);
    let read_holdings = |fixture: &mut Fixture| {
        let inventories = characters.iter().map(|character| fixture.inspect(*character));
        Vec::from_iter(inventories.map(|inventory| (inventory.gold, inventory.items)))
    };
    let (holdings, zone_counts) = (read_holdings(&mut fixture), fixture.count_zone_objects());
    for _ in 0..400 {
        fixture.world.run_tick();
        fixture.world.take_snapshot();
        fixture.world.deliver_all_messages();
    }
    for (name, expected) in [
        ("simulation_messages", 20_070),
        ("payload_writes", 1_540),
        ("migrations", 1_000),
        ("spawns", 150),
        ("despawns", 150),
    ] {
        let count = fixture.sum_counter(name);
        assert!(count.abs_diff(expected) <= 2, "{name}: {count}");
    }
    assert_eq!(read_holdings(&mut fixture), holdings);
    let new_counts = fixture.count_zone_objects();
    assert_eq!(new_counts.iter().sum::<usize>(), 800);
    assert!(new_counts.iter().zip(zone_counts).all(|(new, old)| new.abs_diff(old) <= 8));
}

#[test]
fn each_zone_reports_its_exact_share_of_a_low_rate_at_every_tick() {
    let mut fixture = Fixture::new(0);
    fixture.set_load(json!({
        "simulation_messages_per_s": 50, "payload_writes_per_s": 40, "payload_write_bytes": 64,
        "migrations_per_min": 1_800, "spawns_per_s": 20, "despawns_per_s": 10,
    }));
    let rates = [
        ("simulation_messages", 50.0),
        ("payload_writes", 40.0),
        ("migrations", 30.0),
        ("spawns", 20.0),
        ("despawns", 10.0),
    ];
    let map = fixture.layout.get_map();
    for shard in map.list_shards() {
        let action = json!({"kind": "get_fractional_counters", "shard": shard});
        let first = fixture.run_operator_action(action.clone()).unwrap();
        for tick_count in 1..=40 {
            fixture.world.run_ticks(1);
            let last = fixture.run_operator_action(action.clone()).unwrap();
            let get_increase =
                |name: &str| last[name].as_f64().unwrap() - first[name].as_f64().unwrap();
            assert_eq!(get_increase("tick"), f64::from(tick_count));
            for (name, rate) in rates {
                let expected = rate * f64::from(tick_count) / 20.0 / map.get_shard_count() as f64;
                let actual = get_increase(name);
                assert!((actual - expected).abs() < 1e-6, "{name}: {actual}, expected {expected}");
            }
        }
    }
}

#[test]
fn the_message_rate_is_reached_in_a_world_of_almost_only_characters() {
    let world = json!({"objects": 1_600, "kind_mix": {"character": 0.98, "chest": 0.04}});
    let mut fixture = Fixture::with_parameters(create_parameters(world), 0);
    fixture.set_load(json!({"simulation_messages_per_s": 1_600}));
    fixture.world.run_ticks(20);
    assert!(fixture.sum_counter("simulation_messages").abs_diff(1_600) <= 2);
}

#[test]
fn transfers_leave_their_server_and_follow_bursts_and_the_hot_set() {
    let mut fixture = Fixture::new(0);
    let hotspot = json!({"servers": [2], "kind": "shop", "objects": 1, "message_fraction": 1});
    let burst = json!({"period_s": 1, "length_ms": 100, "factor": 6});
    fixture
        .set_load(json!({"simulation_messages_per_s": 1_600, "hotspot": hotspot, "burst": burst}));
    fixture.world.run_ticks(2);
    assert!(fixture.sum_counter("simulation_messages").abs_diff(960) <= 2);
    fixture.world.run_ticks(18);
    assert!(fixture.sum_counter("simulation_messages").abs_diff(2_400) <= 2);
    // The hot shop gets every transfer, except those that its own server has to send elsewhere.
    let shops = fixture.layout.get_population(Kind::Shop..=Kind::Shop);
    let gold = fixture.world.get_balance(shops.list_server_objects(2).next().unwrap(), GOLD);
    assert!((1_790..=1_802).contains(&(gold - 1_000_000)), "{gold}");
}

#[test]
fn migrations_follow_the_inbound_and_outbound_fractions() {
    // Of 100 migrations, 25 start on the hot server and 25 end on it without any hotspot.
    for (key, expected_gain) in [("inbound_fraction", 50..=65), ("outbound_fraction", -90..=-72)] {
        let mut fixture = Fixture::new(0);
        fixture
            .set_load(json!({"migrations_per_min": 6_000, "hotspot": {"servers": [1], key: 0.8}}));
        fixture.world.run_ticks(20);
        let gain = fixture.count_zone_objects()[4..8].iter().sum::<usize>() as i64 - 200;
        assert!(expected_gain.contains(&gain), "{key}: {gain}");
    }
}

#[test]
fn online_characters_migrate_first_if_the_load_says_so() {
    let mut fixture = Fixture::new(0);
    let players = Vec::from_iter(fixture.layout.list_players().take(100));
    players.iter().for_each(|player| fixture.world.connect_client(*player, Principal::Player));
    fixture.set_load(json!({"migrations_per_min": 2_400, "online_migration_fraction": 1}));
    fixture.world.run_ticks(20);
    let objects = Kind::ALL.map(|kind| fixture.list_objects(kind)).concat().into_iter();
    let moved = objects.filter(|id| fixture.world.find_shard(*id) != Some(id.get_home()));
    let moved: Vec<_> = moved.collect();
    assert!(moved.len() > 25 && moved.iter().all(|object| players.contains(object)));
}

#[test]
fn despawns_spare_characters_and_the_hot_set() {
    let mut fixture = Fixture::new(0);
    let hotspot = json!({"servers": [0], "kind": "chest", "action_fraction": 0.5});
    fixture.set_load(json!({"despawns_per_s": 1_000, "hotspot": hotspot}));
    fixture.world.run_ticks(40);
    fixture.world.take_snapshot();
    assert!(fixture.count_zone_objects().iter().sum::<usize>() < 550);
    let chests = fixture.layout.get_population(Kind::Chest..=Kind::Chest);
    for object in chests.list_server_objects(0).chain(fixture.list_objects(Kind::Character)) {
        assert!(fixture.world.find_shard(object).is_some(), "object {object}");
    }
}

#[test]
fn a_rewrite_is_paced_and_resizes_its_fraction_of_the_payloads() {
    let parameters = create_parameters(json!({"payload_mean_bytes": 9_000}));
    let mut fixture = Fixture::with_parameters(parameters, 0);
    let rewrite = json!({"kind": "rewrite", "fraction": 0.5, "over_s": 1, "size_factor": 0.25});
    fixture.run_operator_action(rewrite).unwrap();
    fixture.world.run_ticks(9);
    assert!((160..240).contains(&fixture.sum_counter("rewrites")));
    fixture.world.run_ticks(30);
    let objects = Kind::ALL.map(|kind| fixture.list_objects(kind)).concat();
    let sizes = Vec::from_iter(objects.iter().map(|object| fixture.read_payload(*object).len()));
    let count = sizes.iter().filter(|size| **size == 2_250).count();
    assert!(sizes.iter().all(|size| [2_250, 9_000].contains(size)) && (350..450).contains(&count));
    assert_eq!(fixture.sum_counter("rewrites"), count as u64);
}

#[test]
fn a_payload_write_changes_one_range_across_rows() {
    let parameters = create_parameters(json!({"objects": 1, "payload_mean_bytes": 20_000}));
    let mut fixture = Fixture::with_parameters(parameters, 0);
    let object = Kind::ALL.map(|kind| fixture.list_objects(kind)).concat()[0];
    let before = fixture.read_payload(object);
    fixture.set_load(json!({"payload_writes_per_s": 320, "payload_write_bytes": 9_000}));
    fixture.world.run_ticks(1);
    let after = fixture.read_payload(object);
    let changed = Vec::from_iter((0..20_000).filter(|index| before[*index] != after[*index]));
    assert_eq!(after.len(), 20_000);
    assert!(changed.len() > 8_900 && changed[changed.len() - 1] - changed[0] < 9_000);
}

#[test]
fn the_newest_load_wins_and_a_bad_one_is_refused() {
    for seed in 0..10 {
        let mut fixture = Fixture::new(seed);
        let set_load = |rate| json!({"kind": "set_load", "load": {"view_updates_per_s": rate}});
        let error = fixture.run_operator_action(set_load(-1)).unwrap_err();
        assert!(error.code == "invalid_parameter" && error.message.contains("view_updates_per_s"));
        let first = fixture.world.submit_action(OPERATOR, set_load(20));
        while fixture.world.get_action_state(first) == worldcut::testing::ActionState::Pending {
            fixture.world.deliver_message();
        }
        fixture.run_operator_action(set_load(5)).unwrap();
        let players = (0..16).map(|shard| ObjectId::from_genesis(ShardId(shard), 0));
        players.clone().for_each(|player| fixture.world.connect_client(player, Principal::Player));
        fixture.world.run_ticks(44);
        players.for_each(|player| assert_eq!(fixture.world.take_updates(player).len(), 10));
    }
}

#[test]
fn moving_objects_follow_the_load_and_cross_borders() {
    let parameters = create_parameters(json!({"positioned_fraction": 0.75}));
    let mut fixture = Fixture::with_parameters(parameters, 0);
    let objects = Vec::from_iter(Kind::ALL.iter().flat_map(|kind| fixture.list_objects(*kind)));
    let list_positions = |world: &mut TestWorld| {
        let get_position = |&id| world.run_handler(id, |cx| Ok(cx.get_position(id))).ok()?;
        Vec::from_iter(objects.iter().map(get_position))
    };
    assert!((550..650).contains(&list_positions(&mut fixture.world).iter().flatten().count()));
    for (expected_count, despawns_per_s) in [(101, 0), (101, 20), (37, 0), (0, 0)] {
        fixture
            .set_load(json!({"moving_objects": expected_count, "despawns_per_s": despawns_per_s}));
        fixture.world.run_ticks(150);
        fixture.set_load(json!({"moving_objects": expected_count}));
        fixture.world.run_ticks(2);
        let before = list_positions(&mut fixture.world);
        fixture.world.run_ticks(1);
        let after = list_positions(&mut fixture.world);
        let moved = (0..objects.len()).filter(|index| before[*index] != after[*index]);
        let kinds = Vec::from_iter(moved.map(|index| fixture.layout.get_kind(objects[index])));
        assert_eq!(kinds.len(), expected_count);
        assert!(!kinds.contains(&Some(Kind::Character)));
    }
    let mut shards = objects.iter().filter_map(|id| Some((id, fixture.world.find_shard(*id)?)));
    assert!(shards.any(|(id, shard)| shard != id.get_home()));
}

#[test]
fn a_view_has_view_object_count_objects() {
    let parameters = create_parameters(json!({"objects": 4_000, "positioned_fraction": 1}));
    let mut fixture = Fixture::with_parameters(parameters, 0);
    let [player, ..] = fixture.get_players();
    fixture.world.connect_client(player, Principal::Player);
    for (count, expected_count) in [(None, 16), (Some(40), 40)] {
        fixture.set_load(json!({"view_updates_per_s": 20, "view_object_count": count}));
        fixture.world.run_ticks(3);
        let frame = fixture.world.take_updates(player).pop().unwrap();
        assert_eq!(frame["objects"].as_array().unwrap().len(), expected_count);
    }
}

#[test]
fn a_load_that_was_stored_without_the_newest_keys_is_upgraded() {
    use worldcut::Stored;

    use crate::game::actions::SetLoad;
    let json =
        json!({"load": {"players": 7, "hotspot": {"outbound_fraction": 0.1}}, "time_s": 0.3});
    let expected = SetLoad::deserialize(json).unwrap();
    // In version 0, the keys between `players` and `hotspot.outbound_fraction` take 158 bytes.
    let stored = [&[7][..], &[0; 158], &0.1f64.to_le_bytes(), &0.3f64.to_le_bytes()].concat();
    assert_eq!(SetLoad::upgrade_from(0, &stored), Ok(expected));
}
