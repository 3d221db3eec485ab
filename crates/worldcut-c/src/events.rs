//! Collects what the Rust client reports into one sequence of events.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::{CStr, CString, c_char};

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde_json::json;
use worldcut_client::{
    self as rust, ActionError, ActionHandle, ActionResult, Changes, ClientError, Outcome,
    OutcomeEvent, OutcomeStream, Subscription,
};

use crate::types::{Event, EventKind, Status};

/// An event, and the strings to which it points.
pub(crate) struct OwnedEvent {
    pub event: Event,
    strings: Vec<CString>,
}

// SAFETY: the pointers of `event` refer only to `strings`, which move with it.
unsafe impl Send for OwnedEvent {}

impl OwnedEvent {
    fn new(kind: EventKind, id: u64) -> Self {
        let null = std::ptr::null();
        let event = Event {
            kind,
            id,
            status: Status::Unknown,
            generation: 0,
            restored: -1,
            start_epoch: 0,
            epoch: 0,
            json: null,
            error_code: null,
            error_message: null,
        };
        Self { event, strings: Vec::new() }
    }

    fn add_string(&mut self, text: &str) -> *const c_char {
        self.strings.push_mut(convert_text(text)).as_ptr()
    }

    fn with_json(mut self, json: &str) -> Self {
        self.event.json = self.add_string(json);
        self
    }

    fn with_error(mut self, error: Option<ActionError>) -> Self {
        if let Some(ActionError { code, message }) = error {
            self.event.error_code = self.add_string(&code);
            self.event.error_message = self.add_string(&message);
        }
        self
    }

    fn with_restored(mut self, restored: Option<u64>) -> Self {
        self.event.restored = restored.map_or(-1, u64::cast_signed);
        self
    }

    fn with_result(
        mut self,
        ActionResult { start_epoch, epoch, value, value_error }: ActionResult,
    ) -> Self {
        (self.event.start_epoch, self.event.epoch) = (start_epoch, epoch);
        match value {
            Ok(json) => self.with_json(json.as_str()).with_error(value_error.map(|it| *it)),
            Err(error) => self.with_error(Some(error)),
        }
    }

    fn from_outcome(OutcomeEvent { action_id, outcome, restored, .. }: OutcomeEvent) -> Self {
        let mut owned = Self::new(EventKind::Outcome, action_id).with_restored(restored);
        owned.event.status = match outcome {
            Outcome::Durable(result) => {
                owned = owned.with_result(result);
                Status::Durable
            }
            Outcome::Lost => Status::Lost,
            Outcome::Revoked => Status::Revoked,
            Outcome::Unknown => Status::Unknown,
        };
        owned
    }

    fn from_changes(
        id: u64,
        Changes { rows, removed, messages, has_gap, error, .. }: Changes,
    ) -> Self {
        // `json!` would parse the values, which can be nested too deeply for that.
        let rows = serde_json::to_string(&rows).expect("the rows are JSON");
        let messages = serde_json::to_string(&messages).expect("the messages are JSON");
        let removed = json!(Vec::from_iter(removed.iter().map(u64::to_string)));
        let json = format!(
            r#"{{"rows":{rows},"removed":{removed},"messages":{messages},"has_gap":{has_gap}}}"#
        );
        Self::new(EventKind::Changes, id).with_json(&json).with_error(error)
    }

    fn from_client_event(event: rust::Event) -> Option<Self> {
        match event {
            rust::Event::Synced { generation, restored } => {
                let mut owned = Self::new(EventKind::Sync, 0).with_restored(restored);
                owned.event.generation = generation;
                Some(owned)
            }
            rust::Event::Update(frame) => {
                Some(Self::new(EventKind::Update, 0).with_json(&String::from_utf8_lossy(&frame)))
            }
            rust::Event::Error(error) if error.history_lost => {
                Some(Self::new(EventKind::HistoryLost, 0))
            }
            _ => None,
        }
    }
}

/// C strings cannot have the character U+0000. JSON has it only as an escape.
pub(crate) fn convert_text(text: &str) -> CString {
    CString::new(text.replace('\0', "\u{fffd}")).expect("it has no NUL")
}

/// # Safety
/// `text` is NULL or a C string that outlives `'a`.
pub(crate) unsafe fn read_text<'a>(
    name: &str,
    text: *const c_char,
) -> Result<&'a str, ActionError> {
    // SAFETY: the caller guarantees it.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    let text = text.and_then(|text| text.to_str().ok());
    text.ok_or_else(|| build_error("invalid_argument", format!("`{name}` is NULL or is not UTF-8")))
}

pub(crate) fn build_error(code: &str, message: impl ToString) -> ActionError {
    ActionError { code: code.into(), message: message.to_string() }
}

pub(crate) fn convert_error(error: ClientError) -> ActionError {
    let code = match &error {
        ClientError::Refused(refusal) => json!(refusal.code),
        ClientError::Unreachable(_) => json!("unreachable"),
        ClientError::NoGateways | ClientError::InvalidAction(_) => json!("invalid_argument"),
        ClientError::Protocol(_) => json!("protocol"),
        ClientError::Stopped => json!("closed"),
    };
    build_error(code.as_str().unwrap_or_default(), error)
}

/// Reads the client only when the game polls, so the client's own limits bound what is unread.
pub(crate) struct EventQueue {
    outcomes: OutcomeStream,
    results: FuturesUnordered<BoxFuture<'static, (u64, Option<ActionResult>)>>,
    pub subscriptions: BTreeMap<u64, Subscription>,
    ready: VecDeque<OwnedEvent>,
    is_closed: bool,
}

impl EventQueue {
    pub(crate) fn new(outcomes: OutcomeStream) -> Self {
        let (results, subscriptions, ready) = Default::default();
        Self { outcomes, results, subscriptions, ready, is_closed: false }
    }

    pub(crate) fn add_action(&mut self, mut handle: ActionHandle) {
        self.results.push(async move { (handle.get_id(), handle.wait_for_result().await) }.boxed());
    }

    pub(crate) fn remove_subscription(&mut self, id: u64) {
        self.subscriptions.remove(&id);
        self.ready.retain(|it| (it.event.kind, it.event.id) != (EventKind::Changes, id));
    }

    pub(crate) fn pop_event(&mut self, client: &rust::Client) -> Option<OwnedEvent> {
        if self.ready.is_empty() && !self.is_closed {
            self.read_events(client);
        }
        self.ready.pop_front()
    }

    /// Reads effects before their causes and queues them after, so that a result precedes its outcome.
    fn read_events(&mut self, client: &rust::Client) {
        let (mut client_events, mut failure) = (Vec::new(), None);
        while failure.is_none()
            && let Some(event) = client.receive_event().now_or_never()
        {
            match event {
                Ok(event) => client_events.extend(OwnedEvent::from_client_event(event)),
                Err(error) => failure = Some(convert_error(error)),
            }
        }
        let outcomes = Vec::from_iter(std::iter::from_fn(|| self.outcomes.poll_outcome()));
        while let Some(Some((id, result))) = self.results.next().now_or_never() {
            self.ready
                .extend(result.map(|it| OwnedEvent::new(EventKind::Result, id).with_result(it)));
        }
        self.ready.extend(outcomes.into_iter().map(OwnedEvent::from_outcome).chain(client_events));
        // A read ends at a gap, and none follows `Closed`.
        let max_read_count = if failure.is_some() { usize::MAX } else { 1 };
        for (&id, subscription) in &mut self.subscriptions {
            let changes = std::iter::from_fn(|| subscription.poll_changes()).take(max_read_count);
            self.ready.extend(changes.map(|it| OwnedEvent::from_changes(id, it)));
        }
        if failure.is_some() {
            self.is_closed = true;
            self.ready.push_back(OwnedEvent::new(EventKind::Closed, 0).with_error(failure));
        }
    }
}
