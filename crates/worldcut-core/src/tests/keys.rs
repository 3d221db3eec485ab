//! Tests of keyed objects.

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::*;
use crate::api::{Asset, Error, MAX_KEY_BYTES, ObjectKey};

/// Pays one gold to a vault, which then does what the other fields say.
#[derive(Clone, Default, Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = ObjectId, crate = crate::api)]
#[serde(default)]
struct Deposit {
    name: String,
    requires_existing: bool,
    fails: bool,
    next_shard: Option<ShardId>,
    closes: bool,
}

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 2, crate = crate::api)]
struct Name(String);

fn register(game: &mut Game) {
    game.add_component::<Name>();
    game.add_keyed_kind("vault", |cx| {
        assert!(cx.find::<Name>(())?.is_none());
        cx.set((), Name(cx.get_key().unwrap().into()));
        Ok(())
    });
    game.add_action("deposit", |cx, deposit: Deposit| {
        let create_key =
            if deposit.requires_existing { ObjectKey::existing } else { ObjectKey::new };
        cx.call(
            create_key("vault", deposit.name.clone()),
            deposit,
            &[Asset::Amount(Currency::GOLD, 1)],
        )
    });
    game.add_handler("vault", |cx, deposit: Deposit| {
        assert_eq!(
            (cx.get::<Name>(())?.0, cx.get_key()),
            (deposit.name.clone(), Some(&*deposit.name))
        );
        cx.move_assets(Pocket::Attached, Pocket::Main, &[Asset::All])?;
        deposit.next_shard.map(|shard| cx.migrate_to(shard)).transpose()?;
        if deposit.closes {
            cx.move_assets(Pocket::Main, Pocket::Attached, &[Asset::All])?;
            cx.destroy_object()?;
        }
        if deposit.fails { Err(Error::new("deliberate", "")) } else { cx.reply(cx.get_id()) }
    });
}

fn create_world(seed: u64) -> (TestWorld, [ObjectId; 4]) {
    let mut world = TestWorld::with_options(register, Json::Null, WorldMap::new(16, 1), seed);
    let mint_gold = |cx: &mut Context| cx.mint_currency(Currency::GOLD, 100, 0);
    let players =
        [0, 5, 9, 15].map(|shard| world.create_object(ShardId(shard), "player", mint_gold));
    world.take_snapshot();
    (world, players)
}

fn count_vaults(world: &TestWorld) -> usize {
    let count_in = |table: &crate::world::Shard| {
        table
            .table
            .get_objects()
            .iter()
            .filter(|(_, it)| table.table.get_kind(it) == Some("vault"))
            .count()
    };
    world.shards.iter().map(count_in).sum()
}

#[test]
fn concurrent_first_requests_create_one_object_for_each_key() {
    for seed in 0..20 {
        let (mut world, players) = create_world(seed);
        for (player, name) in players.into_iter().flat_map(|player| [(player, "a"), (player, "")]) {
            world.submit_action(player, json!({"kind": "deposit", "name": name, "next_shard": 3}));
        }
        for name in ["a", ""] {
            let vault = world.find_keyed_object("vault", name).unwrap();
            assert_eq!(world.get_balance(vault, Currency::GOLD), 4);
        }
        assert_eq!(count_vaults(&world), 2);
    }
}

#[test]
fn a_request_that_fails_creates_nothing_and_returns_its_assets() {
    let (mut world, [player, ..]) = create_world(0);
    for (action, code) in [
        (json!({"kind": "deposit", "fails": true}), "deliberate"),
        (json!({"kind": "deposit", "requires_existing": true}), Error::NOT_FOUND),
        (json!({"kind": "deposit", "name": "a".repeat(MAX_KEY_BYTES + 1)}), Error::LIMIT_EXCEEDED),
    ] {
        assert_eq!(world.run_action(player, action).unwrap_err().code, code);
    }
    let send = |cx: &mut Context| cx.send(ObjectKey::new("other", ""), Deposit::default(), &[]);
    assert!(world.run_handler(player, send).unwrap_err().message.contains("add_keyed_kind"));
    assert_eq!((count_vaults(&world), world.get_balance(player, Currency::GOLD)), (0, 100));
    let vault = world.run_action(player, json!({"kind": "deposit"})).unwrap();
    assert_eq!(
        world.run_action(player, json!({"kind": "deposit", "requires_existing": true})),
        Ok(vault)
    );
    world.take_snapshot();
}

#[test]
fn a_key_has_at_most_one_object_through_migrations_destructions_and_rollbacks() {
    for seed in 0..100 {
        let (mut world, players) = create_world(seed);
        let mut actions = Vec::new();
        for _ in 0..200 {
            let draw: usize = world.executor.process.random.random_range(0..1 << 20);
            match draw % 16 {
                0..4 => {
                    let (closes, next_shard) = (
                        (draw / 16).is_multiple_of(4),
                        (draw / 64).is_multiple_of(2).then_some(draw / 128 % 16),
                    );
                    let action =
                        json!({"kind": "deposit", "closes": closes, "next_shard": next_shard});
                    actions.push(world.submit_action(players[draw % 4], action));
                }
                4 => world.take_snapshot(),
                5 if (draw / 16).is_multiple_of(4) => world.roll_back(),
                _ => _ = world.deliver_message(),
            }
            assert!(count_vaults(&world) <= 1, "seed {seed}");
        }
        let vault = world.find_keyed_object("vault", "");
        world.take_snapshot();
        for state in actions.into_iter().map(|action| world.get_action_state(action)) {
            assert!(
                matches!(state, ActionState::Durable(Ok(_)) | ActionState::Lost),
                "seed {seed}: {state:?}"
            );
        }
        let holders = players.into_iter().chain(vault);
        assert_eq!(
            holders.map(|id| world.get_balance(id, Currency::GOLD)).sum::<u64>(),
            400,
            "seed {seed}"
        );
    }
}

#[test]
fn an_initializer_can_migrate_its_object_although_the_first_request_is_hot() {
    for target in [ShardId(2), ShardId(3)] {
        let mut world = TestWorld::new(|game| {
            game.add_keyed_kind("vault", move |cx| cx.migrate_to(target));
            game.add_action("deposit", |cx, it: Deposit| {
                cx.call(ObjectKey::new("vault", "a"), it, &[])
            });
            game.add_handler("vault", |cx, _: Deposit| cx.reply(cx.get_id()));
            game.declare_hot_handler::<Deposit>();
        });
        world.run_action(ObjectId(0), json!({"kind": "deposit"})).unwrap();
        let vault = world.find_keyed_object("vault", "a").unwrap();
        assert_eq!(world.find_shard(vault), Some(target));
    }
}
