//! The asynchronous SDK: handles to a background task that owns the connection.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::Serialize;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::events::{EventReceiver, create_event_channel};
use crate::handle::{ActionHandle, Notices, Progress};
use crate::protocol::MAX_INPUT_BYTES;
use crate::worker::{Command, NewestInput, Status, Worker};
use crate::{
    ActionId, Event, GatewayError, Json, OutcomeEvent, ProtocolError, Subscription,
    SubscriptionOptions,
};

/// [`Client::submit`] waits while this many actions have no outcome.
const MAX_UNFINISHED_ACTIONS: usize = 16_384;

/// Where and how a [`Client`] connects.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// `ws://` or `wss://` URLs. The client tries them in a random order. It moves
    /// to the one on its actor's machine, if that is among them.
    pub gateways: Vec<String>,
    /// The signed token that names the actor and its rights.
    pub token: String,
    /// Whether a lost action is sent again instead of finishing as [`crate::Outcome::Lost`].
    pub resubmit_lost: bool,
    /// A gateway that is silent for this long, despite a ping, is abandoned.
    pub silence_timeout: Duration,
    /// How long [`Client::connect`] tries. Later reconnects have no limit.
    pub connect_timeout: Duration,
    /// How `wss://` gateways are verified. `None` trusts the system's certificate authorities.
    pub tls_config: Option<Arc<rustls::ClientConfig>>,
}

impl ClientOptions {
    /// Returns the default options for the URLs in `gateways`.
    pub fn new(gateways: Vec<String>, token: String) -> Self {
        Self {
            gateways,
            token,
            resubmit_lost: false,
            silence_timeout: crate::selection::DEFAULT_SILENCE_TIMEOUT,
            connect_timeout: Duration::from_secs(30),
            tls_config: None,
        }
    }
}

/// Why a [`Client`] cannot connect, continue or submit an action.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ClientError {
    /// [`ClientOptions::gateways`] is empty.
    #[error("`gateways` is empty")]
    NoGateways,
    /// No gateway accepted the session in time. The text describes a failed attempt.
    #[error("no gateway accepted the session within `connect_timeout`: {0}")]
    Unreachable(String),
    /// A gateway sent an error that reconnecting cannot fix.
    #[error("the gateway refused the session: {0}")]
    Refused(GatewayError),
    /// A gateway contradicted its earlier frames.
    #[error("the gateway broke the protocol: {0}")]
    Protocol(ProtocolError),
    /// The action cannot be encoded as JSON.
    #[error("the action cannot be encoded as JSON: {0}")]
    InvalidAction(String),
    /// The client's background task has ended.
    #[error("the client's runtime has shut down")]
    Stopped,
}

/// A session of one actor. It ends when the client and all its [`ActionHandle`]s are dropped.
pub struct Client {
    commands: mpsc::UnboundedSender<Command>,
    /// Locked while an action is sent to `commands`, since the session numbers them in that order.
    next_action_id: Mutex<ActionId>,
    /// Each unfinished action holds a permit.
    capacity: Arc<Semaphore>,
    token: watch::Sender<String>,
    input: Arc<Mutex<NewestInput>>,
    status: watch::Receiver<Status>,
    events: EventReceiver,
    notices: Notices,
}

impl Client {
    /// Starts a new session, and waits until a gateway has accepted it.
    pub async fn connect(options: ClientOptions) -> Result<Self, ClientError> {
        if options.gateways.is_empty() {
            return Err(ClientError::NoGateways);
        }
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (event_sender, events) = create_event_channel();
        let capacity = Arc::new(Semaphore::new(MAX_UNFINISHED_ACTIONS));
        let (token, connect_timeout) =
            (watch::Sender::new(options.token.clone()), options.connect_timeout);
        let worker = Worker::new(options, token.subscribe(), command_receiver, event_sender);
        let (mut status, input) = (worker.subscribe_status(), worker.input.clone());
        let (notices, next_action_id) = (worker.notices.clone(), Mutex::new(0));
        tokio::spawn(worker.run());

        let settled = status.wait_for(|status| !matches!(status, Status::Connecting { .. }));
        _ = tokio::time::timeout(connect_timeout, settled).await;
        let first_status = status.borrow().clone();
        match first_status {
            Status::Started => Ok(Self {
                commands,
                next_action_id,
                capacity,
                token,
                input,
                status,
                events,
                notices,
            }),
            Status::Connecting { last_failure } => Err(ClientError::Unreachable(last_failure)),
            Status::Failed(error) => Err(error),
        }
    }

    /// Queues an action. Actions start in the order of submission. This waits only while
    /// 16,384 earlier ones have no outcome.
    pub async fn submit(&self, action: &impl Serialize) -> Result<ActionHandle, ClientError> {
        let action = Json::from_value(action)
            .map_err(|error| ClientError::InvalidAction(error.to_string()))?;
        let (sender, progress) = watch::channel(Progress::Pending);
        let permit = self.capacity.clone().acquire_owned().await.expect("it is never closed");
        let mut next_id = self.next_action_id.lock().expect("no holder of the lock panics");
        let command = Command::Submit { action, progress: sender, permit };
        self.commands.send(command).map_err(|_| self.get_failure())?;
        let id = *next_id;
        *next_id += 1;
        Ok(ActionHandle {
            id,
            progress,
            notices: self.notices.clone(),
            _commands: self.commands.clone(),
        })
    }

    /// Sends an input, which replaces any that is unsent. Returns the number by which views echo it.
    pub fn send_input(&self, input: &impl Serialize) -> Result<u64, ClientError> {
        let json = Json::from_value(input)
            .map_err(|error| ClientError::InvalidAction(error.to_string()))?;
        if json.as_str().len() > MAX_INPUT_BYTES {
            let message = format!("the input has over {MAX_INPUT_BYTES} bytes");
            return Err(ClientError::InvalidAction(message));
        }
        let mut newest = self.input.lock().expect("no holder of the lock panics");
        // One command at a time is queued, however long the client is disconnected.
        if newest.json.is_none() || self.commands.is_closed() {
            self.commands.send(Command::TakeInput).map_err(|_| self.get_failure())?;
        }
        *newest = NewestInput { number: newest.number + 1, json: Some(json) };
        Ok(newest.number)
    }

    /// Starts a subscription. Dropping the result ends it.
    pub fn subscribe(&self, options: SubscriptionOptions) -> Subscription {
        let (subscription, sender) = Subscription::create_pair();
        _ = self.commands.send(Command::Subscribe(options, sender));
        subscription
    }

    /// Returns a stream with the outcome of every action that is submitted after this call, and each
    /// revision of it. The client then keeps 32 bytes for each durable action; see
    /// [`Client::forget_outcomes_before`].
    pub fn subscribe_outcomes(&self) -> OutcomeStream {
        let (sender, receiver) = mpsc::unbounded_channel();
        _ = self.commands.send(Command::SubscribeOutcomes(sender));
        OutcomeStream(receiver)
    }

    /// Frees the memory of the finished actions below `action_id`. No stream revises them any more.
    pub fn forget_outcomes_before(&self, action_id: ActionId) {
        _ = self.commands.send(Command::ForgetOutcomesBefore(action_id));
    }

    /// Returns the next [`Event::Synced`], [`Event::Update`] or [`Event::Error`]. A caller that
    /// falls 256 events behind misses the oldest, except those with `restored` or `history_lost`.
    pub async fn receive_event(&self) -> Result<Event, ClientError> {
        self.events.receive_event().await.ok_or_else(|| self.get_failure())
    }

    /// Replaces the token for later reconnects. Call it before the current one expires.
    pub fn set_token(&self, token: String) {
        self.token.send_replace(token);
    }

    fn get_failure(&self) -> ClientError {
        match &*self.status.borrow() {
            Status::Failed(error) => error.clone(),
            _ => ClientError::Stopped,
        }
    }
}

/// The outcomes of a client's actions and their revisions, in order. It drops no event, however late
/// it is read, and does not keep the session open.
pub struct OutcomeStream(mpsc::UnboundedReceiver<OutcomeEvent>);

impl OutcomeStream {
    /// Waits for the next event. Returns `None` once the client has stopped and every event has been
    /// returned. Cancelling it loses no event, and it needs no Tokio runtime.
    pub async fn receive_outcome(&mut self) -> Option<OutcomeEvent> {
        self.0.recv().await
    }

    /// Returns the next event if there is one now, as for a game that polls in each frame.
    pub fn poll_outcome(&mut self) -> Option<OutcomeEvent> {
        self.0.try_recv().ok()
    }
}
