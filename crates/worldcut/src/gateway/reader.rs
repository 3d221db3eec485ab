//! Reads all client sockets in one task: frame limits, decoding and token verification.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::mpsc::error::TrySendError;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use worldcut_client::protocol::{ClientFrame, ErrorCode, GatewayError};
use worldcut_core::gateway::{Input, SocketId};
use worldcut_protocol::protocol::session::{BURST_FRAME_COUNT, Principal, count_frame_units};
use worldcut_protocol::protocol::trust::CertificateInfo;

use super::Shared;
use super::mailbox::Mailbox;
use crate::admin::set_operator_name;
use crate::websocket::{MessageKind, MessageReader, Poller};

const READ_BUFFER_BYTES: usize = 16 << 10;
/// After this many reads of one socket, the other sockets and the state machine get their turn.
const MAX_READS_PER_TURN: usize = 4;
/// A client whose frames wait for `gateway.max_frames_per_s` gets a `pong` with this period.
const THROTTLED_PONG_PERIOD: Duration = Duration::from_millis(500);
/// A paused socket is checked with this period. At the default `gateway.max_frames_per_s`, its
/// connection still has actions to send at the next check.
const PAUSE_CHECK_PERIOD: Duration = Duration::from_millis(100);

/// What a socket's task and the reader know of its input.
#[derive(Default)]
pub(super) struct InputState {
    pub messages: MessageReader,
    /// The start of the current burst, and its [`count_frame_units`]. No frame is read before that start.
    burst: Option<(Instant, u32)>,
    /// It is in [`Reader::postponed`].
    is_postponed: bool,
    /// When the client gets a `pong`, if the socket has not been drained by then.
    pong_time: Option<Instant>,
    /// See [`worldcut_core::gateway::Output::SetReadingPaused`].
    pub is_paused: bool,
    /// A `hello` has had a valid token.
    pub is_authenticated: bool,
    /// The certificate that has signed that token, if it is an operator's.
    pub certificate: Option<Box<CertificateInfo>>,
    /// The holder of that certificate, if the token has an operator's rights.
    operator_name: Option<String>,
    /// The `heartbeats` of that `hello`.
    pub has_heartbeats: bool,
    /// The ping periods that have begun since the last frame from the client.
    pub silent_period_count: u32,
    /// The client is gone, so no error frame is sent.
    pub is_disconnected: bool,
}

/// Why the reader leaves a socket.
enum Interruption {
    /// It has no input until its next event.
    Drained,
    /// It may have more input, which is due at this time.
    Postponed(Instant),
    Disconnected,
    Error(GatewayError),
}

impl Interruption {
    fn from_code(code: ErrorCode, message: impl std::fmt::Display) -> Self {
        Self::Error(GatewayError::new(code, message))
    }
}

pub(super) struct Reader {
    shared: Rc<Shared>,
    buffer: Vec<u8>,
    /// Those of the socket that is being read.
    inputs: Vec<Input>,
    /// The sockets that are paused, or have used up their turn or exceeded their rate limit. TCP makes their clients wait.
    postponed: BTreeSet<(Instant, SocketId)>,
}

impl Reader {
    pub(super) fn new(shared: Rc<Shared>) -> Self {
        let buffer = vec![0; READ_BUFFER_BYTES];
        Self { shared, buffer, inputs: Vec::new(), postponed: BTreeSet::new() }
    }

    pub(super) async fn run(mut self, mut poller: Poller) {
        let mut due = Vec::new();
        loop {
            match self.postponed.first() {
                None => poller.wait_for_events().await,
                Some((time, _)) if *time <= Instant::now() => yield_now().await,
                Some((time, _)) => tokio::select! {
                    () = poller.wait_for_events() => {}
                    () = sleep_until(*time) => {}
                },
            }
            poller.take_events(|key, has_peer_closed| {
                let Some(mailbox) = self.shared.mailboxes.find_mailbox(SocketId(key)) else {
                    return;
                };
                mailbox.set_stream_ready(has_peer_closed);
                if !mailbox.input.borrow().is_postponed {
                    due.push((SocketId(key), mailbox));
                }
            });
            let now = Instant::now();
            for (_, socket) in self.postponed.extract_if(..=(now, SocketId(u64::MAX)), |_| true) {
                due.extend(self.shared.mailboxes.find_mailbox(socket).map(|it| (socket, it)));
            }
            for (socket, mailbox) in due.drain(..) {
                self.serve_socket(now, socket, &mailbox).await;
            }
        }
    }

    async fn serve_socket(&mut self, now: Instant, socket: SocketId, mailbox: &Mailbox) {
        // The socket's task reads a connection that is closing.
        if mailbox.has_error() || mailbox.input.borrow().is_disconnected {
            return;
        }
        let interruption = self.read_socket(now, mailbox);
        // They must precede the `Closed` that the socket's task sends.
        for input in self.inputs.drain(..) {
            // `send` would yield after each 128 inputs, and so divide the state machine's batches.
            if let Err(TrySendError::Full(event)) = self.shared.inputs.try_send((socket, input)) {
                _ = self.shared.inputs.send(event).await;
            }
        }
        mailbox.input.borrow_mut().is_postponed =
            matches!(interruption, Interruption::Postponed(_));
        match interruption {
            Interruption::Drained => {}
            Interruption::Postponed(time) => _ = self.postponed.insert((time, socket)),
            Interruption::Disconnected => {
                mailbox.input.borrow_mut().is_disconnected = true;
                mailbox.wake_task();
            }
            Interruption::Error(error) => mailbox.set_error(error),
        }
    }

    fn read_socket(&mut self, now: Instant, mailbox: &Mailbox) -> Interruption {
        let state = &mut *mailbox.input.borrow_mut();
        // The pings in a backlog are unread, so neither side may take the other for silent.
        let pong_time = state.pong_time.filter(|_| state.is_postponed);
        if pong_time.is_some_and(|time| now >= time) {
            state.silent_period_count = 0;
            self.inputs.extend(state.is_authenticated.then_some(Input::Ping));
        }
        state.pong_time =
            pong_time.filter(|time| now < *time).or(Some(now + THROTTLED_PONG_PERIOD));
        if let Some((start, _)) = state.burst.filter(|(start, _)| *start > now) {
            return Interruption::Postponed(start.min(now + THROTTLED_PONG_PERIOD));
        }
        if state.is_paused {
            return Interruption::Postponed(now + PAUSE_CHECK_PERIOD);
        }
        let limits = (Role::Server, self.shared.settings.max_frame_bytes);
        // The first turn of the loop handles the frames that an earlier call has left.
        let mut byte_count = 0;
        for read_count in 0.. {
            let (input, mut messages) =
                (&mut self.buffer[..byte_count], std::mem::take(&mut state.messages));
            let flow = messages.read_messages(input, limits, |kind, payload| {
                match decode_message(&self.shared, mailbox, state, kind, payload) {
                    Ok(input) => self.inputs.extend(input),
                    Err(interruption) => return ControlFlow::Break(interruption),
                }
                count_message(&self.shared, state, now, payload.len())
            });
            state.messages = messages;
            match flow {
                Ok(ControlFlow::Continue(())) if read_count == MAX_READS_PER_TURN => break,
                Ok(ControlFlow::Continue(())) => {}
                Ok(ControlFlow::Break(interruption)) => return interruption,
                Err(error) => return Interruption::from_code(ErrorCode::Malformed, error),
            }
            byte_count = match mailbox.use_stream(|stream| stream.read(&mut self.buffer)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Interruption::Drained;
                }
                Ok(0) | Err(_) => return Interruption::Disconnected,
                Ok(byte_count) => byte_count,
            };
        }
        Interruption::Postponed(now)
    }
}

/// Breaks at the end of a burst, until the socket is within `gateway.max_frames_per_s` again.
fn count_message(
    shared: &Shared,
    state: &mut InputState,
    now: Instant,
    byte_count: usize,
) -> ControlFlow<Interruption> {
    state.silent_period_count = 0;
    let (start, unit_count) = state.burst.get_or_insert((now, 0));
    *unit_count += count_frame_units(byte_count);
    if *unit_count < BURST_FRAME_COUNT {
        return ControlFlow::Continue(());
    }
    let frame_period = Duration::from_secs(1) / shared.settings.max_frames_per_s.get();
    (*start, *unit_count) = (now.max(*start + frame_period * *unit_count), 0);
    ControlFlow::Break(Interruption::Postponed((*start).min(now + THROTTLED_PONG_PERIOD)))
}

fn decode_message(
    shared: &Shared,
    mailbox: &Mailbox,
    state: &mut InputState,
    kind: MessageKind,
    payload: &[u8],
) -> Result<Option<Input>, Interruption> {
    let build_malformed = |message: String| Interruption::from_code(ErrorCode::Malformed, message);
    let text = match kind {
        MessageKind::Text => str::from_utf8(payload)
            .map_err(|error| build_malformed(format!("UTF-8 encoding error: {error}")))?,
        MessageKind::Binary => return Err(build_malformed("frames must be JSON text".into())),
        MessageKind::Ping => {
            mailbox.send_message(MessageKind::Pong, payload);
            return Ok(None);
        }
        MessageKind::Pong => return Ok(None),
        MessageKind::Close => {
            let is_allowed =
                |code: &&[u8; 2]| CloseCode::from(u16::from_be_bytes(**code)).is_allowed();
            let code = payload.first_chunk().filter(is_allowed);
            mailbox.send_message(MessageKind::Close, code.map_or(&[], |code| code));
            return Err(Interruption::Disconnected);
        }
    };
    let frame = ClientFrame::decode(text).map_err(|error| build_malformed(error.to_string()))?;
    Ok(Some(match Input::from_frame(frame) {
        Err(hello) => {
            let Shared { keyring, hooks, .. } = shared;
            let client = keyring.authenticate_client(&hello.token, hooks.get_wall_time());
            let (identity, certificate) = client.map_err(|error| {
                Interruption::from_code(ErrorCode::Unauthorized, format!("{error:#}"))
            })?;
            if !std::mem::replace(&mut state.is_authenticated, true) {
                let signer =
                    certificate.as_ref().filter(|_| identity.principal == Principal::Operator);
                state.operator_name = signer.map(|signer| signer.holder.clone());
                state.certificate = certificate.map(Box::new);
            }
            state.has_heartbeats = hello.heartbeats;
            mailbox.set_fragments_accepted(hello.view_fragments);
            mailbox.wake_task();
            Input::Hello(identity, *hello)
        }
        _ if !state.is_authenticated => {
            let message = "the first frame must be `hello`";
            return Err(Interruption::from_code(ErrorCode::Unauthorized, message));
        }
        Ok(Input::Action(mut frame)) => {
            if let Some(name) = &state.operator_name {
                frame.action = set_operator_name(frame.action, name);
            }
            Input::Action(frame)
        }
        Ok(input) => input,
    }))
}
