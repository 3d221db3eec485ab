//! Runs a subscription's rule and encodes its frame, both on the same state of the object.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use worldcut_protocol::codec;
use worldcut_protocol::columns::{Column, Word};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::protocol::session::EventKind;
use worldcut_protocol::protocol::session::feed::{
    Audience, FeedContent, FeedFrame, MAX_FEED_BYTES, measure_row,
};
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{ItemRow, RowKey, Typed, tag};

use super::Feed;
use super::topic::Topic;
use crate::api::{
    Error, Game, MAIN_POCKET, Result, Source, SourceKind, Target, TypedExt, check_size,
    shorten_type_name,
};
use crate::world::table::Table;
use crate::world::{Executor, Object};

/// Why frames are sent.
#[derive(Clone, Copy)]
pub(super) enum Cause<'a> {
    Keyframe,
    /// The frame is sent even without changes, so that the gateway detects a lost one.
    Renewal,
    /// These rows were written.
    Rows(&'a BTreeSet<RowKey>),
    /// Some topic of the object has new messages.
    Messages,
}

/// Encodes the frames of one object in one step.
pub(super) struct FrameEncoder<'a> {
    game: &'a Game,
    id: ObjectId,
    kind: &'a str,
    object: &'a Object,
    /// The JSON of each changed row, which all feeds share.
    json_by_key: BTreeMap<RowKey, Option<Bytes>>,
}

impl<'a> FrameEncoder<'a> {
    pub(super) fn new(game: &'a Game, table: &'a Table, id: ObjectId) -> Self {
        let object = table.get_object(id).expect("an object's feeds end when it leaves");
        let kind = table.get_kind(object).unwrap_or_default();
        Self { game, id, kind, object, json_by_key: BTreeMap::new() }
    }

    /// Returns the next frame of `feed`, if `cause` concerns it, and whether that ends the feed.
    pub(super) fn encode_frame(
        &mut self,
        executor: &mut Executor,
        feed: &mut Feed,
        topic: Option<&Topic>,
        cause: Cause,
    ) -> Option<(EventKind, bool)> {
        let source = &self.game.sources[feed.source_index];
        let key_range = find_key_range(source.kind, &feed.keys);
        let is_due = match cause {
            Cause::Keyframe | Cause::Renewal => true,
            Cause::Rows(keys) => {
                key_range.clone().is_some_and(|it| keys.range(it).next().is_some())
            }
            Cause::Messages => topic.is_some_and(|topic| topic.get_next_seq() > feed.next_seq),
        };
        if !is_due {
            return None;
        }
        let result = self.run_game_code(executor, source, |encoder| {
            let audience = encoder.find_audience(source, &feed.subscribers)?;
            let content = match (topic, key_range) {
                _ if matches!(&audience, Audience::Listed { allowed, .. } if allowed.is_empty()) => {
                    FeedContent::Withheld
                }
                (Some(topic), _) => {
                    topic.read_messages(std::mem::replace(&mut feed.next_seq, topic.get_next_seq()))
                }
                (None, Some(key_range)) => FeedContent::Rows(encoder.encode_rows(key_range, cause)?),
                (None, None) => FeedContent::Rows(Vec::new()),
            };
            Ok((audience, content))
        });
        let (audience, content) = match result {
            Ok(parts) => parts,
            Err(error) => return Some((build_error_frame(feed.attempt, &error), true)),
        };
        feed.sequence = feed.sequence.wrapping_add(1);
        let (has_ended, is_keyframe) =
            (matches!(content, FeedContent::Withheld), matches!(cause, Cause::Keyframe));
        let Feed { attempt, sequence, .. } = *feed;
        let frame = FeedFrame { attempt, sequence, is_keyframe, audience, content };
        Some((EventKind::Feed(Box::new(frame)), has_ended))
    }

    /// Runs `step` under the watchdog and the quarantine of `source`, and catches a panic
    /// of its rule or of a type's `Serialize`.
    fn run_game_code<T>(
        &mut self,
        executor: &mut Executor,
        source: &Source,
        step: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if let Err(error) = executor.enter_handler(HandlerId { object: self.id, tag: source.tag }) {
            let (name, id) = (source.name, self.id);
            let part = if source.rule.is_some() { "rule" } else { "serializer" };
            let message =
                format!("the {part} of subscription {name} on object {id} is quarantined");
            return Err(Error::new(error.code, message));
        }
        let (result, panic_error) = match catch_unwind(AssertUnwindSafe(|| step(self))) {
            Ok(result) => (result, None),
            Err(_) => {
                let message = format!("subscription {} panicked on {}", source.name, self.id);
                let error = Error::new(Error::INTERNAL, message);
                (Err(error.clone()), Some(error))
            }
        };
        executor.leave_handler(self.game, panic_error.as_ref());
        result
    }

    /// Fails if the rule refuses every possible subscriber.
    fn find_audience(&self, source: &Source, subscribers: &[ObjectId]) -> Result<Audience> {
        let (Self { id, kind, object, .. }, has_read_subscriber) = (self, &Cell::new(false));
        let is_allowed = |subscriber: ObjectId| {
            let target = Target { id: *id, kind, object, subscriber, has_read_subscriber };
            match &source.rule {
                Some(rule) => rule(&target),
                None => target.get_subscriber() == *id,
            }
        };
        let is_first_allowed = is_allowed(subscribers.first().copied().unwrap_or(*id));
        match (has_read_subscriber.get(), is_first_allowed) {
            (false, true) => Ok(Audience::Everyone),
            (false, false) => {
                let message = format!("object {id} allows no subscription to {}", source.name);
                Err(Error::new(Error::FORBIDDEN, message))
            }
            (true, _) => {
                let (allowed, denied) = subscribers.iter().partition(|it| is_allowed(**it));
                Ok(Audience::Listed { allowed, denied })
            }
        }
    }

    fn encode_rows(
        &mut self,
        key_range: RangeInclusive<RowKey>,
        cause: Cause,
    ) -> Result<Vec<(u64, Option<Bytes>)>> {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        let mut push_row = |key: RowKey, json: Option<Bytes>| {
            byte_count += json.as_ref().map_or(0, |json| measure_row(json.len()));
            rows.push((key.key, json));
            check_size("a subscription's rows", byte_count, MAX_FEED_BYTES)
        };
        match cause {
            Cause::Keyframe => {
                let keys = self.object.list_rows(*key_range.start()).map(|(key, _)| key);
                let gold_key = key_range.contains(&RowKey::GOLD).then_some(RowKey::GOLD);
                for key in gold_key.into_iter().chain(keys.take_while(|it| key_range.contains(it)))
                {
                    self.encode_row(key)?.map(|json| push_row(key, Some(json))).transpose()?;
                }
            }
            Cause::Rows(keys) => {
                for &key in keys.range(key_range) {
                    if !self.json_by_key.contains_key(&key) {
                        self.json_by_key.insert(key, self.encode_row(key)?);
                    }
                    push_row(key, self.json_by_key[&key].clone())?;
                }
            }
            Cause::Renewal | Cause::Messages => {}
        }
        Ok(rows)
    }

    /// Returns `None` for a missing row or an item in escrow, which clients take for a removal.
    fn encode_row(&self, key: RowKey) -> Result<Option<Bytes>> {
        if key == RowKey::GOLD {
            let Word(amount) = self.object.get_word(Column::Gold);
            return Ok((amount > 0).then(|| amount.to_string().into()));
        }
        let Some(row) = self.object.get_row(key) else { return Ok(None) };
        Ok(match key.tag {
            tag::BALANCE => Some(codec::decode::<u64>(row)?.to_string().into()),
            tag::ITEM => {
                let ItemRow { pocket, data } = codec::decode(row)?;
                (pocket == MAIN_POCKET).then(|| self.encode_item(data))
            }
            row_tag => {
                let value = Typed::from_row(row_tag - tag::FIRST_COMPONENT, row)?;
                let json = self.game.convert_to_json(value).map_err(|error| {
                    let message = format!("row {} has no JSON form: {}", key.key, error.message);
                    Error::new(Error::INTERNAL, message)
                })?;
                Some(json.into())
            }
        })
    }

    fn encode_item(&self, data: Typed) -> Bytes {
        let name = self.game.types.get(&data.tag).map(|entry| shorten_type_name(entry.name));
        let name = serde_json::Value::from(name).to_string();
        let value = self.game.convert_to_json(data).unwrap_or_else(|_| b"null".into());
        [br#"{"name":"#, name.as_bytes(), br#","value":"#, &value, b"}"].concat().into()
    }
}

/// Returns the rows that a subscription to `keys` of `kind` covers, if there can be any.
fn find_key_range(kind: SourceKind, keys: &RangeInclusive<u64>) -> Option<RangeInclusive<RowKey>> {
    // The key of a balance in the main pocket is its currency, and escrow pockets have higher ones.
    let max_key = if kind == SourceKind::Balances { u16::MAX.into() } else { u64::MAX };
    let (row_tag, first, last) = (kind.get_row_tag()?, *keys.start(), max_key.min(*keys.end()));
    (first <= last).then(|| RowKey::new(row_tag, first)..=RowKey::new(row_tag, last))
}

pub(super) fn build_error_frame(attempt: u64, error: &Error) -> EventKind {
    let content =
        FeedContent::Error { code: error.code.to_string(), message: error.message.to_string() };
    let audience = Audience::Listed { allowed: Vec::new(), denied: Vec::new() };
    let frame = FeedFrame { attempt, sequence: 0, is_keyframe: false, audience, content };
    EventKind::Feed(Box::new(frame))
}
