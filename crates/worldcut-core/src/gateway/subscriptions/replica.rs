//! A gateway's copy of a feed's rows or recent messages, and the frames that clients get from it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use worldcut_client::Json;
use worldcut_client::subscription::{ChangesFrame, SubscriptionId};
use worldcut_protocol::protocol::session::feed::{FeedContent, measure_row};

use super::feed::Subscriber;
use crate::api::Error;

/// An estimate of the size of a `changes` frame without its rows or messages.
const FRAME_OVERHEAD_BYTES: usize = 64;

/// A position in a topic.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub stream: u64,
    pub next_seq: u64,
}

/// The fields of a [`ChangesFrame`], encoded once for all subscribers.
pub(super) struct Difference {
    rows: Arc<Json>,
    removed: Vec<String>,
}

#[derive(Default)]
pub(super) struct Replica {
    rows: BTreeMap<u64, Json>,
    /// The encoded `rows`, until they change.
    keyframe: Option<Arc<Json>>,
    /// For a topic, the position of the first of `messages`.
    oldest: Option<Cursor>,
    messages: VecDeque<Arc<Json>>,
    byte_count: usize,
}

impl Replica {
    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(super) fn get_stream(&self) -> Option<u64> {
        self.oldest.map(|cursor| cursor.stream)
    }

    /// Returns the changes to the rows, if there are any. A keyframe also yields only its changes, so
    /// that a migration or a lost frame costs the clients nothing.
    pub(super) fn apply_content(
        &mut self,
        content: FeedContent,
        is_keyframe: bool,
    ) -> Result<Option<Difference>, Error> {
        match content {
            FeedContent::Rows(rows) => {
                let old_keys = self.rows.keys().take_while(|_| is_keyframe);
                let mut changes = BTreeMap::from_iter(old_keys.map(|key| (*key, None)));
                for (key, json) in rows {
                    changes.insert(key, json.map(|it| parse_json(&it, "row", key)).transpose()?);
                }
                Ok(self.apply_changes(changes))
            }
            FeedContent::Messages { stream, oldest_seq, first_seq, messages } => {
                // The messages from `oldest_seq` up to `first_seq` are the last ones here.
                let kept_count = (first_seq - oldest_seq) as usize;
                for json in self.messages.drain(..self.messages.len().saturating_sub(kept_count)) {
                    self.byte_count -= measure_json(&json);
                }
                self.oldest =
                    Some(Cursor { stream, next_seq: first_seq - self.messages.len() as u64 });
                for (seq, json) in (first_seq..).zip(messages) {
                    let json = parse_json(&json, "message", seq)?;
                    self.byte_count += measure_json(&json);
                    self.messages.push_back(Arc::new(json));
                }
                Ok(None)
            }
            FeedContent::Withheld | FeedContent::Error { .. } => Ok(None),
        }
    }

    fn apply_changes(&mut self, mut changes: BTreeMap<u64, Option<Json>>) -> Option<Difference> {
        changes.retain(|key, json| self.rows.get(key) != json.as_ref());
        if changes.is_empty() {
            return None;
        }
        let written = changes.iter().filter_map(|(key, json)| Some((key, json.as_ref()?)));
        let (rows, mut removed) = (encode_rows(&BTreeMap::from_iter(written)), Vec::new());
        for (key, json) in changes {
            self.byte_count += json.as_ref().map_or(0, measure_json);
            removed.extend(json.is_none().then(|| key.to_string()));
            let old_json = match json {
                Some(json) => self.rows.insert(key, json),
                None => self.rows.remove(&key),
            };
            self.byte_count -= old_json.as_ref().map_or(0, measure_json);
        }
        self.keyframe = None;
        Some(Difference { rows, removed })
    }

    /// Returns the frame that brings `subscriber` up to date, if it needs one, and that frame's size.
    /// `difference` has the changes that a current subscriber lacks.
    pub(super) fn build_frame(
        &mut self,
        id: SubscriptionId,
        subscriber: &mut Subscriber,
        difference: Option<&Difference>,
    ) -> Option<(ChangesFrame, usize)> {
        let mut frame = ChangesFrame { id, ..ChangesFrame::default() };
        if let Some(oldest) = self.oldest {
            self.add_messages(oldest, subscriber, &mut frame)?;
        } else if subscriber.is_current {
            let Difference { rows, removed } = difference?;
            (frame.rows, frame.removed) = (Some(rows.clone()), removed.clone());
        } else {
            let rows = self.keyframe.get_or_insert_with(|| encode_rows(&self.rows));
            (frame.keyframe, frame.rows) = (true, Some(rows.clone()));
        }
        let values = frame.rows.iter().chain(&frame.messages);
        let value_bytes: usize = values.map(|json| measure_json(json)).sum();
        let byte_count = FRAME_OVERHEAD_BYTES + value_bytes + frame.removed.len() * measure_row(0);
        Some((frame, byte_count))
    }

    /// Returns `None` if `subscriber` needs no frame.
    fn add_messages(
        &self,
        Cursor { stream, next_seq: oldest_seq }: Cursor,
        subscriber: &mut Subscriber,
        frame: &mut ChangesFrame,
    ) -> Option<()> {
        let end_seq = oldest_seq + self.messages.len() as u64;
        let seq = match subscriber.cursor {
            None => end_seq,
            Some(cursor) if cursor.stream != stream => oldest_seq,
            Some(cursor) if subscriber.is_current && cursor.next_seq >= end_seq => return None,
            // Another gateway can have been ahead of this one, so this may be above `end_seq`.
            Some(cursor) => cursor.next_seq.max(oldest_seq),
        };
        subscriber.cursor = Some(Cursor { stream, next_seq: seq.max(end_seq) });
        (frame.stream, frame.seq) = (Some(stream.to_string()), Some(seq));
        frame
            .messages
            .extend(self.messages.range((seq.min(end_seq) - oldest_seq) as usize..).cloned());
        Some(())
    }
}

fn measure_json(json: &Json) -> usize {
    measure_row(json.as_str().len())
}

/// Fails for JSON that [`crate::api::check_json`] would refuse. `kind` and `key` name it in the error.
fn parse_json(json: &[u8], kind: &str, key: u64) -> Result<Json, Error> {
    serde_json::from_slice(json).map_err(|error| {
        Error::new(Error::INTERNAL, format!("{kind} {key} has unreadable JSON: {error}"))
    })
}

fn encode_rows(rows: &impl serde::Serialize) -> Arc<Json> {
    Arc::new(Json::from_value(rows).expect("the keys are numbers, and the values are JSON"))
}
