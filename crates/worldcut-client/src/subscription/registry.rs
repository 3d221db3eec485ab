//! A session's subscriptions: sends them after each `sync`, and passes their frames to the game.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{ChangesFrame, InboxSender, Subscribe, SubscriptionId, SubscriptionOptions};
use crate::Json;
use crate::protocol::ClientFrame;

struct Entry {
    /// Its `stream` and `next_seq` follow the topic.
    frame: Subscribe,
    /// The gateway has had `frame` since the last `sync`.
    is_sent: bool,
    has_started: bool,
    sender: InboxSender,
}

#[derive(Default)]
pub(crate) struct Registry {
    next_id: SubscriptionId,
    entries: BTreeMap<SubscriptionId, Entry>,
}

impl Registry {
    pub(crate) fn add_subscription(&mut self, options: SubscriptionOptions, sender: InboxSender) {
        let (id, SubscriptionOptions { name, object, first_key, last_key }) =
            (self.next_id, options);
        let [first_key, last_key] = [first_key, last_key].map(|key| key.map(|it| it.to_string()));
        let frame = Subscribe { id, name, object, first_key, last_key, ..Subscribe::default() };
        self.entries.insert(id, Entry { frame, is_sent: false, has_started: false, sender });
        self.next_id = id.wrapping_add(1);
    }

    /// A `sync` ends the subscriptions at the gateway.
    pub(crate) fn handle_sync(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_sent = false);
    }

    /// Ends every subscription with the code `closed`.
    pub(crate) fn close(&mut self) {
        self.entries.clear();
    }

    pub(crate) fn poll_frame(&mut self, generation: u32) -> Option<ClientFrame> {
        if let Some((id, _)) = self.entries.extract_if(.., |_, it| it.sender.is_abandoned()).next()
        {
            return Some(ClientFrame::Unsubscribe { id });
        }
        let entry = self.entries.values_mut().find(|entry| !entry.is_sent)?;
        entry.is_sent = true;
        Some(ClientFrame::Subscribe(Box::new(Subscribe { generation, ..entry.frame.clone() })))
    }

    pub(crate) fn handle_frame(&mut self, frame: ChangesFrame) {
        let ChangesFrame { id, keyframe, rows, removed, stream, seq, messages, error } = frame;
        if let Some(error) = error {
            self.entries.remove(&id).inspect(|entry| entry.sender.end_subscription(error));
            return;
        }
        let Some(Entry { frame, has_started, sender, .. }) = self.entries.get_mut(&id) else {
            return;
        };
        let has_gap = *has_started && (&frame.stream, frame.next_seq) != (&stream, seq);
        frame.next_seq = seq.map(|seq| seq.saturating_add(messages.len() as u64));
        frame.stream = stream;
        let rows = rows.and_then(|rows| rows.parse::<BTreeMap<u64, Json>>().ok());
        sender.update_inbox(|inbox| {
            inbox.is_start_unread |= !std::mem::replace(has_started, true);
            inbox.has_final_gap |= has_gap;
            if keyframe {
                inbox.remove_all_rows();
            }
            rows.into_iter().flatten().for_each(|(key, json)| inbox.set_row(key, Some(json)));
            removed.iter().flat_map(|key| key.parse()).for_each(|key| inbox.set_row(key, None));
            messages.into_iter().for_each(|json| inbox.push_message(Arc::unwrap_or_clone(json)));
        });
    }
}
