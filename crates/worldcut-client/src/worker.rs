//! The background task of a [`crate::Client`]: drives a [`Session`] over one WebSocket at a time.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::Fuse;
use futures_util::{FutureExt, SinkExt, StreamExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_tungstenite::Connector;
use tokio_tungstenite::tungstenite::Message;

use crate::events::EventSender;
use crate::protocol::{AffinityHint, ClientFrame, GatewayFrame};
use crate::revocations::Revocations;
use crate::tcp::{WebSocket, connect_websocket};
use crate::view::{FRAGMENT_TYPE, is_keyframe};
use crate::{
    ActionId, ActionResult, ClientError, ClientOptions, Event, Json, Outcome, Session,
    SessionOptions,
};

const FIRST_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const MAX_SILENCE_FACTOR: u32 = 32;
/// A frame of this size can take the whole silence timeout on a slow link.
const LARGE_FRAME_BYTES: usize = 64 << 10;
/// A gateway's own ping waits behind a view in parts, whose `pong`s therefore cause a ping this often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_HANDSHAKE_FACTOR: u32 = 4;
/// How long a socket is still read after a write has failed.
const LAST_FRAME_TIMEOUT: Duration = Duration::from_millis(100);
const READ_BUFFER_BYTES: usize = 8 << 10;
/// How long affinity hints are ignored after a move, and after the start of one that fails.
const MOVE_INTERVAL: Duration = Duration::from_secs(1);
const FAILED_MOVE_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct Submission {
    pub action: Json,
    pub progress: watch::Sender<Progress>,
    pub permit: OwnedSemaphorePermit,
}

pub(crate) enum Progress {
    Pending,
    Provisional(ActionResult),
    /// With [`Revocations::count_notices`] at that time.
    Finished(Outcome, usize),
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
    submissions: mpsc::UnboundedReceiver<Submission>,
    actions: HashMap<ActionId, (watch::Sender<Progress>, OwnedSemaphorePermit)>,
    events: EventSender,
    pub revocations: Revocations,
    status: watch::Sender<Status>,
    reconnect_delay: Duration,
    /// Doubles after each silent connection, so that a large frame can cross a slow link.
    silence_factor: u32,
    /// Until then the factor stays, since a keyframe follows a `sync`, and one large frame another.
    silence_reset_at: Instant,
    last_frame_at: Instant,
    /// Whether the view frame that has arrived in part is a keyframe.
    is_partial_keyframe: Option<bool>,
    /// Doubles after each handshake that times out, until one succeeds.
    handshake_factor: u32,
    next_move_at: Instant,
}

impl Worker {
    pub(crate) fn new(
        options: ClientOptions,
        token: watch::Receiver<String>,
        submissions: mpsc::UnboundedReceiver<Submission>,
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
            options,
            session,
            token,
            submissions,
            actions: HashMap::new(),
            events,
            revocations: Revocations::default(),
            status: watch::Sender::new(Status::Connecting { last_failure }),
            reconnect_delay: FIRST_RECONNECT_DELAY,
            silence_factor: 1,
            silence_reset_at: Instant::now(),
            last_frame_at: Instant::now(),
            is_partial_keyframe: None,
            handshake_factor: 1,
            next_move_at: Instant::now(),
        }
    }

    pub(crate) fn subscribe_status(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    pub(crate) async fn run(mut self) {
        let error = self.reconnect_until_stopped().await;
        if let ClientError::Protocol(_) = error {
            self.revocations.add_notice(None).await;
        }
        self.status.send_replace(Status::Failed(error));
        self.submissions.close();
        while let Some(submission) = self.submissions.recv().await {
            self.add_submission(submission);
        }
        self.session.close();
        _ = self.dispatch_events().await;
    }

    async fn reconnect_until_stopped(&mut self) -> ClientError {
        let mut index = rand::random_range(0..self.options.gateways.len());
        while !self.submissions.is_closed() {
            let url = self.options.gateways[index].clone();
            let cause = match self.run_connection(&url).await {
                Err(Interruption::Stop(error)) => return error,
                Err(Interruption::Retry(cause)) => cause,
            };
            self.status.send_modify(|status| {
                if let Status::Connecting { last_failure } = status {
                    *last_failure = format!("{url}: {cause}");
                }
            });
            // The jitter spreads out the clients of a gateway that failed.
            sleep(self.reconnect_delay.mul_f64(rand::random_range(0.5..1.0))).await;
            self.reconnect_delay = MAX_RECONNECT_DELAY.min(self.reconnect_delay * 2);
            index = (index + 1) % self.options.gateways.len();
        }
        ClientError::Stopped
    }

    async fn run_connection(&mut self, url: &str) -> Result<Infallible, Interruption> {
        let handshake = self.open_socket(url.to_owned()).await;
        self.handshake_factor = match &handshake {
            Ok(_) => 1,
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                MAX_HANDSHAKE_FACTOR.min(self.handshake_factor * 2)
            }
            Err(_) => self.handshake_factor,
        };
        let mut socket = handshake?;
        self.check_client()?;
        let mut move_handshake = pin!(Fuse::terminated());
        self.session.set_token(self.token.borrow().clone());
        let mut control_frame = Some(self.session.start_connection());
        let mut timer = pin!(start_read_timer(self.get_ping_delay()));
        let (mut is_ping_unanswered, mut keepalive_at) = (false, Instant::now());
        loop {
            if let Some(ClientFrame::Ping) = control_frame {
                keepalive_at = Instant::now() + KEEPALIVE_INTERVAL;
            }
            if let Err(interruption) = self.send_frames(&mut socket, control_frame.take()).await {
                // The gateway may have said why it closed, and a reconnect may then be wrong.
                let deadline = Instant::now() + LAST_FRAME_TIMEOUT;
                while let Ok(Ok(frame)) = timeout_at(deadline, receive_frame(&mut socket)).await {
                    self.handle_frame(frame).await?;
                }
                return Err(interruption);
            }
            tokio::select! {
                biased;
                (Ok(target), hint) = &mut move_handshake => {
                    self.move_session(&mut socket, target, &hint).await?;
                    is_ping_unanswered = false;
                    timer.set(start_read_timer(self.get_ping_delay()));
                }
                frame = receive_frame(&mut socket) => {
                    let frame = frame?;
                    self.update_silence_factor(&frame);
                    if frame.proves_liveness() {
                        is_ping_unanswered = false;
                        timer.set(start_read_timer(self.get_ping_delay()));
                    }
                    if matches!(frame, GatewayFrame::Pong) && Instant::now() >= keepalive_at {
                        control_frame = Some(ClientFrame::Ping);
                    }
                    if let GatewayFrame::Affinity(hint) = &frame
                        && let Some(handshake) = self.follow_hint(hint.clone())
                    {
                        move_handshake.set(handshake.fuse());
                    }
                    self.handle_frame(frame).await?;
                }
                () = &mut timer => {
                    if std::mem::replace(&mut is_ping_unanswered, true) {
                        self.silence_factor = MAX_SILENCE_FACTOR.min(self.silence_factor * 2);
                        return Err(Interruption::Retry("the gateway is silent".into()));
                    }
                    control_frame = Some(ClientFrame::Ping);
                    timer.set(start_read_timer(self.get_ping_delay()));
                }
                submission = self.submissions.recv() => {
                    self.add_submission(submission.ok_or(Interruption::Stop(ClientError::Stopped))?);
                }
            }
        }
    }

    /// Fails if the game has dropped the client, whose `hello` would displace its successor.
    fn check_client(&self) -> Result<(), Interruption> {
        match self.submissions.is_closed() {
            true => Err(Interruption::Stop(ClientError::Stopped)),
            false => Ok(()),
        }
    }

    fn open_socket(&self, url: String) -> impl Future<Output = io::Result<WebSocket>> + use<> {
        let handshake_timeout = self.options.silence_timeout * self.handshake_factor;
        let connector = self.options.tls_config.clone().map(Connector::Rustls);
        async move {
            timeout(handshake_timeout, connect_websocket(&url, READ_BUFFER_BYTES, connector))
                .await?
        }
    }

    /// Returns the handshake with the gateway of `hint`, unless the hint is ignored.
    fn follow_hint(
        &mut self,
        hint: AffinityHint,
    ) -> Option<impl Future<Output = (io::Result<WebSocket>, AffinityHint)> + use<>> {
        let url = self.options.gateways.iter().find(|url| hint.matches_url(url));
        let url = url.filter(|_| Instant::now() >= self.next_move_at)?.clone();
        self.next_move_at = Instant::now() + FAILED_MOVE_INTERVAL;
        Some(self.open_socket(url).map(|socket| (socket, hint)))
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
        let hello = self.session.start_move(hint);
        self.send_frames(&mut target, Some(hello)).await?;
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
        self.update_silence_factor(&answer);
        self.handle_frame(answer).await?;
        self.next_move_at = Instant::now() + MOVE_INTERVAL;
        Ok(())
    }

    fn update_silence_factor(&mut self, frame: &GatewayFrame) {
        let byte_count = match frame {
            GatewayFrame::View(bytes) | GatewayFrame::Update(bytes) => bytes.len(),
            GatewayFrame::Result(it) => it.result.value.as_ref().map_or(0, |it| it.as_str().len()),
            _ => 0,
        };
        let last_frame_at = std::mem::replace(&mut self.last_frame_at, Instant::now());
        let was_partial_keyframe = self.is_partial_keyframe;
        self.is_partial_keyframe = match frame {
            GatewayFrame::View(bytes) => bytes
                .strip_prefix(&[FRAGMENT_TYPE])
                .map(|part| self.is_partial_keyframe.unwrap_or(is_keyframe(part))),
            GatewayFrame::Sync(_) => None,
            _ => self.is_partial_keyframe,
        };
        // The next fragment will take as long.
        let is_slow = last_frame_at.elapsed() >= self.options.silence_timeout / 2;
        // The last fragment counts too, although it completes the frame.
        let is_partial_keyframe = self.is_partial_keyframe.or(was_partial_keyframe);
        if byte_count >= LARGE_FRAME_BYTES
            || is_partial_keyframe.is_some_and(|is_keyframe| is_keyframe || is_slow)
            || matches!(frame, GatewayFrame::Sync(_))
        {
            self.silence_reset_at = Instant::now() + self.options.silence_timeout;
        } else if matches!(frame, GatewayFrame::Durable(_) | GatewayFrame::Pong)
            && Instant::now() >= self.silence_reset_at
        {
            self.silence_factor = 1;
        }
    }

    /// Returns the silence after which a ping is sent, and the time for its answer.
    fn get_ping_delay(&self) -> Duration {
        self.options.silence_timeout * self.silence_factor / 2
    }

    /// Writes everything that is ready, in as few packets as possible.
    async fn send_frames(
        &mut self,
        socket: &mut WebSocket,
        control_frame: Option<ClientFrame>,
    ) -> Result<(), Interruption> {
        while let Ok(submission) = self.submissions.try_recv() {
            self.add_submission(submission);
        }
        let action_frames = std::iter::from_fn(|| self.session.poll_frame());
        for frame in control_frame.into_iter().chain(action_frames) {
            let message = Message::text(frame.encode());
            timeout(self.options.silence_timeout, socket.feed(message)).await??;
        }
        Ok(timeout(self.options.silence_timeout, socket.flush()).await??)
    }

    fn add_submission(&mut self, Submission { action, progress, permit }: Submission) {
        self.actions.insert(self.session.submit_action(action), (progress, permit));
    }

    async fn handle_frame(&mut self, frame: GatewayFrame) -> Result<(), Interruption> {
        let result = self.session.handle_frame(frame);
        result.map_err(|error| Interruption::Stop(ClientError::Protocol(error)))?;
        self.dispatch_events().await
    }

    async fn dispatch_events(&mut self) -> Result<(), Interruption> {
        let mut interruption = None;
        while let Some(event) = self.session.poll_event() {
            let mut guard = None;
            match event {
                Event::Provisional { id, result } => {
                    self.set_progress(id, Progress::Provisional(result));
                }
                Event::Voided { id, .. } => self.set_progress(id, Progress::Pending),
                Event::Resubmitted { .. } => {}
                Event::Finished { id, outcome } => {
                    let notice_count = self.revocations.count_notices();
                    self.set_progress(id, Progress::Finished(outcome, notice_count));
                    self.actions.remove(&id);
                }
                Event::Synced { restored, .. } => {
                    if restored.is_some() {
                        guard = Some(self.revocations.add_notice(restored).await);
                    }
                    self.reconnect_delay = FIRST_RECONNECT_DELAY;
                    self.status.send_replace(Status::Started);
                    self.events.send_event(event, guard);
                }
                Event::Error(ref error) => {
                    if error.history_lost {
                        guard = Some(self.revocations.add_notice(None).await);
                    }
                    interruption = Some(match error.code.is_fatal() {
                        true => Interruption::Stop(ClientError::Refused(error.clone())),
                        false => Interruption::Retry(error.to_string()),
                    });
                    self.events.send_event(event, guard);
                }
                Event::Update(_) => self.events.send_event(event, None),
            }
        }
        interruption.map_or(Ok(()), Err)
    }

    fn set_progress(&self, id: ActionId, progress: Progress) {
        self.actions[&id].0.send_replace(progress);
    }
}

/// The last fifth of `duration` is a separate timer, so that a process which resumes from a
/// suspension reads its buffered frames before the timeout.
fn start_read_timer(duration: Duration) -> impl Future<Output = ()> {
    let last_part = duration / 5;
    sleep(duration - last_part).then(move |()| sleep(last_part))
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
