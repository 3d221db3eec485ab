//! What leaves the world: provisional notifications for players, and the outbox, whose events the
//! studio's back end gets only once no rollback can undo them.
//!
//! An event is a row of its zone's object, written in the same commit as the handler's other
//! effects. A snapshot therefore has both or neither.

mod push;

use std::any::type_name;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Epoch, Generation, ObjectId, ShardId, Tick, UniqueId};
use worldcut_protocol::protocol::session::EventKind;
use worldcut_protocol::rows::{RowKey, tag};

pub(crate) use self::push::PushState;
use super::{Context, Error, Game, MAX_TAG, Message, Outcome, Result, Stored, ZONE_KIND};
use crate::world::Value;

/// The most bytes in the JSON form of a notification or an event.
pub const MAX_EVENT_BYTES: usize = 16 << 10;

/// The most bytes of unacknowledged events in one zone.
pub const MAX_OUTBOX_BYTES: usize = 1 << 20;

/// The most events in one result of `read_events`. At any event size, they fit in a reply.
const MAX_READ_COUNT: usize = 60;

/// A longer path of a type would not fit in that reply, and is stored without its modules.
const MAX_PATH_BYTES: usize = 1_000;

/// JSON text. It is stored as a string, so a patch of the game cannot make it unreadable.
#[derive(Deserialize)]
struct JsonText(String);

impl Serialize for JsonText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return self.0.serialize(serializer);
        }
        match serde_json::from_str::<&RawValue>(&self.0) {
            Ok(json) => json.serialize(serializer),
            // Formats 1 and 2 can have an event that [`check_json`] refuses.
            Err(_) => self.0.serialize(serializer),
        }
    }
}

#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 110, crate = super)]
struct Notification {
    /// The path of the value's type. Earlier releases stored it without its modules.
    name: String,
    value: JsonText,
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "update")]
struct NotificationFrame<'a> {
    generation: Generation,
    tick: Tick,
    event: NamedValue<'a>,
}

/// The JSON form of a value. Two types can share a `name`, and `path` tells them apart.
#[derive(Serialize)]
struct NamedValue<'a> {
    name: String,
    path: &'a str,
    value: &'a JsonText,
}

impl<'a> NamedValue<'a> {
    fn new(path: &'a str, value: &'a JsonText) -> Self {
        Self { name: format_event_name(path), path: path.trim_start_matches('&'), value }
    }
}

/// The value of a [`tag::EVENT`] row, whose key is `id`.
#[derive(Deserialize)]
struct Event {
    id: UniqueId,
    epoch: Epoch,
    object: ObjectId,
    /// See [`Notification::name`].
    name: String,
    value: JsonText,
}

impl Serialize for Event {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_json = serializer.is_human_readable();
        let mut fields = serializer.serialize_struct("Event", 5 + usize::from(is_json))?;
        fields.serialize_field("id", &self.id)?;
        fields.serialize_field("epoch", &self.epoch)?;
        fields.serialize_field("object", &self.object)?;
        if is_json {
            let NamedValue { name, path, .. } = NamedValue::new(&self.name, &self.value);
            fields.serialize_field("name", &name)?;
            fields.serialize_field("path", path)?;
        } else {
            fields.serialize_field("name", &self.name)?;
        }
        fields.serialize_field("value", &self.value)?;
        fields.end()
    }
}

/// Removes a zone's events up to `acknowledged`, if its outbox has that event, and returns the
/// oldest of the rest.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 111, reply = Events, crate = super)]
struct ReadEvents {
    shard: ShardId,
    acknowledged: Option<UniqueId>,
}

#[derive(Serialize, Deserialize, Stored)]
#[worldcut(tag = MAX_TAG + 112, crate = super)]
struct Events {
    events: Vec<Event>,
    /// Tells a consumer which zones there are to read.
    shard_count: usize,
}

pub(super) fn register_output(game: &mut Game) {
    game.add_default_handler(|context, notification| {
        context.stage_notification(notification);
        context.reply(())
    });
    game.add_service_action("read_events", |context, action: ReadEvents| {
        context.call(ObjectId::from_zone(action.shard), action, &[])
    });
    game.add_handler(ZONE_KIND, read_events);
    push::register_actions(game);
}

impl Context<'_> {
    /// Sends `event` to the client of `player` in an `update` frame, if one is connected. The frame
    /// is provisional, and can be lost: use it for effects and hints, not for state.
    pub fn notify_player<E: Serialize>(&mut self, player: ObjectId, event: E) -> Result<()> {
        let notification = encode_event(&event)?;
        if player != self.id {
            return self.send(player, notification, &[]);
        }
        self.stage_notification(notification);
        Ok(())
    }

    /// Adds `event` to this zone's outbox, and returns the id under which the back end gets it: at
    /// least once, and only after a complete snapshot holds this handler's effects. Fails with
    /// `overloaded` while the outbox is full.
    pub fn publish_event<E: Serialize>(&mut self, event: E) -> Result<UniqueId> {
        let Notification { name, value } = encode_event(&event)?;
        if self.shard.table.indexes.event_bytes + self.executor.staging.event_bytes
            >= MAX_OUTBOX_BYTES
        {
            let message = format!("the outbox of shard {} is full", self.shard.id);
            return Err(self.executor.refuse_call(message));
        }
        let id = self.generate_id()?;
        let event = Event { id, epoch: self.executor.epoch, object: self.id, name, value };
        let row = Value::encode(&event, &mut self.executor.scratch);
        self.executor.staging.event_bytes += row.len();
        let byte_count = self.shard.table.indexes.event_bytes + self.executor.staging.event_bytes;
        self.executor.check_budget(byte_count, MAX_OUTBOX_BYTES);
        self.executor.staging.outbox_rows.push((RowKey::new(tag::EVENT, id.0), row));
        Ok(id)
    }

    fn stage_notification(&mut self, event: Notification) {
        let Some(connection) = self.shard.table.indexes.connections.get(&self.id) else { return };
        let (generation, tick) = (self.executor.generation, self.get_tick());
        let event = NamedValue::new(&event.name, &event.value);
        let json = serde_json::to_vec(&NotificationFrame { generation, tick, event });
        let json = json.expect("the event is valid JSON").into();
        let kind = EventKind::Update { actor: self.id, json };
        let event = connection.build_event(self.executor, self.shard.id, kind);
        self.executor.staging.events.extend(event);
    }

    /// Lists this zone's events that a complete snapshot holds, oldest first.
    fn list_released_events(&self) -> impl Iterator<Item = Event> {
        let rows = self.list_rows(tag::EVENT);
        rows.map(|(_, row)| codec::decode(row).expect("only the engine writes event rows"))
            .take_while(|event: &Event| event.epoch <= self.executor.complete)
    }
}

/// Fails if gateways and the Rust SDK could not read `json`. `serde_json` refuses an object whose
/// first key is its own marker of raw values, and a player can choose a key.
pub(crate) fn check_json(json: &[u8]) -> Result<()> {
    let result = serde_json::from_slice::<&RawValue>(json).map(drop);
    result.map_err(|error| Error::new(Error::INTERNAL, format!("unreadable JSON: {error}")))
}

/// Removes the module path of a type, and those of its arguments.
pub(super) fn format_event_name(path: &str) -> String {
    path.split_inclusive(['<', '(', '[', ' ']).map(super::shorten_type_name).collect()
}

fn encode_event<E: Serialize>(event: &E) -> Result<Notification> {
    let path = type_name::<E>();
    let name = if path.len() > MAX_PATH_BYTES { format_event_name(path) } else { path.into() };
    Ok(Notification { name, value: JsonText(encode_json(event)?) })
}

/// Returns the JSON of a notification, an event or a topic's message.
pub(super) fn encode_json<E: Serialize>(event: &E) -> Result<String> {
    let name = type_name::<E>();
    let json = serde_json::to_string(event)
        .map_err(|error| Error::new(Error::INTERNAL, format!("cannot encode {name}: {error}")))?;
    check_json(json.as_bytes())?;
    if json.len() > MAX_EVENT_BYTES {
        let message = format!("{name} has {} bytes of JSON, above {MAX_EVENT_BYTES}", json.len());
        return Err(Error::new(Error::LIMIT_EXCEEDED, message));
    }
    Ok(json)
}

fn read_events(context: &mut Context, request: ReadEvents) -> Outcome<ReadEvents> {
    remove_acknowledged_events(context, &request)?;
    let events = context.list_released_events().take(MAX_READ_COUNT).collect();
    context.reply(Events { events, shard_count: context.get_map().get_shard_count() })
}

fn remove_acknowledged_events(context: &mut Context, request: &ReadEvents) -> Result<()> {
    if let Some(id) = request.acknowledged.filter(|id| ObjectId(id.0).get_home() != request.shard) {
        let message = format!("`acknowledged` is {id}, not an event of shard {}", request.shard);
        return Err(Error::new(Error::INVALID_ACTION, message));
    }
    // After a restore, the id can be from another history, in which the consumer read none of the
    // lower ids that this outbox has.
    let is_in_outbox = |id: &UniqueId| context.read_row(RowKey::new(tag::EVENT, id.0)).is_some();
    let last_id = request.acknowledged.filter(is_in_outbox);
    let ids = context.list_released_events().map(|event| event.id);
    let acknowledged: Vec<_> = ids.take_while(|id| Some(*id) <= last_id).collect();
    for id in acknowledged {
        context.remove_row(RowKey::new(tag::EVENT, id.0));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize)]
    struct Granted<T>(T);

    #[derive(Serialize)]
    struct Order;

    #[test]
    fn an_event_has_the_name_of_its_type_and_of_its_arguments() {
        let get_name = |event: Result<Notification>| {
            let Notification { name, value } = event.unwrap();
            NamedValue::new(&name, &value).name
        };
        assert_eq!(get_name(encode_event(&Order)), "Order");
        assert_eq!(get_name(encode_event(&&Order)), "Order");
        assert_eq!(get_name(encode_event(&Granted((Order, 1u8)))), "Granted<(Order, u8)>");
    }

    #[test]
    fn a_saved_event_whose_json_cannot_be_read_is_delivered_as_a_string() {
        let text = r#"{"$serde_json::private::RawValue":1}"#;
        assert_eq!(serde_json::to_value(JsonText(text.into())).unwrap(), text);
    }
}
