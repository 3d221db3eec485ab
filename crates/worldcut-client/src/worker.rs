//! The background task of a [`crate::Client`]: drives a [`Session`] over one WebSocket at a time.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::Fuse;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_tungstenite::Connector;
use tokio_tungstenite::tungstenite::Message;

use crate::events::EventSender;
use crate::handle::{Notices, Progress};
use crate::outcomes::Notice;
use crate::protocol::{AffinityHint, ClientFrame, GatewayFrame};
use crate::selection::GatewayOrder;
use crate::subscription::InboxSender;
use crate::tcp::{WebSocket, connect_websocket};
use crate::timeouts::{FrameKind, Timeouts};
use crate::view::{FRAGMENT_TYPE, is_keyframe};
use crate::{
    ActionId, ClientError, ClientOptions, Event, Json, Outcome, OutcomeEvent, Session,
    SessionOptions, SubscriptionOptions,
};

/// How long a socket is still read after a write has failed.
const LAST_FRAME_TIMEOUT: Duration = Duration::from_millis(100);
const READ_BUFFER_BYTES: usize = 8 << 10;

pub(crate) enum Command {
    Submit {
        action: Json,
        progress: watch::Sender<Progress>,
        permit: OwnedSemaphorePermit,
    },
    SubscribeOutcomes(mpsc::UnboundedSender<OutcomeEvent>),
    ForgetOutcomesBefore(ActionId),
    Subscribe(SubscriptionOptions, InboxSender),
    /// [`Worker::input`] has a new value.
    TakeInput,
}

#[derive(Default)]
pub(crate) struct NewestInput {
    pub number: u64,
    /// `None` once the session has it.
    pub json: Option<Json>,
}

#[derive(Clone)]
pub(crate) enum Status {
    /// No `sync` has arrived yet.
    Connecting {
        last_failure: String,
    },
    Started,
    Failed(ClientError),
}

/// Why a connection ended.
enum Interruption {
    Retry(String),
    Stop(ClientError),
}

impl<E: std::error::Error> From<E> for Interruption {
    fn from(error: E) -> Self {
        Self::Retry(error.to_string())
    }
}

pub(crate) struct Worker {
    options: ClientOptions,
    session: Session,
    token: watch::Receiver<String>,
    commands: mpsc::UnboundedReceiver<Command>,
    actions: HashMap<ActionId, (watch::Sender<Progress>, OwnedSemaphorePermit)>,
    events: EventSender,
    outcome_streams: Vec<mpsc::UnboundedSender<OutcomeEvent>>,
    pub notices: Notices,
    pub input: Arc<Mutex<NewestInput>>,
    status: watch::Sender<Status>,
    timeouts: Timeouts,
    start_time: Instant,
    /// Whether the view frame that has arrived in part is a keyframe.
    is_partial_keyframe: Option<bool>,
}

impl Worker {
    pub(crate) fn new(
        options: ClientOptions,
        token: watch::Receiver<String>,
        commands: mpsc::UnboundedReceiver<Command>,
        events: EventSender,
    ) -> Self {
        let mut session = Session::new(SessionOptions {
            token: options.token.clone(),
            session_id: format!("{:032x}", rand::random::<u128>()),
            resubmit_lost: options.resubmit_lost,
        });
        session.enable_view_fragments();
        if options.gateways.len() > 1 {
            session.enable_affinity();
        }
        let last_failure = "the cluster is not taking actions".to_owned();
        Self {
            timeouts: Timeouts::new(options.silence_timeout),
            options,
            session,
            token,
            commands,
            actions: HashMap::new(),
            events,
            outcome_streams: Vec::new(),
            notices: Notices::default(),
            input: Arc::default(),
            status: watch::Sender::new(Status::Connecting { last_failure }),
            start_time: Instant::now(),
            is_partial_keyframe: None,
        }
    }

    pub(crate) fn subscribe_status(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    pub(crate) async fn run(mut self) {
        let error = self.reconnect_until_stopped().await;
        if let ClientError::Protocol(_) = error {
            self.notices.lock_list().push(Notice::HistoryLost);
        }
        self.status.send_replace(Status::Failed(error));
        self.commands.close();
        while let Some(command) = self.commands.recv().await {
            self.run_command(command);
        }
        self.session.close();
        _ = self.dispatch_events();
    }

    async fn reconnect_until_stopped(&mut self) -> ClientError {
        let mut order = GatewayOrder::new(self.options.gateways.len(), &mut rand::rng());
        while !self.commands.is_closed() {
            let options = &self.options;
            let open_gateway = |index: usize| open_socket(options, options.gateways[index].clone());
            let (index, handshake) = order.race_handshakes(&mut self.timeouts, open_gateway).await;
            order.advance_past(index);
            let cause = match self.run_connection(handshake).await {
                Err(Interruption::Stop(error)) => return error,
                Err(Interruption::Retry(cause)) => cause,
            };
            self.status.send_modify(|status| {
                if let Status::Connecting { last_failure } = status {
                    *last_failure = format!("{}: {cause}", self.options.gateways[index]);
                }
            });
            // The jitter spreads out the clients of a gateway that failed.
            sleep(self.timeouts.take_reconnect_delay().mul_f64(rand::random_range(0.5..1.0))).await;
        }
        ClientError::Stopped
    }

    async fn run_connection(
        &mut self,
        handshake: io::Result<WebSocket>,
    ) -> Result<Infallible, Interruption> {
        let mut socket = handshake?;
        self.check_client()?;
        let mut move_handshake = pin!(Fuse::terminated());
        self.session.set_token(self.token.borrow().clone());
        let mut control_frame = Some(self.session.start_connection());
        let mut timer = pin!(start_read_timer(self.timeouts.get_ping_delay()));
        let mut is_ping_unanswered = false;
        loop {
            while let Ok(command) = self.commands.try_recv() {
                self.run_command(command);
            }
            tokio::select! {
                biased;
                (Ok(target), hint) = &mut move_handshake => {
                    self.move_session(&mut socket, target, &hint).await?;
                    is_ping_unanswered = false;
                    timer.set(start_read_timer(self.timeouts.get_ping_delay()));
                }
                exchange = exchange_frames(&mut socket, &mut control_frame, &mut self.session) => {
                    let frame = match exchange {
                        Ok(frame) => frame?,
                        Err(error) => return self.read_last_frames(&mut socket, error).await,
                    };
                    self.record_frame(&frame);
                    if frame.proves_liveness() {
                        is_ping_unanswered = false;
                        timer.set(start_read_timer(self.timeouts.get_ping_delay()));
                    }
                    if matches!(frame, GatewayFrame::Pong) && self.timeouts.is_keepalive_due(self.start_time.elapsed()) {
                        control_frame = Some(self.start_ping());
                    }
                    if let GatewayFrame::Affinity(hint) = &frame
                        && let Some(handshake) = self.follow_hint(hint.clone())
                    {
                        move_handshake.set(handshake.fuse());
                    }
                    self.handle_frame(frame)?;
                }
                () = &mut timer => {
                    if std::mem::replace(&mut is_ping_unanswered, true) {
                        self.timeouts.record_silence();
                        return Err(Interruption::Retry("the gateway is silent".into()));
                    }
                    control_frame = Some(self.start_ping());
                    timer.set(start_read_timer(self.timeouts.get_ping_delay()));
                }
                command = self.commands.recv() => {
                    self.run_command(command.ok_or(Interruption::Stop(ClientError::Stopped))?);
                }
            }
        }
    }

    /// Fails if the game has dropped the client, whose `hello` would displace its successor.
    fn check_client(&self) -> Result<(), Interruption> {
        match self.commands.is_closed() {
            true => Err(Interruption::Stop(ClientError::Stopped)),
            false => Ok(()),
        }
    }

    /// Returns the handshake with the gateway of `hint`, unless the hint is ignored.
    fn follow_hint(
        &mut self,
        hint: AffinityHint,
    ) -> Option<impl Future<Output = (io::Result<WebSocket>, AffinityHint)> + use<>> {
        let url = self.options.gateways.iter().find(|url| hint.matches_url(url));
        let url = url.filter(|_| self.timeouts.start_move(self.start_time.elapsed()))?.clone();
        let socket = open_socket(&self.options, url);
        let socket = timeout(self.timeouts.get_handshake_timeout(), socket);
        Some(async move { (async { socket.await? }.await, hint) })
    }

    /// Replaces `socket` with `target`, unless the gateway of `target` refuses the move.
    async fn move_session(
        &mut self,
        socket: &mut WebSocket,
        mut target: WebSocket,
        hint: &AffinityHint,
    ) -> Result<(), Interruption> {
        self.check_client()?;
        self.session.set_token(self.token.borrow().clone());
        let hello = Message::text(self.session.start_move(hint).encode());
        timeout(self.options.silence_timeout, target.send(hello)).await??;
        let answer = tokio::select! {
            biased;
            answer = receive_frame(&mut target) => answer?,
            () = start_read_timer(self.options.silence_timeout) => {
                return Err(Interruption::Retry("the gateway of a move is silent".into()));
            }
        };
        if answer.refuses_move() {
            self.session.cancel_move();
            return Ok(());
        }
        *socket = target;
        self.record_frame(&answer);
        self.handle_frame(answer)?;
        self.timeouts.finish_move(self.start_time.elapsed());
        Ok(())
    }

    fn record_frame(&mut self, frame: &GatewayFrame) {
        let byte_count = match frame {
            GatewayFrame::View(bytes) | GatewayFrame::Update(bytes) => bytes.len(),
            GatewayFrame::Changes(it) => {
                it.rows.iter().chain(&it.messages).map(|it| it.as_str().len()).sum()
            }
            GatewayFrame::Result(it) => it.result.value.as_ref().map_or(0, |it| it.as_str().len()),
            _ => 0,
        };
        let was_partial_keyframe = self.is_partial_keyframe;
        self.is_partial_keyframe = match frame {
            GatewayFrame::View(bytes) => bytes
                .strip_prefix(&[FRAGMENT_TYPE])
                .map(|part| self.is_partial_keyframe.unwrap_or(is_keyframe(part))),
            GatewayFrame::Sync(_) => None,
            _ => self.is_partial_keyframe,
        };
        // The last fragment counts as one too, and so does a frame between two fragments.
        let kind = match (frame, self.is_partial_keyframe.or(was_partial_keyframe)) {
            (GatewayFrame::Sync(_), _) => FrameKind::Sync,
            (_, Some(true)) => FrameKind::KeyframeFragment,
            (_, Some(false)) => FrameKind::DifferenceFragment,
            (GatewayFrame::Durable(_), _) => FrameKind::Durable,
            (GatewayFrame::Pong, _) => FrameKind::Pong,
            _ => FrameKind::Other,
        };
        self.timeouts.record_frame(self.start_time.elapsed(), kind, byte_count);
    }

    fn start_ping(&mut self) -> ClientFrame {
        self.timeouts.record_ping(self.start_time.elapsed());
        ClientFrame::Ping
    }

    /// Handles the frames that remain after a write has failed with `interruption`. The gateway may
    /// have said why it closed, and a reconnect may then be wrong.
    async fn read_last_frames(
        &mut self,
        socket: &mut WebSocket,
        interruption: Interruption,
    ) -> Result<Infallible, Interruption> {
        let deadline = Instant::now() + LAST_FRAME_TIMEOUT;
        while let Ok(Ok(frame)) = timeout_at(deadline, receive_frame(socket)).await {
            self.handle_frame(frame)?;
        }
        Err(interruption)
    }

    fn run_command(&mut self, command: Command) {
        match command {
            Command::Submit { action, progress, permit } => {
                self.actions.insert(self.session.submit_action(action), (progress, permit));
            }
            Command::SubscribeOutcomes(stream) => {
                self.session.enable_outcome_stream();
                self.outcome_streams.push(stream);
            }
            Command::ForgetOutcomesBefore(id) => self.session.forget_outcomes_before(id),
            Command::Subscribe(options, sender) => {
                self.session.subscriptions.add_subscription(options, sender);
            }
            Command::TakeInput => {
                let mut newest = self.input.lock().expect("no holder of the lock panics");
                if let Some(json) = newest.json.take() {
                    self.session.set_input(newest.number, json);
                }
            }
        }
    }

    fn handle_frame(&mut self, frame: GatewayFrame) -> Result<(), Interruption> {
        let result = self.session.handle_frame(frame);
        result.map_err(|error| Interruption::Stop(ClientError::Protocol(error)))?;
        self.dispatch_events()
    }

    /// Updates the handles before the outcome streams, so that no handle is behind a stream.
    fn dispatch_events(&mut self) -> Result<(), Interruption> {
        let mut interruption = None;
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Provisional { id, result } => {
                    self.set_progress(id, Progress::Provisional(result));
                }
                Event::Voided { id, .. } => self.set_progress(id, Progress::Pending),
                Event::Resubmitted { .. } => {}
                Event::Finished { id, outcome } => {
                    // `Revoked` accounts for the notice of the `Event::Synced` that follows it.
                    let notice_count =
                        self.notices.lock_list().len() + usize::from(outcome == Outcome::Revoked);
                    self.set_progress(id, Progress::Finished { outcome, notice_count });
                    self.actions.remove(&id);
                }
                Event::Synced { restored, .. } => {
                    self.notices.lock_list().extend(restored.map(Notice::Restored));
                    self.status.send_replace(Status::Started);
                    self.events.send_event(event);
                }
                Event::Error(ref error) => {
                    self.notices
                        .lock_list()
                        .extend(error.history_lost.then_some(Notice::HistoryLost));
                    interruption = Some(match error.code.is_fatal() {
                        true => Interruption::Stop(ClientError::Refused(error.clone())),
                        false => Interruption::Retry(error.to_string()),
                    });
                    self.events.send_event(event);
                }
                Event::Update(_) => self.events.send_event(event),
            }
        }
        while let Some(event) = self.session.poll_outcome() {
            self.outcome_streams.retain(|stream| stream.send(event.clone()).is_ok());
        }
        interruption.map_or(Ok(()), Err)
    }

    fn set_progress(&self, id: ActionId, progress: Progress) {
        self.actions[&id].0.send_replace(progress);
    }
}

fn open_socket(
    options: &ClientOptions,
    url: String,
) -> impl Future<Output = io::Result<WebSocket>> + use<> {
    let connector = options.tls_config.clone().map(Connector::Rustls);
    async move { connect_websocket(&url, READ_BUFFER_BYTES, connector).await }
}

/// The last fifth of `duration` is a separate timer, so that a process which resumes from a
/// suspension reads its buffered frames before the timeout.
fn start_read_timer(duration: Duration) -> impl Future<Output = ()> {
    let last_part = duration / 5;
    sleep(duration - last_part).then(move |()| sleep(last_part))
}

/// Sends `control_frame` and the frames of `session` until a frame arrives, since a gateway that reads
/// slowly needs its output read meanwhile. The outer error is a write's. Cancelling it loses no frame.
async fn exchange_frames(
    socket: &mut WebSocket,
    control_frame: &mut Option<ClientFrame>,
    session: &mut Session,
) -> Result<Result<GatewayFrame, Interruption>, Interruption> {
    poll_fn(|context| {
        while socket.poll_ready_unpin(context)?.is_ready() {
            let Some(frame) = control_frame.take().or_else(|| session.poll_frame()) else {
                _ = socket.poll_flush_unpin(context)?;
                break;
            };
            socket.start_send_unpin(Message::text(frame.encode()))?;
        }
        pin!(receive_frame(socket)).poll(context).map(Ok)
    })
    .await
}

/// Skips messages that the client ignores. Cancelling it loses no frame.
async fn receive_frame(socket: &mut WebSocket) -> Result<GatewayFrame, Interruption> {
    while let Some(message) = socket.next().await {
        if let message @ (Message::Text(_) | Message::Binary(_)) = message?
            && let Some(frame) = GatewayFrame::decode(message.into_data())?
        {
            return Ok(frame);
        }
    }
    Err(Interruption::Retry("the gateway closed the connection".into()))
}
