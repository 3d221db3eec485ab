//! Pushes each zone's released events to one service, as notifications.
//!
//! A notification can be lost, so a zone repeats its oldest events until they are acknowledged.

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{ObjectId, ShardId, Tick, UniqueId};
use worldcut_protocol::rows::RowKey;

use super::{
    Event, JsonText, MAX_READ_COUNT, Notification, ReadEvents, remove_acknowledged_events,
};
use crate::api::{Context, Game, MAX_TAG, Message, Outcome, Result};
use crate::world::Dispatcher;

/// A push ends with the event that reaches this many bytes of JSON.
const MAX_PUSH_BYTES: usize = 48 << 10;

/// The delay before a push is repeated doubles from the first of these to the second.
const MIN_REPEAT_TICKS: Tick = 20;
const MAX_REPEAT_TICKS: Tick = 80;

/// Numbers the subscriptions, so that every zone ends with the same one.
const COORDINATOR: ShardId = ShardId(0);

/// The last push of a shard. It is not saved.
#[derive(Default)]
pub(crate) struct PushState {
    /// The subscription's number, and the id of the first event.
    content: Option<(u64, UniqueId)>,
    server_tick: Tick,
    repeat_ticks: Tick,
}

#[derive(Deserialize, Serialize, Message)]
#[worldcut(tag = MAX_TAG + 210, crate = crate::api)]
struct SubscribeEvents;

#[derive(Deserialize, Serialize, Message)]
#[worldcut(tag = MAX_TAG + 211, crate = crate::api)]
struct UnsubscribeEvents;

/// From a service's actor to the zone object of [`COORDINATOR`].
#[derive(Deserialize, Serialize, Message)]
#[worldcut(tag = MAX_TAG + 212, crate = crate::api)]
struct ChangeSubscriber(Option<ObjectId>);

/// From there to every zone object, and the value of its [`RowKey::EVENT_SUBSCRIBER`] row.
#[derive(Clone, Copy, Default, Deserialize, Serialize, Message)]
#[worldcut(tag = MAX_TAG + 213, crate = crate::api)]
struct Subscription {
    number: u64,
    actor: Option<ObjectId>,
}

#[derive(Deserialize, Serialize, Message)]
#[worldcut(tag = MAX_TAG + 214, crate = crate::api)]
struct AcknowledgeEvents {
    shard: ShardId,
    acknowledged: UniqueId,
}

#[derive(Serialize)]
struct OutboxEvents {
    shard: ShardId,
    events: Vec<Event>,
}

pub(super) fn register_actions(game: &mut Game) {
    let coordinator = ObjectId::from_zone(COORDINATOR);
    game.add_service_action("subscribe_events", move |cx, SubscribeEvents| {
        cx.call(coordinator, ChangeSubscriber(Some(cx.id)), &[])
    });
    game.add_service_action("unsubscribe_events", move |cx, UnsubscribeEvents| {
        cx.call(coordinator, ChangeSubscriber(None), &[])
    });
    game.add_engine_handler(change_subscriber);
    game.add_engine_handler(|cx, subscription: Subscription| {
        store_subscription(cx, subscription)?;
        cx.reply(())
    });
    game.add_service_action("acknowledge_events", |cx, action: AcknowledgeEvents| {
        cx.call(ObjectId::from_zone(action.shard), action, &[])
    });
    game.add_engine_handler(|cx, AcknowledgeEvents { shard, acknowledged }| {
        remove_acknowledged_events(cx, &ReadEvents { shard, acknowledged: Some(acknowledged) })?;
        cx.reply(())
    });
}

fn change_subscriber(
    cx: &mut Context,
    ChangeSubscriber(actor): ChangeSubscriber,
) -> Outcome<ChangeSubscriber> {
    let subscription = Subscription { number: read_subscription(cx)?.number + 1, actor };
    store_subscription(cx, subscription)?;
    for shard in cx.get_map().list_shards().filter(|shard| *shard != COORDINATOR) {
        cx.send_engine_message(ObjectId::from_zone(shard), &subscription);
    }
    cx.reply(())
}

fn read_subscription(cx: &Context) -> Result<Subscription> {
    Ok(cx.decode_row(RowKey::EVENT_SUBSCRIBER)?.unwrap_or_default())
}

fn store_subscription(cx: &mut Context, subscription: Subscription) -> Result<()> {
    cx.executor.staging.is_exempt_from_limits = true;
    if read_subscription(cx)?.number < subscription.number {
        cx.write_row(RowKey::EVENT_SUBSCRIBER, &subscription);
    }
    Ok(())
}

impl Dispatcher<'_> {
    /// Pushes the oldest released events, unless the subscriber has recently been sent them.
    pub(crate) fn push_events(&mut self) {
        if self.shard.table.indexes.event_bytes == 0 {
            return;
        }
        // Under overload, a later tick tries again.
        if let Ok(Some(state)) = self.run_handler(ObjectId::from_zone(self.shard.id), send_push) {
            self.shard.push_state = state;
        }
    }
}

/// Returns the new state, if it has sent events.
fn send_push(cx: &mut Context) -> Result<Option<PushState>> {
    let Subscription { number, actor: Some(actor) } = read_subscription(cx)? else {
        return Ok(None);
    };
    let Some(first) = cx.list_released_events().next() else { return Ok(None) };
    let (last, content, server_tick) =
        (&cx.shard.push_state, Some((number, first.id)), cx.executor.tick);
    let repeat_ticks = if last.content != content {
        MIN_REPEAT_TICKS
    } else if server_tick.abs_diff(last.server_tick) >= last.repeat_ticks {
        MAX_REPEAT_TICKS.min(2 * last.repeat_ticks)
    } else {
        return Ok(None);
    };
    let mut byte_count = 0;
    let events = cx.list_released_events().take(MAX_READ_COUNT).take_while(|event| {
        let has_room = byte_count < MAX_PUSH_BYTES;
        byte_count += event.value.0.len() + 2 * event.name.len();
        has_room
    });
    let value =
        serde_json::to_string(&OutboxEvents { shard: cx.shard.id, events: events.collect() });
    let value = JsonText(value.expect("an event has a JSON form"));
    cx.send(actor, Notification { name: "worldcut::OutboxEvents".into(), value }, &[])?;
    Ok(Some(PushState { content, server_tick, repeat_ticks }))
}
