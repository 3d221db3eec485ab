//! A guild with a chat topic and a member list, both of which only its members can subscribe to.
//!
//! A client subscribes to `guild_chat` and `members` with the guild's id. The rule runs before each
//! frame, so a member that leaves gets nothing that is said afterwards.

use serde::{Deserialize, Serialize};
use worldcut::{Component, Context, Game, Message, ObjectId, Outcome, Target};

/// On the guild, for each member.
#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = ObjectId)]
struct Member {
    nickname: String,
}

/// Joins `guild` under a nickname, or leaves it without one.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2)]
struct SetMembership {
    guild: ObjectId,
    nickname: Option<String>,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 3)]
struct Say {
    guild: ObjectId,
    text: String,
}

/// A topic's message is never saved, so it needs no tag.
#[derive(Serialize)]
struct ChatLine {
    nickname: String,
    text: String,
}

fn register(game: &mut Game) {
    game.set_genesis(|zone| {
        for kind in ["player", "guild"] {
            zone.create_object(kind, |_| Ok(())).expect("a new object is within every limit");
        }
    });
    game.add_subscription::<Member>("members", is_member);
    game.add_topic::<ChatLine>("guild_chat", is_member);
    game.add_action("set_membership", |cx, action: SetMembership| {
        cx.call(action.guild, action, &[])
    });
    game.add_action("say", |cx, action: Say| cx.call(action.guild, action, &[]));
    game.limit_action_rate("say", 5, std::time::Duration::from_secs(10));
    game.add_handler("guild", set_membership);
    game.add_handler("guild", publish_line);
}

fn is_member(guild: &Target) -> bool {
    guild.find::<Member>(guild.get_subscriber()).is_some()
}

fn set_membership(cx: &mut Context, request: SetMembership) -> Outcome<SetMembership> {
    let player = cx.get_sending_object()?;
    match request.nickname {
        Some(nickname) => cx.set(player, Member { nickname }),
        None => drop(cx.remove::<Member>(player)?),
    }
    cx.reply(())
}

fn publish_line(cx: &mut Context, Say { text, .. }: Say) -> Outcome<Say> {
    let Member { nickname } = cx.get(cx.get_sending_object()?)?;
    cx.publish_to_topic(ChatLine { nickname, text })?;
    cx.reply(())
}

fn main() -> std::process::ExitCode {
    worldcut::run_cli(register)
}

#[test]
fn only_members_read_the_chat_and_the_member_list() {
    use serde_json::json;
    use worldcut::ShardId;

    let mut world = worldcut::testing::TestWorld::new(register);
    let [ada, bob] = [0, 1].map(|shard| ObjectId::from_genesis(ShardId(shard), 0));
    let guild = ObjectId::from_genesis(ShardId(2), 1);
    let say = json!({"kind": "say", "guild": guild, "text": "hello"});
    let join = json!({"kind": "set_membership", "guild": guild, "nickname": "Ada"});
    world.run_action(ada, join).unwrap();
    world.run_action(ada, &say).unwrap();
    assert_eq!(world.run_action(bob, &say).unwrap_err().code, "not_found");

    let expected_lines = json!([{"nickname": "Ada", "text": "hello"}]);
    assert_eq!(world.read_subscription(ada, guild, "guild_chat"), Ok(expected_lines));
    let expected_members = json!({ada.to_string(): {"nickname": "Ada"}});
    assert_eq!(world.read_subscription(ada, guild, "members"), Ok(expected_members));
    assert_eq!(world.read_subscription(bob, guild, "members").unwrap_err().code, "forbidden");

    world.run_action(ada, json!({"kind": "set_membership", "guild": guild})).unwrap();
    assert_eq!(world.read_subscription(ada, guild, "guild_chat").unwrap_err().code, "forbidden");
}
