//! A handler that stores or sends a value that could not be read back fails without effect.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::{Deserialize, Deserializer, Serialize};
use worldcut_protocol::ids::ShardId;

use crate::api::{Blob, Component, Context, Error, Game, Message, Result, Stored};
use crate::testing::TestWorld;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Rank {
    Guest,
    #[serde(skip)]
    #[expect(dead_code, reason = "it only shifts the indices of the later variants")]
    Unknown,
    Member,
    Officer,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct Ranks(HashMap<u32, Rank>);

/// Without `count`, the bytes of `amounts = [1, 5]` decode as `count = 2` and `amounts = [5]`.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 2, reply = u32, crate = crate::api)]
struct Refund {
    #[serde(default, skip_serializing_if = "is_zero")]
    count: u32,
    amounts: Vec<u8>,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 3, crate = crate::api)]
struct Untyped(serde_json::Value);

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 4, crate = crate::api)]
struct Unregistered;

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = 5, crate = crate::api)]
struct ReceiveText;

/// Its deserializer keeps only the last two entries. JSON has no form for their keys.
#[derive(Debug, PartialEq, Serialize, Deserialize, Component)]
#[worldcut(tag = 6, crate = crate::api)]
struct Journal(#[serde(deserialize_with = "read_last_entries")] Vec<HashMap<(u8, u8), Rank>>);

/// Without its first field, the bytes of `[1, 5]` decode as `2` and `[5]`.
#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 7, crate = crate::api)]
struct Amounts(#[serde(skip_serializing_if = "is_zero")] u32, Vec<u8>);

fn read_last_entries<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> std::result::Result<Vec<T>, D::Error> {
    let mut entries = Vec::deserialize(deserializer)?;
    Ok(entries.split_off(entries.len().saturating_sub(2)))
}

impl Blob for Unregistered {
    const TAG: u32 = 4;
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

fn build_refund(count: u32) -> Refund {
    Refund { count, amounts: vec![1, 5] }
}

fn register(game: &mut Game) {
    game.add_component::<Ranks>();
    game.add_component::<Journal>();
    game.add_type::<Untyped>();
    game.add_type::<Amounts>();
    game.add_default_handler(|context, _: Refund| context.reply(1));
    game.add_continuation(|context, ReceiveText, reply: Result<String>| {
        assert_eq!(reply.unwrap_err().code, Error::UNREADABLE);
        context.set((), Journal(Vec::new()));
        context.reply(())
    });
}

fn run_handler(handler: impl FnOnce(&mut Context) -> Result<()>) -> Result<()> {
    let mut world = TestWorld::new(register);
    let object = world.create_object(ShardId(0), "player", |_| Ok(()));
    world.run_handler(object, handler)
}

#[track_caller]
fn assert_refused(expected: &str, handler: impl FnOnce(&mut Context) -> Result<()>) {
    let capture_panic = |context: &mut Context| {
        catch_unwind(AssertUnwindSafe(|| handler(context)))
            .unwrap_or_else(|panic| Err(Error::new("panic", *panic.downcast::<String>().unwrap())))
    };
    let Error { message, .. } = run_handler(capture_panic).expect_err("the handler has committed");
    assert!(message.contains(expected), "{message}");
}

#[test]
fn a_variant_after_a_skipped_one_is_refused() {
    let set_ranks = |rank| {
        move |context: &mut Context| {
            context.set((), Ranks((0..100).map(|key| (key, rank)).collect()));
            Ok(())
        }
    };
    run_handler(set_ranks(Rank::Guest)).unwrap();
    assert_refused("other fields or variants", set_ranks(Rank::Member));
    assert_refused("cannot decode", set_ranks(Rank::Officer));
}

#[test]
fn a_value_with_an_omitted_field_is_refused_in_every_usage() {
    let usages: [fn(&mut Context, Refund) -> Result<()>; 4] = [
        |context, value| context.send(context.get_id(), value, &[]),
        |context, value| context.mint_item(value, 0).map(drop),
        |context, value| context.reply(value).map(drop),
        |context, value| {
            context.start_timer(1, value);
            Ok(())
        },
    ];
    for write_value in usages {
        run_handler(|context| write_value(context, build_refund(1))).unwrap();
        assert_refused("omits the field `count`", |context| write_value(context, build_refund(0)));
    }
}

#[test]
fn a_tuple_struct_with_an_omitted_field_is_refused() {
    assert_refused("other fields or variants", |context| {
        context.mint_item(Amounts(0, vec![1, 5]), 0).map(drop)
    });
}

#[test]
fn a_deserializer_may_convert_a_value_unless_the_encoding_has_changed_it() {
    let build_journal = |rank, count| Journal(vec![HashMap::from([((0, 0), rank)]); count]);
    let write_journal = |rank| {
        move |context: &mut Context| {
            context.set((), build_journal(rank, 3));
            context.get::<Journal>(()).map(|actual| assert_eq!(actual, build_journal(rank, 2)))
        }
    };
    run_handler(write_journal(Rank::Guest)).unwrap();
    assert_refused("other fields or variants", write_journal(Rank::Member));
}

#[test]
fn a_self_describing_value_is_refused() {
    assert_refused("cannot decode", |context| context.mint_item(Untyped(7.into()), 0).map(drop));
}

#[test]
fn a_value_of_an_unregistered_type_is_refused() {
    assert_refused("add_blob", |context| {
        context.set_blob::<Unregistered>(0, &[1]);
        Ok(())
    });
    assert_refused("add_type", |context| context.mint_item(Unregistered, 0).map(drop));
    assert_refused("add_type", |context| {
        let item = context.mint_item(build_refund(1), 0)?;
        context.set_item_data(item, Unregistered)
    });
    assert_refused("add_handler", |context| {
        context.start_timer(1, Unregistered);
        Ok(())
    });
}

#[test]
fn a_continuation_may_ignore_a_reply_of_another_type() {
    let mut world = TestWorld::new(register);
    let object = world.create_object(ShardId(0), "player", |_| Ok(()));
    let start_call =
        |context: &mut Context| context.call_then(object, build_refund(1), &[], ReceiveText);
    world.run_handler(object, start_call).map(drop).unwrap();
    world.deliver_all_messages();
    assert_eq!(world.get_component(object, ()), Ok(Journal(Vec::new())));
}

#[test]
fn a_call_whose_continuation_is_not_registered_is_refused() {
    assert_refused("is not registered", |context| {
        context.call_then(context.get_id(), build_refund(1), &[], Unregistered).map(drop)
    });
}
