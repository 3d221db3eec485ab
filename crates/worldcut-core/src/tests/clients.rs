//! Tests of inputs, credit handlers, and the server's side of subscriptions.

use std::sync::atomic::{AtomicUsize, Ordering};

use serde::{Deserialize, Serialize};
use serde_json::json;
use worldcut_protocol::protocol::session::feed::{Audience, FeedContent, FeedFrame, FeedRequest};
use worldcut_protocol::protocol::session::{ConnectionId, EventKind, RequestKind, SessionRequest};

use super::*;
use crate::api::{Asset, Credit, Error, Stored, Target};

#[derive(Default, Serialize, Deserialize, Component)]
#[worldcut(tag = 1, crate = crate::api)]
struct Log(Vec<u64>);

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 2, key = u64, crate = crate::api)]
struct Order(String);

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 3, key = ObjectId, crate = crate::api)]
struct Member;

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = 4, crate = crate::api)]
struct Sword(u8);

#[derive(Deserialize)]
struct Step {
    value: u64,
    #[serde(default)]
    misuse: String,
}

const GOLD: Asset = Asset::Amount(Currency::GOLD, 1);

fn append_value(context: &mut Context, value: u64) -> Result<()> {
    let Log(mut values) = context.find(())?.unwrap_or_default();
    values.push(value);
    context.set((), Log(values));
    Ok(())
}

fn run_step(context: &mut Context, Step { value, misuse }: Step) -> Result<()> {
    append_value(context, value)?;
    let (zone, item) =
        (ObjectId(0), context.get_next_item(Pocket::Main, None).expect("it has one"));
    match &*misuse {
        "mint" => context.mint_currency(Currency(3), 1, 1),
        "destroy" => context.destroy_assets(Pocket::Main, &[Asset::Item(item)], 1),
        "escrow" => context.move_assets(Pocket::Main, Pocket::Escrow(1), &[Asset::Item(item)]),
        "credit" => context.credit_assets(zone, Pocket::Main, &[GOLD]),
        "credit_item" => context.credit_assets(zone, Pocket::Main, &[Asset::Item(item)]),
        "credit_silver" => {
            context.credit_assets(zone, Pocket::Main, &[Asset::Amount(Currency(1), 7)])
        }
        "endow" => {
            context.create_object_with("chest", |it| it.mint_item((), 1).map(drop)).map(drop)
        }
        _ => context.create_object_with("arrow", |_| Ok(())).map(drop),
    }
}

fn is_member(target: &Target) -> bool {
    target.find::<Member>(target.get_subscriber()).is_some()
}

fn create_world(register: impl FnOnce(&mut Game)) -> (TestWorld, [ObjectId; 2]) {
    let mut world = TestWorld::new(|game| {
        game.add_component::<Log>();
        game.add_component::<Member>();
        game.add_type::<Sword>();
        game.add_input("step", run_step);
        game.add_subscription::<Order>("orders", |_| true);
        game.add_subscription::<Order>("member_orders", is_member);
        game.add_topic::<&str>("chat", |_| true);
        register(game);
    });
    let players = [(); 2].map(|()| {
        world.create_object(ShardId(0), "player", |context| {
            context.mint_currency(Currency::GOLD, 100, 1)?;
            context.mint_currency(Currency(1), 7, 1)?;
            context.mint_item(Sword(9), 1).map(drop)
        })
    });
    (world, players)
}

fn get_log(world: &mut TestWorld, object: ObjectId) -> Vec<u64> {
    world.get_component::<Log>(object, ()).unwrap_or_default().0
}

fn send_numbered_input(world: &mut TestWorld, actor: ObjectId, number: u64) {
    let json = json!({"kind": "step", "value": number}).to_string().into();
    world.send_request(actor, RequestKind::Input { number, is_repeat: false, json });
}

#[test]
fn an_input_cannot_move_mint_or_destroy_assets() {
    let (mut world, [player, _]) = create_world(|_| {});
    for misuse in ["mint", "destroy", "escrow", "credit", "credit_item", "credit_silver", "endow"] {
        let number =
            world.send_input(player, json!({"kind": "step", "value": 1, "misuse": misuse}));
        let update = world.take_updates(player).pop().unwrap();
        assert_eq!(update["input_error"]["code"], "forbidden", "{misuse}");
        assert_eq!(update["input"], number);
    }
    world.send_input(player, json!({"kind": "jump"}));
    let error = &world.take_updates(player)[0]["input_error"];
    assert_eq!(error["message"], r#"unknown input kind "jump""#);
    world.send_input(player, json!({"kind": "step", "value": 2}));
    assert_eq!(get_log(&mut world, player), [2]);
    assert_eq!(world.get_balance(player, Currency::GOLD), 100);
}

#[test]
fn an_input_runs_once_and_after_no_later_one_through_a_migration_and_a_rollback() {
    let (mut world, [player, _]) = create_world(|_| {});
    world.connect_client(player, Principal::Player);
    [2, 1, 2].into_iter().for_each(|number| send_numbered_input(&mut world, player, number));
    world.run_handler(player, |context| context.migrate_to(ShardId(1))).unwrap();
    world.take_snapshot();
    [1, 2, 4, 3].into_iter().for_each(|number| send_numbered_input(&mut world, player, number));
    assert_eq!(get_log(&mut world, player), [2, 4]);
    world.roll_back();
    [2, 4].into_iter().for_each(|number| send_numbered_input(&mut world, player, number));
    assert_eq!(get_log(&mut world, player), [2, 4]);
}

#[test]
fn an_input_of_an_earlier_attachment_is_dropped_and_a_new_session_counts_afresh() {
    let (mut world, [player, _]) = create_world(|_| {});
    world.connect_client(player, Principal::Player);
    send_numbered_input(&mut world, player, 5);
    world.executor.generation += 1;
    send_numbered_input(&mut world, player, 6);
    world.attach_session(player, "later".into(), Principal::Player);
    send_numbered_input(&mut world, player, 1);
    assert_eq!(get_log(&mut world, player), [5, 1]);
}

#[test]
fn an_input_runs_once_although_other_sessions_send_inputs_before_its_repeat() {
    let (mut world, [player, _]) = create_world(|_| {});
    let mut send_input = |session: &str, number| {
        world.attach_session(player, session.into(), Principal::Player);
        send_numbered_input(&mut world, player, number);
    };
    for (session, number) in [("a", 5), ("b", 1), ("c", 3), ("a", 5), ("a", 6), ("b", 1), ("b", 2)]
    {
        send_input(session, number);
    }
    send_input("a", 6);
    (0..20).for_each(|index| send_input(&index.to_string(), 9));
    assert_eq!(get_log(&mut world, player)[..6], [5, 1, 3, 6, 2, 9]);
    let count_rows =
        |it: &mut Context| Ok(it.list_rows(worldcut_protocol::rows::tag::INPUT).count());
    assert_eq!(world.run_handler(player, count_rows), Ok(8));
}

#[test]
fn a_credit_handler_runs_once_and_cannot_refuse_the_assets() {
    let (mut world, [payer, payee]) = create_world(|game| {
        game.add_credit_handler("player", |context, Credit { amounts, items }| {
            append_value(context, amounts.iter().map(|(_, amount)| amount).sum())?;
            items.is_empty().then_some(()).ok_or(Error::new("refused", "it takes no items"))
        });
    });
    let item = Asset::Item(world.list_items(payer)[0]);
    for assets in [&[GOLD][..], &[GOLD, Asset::Amount(Currency(1), 7)], &[GOLD, item]] {
        world.run_handler(payer, |it| it.credit_assets(payee, Pocket::Main, assets)).unwrap();
        world.deliver_all_messages();
    }
    let forged = Credit { amounts: vec![(Currency::GOLD, 99)], items: Vec::new() };
    world.run_handler(payer, |context| context.send(payee, forged, &[])).unwrap();
    world.run_handler(payee, |context| context.migrate_to(ShardId(1))).unwrap();
    world.take_snapshot();
    world.run_ticks(3);
    world.roll_back();
    world.run_ticks(3);
    assert_eq!(get_log(&mut world, payee), [1, 8]);
    assert_eq!((world.get_balance(payee, Currency::GOLD), world.list_items(payee).len()), (103, 2));
}

/// One gateway's feed of an object in shard 0.
struct TestFeed {
    gateway: u32,
    object: ObjectId,
    request: FeedRequest,
}

impl TestFeed {
    fn new(object: ObjectId, name: &str, subscribers: &[ObjectId]) -> Self {
        let (name, keys, subscribers) = (name.into(), 0..=u64::MAX, subscribers.into());
        let request = FeedRequest {
            name,
            keys,
            attempt: 1,
            needs_keyframe: true,
            is_closing: false,
            requester: object,
            subscribers,
        };
        Self { gateway: 0, object, request }
    }

    fn send_request(&mut self, world: &mut TestWorld) -> Vec<String> {
        let kind = RequestKind::Feed(Box::new(self.request.clone()));
        let connection = ConnectionId::from_feed(1);
        let request = SessionRequest { shard: ShardId(0), actor: self.object, connection, kind };
        self.request.needs_keyframe = false;
        let gateway = NodeId::new(Role::Gateway, self.gateway);
        describe_events(world, |dispatcher| _ = dispatcher.serve_session_request(gateway, &request))
    }
}

/// Runs `work` on shard 0, and describes the events that it causes.
fn describe_events(world: &mut TestWorld, work: impl FnOnce(&mut Dispatcher)) -> Vec<String> {
    let events = world.run_system(ShardId(0), |zone| {
        work(&mut zone.dispatcher);
        zone.dispatcher.send_topic_messages();
        std::mem::take(&mut zone.dispatcher.executor.events)
    });
    let describe_event = |kind| match kind {
        EventKind::Feed(frame) => describe_frame(*frame),
        other => format!("{other:?}"),
    };
    events.into_iter().map(|(_, event)| describe_event(event.kind)).collect()
}

fn describe_frame(FeedFrame { audience, content, .. }: FeedFrame) -> String {
    let format_json = |json: &[u8]| String::from_utf8_lossy(json).into_owned();
    let parts = match content {
        FeedContent::Rows(rows) => Vec::from_iter(rows.iter().map(|(key, json)| {
            format!("{key}={}", json.as_deref().map(format_json).unwrap_or_default())
        })),
        FeedContent::Messages { messages, .. } => {
            messages.iter().map(|it| format_json(it)).collect()
        }
        FeedContent::Withheld => return "withheld".into(),
        FeedContent::Error { code, .. } => return code,
    };
    match audience {
        Audience::Everyone => parts.join(" "),
        Audience::Listed { allowed, .. } => format!("{} for {}", parts.join(" "), allowed.len()),
    }
}

/// Runs `handler` on `object` and then a tick, and describes the events of both.
fn change_object(
    world: &mut TestWorld,
    object: ObjectId,
    handler: impl FnOnce(&mut Context) -> Result<()>,
) -> Vec<String> {
    world.executor.tick += 1;
    describe_events(world, |dispatcher| {
        _ = dispatcher.run_handler(object, handler);
        let mut progress = TickProgress::default();
        while !dispatcher.run_tick_step(&mut progress) {}
    })
}

fn write_order(key: u64, text: &str) -> impl FnOnce(&mut Context) -> Result<()> {
    move |context| {
        context.set(key, Order(text.into()));
        Ok(())
    }
}

#[test]
fn a_client_sees_its_own_main_pocket_and_no_other() {
    let (mut world, [player, other]) = create_world(|_| {});
    let item = world.list_items(player)[0];
    let expected = json!({item.to_string(): {"name": "Sword", "value": 9}});
    assert_eq!(world.read_subscription(player, player, "items"), Ok(expected));
    for name in ["balances", "items"] {
        assert_eq!(world.read_subscription(other, player, name).unwrap_err().code, "forbidden");
    }
    world
        .run_handler(player, |it| it.move_assets(Pocket::Main, Pocket::Escrow(0), &[Asset::All]))
        .unwrap();
    for name in ["balances", "items"] {
        assert_eq!(world.read_subscription(player, player, name), Ok(json!({})));
    }
}

#[test]
fn a_credit_reaches_the_balances_of_a_player_without_a_position() {
    let (mut world, [payer, payee]) = create_world(|_| {});
    let mut feed = TestFeed::new(payee, "balances", &[payee]);
    assert_eq!(feed.send_request(&mut world), ["0=100 1=7 for 1"]);
    world.run_handler(payer, |it| it.credit_assets(payee, Pocket::Main, &[GOLD])).unwrap();
    world.deliver_all_messages();
    assert_eq!(change_object(&mut world, payee, |_| Ok(())), ["0=101 for 1"]);
    assert!(change_object(&mut world, payee, write_order(1, "unrelated")).is_empty());
}

#[test]
fn a_feed_gets_the_changes_in_its_range_until_its_object_leaves() {
    let (mut world, [book, _]) = create_world(|_| {});
    (1..=4).for_each(|key| drop(change_object(&mut world, book, write_order(key, "a"))));
    let mut feed = TestFeed::new(book, "orders", &[]);
    feed.request.keys = 2..=3;
    assert_eq!(feed.send_request(&mut world), [r#"2="a" 3="a""#]);
    assert!(change_object(&mut world, book, write_order(4, "b")).is_empty());
    assert_eq!(change_object(&mut world, book, write_order(3, "b")), [r#"3="b""#]);
    assert_eq!(change_object(&mut world, book, |it| it.remove::<Order>(2).map(drop)), ["2="]);
    assert_eq!(feed.send_request(&mut world), [""]);
    assert_eq!(change_object(&mut world, book, |it| it.migrate_to(ShardId(1))), ["Moved"]);
}

#[test]
fn the_rule_runs_on_the_state_of_each_frame() {
    let (mut world, [guild, other]) = create_world(|_| {});
    let members = [guild, other];
    change_object(&mut world, guild, |context| {
        members.iter().for_each(|member| context.set(*member, Member));
        write_order(1, "a")(context)
    });
    let mut feed = TestFeed::new(guild, "member_orders", &members);
    assert_eq!(feed.send_request(&mut world), [r#"1="a" for 2"#]);
    for (member, expected) in members.into_iter().zip([r#"1="secret" for 1"#, "withheld"]) {
        let events = change_object(&mut world, guild, |context| {
            context.remove::<Member>(member)?;
            write_order(1, "secret")(context)
        });
        assert_eq!(events, [expected]);
    }
}

#[test]
fn a_rule_that_ignores_the_subscriber_runs_once_for_each_gateway() {
    static RUN_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (mut world, [book, _]) = create_world(|game| {
        game.add_subscription::<Order>("counted", |_| {
            RUN_COUNT.fetch_add(1, Ordering::Relaxed) < 99
        });
    });
    let subscribers = Vec::from_iter((0..5_000).map(ObjectId));
    for gateway in 0..2 {
        TestFeed { gateway, ..TestFeed::new(book, "counted", &subscribers) }
            .send_request(&mut world);
    }
    assert_eq!(change_object(&mut world, book, write_order(1, "a")), [r#"1="a""#; 2]);
    assert_eq!(RUN_COUNT.load(Ordering::Relaxed), 4);
}

#[test]
fn a_bad_subscription_ends_with_an_error() {
    let (mut world, [book, _]) = create_world(|game| {
        game.add_subscription::<Order>("panic", |_| std::panic::resume_unwind(Box::new(())));
        game.add_subscription::<Order>("closed", |_| false);
    });
    (0..2).for_each(|key| {
        drop(change_object(&mut world, book, write_order(key, &"a".repeat(600_000))))
    });
    for (name, expected) in [
        ("panic", "internal"),
        ("closed", "forbidden"),
        ("missing", "unsupported"),
        ("orders", "limit_exceeded"),
    ] {
        assert_eq!(TestFeed::new(book, name, &[book]).send_request(&mut world), [expected]);
    }
}

#[test]
fn a_row_without_a_json_form_ends_its_feed_and_is_not_removed() {
    #[derive(Serialize, Deserialize, Component)]
    #[worldcut(tag = 5, crate = crate::api)]
    struct Grid(std::collections::BTreeMap<(u8, u8), u8>);
    let (mut world, [board, _]) = create_world(|it| it.add_subscription::<Grid>("grid", |_| true));
    TestFeed::new(board, "grid", &[]).send_request(&mut world);
    let events = change_object(&mut world, board, |context| {
        context.set((), Grid([((1, 2), 3)].into()));
        Ok(())
    });
    assert_eq!(events, ["internal"]);
}

#[test]
fn a_topic_has_only_committed_messages_and_a_feed_expires() {
    let (mut world, [guild, _]) = create_world(|_| {});
    let mut feed = TestFeed::new(guild, "chat", &[]);
    assert_eq!(feed.send_request(&mut world), [""]);
    let events = change_object(&mut world, guild, |context| {
        context.publish_to_topic("undone")?;
        Err(Error::new("failed", "the handler fails"))
    });
    assert!(events.is_empty());
    assert_eq!(change_object(&mut world, guild, |it| it.publish_to_topic("a")), [r#""a""#]);
    world.run_ticks(230);
    assert!(change_object(&mut world, guild, |it| it.publish_to_topic("b")).is_empty());
    assert_eq!(feed.send_request(&mut world), ["Moved"]);
    assert_eq!(world.read_subscription(guild, guild, "chat"), Ok(json!(["b"])));
}

#[test]
fn the_message_of_a_handler_that_destroys_its_object_precedes_the_end_of_the_feed() {
    let mut world = create_world(|_| {}).0;
    let guild = world.create_object(ShardId(0), "guild", |_| Ok(()));
    TestFeed::new(guild, "chat", &[]).send_request(&mut world);
    let events = change_object(&mut world, guild, |context| {
        context.publish_to_topic("closing")?;
        context.destroy_object()
    });
    assert_eq!(events, [r#""closing""#, "not_found"]);
}

#[test]
fn a_closed_feed_gets_no_frames_unless_a_later_attempt_has_started() {
    let (mut world, [book, _]) = create_world(|_| {});
    let mut feed = TestFeed::new(book, "orders", &[]);
    feed.request.attempt = 2;
    feed.send_request(&mut world);
    for (attempt, frame_count) in [(1, 1), (2, 0)] {
        (feed.request.attempt, feed.request.is_closing) = (attempt, true);
        assert!(feed.send_request(&mut world).is_empty());
        assert_eq!(change_object(&mut world, book, write_order(attempt, "a")).len(), frame_count);
    }
}

#[test]
fn a_topic_has_another_stream_after_a_migration_and_after_a_rollback() {
    let (mut world, [guild, _]) = create_world(|_| {});
    world.take_snapshot();
    world.run_handler(guild, |context| context.publish_to_topic("undone")).unwrap();
    world.roll_back();
    assert_eq!(world.read_subscription(guild, guild, "chat"), Ok(json!([])));
    world.run_handler(guild, |context| context.publish_to_topic("earlier")).unwrap();
    for shard in [1, 0] {
        world.run_handler(guild, |context| context.migrate_to(ShardId(shard))).unwrap();
    }
    assert_eq!(world.read_subscription(guild, guild, "chat"), Ok(json!([])));
}
