//! Replaces a resource in every zone from one epoch on, by a two-phase commit.
//!
//! The coordinator sends one [`Order`] at a time to all zones, and waits for every [`Confirm`]. The
//! messages and rows are ordinary ones, so a rollback returns to a consistent point of this protocol.

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::{self, Slice};
use worldcut_protocol::ids::{Epoch, ObjectId, ShardId};
use worldcut_protocol::rows::{RowKey, Typed, tag};

use super::{MAX_TOTAL_RESOURCE_BYTES, ResourceRow};
use crate::api::{
    Context, Error, Game, MAX_TAG, Message, Outcome, Result, Stored, TimerRow, check_size,
};
use crate::world::Value;

pub(super) const COORDINATOR: ShardId = ShardId(0);

/// The first attempt proposes an epoch this far ahead. Each further one doubles the distance.
const FIRST_MARGIN_EPOCHS: Epoch = 16;

/// The coordinator stops sending for this tick once it has sent this many bytes.
const TICK_SENT_BYTES: usize = 1 << 20;

/// The value of a [`RowKey::RESOURCE_ACTIVATION`] row. A zone that reaches `first_epoch` without a
/// decision cannot know which value the others use, so it serves none.
#[derive(Serialize, Deserialize)]
pub(super) struct Activation {
    pub first_epoch: Epoch,
    pub is_decided: bool,
}

/// From the operator's actor to the coordinator.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 222, crate = crate::api)]
pub(super) struct Replace {
    pub tag: u32,
    /// The version and the stored form.
    pub value: Option<(u16, Vec<u8>)>,
}

/// A [`Replace`] that waits for the one under way, since its sender may have nobody to repeat it.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 226, crate = crate::api)]
pub(super) struct ReplaceInTurn(pub Replace);

/// The coordinator's timer for a [`ReplaceInTurn`] that waits. Each resource has at most one.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 227, crate = crate::api)]
struct StartWaiting {
    /// The call whose reply answers the request.
    call_id: u64,
    request: Replace,
}

#[derive(Clone, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 223, crate = crate::api)]
enum Order {
    /// Stores this [`RowKey::NEXT_RESOURCE`] row.
    Store(Vec<u8>),
    /// Proposes the new value's first epoch, in place of any earlier proposal.
    Propose(Epoch),
    /// Every zone has accepted that proposal.
    Decide(Epoch),
    /// The epoch has begun, so the old value is no longer needed.
    Apply,
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 224, crate = crate::api)]
struct Confirm {
    /// The zone had already reached the proposed epoch.
    is_late: bool,
}

/// The coordinator's timer.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 225, crate = crate::api)]
struct Advance;

/// The value of a [`RowKey::RESOURCE_COORDINATOR`] row.
#[derive(Serialize, Deserialize)]
struct Coordinator {
    /// The call whose reply answers the [`Replace`].
    call_id: u64,
    /// The current order. A [`Order::Store`] is empty here, since this row changes often.
    order: Order,
    sent_count: usize,
    confirmed_count: usize,
    is_late: bool,
    margin_epochs: Epoch,
}

pub(super) fn register_messages(game: &mut Game) {
    game.add_engine_handler(|cx, request: Replace| {
        cx.await_reply(None, |cx, call_id| start_replacement(cx, call_id, &request))
    });
    game.add_engine_handler(replace_in_turn);
    game.add_engine_handler(|cx, StartWaiting { call_id, request }| {
        cx.executor.staging.is_exempt_from_limits = true;
        match start_replacement(cx, call_id, &request) {
            Ok(()) => {}
            // The timer stays due.
            Err(error) if error.is_temporary() => return Err(error),
            Err(error) => cx.send_reply(cx.id, call_id, Err(&error.truncate())),
        }
        cx.reply(())
    });
    game.add_engine_handler(follow_order);
    game.add_engine_handler(|cx, Confirm { is_late }| {
        let mut coordinator = read_coordinator(cx)?;
        coordinator.confirmed_count += 1;
        coordinator.is_late |= is_late;
        advance_coordinator(cx, coordinator, false)?;
        cx.reply(())
    });
    game.add_engine_handler(|cx, Advance| {
        let coordinator = read_coordinator(cx)?;
        advance_coordinator(cx, coordinator, true)?;
        cx.reply(())
    });
}

fn read_coordinator(cx: &mut Context) -> Result<Coordinator> {
    cx.executor.staging.is_exempt_from_limits = true;
    Ok(cx.decode_row(RowKey::RESOURCE_COORDINATOR)?.expect("the coordinator awaits this message"))
}

fn replace_in_turn(cx: &mut Context, ReplaceInTurn(request): ReplaceInTurn) -> Outcome<Replace> {
    let superseded = cx.list_rows(tag::TIMER).find_map(|(id, row)| {
        let message = codec::decode::<TimerRow>(row).expect("only the engine writes it").message;
        // These are the first fields of a `StartWaiting`.
        let fields = (message.tag == StartWaiting::TAG).then_some(message.bytes.0);
        let (call_id, tag) = codec::decode_next::<(u64, u32)>(&mut fields?).expect("they decode");
        (tag == request.tag).then_some((id, call_id))
    });
    if let Some((timer_id, call_id)) = superseded {
        cx.remove_row(RowKey::new(tag::TIMER, timer_id));
        let error = Error::new(Error::OVERLOADED, "a later replacement of the resource came first");
        cx.send_reply(cx.id, call_id, Err(&error));
    }
    cx.await_reply(None, |cx, call_id| match start_replacement(cx, call_id, &request) {
        Err(error) if error.is_temporary() => {
            cx.start_timer(1, StartWaiting { call_id, request });
            Ok(())
        }
        result => result,
    })
}

/// Arranges the reply to the call `call_id`, or fails without an effect.
fn start_replacement(
    cx: &mut Context,
    call_id: u64,
    &Replace { tag, ref value }: &Replace,
) -> Result<()> {
    if cx.read_row(RowKey::RESOURCE_COORDINATOR).is_some() {
        return Err(cx.executor.refuse_call("another resource is being replaced"));
    }
    let value = value.as_ref().map(|(version, bytes)| Typed {
        tag,
        version: *version,
        bytes: Slice(bytes),
    });
    if let Some(value) = value {
        // A patch can have come between the action and this request.
        cx.run_type_code(tag, |game| game.convert_to_json(value))?;
    }
    let row = codec::encode(&ResourceRow { revision: cx.generate_id()?.0, tag, value });
    let others = cx.list_rows(tag::RESOURCE).filter(|(other, _)| *other != u64::from(tag));
    let byte_count = row.len() + others.map(|(_, row)| row.len()).sum::<usize>();
    check_size("all resources", byte_count, MAX_TOTAL_RESOURCE_BYTES)?;
    cx.executor.staging.rows.write_row(RowKey::NEXT_RESOURCE, Value::from(&row[..]));
    let coordinator = Coordinator {
        call_id,
        order: Order::Store(Vec::new()),
        sent_count: 0,
        confirmed_count: 0,
        is_late: false,
        margin_epochs: FIRST_MARGIN_EPOCHS,
    };
    advance_coordinator(cx, coordinator, true)
}

/// Starts the next order if all zones have confirmed the current one, and sends what `may_send` or
/// a new order allows. The timer runs only while an order is partly sent, or awaits its epoch.
fn advance_coordinator(cx: &mut Context, mut state: Coordinator, mut may_send: bool) -> Result<()> {
    let (shard_count, epoch) = (cx.get_map().get_shard_count(), cx.executor.epoch);
    if state.confirmed_count == shard_count {
        state.order = match state.order {
            Order::Store(_) => Order::Propose(epoch + state.margin_epochs),
            Order::Propose(first_epoch) if !state.is_late => Order::Decide(first_epoch),
            Order::Propose(_) => {
                state.margin_epochs = (2 * state.margin_epochs).min(FIRST_MARGIN_EPOCHS << 6);
                Order::Propose(epoch + state.margin_epochs)
            }
            Order::Decide(first_epoch) if epoch < first_epoch => {
                // The next periodic cut may be minutes away.
                cx.executor.low_budget_epoch = Some(epoch);
                cx.start_timer(1, Advance);
                cx.write_row(RowKey::RESOURCE_COORDINATOR, &state);
                return Ok(());
            }
            // Its color makes each zone reach the epoch first.
            Order::Decide(_) => Order::Apply,
            Order::Apply => {
                let mut buffer = Vec::new();
                cx.remove_row(RowKey::RESOURCE_COORDINATOR);
                cx.send_reply(cx.id, state.call_id, Ok(cx.game.encode_value(&(), &mut buffer)));
                return Ok(());
            }
        };
        (state.sent_count, state.confirmed_count, state.is_late, may_send) = (0, 0, false, true);
    }
    if may_send {
        let order = match &state.order {
            Order::Store(_) => {
                Order::Store(cx.read_row(RowKey::NEXT_RESOURCE).unwrap_or_default().into())
            }
            order => order.clone(),
        };
        while state.sent_count < shard_count
            && cx.executor.staging.message_bytes.len() < TICK_SENT_BYTES
        {
            cx.send_engine_message(ObjectId::from_zone(ShardId(state.sent_count as u16)), &order);
            state.sent_count += 1;
        }
        if state.sent_count < shard_count {
            cx.start_timer(1, Advance);
        }
    }
    cx.write_row(RowKey::RESOURCE_COORDINATOR, &state);
    Ok(())
}

fn follow_order(cx: &mut Context, order: Order) -> Outcome<Order> {
    cx.executor.staging.is_exempt_from_limits = true;
    let is_late = matches!(order, Order::Propose(first_epoch) if cx.executor.epoch >= first_epoch);
    match order {
        Order::Store(row) => {
            cx.executor.staging.rows.write_row(RowKey::NEXT_RESOURCE, Value::from(&row[..]))
        }
        Order::Propose(_) if is_late => cx.remove_row(RowKey::RESOURCE_ACTIVATION),
        Order::Propose(first_epoch) | Order::Decide(first_epoch) => {
            let is_decided = matches!(order, Order::Decide(_));
            cx.write_row(RowKey::RESOURCE_ACTIVATION, &Activation { first_epoch, is_decided });
        }
        Order::Apply => {
            let row =
                Value::from(cx.read_row(RowKey::NEXT_RESOURCE).expect("the first order stored it"));
            let ResourceRow { tag, value, .. } = codec::decode(&row)?;
            let key = RowKey::new(tag::RESOURCE, tag.into());
            match value {
                Some(_) => cx.executor.staging.rows.write_row(key, row.clone()),
                None => cx.remove_row(key),
            }
            cx.remove_row(RowKey::NEXT_RESOURCE);
            cx.remove_row(RowKey::RESOURCE_ACTIVATION);
        }
    }
    cx.send_engine_message(ObjectId::from_zone(COORDINATOR), &Confirm { is_late });
    cx.reply(())
}
