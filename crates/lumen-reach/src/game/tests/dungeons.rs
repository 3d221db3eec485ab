//! Players' dungeons, and those of `[dungeons]`.

use worldcut::testing::Principal;

use super::*;

#[test]
fn a_party_fights_in_its_dungeon_which_closes_when_the_last_character_leaves() {
    let mut fixture = Fixture::new(1);
    let ([leader, friend, outsider], world) = (fixture.get_players(), &mut fixture.world);
    let move_to = |x, y| json!({"kind": "move", "x": x, "y": y});
    world.run_action(leader, move_to(120.0, 30.0)).unwrap();
    let entry = world.run_action(leader, json!({"kind": "enter_dungeon"})).unwrap();
    let dungeon = ObjectId::deserialize(&entry["dungeon"]).unwrap();
    assert_eq!(
        world.run_action(friend, json!({"kind": "enter_dungeon", "dungeon": dungeon})),
        Ok(entry)
    );
    assert_eq!(world.run_action(leader, move_to(-5.0, 500.0)), Ok(json!({"x": 0.0, "y": 60.0})));

    let monster =
        world.list_members(dungeon).into_iter().find(|id| ![leader, friend].contains(id)).unwrap();
    let lair = world.run_handler(monster, |cx| Ok(cx.get_position(monster))).unwrap().unwrap();
    let attack = json!({"kind": "attack", "monster": monster});
    for player in [leader, outsider] {
        world.run_action(player, move_to(lair.x, lair.y)).unwrap();
    }
    assert_eq!(world.run_action(outsider, &attack).unwrap_err().code, "out_of_reach");
    assert_eq!(
        [(); 3].map(|()| world.run_action(leader, &attack).unwrap()["health"].take()),
        [2, 1, 0]
    );
    assert_eq!(world.find_shard(monster), None);

    for (player, is_open) in [(leader, true), (friend, false)] {
        world.run_action(player, json!({"kind": "leave_dungeon"})).unwrap();
        world.run_ticks(10);
        assert_eq!(world.find_shard(dungeon).is_some(), is_open);
    }
    assert_eq!(fixture.inspect(leader).position, Some(worldcut::Position { x: 120.0, y: 30.0 }));
}

#[test]
fn zones_open_dungeons_for_their_players_and_close_them_after_their_lifetime() {
    let mut parameters = create_parameters(json!({}));
    parameters["dungeons"] =
        json!({"opened_per_s": 16, "lifetime_s": 2, "party_size": 2, "monsters": 3});
    let mut fixture = Fixture::with_parameters(parameters, 1);
    let characters = fixture.list_objects(Kind::Character);
    let world = &mut fixture.world;
    characters.iter().for_each(|character| world.connect_client(*character, Principal::Player));
    world.run_ticks(200);
    let spaces =
        Vec::from_iter(characters.iter().filter_map(|character| world.get_space(*character)));
    assert!((64..=68).contains(&spaces.len()), "{} characters are in dungeons", spaces.len());
    let member_counts = Vec::from_iter(spaces.iter().map(|space| world.list_members(*space).len()));
    assert!(member_counts.iter().all(|count| *count == 5), "{member_counts:?}");
}
