//! The asynchronous SDK: handles to a background task that owns the connection.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::events::{EventReceiver, create_event_channel};
use crate::revocations::Revocations;
use crate::worker::{Progress, Status, Submission, Worker};
use crate::{ActionResult, Event, GatewayError, Json, Outcome, ProtocolError};

/// [`Client::submit`] waits while this many actions have no outcome.
const MAX_UNFINISHED_ACTIONS: usize = 16_384;

/// Where and how a [`Client`] connects.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// `ws://` or `wss://` URLs. The client starts at a random one and tries them in turn. It moves
    /// to the one on its actor's machine, if that is among them.
    pub gateways: Vec<String>,
    /// The signed token that names the actor and its rights.
    pub token: String,
    /// Whether a lost action is sent again instead of finishing as [`Outcome::Lost`].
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
            silence_timeout: Duration::from_secs(2),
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
    submissions: mpsc::UnboundedSender<Submission>,
    /// Each unfinished action holds a permit.
    capacity: Arc<Semaphore>,
    token: watch::Sender<String>,
    status: watch::Receiver<Status>,
    events: EventReceiver,
    revocations: Revocations,
}

impl Client {
    /// Starts a new session, and waits until a gateway has accepted it.
    pub async fn connect(options: ClientOptions) -> Result<Self, ClientError> {
        if options.gateways.is_empty() {
            return Err(ClientError::NoGateways);
        }
        let (submissions, submission_receiver) = mpsc::unbounded_channel();
        let (event_sender, events) = create_event_channel();
        let capacity = Arc::new(Semaphore::new(MAX_UNFINISHED_ACTIONS));
        let (token, connect_timeout) =
            (watch::Sender::new(options.token.clone()), options.connect_timeout);
        let worker = Worker::new(options, token.subscribe(), submission_receiver, event_sender);
        let mut status = worker.subscribe_status();
        let revocations = worker.revocations.clone();
        tokio::spawn(worker.run());

        let settled = status.wait_for(|status| !matches!(status, Status::Connecting { .. }));
        _ = tokio::time::timeout(connect_timeout, settled).await;
        let first_status = status.borrow().clone();
        match first_status {
            Status::Started => {
                Ok(Self { submissions, capacity, token, status, events, revocations })
            }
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
        let submission = Submission { action, progress: sender, permit };
        self.submissions.send(submission).map_err(|_| self.get_failure())?;
        let revocations = self.revocations.clone();
        Ok(ActionHandle { progress, revocations, _submissions: self.submissions.clone() })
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

/// Follows one action. Dropping it does not cancel the action.
pub struct ActionHandle {
    progress: watch::Receiver<Progress>,
    revocations: Revocations,
    /// Keeps the worker running.
    _submissions: mpsc::UnboundedSender<Submission>,
}

impl ActionHandle {
    /// Waits for a result, which a rollback can still undo or change. Returns `None` if the
    /// action has an outcome other than [`Outcome::Durable`].
    pub async fn wait_for_result(&mut self) -> Option<ActionResult> {
        let progress = self.progress.wait_for(|progress| !matches!(progress, Progress::Pending));
        match &*progress.await.ok()? {
            Progress::Provisional(result) => Some(result.clone()),
            Progress::Finished(outcome, notice_count) => {
                match self.revocations.revise_outcome(outcome, *notice_count) {
                    Outcome::Durable(result) => Some(result),
                    _ => None,
                }
            }
            Progress::Pending => None,
        }
    }

    /// Waits until the action's outcome is final. A restore that has revoked it since then counts.
    pub async fn wait_for_outcome(&mut self) -> Outcome {
        let progress =
            self.progress.wait_for(|progress| matches!(progress, Progress::Finished(..)));
        let (outcome, notice_count) = match progress.await.as_deref() {
            Ok(Progress::Finished(outcome, notice_count)) => (outcome.clone(), *notice_count),
            _ => return Outcome::Unknown,
        };
        if let Outcome::Durable(_) = outcome {
            self.revocations.wait_for_notices(notice_count).await;
        }
        self.revocations.revise_outcome(&outcome, notice_count)
    }
}
