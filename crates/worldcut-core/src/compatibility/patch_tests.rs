//! Patches that change handlers, replies or keys, and no layout.

use serde::{Deserialize, Serialize};
use worldcut_protocol::archive::MessageLog;
use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::ids::{ItemId, ObjectId, ShardId};
use worldcut_protocol::rows::{AttachedAssets, Body, Envelope, RowKey, Typed, tag};

use super::{CompatibilityReport, record_layouts};
use crate::api::{Blob, CallRow, Component, Game, Key, Message, Origin, Result, Sender, Stored};
use crate::world::Shard;

const OBJECT: ObjectId = ObjectId(1 << 14);

/// A message with tag `TAG` and reply `R`.
#[derive(Serialize, Deserialize)]
struct Request<const TAG: u32, R>(#[serde(skip)] std::marker::PhantomData<R>);

impl<const TAG: u32, R: Stored> Stored for Request<TAG, R> {
    const TAG: u32 = TAG;
}

impl<const TAG: u32, R: Stored> Message for Request<TAG, R> {
    type Reply = R;
}

/// A component with tag 3 and key `K`.
#[derive(Serialize, Deserialize)]
struct Row<K, const VERSION: u16 = 0>(#[serde(skip)] std::marker::PhantomData<K>);

impl<K: Key, const VERSION: u16> Stored for Row<K, VERSION> {
    const TAG: u32 = 3;
    const VERSION: u16 = VERSION;
}

impl<K: Key, const VERSION: u16> Component for Row<K, VERSION> {
    type Key = K;
}

fn add_shop<R: Stored + Default>(game: &mut Game, kind: &'static str) {
    game.add_handler(kind, |context, _: Request<1, R>| context.reply(R::default()));
}

fn add_receipt<R: Stored>(game: &mut Game) {
    game.add_continuation(|context, _: Request<2, ()>, _: Result<R>| context.reply(()));
}

fn build_game(register: impl FnOnce(&mut Game)) -> Game {
    let mut game = Game::new(serde_json::Value::Null);
    register(&mut game);
    game.set_build(0);
    game
}

/// Checks a shard that `old` has run, with `rows` on [`OBJECT`] and the messages `in_flight`.
fn check_patch(
    old: impl FnOnce(&mut Game),
    new: impl FnOnce(&mut Game),
    rows: &[(RowKey, Vec<u8>)],
    in_flight: &[Vec<u8>],
) -> String {
    let mut shard = Shard::new(ShardId(0));
    record_layouts(&mut shard, &build_game(old));
    let recorded = shard.table.list_rows().map(|(object, key, row)| (object, key, &row[..]));
    let rows = rows.iter().map(|(key, row)| (OBJECT, *key, &row[..])).chain(recorded);
    let in_flight = MessageLog::from_iter(in_flight.to_vec());
    let report = CompatibilityReport::check_shard(&build_game(new), rows, &in_flight);
    report.unwrap().describe_failure().unwrap_or_default()
}

#[test]
fn handlers_replies_and_keys_change_the_type_hash() {
    let patches: [fn(&mut Game); 9] = [
        |game| game.add_type::<Request<1, u32>>(),
        |game| add_shop::<u32>(game, "shop"),
        |game| add_shop::<u64>(game, "shop"),
        |game| add_shop::<u32>(game, "bank"),
        |game| {
            add_shop::<u32>(game, "shop");
            game.add_tick_handler("shop", |_| Ok(()));
        },
        add_receipt::<u32>,
        add_receipt::<u64>,
        Game::add_component::<Row<u32>>,
        Game::add_component::<Row<u64>>,
    ];
    let compute_hash =
        |register: fn(&mut Game)| build_game(register).get_build().unwrap().type_hash;
    let hashes = std::collections::BTreeSet::from_iter(patches.map(compute_hash));
    assert_eq!(hashes.len(), patches.len());

    let other_code =
        |game: &mut Game| game.add_handler("shop", |cx, _: Request<1, u32>| cx.reply(9));
    assert_eq!(compute_hash(other_code), compute_hash(patches[1]));
}

#[test]
fn a_reply_type_cannot_change_while_a_reply_is_awaited() {
    let continuation = Some(Typed { tag: 2, version: 0, bytes: Slice(&[]) });
    let call = CallRow { origin: Origin::Discard, sender: Sender::Timer, continuation };
    let rows = [(RowKey::new(tag::CALL, 0), codec::encode(&call))];
    assert_eq!(check_patch(add_receipt::<u32>, add_receipt::<u64>, &[], &[]), "");
    assert_eq!(check_patch(add_receipt::<u32>, add_receipt::<u32>, &rows, &[]), "");
    let failure = check_patch(add_receipt::<u32>, add_receipt::<u64>, &rows, &[]);
    assert!(failure.contains("the reply that it receives"), "{failure}");

    let check_request = |call| {
        let message = Typed { tag: 1, version: 0, bytes: Slice(&[]) };
        let (attached, body) =
            (AttachedAssets::default(), Body::Request { from: OBJECT, call, message });
        let request = Envelope {
            shard: ShardId(0),
            to: OBJECT,
            forwarded_migration_count: None,
            attached,
            body,
            trace: Default::default(),
        };
        let old = |game: &mut Game| add_shop::<u32>(game, "shop");
        check_patch(old, |game| add_shop::<u64>(game, "shop"), &[], &[codec::encode(&request)])
    };
    assert_eq!(check_request(None), "");
    let failure = check_request(Some((ShardId(0), 1)));
    assert!(failure.contains("the reply that it sends"), "{failure}");
}

#[test]
fn a_key_type_cannot_change_without_a_version_and_must_hold_every_stored_key() {
    let old = Game::add_component::<Row<ObjectId>>;
    let failure = check_patch(old, Game::add_component::<Row<ItemId>>, &[], &[]);
    assert!(failure.ends_with("its key was ObjectId and is now ItemId"), "{failure}");

    // Nothing is recorded, as in a world of an earlier engine.
    let check_key = |key| {
        let rows = [(RowKey::new(tag::FIRST_COMPONENT + 3, key), vec![0])];
        check_patch(|_| {}, Game::add_component::<Row<u32>>, &rows, &[])
    };
    assert_eq!(check_key(7), "");
    assert!(check_key(1 << 32).ends_with("cannot hold the key 4294967296"));
}

#[test]
fn a_blob_retires_a_component_of_any_version() {
    struct Retired;

    impl Blob for Retired {
        const TAG: u32 = 3;
    }

    let rows = [(RowKey::new(tag::FIRST_COMPONENT + 3, 0), vec![2])];
    let old = Game::add_component::<Row<(), 2>>;
    assert_eq!(check_patch(old, Game::add_blob::<Retired>, &rows, &[]), "");
}

#[test]
fn an_action_cannot_share_its_tag() {
    fn add_action<R: Stored + Default>(game: &mut Game, name: &'static str) {
        game.add_action(name, |context, _: Request<1, R>| context.reply(R::default()));
    }
    let add_other: [fn(&mut Game); 2] =
        [|game| add_action::<u64>(game, "other"), |game| add_shop::<u64>(game, "shop")];
    for add_other in add_other {
        let register = |game: &mut Game| {
            add_action::<u32>(game, "first");
            add_action::<u32>(game, "alias");
            add_other(game);
        };
        let panic = std::panic::catch_unwind(|| drop(build_game(register))).unwrap_err();
        assert!(panic.downcast_ref::<String>().unwrap().ends_with("both have tag 1"));
    }
}

#[test]
fn components_of_one_name_are_decoded_under_their_paths() {
    mod quest {
        #[derive(serde::Serialize, serde::Deserialize, crate::api::Component)]
        #[worldcut(tag = 1, crate = crate::api)]
        pub(super) struct State;
    }
    #[derive(Serialize, Deserialize, Component)]
    #[worldcut(tag = 2, crate = crate::api)]
    struct State;

    let get_name = |game: &Game, tag| game.decode_component(tag, &[0]).unwrap().0;
    let mut game = build_game(Game::add_component::<State>);
    assert_eq!(get_name(&game, 2), "State");
    game.add_component::<quest::State>();
    assert_ne!(get_name(&game, 1), get_name(&game, 2));
}
