//! An exchange of two steps: a player pays a fee, takes ore from a guild, and forges a sword.
//!
//! The second step cannot undo the first by returning `Err`, which would discard only its own
//! effects. It refunds both sides, and reports the failure with `reply_error`.

use serde::{Deserialize, Serialize};
use worldcut::Pocket::{Attached, Main};
use worldcut::{
    Asset, Context, Currency, Game, GameError, ItemId, Message, ObjectId, Outcome, Pocket, Result,
};

const GOLD: Currency = Currency::GOLD;
const ORE: Currency = Currency(1);
const FEE: Asset = Asset::Amount(GOLD, 10);
const MATERIAL: Asset = Asset::Amount(ORE, 3);

#[derive(Debug, thiserror::Error, GameError)]
enum CraftError {
    #[error("the player already has a sword")]
    InventoryFull,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 1, reply = ObjectId)]
struct SignUp;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = ItemId)]
struct Craft {
    guild: ObjectId,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3)]
struct TakeOre;

/// The continuation of [`Craft`].
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4, reply = ItemId)]
struct Forge {
    guild: ObjectId,
    escrow: Pocket,
}

pub fn register(game: &mut Game) {
    game.set_genesis(|zone| {
        let guild = zone.create_object("guild", |cx| cx.mint_currency(ORE, 7, 0));
        guild.expect("a new guild is within every limit");
    });
    game.add_service_action("sign_up", |cx, SignUp| {
        let player =
            cx.create_object_with("player", |player| player.mint_currency(GOLD, 100, 0))?;
        cx.reply(player)
    });
    game.add_action("craft", |cx, Craft { guild }| {
        let escrow = cx.create_escrow();
        cx.move_assets(Main, escrow, &[FEE])?;
        cx.call_then(guild, TakeOre, &[], Forge { guild, escrow })
    });
    game.add_handler("guild", |cx, TakeOre| {
        cx.move_assets(Main, Attached, &[MATERIAL])?;
        cx.reply(())
    });
    game.add_continuation(forge_sword);
}

fn forge_sword(
    cx: &mut Context,
    Forge { guild, escrow }: Forge,
    ore: Result<()>,
) -> Outcome<Forge> {
    cx.move_assets(escrow, Main, &[FEE])?;
    if let Err(error) = ore {
        return cx.reply_error(error);
    }
    // Another craft may have finished while this one waited for the guild.
    if cx.get_next_item(Main, None).is_some() {
        cx.credit_assets(guild, Main, &[MATERIAL])?;
        return cx.reply_error(CraftError::InventoryFull);
    }
    cx.destroy_assets(Main, &[FEE, MATERIAL], 0)?;
    let sword = cx.mint_item(String::from("sword"), 0)?;
    cx.reply(sword)
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn a_craft_outlasts_a_quarantine_and_a_failed_one_costs_nothing() {
    use serde_json::json;
    use worldcut::ShardId;
    use worldcut::testing::{ActionState, Principal, TestWorld};

    let mut world = TestWorld::new(register);
    let (service, guild) = (ObjectId::from_zone(ShardId(0)), ObjectId::from_genesis(ShardId(1), 0));
    world.connect_client(service, Principal::Service(1));
    let player = world.run_action(service, json!({"kind": "sign_up"})).unwrap();
    let player: ObjectId = serde_json::from_value(player).unwrap();
    let craft = |guild| json!({"kind": "craft", "guild": guild});

    world.set_quarantine::<Forge>(true);
    let action = world.submit_action(player, craft(guild));
    world.run_ticks(5);
    assert_eq!(world.get_action_state(action), ActionState::Pending);
    world.set_quarantine::<Forge>(false);
    world.run_ticks(1);
    assert_eq!(world.list_items(player).len(), 1);

    for (target, expected_code) in [(guild, "inventory_full"), (service, "unsupported")] {
        assert_eq!(world.run_action(player, craft(target)).unwrap_err().code, expected_code);
        let balances = [(player, GOLD), (player, ORE), (guild, ORE)];
        assert_eq!(balances.map(|(id, currency)| world.get_balance(id, currency)), [90, 0, 4]);
    }
}
