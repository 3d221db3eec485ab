//! Permissions and new objects: a guild bank that checks the sender of each request. The engine
//! sets the sender, so a client cannot forge it.

use serde::{Deserialize, Serialize};
use worldcut::Pocket::{Attached, Main};
use worldcut::{Asset, Component, Context, Currency, Game, GameError, Message, ObjectId, Result};

const GOLD: Currency = Currency::GOLD;

#[derive(Debug, thiserror::Error, GameError)]
enum GuildError {
    #[error("this needs the rank of {0:?}")]
    RankTooLow(Rank),
}

/// On the bank: one row for each member.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize, Component)]
#[serde(rename_all = "snake_case")]
#[worldcut(tag = 1, key = ObjectId)]
enum Rank {
    Member,
    Officer,
    Leader,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = ObjectId)]
struct FoundGuild;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3)]
struct SetRank {
    bank: ObjectId,
    player: ObjectId,
    rank: Rank,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4)]
struct Deposit {
    bank: ObjectId,
    amount: u64,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 5)]
struct Withdraw {
    bank: ObjectId,
    amount: u64,
}

fn register(game: &mut Game) {
    game.add_component::<Rank>();
    game.set_genesis(|zone| {
        let player = zone.create_object("player", |cx| cx.mint_currency(GOLD, 100, 0));
        player.expect("a new player is within every limit");
    });

    game.add_action("found_guild", |cx, FoundGuild| {
        // The bank and its leader commit together, so no request finds a bank without one.
        let founder = cx.get_id();
        let bank = cx.create_object_with("guild_bank", |bank| {
            bank.set(founder, Rank::Leader);
            Ok(())
        })?;
        cx.reply(bank)
    });

    game.add_action("set_rank", |cx, request: SetRank| cx.call(request.bank, request, &[]));
    game.add_handler("guild_bank", |cx, request: SetRank| {
        check_rank(cx, Rank::Leader)?;
        cx.set(request.player, request.rank);
        cx.reply(())
    });

    game.add_action("deposit", |cx, request: Deposit| {
        let gold = Asset::Amount(GOLD, request.amount);
        cx.call(request.bank, request, &[gold])
    });
    game.add_handler("guild_bank", |cx, _: Deposit| {
        check_rank(cx, Rank::Member)?;
        cx.move_assets(Attached, Main, &[Asset::All])?;
        cx.reply(())
    });

    game.add_action("withdraw", |cx, request: Withdraw| cx.call(request.bank, request, &[]));
    game.add_handler("guild_bank", |cx, request: Withdraw| {
        check_rank(cx, Rank::Officer)?;
        // What is attached when the handler ends goes back with the reply.
        cx.move_assets(Main, Attached, &[Asset::Amount(GOLD, request.amount)])?;
        cx.reply(())
    });
}

fn check_rank(cx: &Context, required: Rank) -> Result<()> {
    match cx.find::<Rank>(cx.get_sending_object()?)? {
        Some(rank) if rank >= required => Ok(()),
        _ => Err(GuildError::RankTooLow(required).into()),
    }
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn members_deposit_and_only_officers_withdraw() {
    use serde_json::json;

    let mut world = worldcut::testing::TestWorld::new(register);
    let [leader, player] = [0, 1].map(|shard| ObjectId::from_genesis(worldcut::ShardId(shard), 0));
    let bank = world.run_action(leader, json!({"kind": "found_guild"})).unwrap();
    let set_rank = |rank| json!({"kind": "set_rank", "bank": bank, "player": player, "rank": rank});
    let deposit = json!({"kind": "deposit", "bank": bank, "amount": 40});
    let withdraw = json!({"kind": "withdraw", "bank": bank, "amount": 15});
    for (actor, action, expected_code, expected_gold) in [
        (player, &deposit, Some("rank_too_low"), 100),
        (leader, &set_rank("member"), None, 100),
        (player, &deposit, None, 60),
        (player, &withdraw, Some("rank_too_low"), 60),
        (player, &set_rank("officer"), Some("rank_too_low"), 60),
        (leader, &set_rank("officer"), None, 60),
        (player, &withdraw, None, 75),
    ] {
        let code = world.run_action(actor, action).err().map(|error| error.code);
        assert_eq!(code.as_deref(), expected_code, "{action}");
        assert_eq!(world.get_balance(player, GOLD), expected_gold, "{action}");
    }
}
