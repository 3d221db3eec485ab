//! Subscriptions to an actor's own assets, to a range of any object's rows, and to topics.

mod frames;
mod registry;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Poll, Waker};

pub use self::frames::{ChangesFrame, Subscribe, SubscriptionId};
pub(crate) use self::registry::Registry;
use crate::{ActionError, Json};

/// A subscription drops its oldest unread messages beyond this size, and reports a gap.
const MAX_UNREAD_MESSAGE_BYTES: usize = 4 << 20;

/// What to subscribe to.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Deserialize)]
pub struct SubscriptionOptions {
    /// `balances`, `items`, or a name that the game has registered.
    pub name: String,
    /// The object's id. `None` is the client's own actor.
    pub object: Option<String>,
    /// The lowest key of the rows. `None` is 0.
    pub first_key: Option<u64>,
    /// The highest key of the rows. `None` is `u64::MAX`.
    pub last_key: Option<u64>,
}

impl SubscriptionOptions {
    /// Selects all of `name` on the client's own actor.
    pub fn new(name: impl Into<String>) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    /// Selects `object` instead of the client's own actor.
    pub fn with_object(self, object: impl ToString) -> Self {
        Self { object: Some(object.to_string()), ..self }
    }
}

/// What has happened since a subscription was last read. All of it is provisional.
#[derive(Clone, Debug, Default, PartialEq)]
#[non_exhaustive]
pub struct Changes {
    /// The rows that are new or have another value, by key.
    pub rows: BTreeMap<u64, Json>,
    /// The keys of the rows that are gone.
    pub removed: Vec<u64>,
    /// A topic's new messages, oldest first.
    pub messages: Vec<Json>,
    /// Messages may be missing before the first of `messages`, or before the next one.
    pub has_gap: bool,
    /// Why the subscription has ended. No changes follow.
    pub error: Option<ActionError>,
}

/// The changes that the game has not read. A late reader gets them merged, so they stay bounded.
#[derive(Default)]
struct Inbox {
    /// The rows as of the last read.
    known_rows: BTreeMap<u64, Arc<Json>>,
    /// The rows that differ from `known_rows`. `None` is a removal.
    changed_rows: BTreeMap<u64, Option<Json>>,
    /// Each message, and whether a gap precedes it.
    messages: VecDeque<(bool, Json)>,
    message_byte_count: usize,
    /// A gap follows the last of `messages`.
    has_final_gap: bool,
    error: Option<ActionError>,
    /// The first frame has arrived, and has yet to be read even if it is empty.
    is_start_unread: bool,
    has_ended: bool,
    waker: Option<Waker>,
}

impl Inbox {
    fn set_row(&mut self, key: u64, json: Option<Json>) {
        match self.known_rows.get(&key).map(|known| &**known) == json.as_ref() {
            true => self.changed_rows.remove(&key),
            false => self.changed_rows.insert(key, json),
        };
    }

    fn remove_all_rows(&mut self) {
        self.changed_rows = self.known_rows.keys().map(|key| (*key, None)).collect();
    }

    fn push_message(&mut self, json: Json) {
        self.message_byte_count += measure_message(&json);
        self.messages.push_back((std::mem::take(&mut self.has_final_gap), json));
        while self.message_byte_count > MAX_UNREAD_MESSAGE_BYTES {
            self.pop_message();
            *self.messages.front_mut().map_or(&mut self.has_final_gap, |it| &mut it.0) = true;
        }
    }

    fn pop_message(&mut self) -> Option<Json> {
        let (_, json) = self.messages.pop_front()?;
        self.message_byte_count -= measure_message(&json);
        Some(json)
    }

    /// Takes the messages only up to the next gap, so that each gap precedes the messages of its read.
    fn take_changes(&mut self) -> Option<Changes> {
        let first = self.messages.front_mut().map_or(&mut self.has_final_gap, |it| &mut it.0);
        let mut changes = Changes { has_gap: std::mem::take(first), ..Changes::default() };
        while self.messages.front().is_some_and(|(follows_gap, _)| !follows_gap) {
            changes.messages.extend(self.pop_message());
        }
        for (key, json) in std::mem::take(&mut self.changed_rows) {
            match json {
                Some(json) => {
                    self.known_rows.insert(key, Arc::new(json.clone()));
                    changes.rows.insert(key, json);
                }
                None => {
                    self.known_rows.remove(&key);
                    changes.removed.push(key);
                }
            }
        }
        changes.error = self.error.take_if(|_| self.messages.is_empty() && !self.has_final_gap);
        (std::mem::take(&mut self.is_start_unread) || changes != Changes::default())
            .then_some(changes)
    }
}

fn measure_message(json: &Json) -> usize {
    json.as_str().len() + size_of::<(bool, Json)>()
}

fn lock_inbox(inbox: &Mutex<Inbox>) -> MutexGuard<'_, Inbox> {
    inbox.lock().expect("no holder of the lock panics")
}

/// The game's end of a subscription. It continues through reconnects and rollbacks, until it is dropped.
pub struct Subscription(Arc<Mutex<Inbox>>);

impl Subscription {
    /// Returns both ends of a new subscription.
    pub(crate) fn create_pair() -> (Self, InboxSender) {
        let inbox = Arc::default();
        let sender = InboxSender(Arc::downgrade(&inbox));
        (Self(inbox), sender)
    }

    /// Returns the unread changes, if there are any. The first ones have all the rows, and come even
    /// if they are empty.
    pub fn poll_changes(&mut self) -> Option<Changes> {
        lock_inbox(&self.0).take_changes()
    }

    /// Waits for [`Self::poll_changes`]. Returns `None` after the changes with an `error`. Cancelling it
    /// loses nothing, and it needs no Tokio runtime.
    pub async fn receive_changes(&mut self) -> Option<Changes> {
        std::future::poll_fn(|context| {
            let mut inbox = lock_inbox(&self.0);
            match inbox.take_changes() {
                None if !inbox.has_ended => {
                    inbox.waker = Some(context.waker().clone());
                    Poll::Pending
                }
                changes => Poll::Ready(changes),
            }
        })
        .await
    }

    /// Returns all rows as of the changes that were last read.
    pub fn copy_rows(&self) -> BTreeMap<u64, Arc<Json>> {
        lock_inbox(&self.0).known_rows.clone()
    }

    /// Returns the row with `key` as of the changes that were last read.
    pub fn get_row(&self, key: u64) -> Option<Arc<Json>> {
        lock_inbox(&self.0).known_rows.get(&key).cloned()
    }
}

/// The session's end of a subscription. Dropping it ends the subscription with the code `closed`.
pub(crate) struct InboxSender(Weak<Mutex<Inbox>>);

impl InboxSender {
    fn is_abandoned(&self) -> bool {
        self.0.strong_count() == 0
    }

    fn update_inbox(&self, update: impl FnOnce(&mut Inbox)) {
        let Some(inbox) = self.0.upgrade() else { return };
        let waker = {
            let mut inbox = lock_inbox(&inbox);
            update(&mut inbox);
            inbox.waker.take()
        };
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    fn end_subscription(&self, error: ActionError) {
        self.update_inbox(|inbox| {
            if !std::mem::replace(&mut inbox.has_ended, true) {
                inbox.error = Some(error);
            }
        });
    }
}

impl Drop for InboxSender {
    fn drop(&mut self) {
        let (code, message) = ("closed".into(), "the client has stopped".into());
        self.end_subscription(ActionError { code, message });
    }
}
