//! Passes the state machine's outputs to the client sockets.
//!
//! All the frames of one poll for one socket share a write, which involves the socket's task only
//! if bytes remain. Delivery never waits, so a client that stops reading affects no other.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io::{self, Write};
use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use tokio_tungstenite::tungstenite::protocol::Role;
use worldcut_client::protocol::{ErrorCode, GatewayError, GatewayFrame};
use worldcut_client::view::{FRAGMENT_TYPE, LAST_FRAGMENT_TYPE, is_keyframe};
use worldcut_core::gateway::{Output, SocketId};

use super::parallel::run_writes;
use super::reader::InputState;
use crate::runtime::Destination;
use crate::websocket::{BufferedStream, MessageKind, Stream, append_frame};

/// A socket with this many unsent bytes is lagging, and its updates are dropped.
const LAGGING_BYTES: usize = 256 << 10;
/// A socket with this many unsent bytes after its last update is closed. First results are
/// flow-controlled, so this applies to a client that keeps sending pings or repeated actions without reading.
const MAX_SOCKET_BYTES: usize = 16 << 20;
/// While all sockets together have this many unsent bytes, those with the oldest backlogs are closed.
/// They keep their bytes until they have ended, so at twice as many every lagging one is.
const MAX_TOTAL_BYTES: usize = 256 << 20;
/// Closing a socket with fewer unsent bytes would free too little.
const MIN_EVICTED_BYTES: usize = 16 << 10;
/// While they have this many, an update that would make its socket lag is dropped.
const MAX_TOTAL_BYTES_FOR_UPDATES: usize = MAX_TOTAL_BYTES / 2;
/// A larger view is sent in parts of this size to a client that accepts them.
const FRAGMENT_BYTES: usize = 16 << 10;
/// The frames for many sockets are encoded before the first is written, up to this size. The limits on
/// unsent bytes do not count them meanwhile.
const MAX_BATCH_BYTES: usize = 256 << 10;

pub(super) struct Mailboxes<S = Stream> {
    by_socket: RefCell<HashMap<SocketId, Rc<Mailbox<S>>, foldhash::fast::RandomState>>,
    total_byte_count: Rc<Cell<usize>>,
    delivery_count: Cell<u64>,
    /// Shared by all sockets, so that it stays in the cache.
    encoder: RefCell<Encoder>,
    writer_thread_count: usize,
}

impl<S: Write + Send> Mailboxes<S> {
    pub(super) fn new(writer_thread_count: usize) -> Self {
        Self {
            writer_thread_count,
            by_socket: RefCell::default(),
            total_byte_count: Rc::default(),
            delivery_count: Cell::new(0),
            encoder: RefCell::default(),
        }
    }

    pub(super) fn add_mailbox(&self, socket: SocketId) -> Rc<Mailbox<S>> {
        let mailbox = Rc::new(Mailbox {
            stream: RefCell::new(BufferedStream::new(None)),
            input: RefCell::default(),
            state: RefCell::default(),
            waker: AtomicWaker::new(),
            total_byte_count: Rc::clone(&self.total_byte_count),
        });
        self.by_socket.borrow_mut().insert(socket, Rc::clone(&mailbox));
        mailbox
    }

    pub(super) fn find_mailbox(&self, socket: SocketId) -> Option<Rc<Mailbox<S>>> {
        self.by_socket.borrow().get(&socket).cloned()
    }

    pub(super) fn remove_mailbox(&self, socket: SocketId) {
        self.by_socket.borrow_mut().remove(&socket);
    }

    /// Sets whether the gateway may send a `pong` that no `ping` has asked for.
    pub(super) fn set_ready(&self, is_ready: bool) {
        self.encoder.borrow_mut().is_ready = is_ready;
    }

    /// Calls `request_keyframe` for each socket that has dropped a view and has space again.
    pub(super) fn deliver_outputs(
        &self,
        outputs: &mut [(SocketId, Output)],
        mut request_keyframe: impl FnMut(SocketId),
    ) {
        self.delivery_count.update(|count| count + 1);
        let old_total = self.total_byte_count.get();
        outputs.sort_by_key(|(socket, _)| *socket);
        let (by_socket, encoder) = (self.by_socket.borrow(), &mut *self.encoder.borrow_mut());
        // The cache misses of this short loop overlap.
        let deliveries =
            Vec::from_iter(outputs.chunk_by(|a, b| a.0 == b.0).filter_map(|outputs| {
                let mailbox = &**by_socket.get(&outputs[0].0)?;
                if mailbox.count_unsent_bytes() == 0 {
                    mailbox.state.borrow_mut().backlog_start = self.delivery_count.get();
                }
                Some((mailbox, outputs))
            }));
        let mut batch = Vec::with_capacity(deliveries.len());
        for (mailbox, outputs) in deliveries {
            encoder.socket_start = encoder.frames.len();
            for (socket, output) in outputs {
                mailbox.handle_output(output, encoder, || request_keyframe(*socket));
            }
            let range = encoder.socket_start..encoder.frames.len();
            batch.extend((!range.is_empty()).then_some((mailbox, range)));
            if encoder.frames.len() >= MAX_BATCH_BYTES {
                self.write_batch(&mut batch, &mut encoder.frames);
            }
        }
        self.write_batch(&mut batch, &mut encoder.frames);
        if self.total_byte_count.get() > old_total.max(MAX_TOTAL_BYTES - 1) {
            self.close_oldest_backlogs();
        }
    }

    /// Writes each mailbox's range of `frames`, and leaves both lists empty.
    fn write_batch(&self, batch: &mut Vec<(&Mailbox<S>, Range<usize>)>, frames: &mut Vec<u8>) {
        let mut streams =
            Vec::from_iter(batch.iter().map(|(mailbox, _)| mailbox.stream.borrow_mut()));
        let mut writes = Vec::from_iter(
            (streams.iter_mut().zip(&*batch))
                .map(|(it, (_, range))| (&mut **it, &frames[range.clone()], 0)),
        );
        run_writes(&mut writes, self.writer_thread_count, |(stream, frames, sent_count)| {
            *sent_count = write_frames(stream, frames);
        });
        for ((mailbox, _), (stream, frames, sent_count)) in batch.iter().zip(writes) {
            mailbox.record_write(frames.len(), sent_count);
            if stream.has_backlog() {
                mailbox.waker.wake();
            }
        }
        batch.clear();
        frames.clear();
    }

    /// Closes sockets until the open ones have fewer than [`MAX_TOTAL_BYTES`] unsent bytes.
    fn close_oldest_backlogs(&self) {
        let by_socket = self.by_socket.borrow();
        let (mut total, mut candidates) = (0, Vec::new());
        for mailbox in by_socket.values().filter(|it| it.state.borrow().error.is_none()) {
            let state = mailbox.state.borrow();
            let byte_count = mailbox.stream.borrow().count_unsent_bytes();
            total += byte_count;
            // A large update would follow the reconnect too, and has a limit of its own.
            let large_count = Some(state.update_byte_count).filter(|it| *it > 2 * LAGGING_BYTES);
            if byte_count >= large_count.unwrap_or(0) + MIN_EVICTED_BYTES {
                candidates.push((state.backlog_start, byte_count, mailbox));
            }
        }
        candidates.sort_unstable_by_key(|(backlog_start, ..)| *backlog_start);
        for (_, byte_count, mailbox) in candidates {
            if total >= MAX_TOTAL_BYTES {
                total -= byte_count;
                mailbox.set_unread_error(byte_count);
            }
        }
    }
}

/// Builds WebSocket frames.
#[derive(Default)]
struct Encoder {
    frames: Vec<u8>,
    /// The offset in `frames` of those for the current socket.
    socket_start: usize,
    json: Vec<u8>,
    is_ready: bool,
}

impl Encoder {
    fn count_socket_bytes(&self) -> usize {
        self.frames.len() - self.socket_start
    }

    /// The answer to the client's `ping` would wait behind the whole view, so each part brings a `pong`.
    ///
    /// It brings no WebSocket ping. A library answers that within a read, which fails on a closed
    /// socket, and the client would never reach a buffered `replaced`.
    fn encode_fragments(&mut self, view: &[u8]) {
        let mut parts = view.chunks(FRAGMENT_BYTES);
        while let Some(part) = parts.next() {
            let part_type = if parts.len() == 0 { LAST_FRAGMENT_TYPE } else { FRAGMENT_TYPE };
            let payload = [&[part_type], part].concat();
            append_frame(&mut self.frames, Role::Server, MessageKind::Binary, &payload);
            if self.is_ready {
                self.encode_frame(&GatewayFrame::Pong);
            }
        }
    }

    fn encode_frame(&mut self, frame: &GatewayFrame) {
        let (kind, payload) = match frame {
            GatewayFrame::View(bytes) => (MessageKind::Binary, &bytes[..]),
            GatewayFrame::Update(json) => (MessageKind::Text, &json[..]),
            _ => {
                self.json.clear();
                serde_json::to_writer(&mut self.json, frame).expect("a frame is valid JSON");
                (MessageKind::Text, &self.json[..])
            }
        };
        append_frame(&mut self.frames, Role::Server, kind, payload);
    }
}

/// Returns how many bytes the socket has taken. `frames` must be whole, since the state machine, the
/// reader and the socket's task all write.
fn write_frames(stream: &mut BufferedStream<impl Write>, frames: &[u8]) -> usize {
    let old_count = stream.count_unsent_bytes();
    stream.write_bytes(frames);
    old_count + frames.len() - stream.count_unsent_bytes()
}

#[derive(Default)]
struct State {
    is_accepted: bool,
    accepts_fragments: bool,
    /// The [`Mailboxes::delivery_count`] of the last delivery that found no unsent bytes.
    backlog_start: u64,
    /// The number of unsent bytes that precede an unanswered [`Output::Flush`].
    unflushed_byte_count: Option<usize>,
    /// Whether the last view frame was dropped, so that no difference applies.
    has_dropped_view: bool,
    /// The size of the last keyframe, which the next one is likely to have.
    keyframe_byte_count: usize,
    /// The bytes of the last keyframe and its differences: the gateway's upper bound on the view's size.
    view_byte_count: usize,
    /// The number of unsent bytes up to the end of the last update. Its size is not the client's choice.
    update_byte_count: usize,
    /// The number of unsent bytes up to the end of the last keyframe that was sent in parts. The
    /// differences behind it are kept, or a slow link would carry nothing but keyframes.
    fragmented_byte_count: usize,
    /// The last frame of the connection. No output is sent after it is set.
    error: Option<Box<GatewayError>>,
}

pub(super) struct Mailbox<S = Stream> {
    stream: RefCell<BufferedStream<S>>,
    state: RefCell<State>,
    pub input: RefCell<InputState>,
    waker: AtomicWaker,
    total_byte_count: Rc<Cell<usize>>,
}

impl<S: Write> Mailbox<S> {
    /// `encoder` has the socket's earlier frames of this poll.
    fn handle_output(
        &self,
        output: &Output,
        encoder: &mut Encoder,
        request_keyframe: impl FnOnce(),
    ) {
        let byte_count = self.stream.borrow().count_unsent_bytes() + encoder.count_socket_bytes();
        let update = match output {
            Output::Frame(GatewayFrame::View(frame)) => {
                Some((self.record_view_size(frame), is_keyframe(frame)))
            }
            Output::Frame(GatewayFrame::Update(json)) => Some((json.len(), true)),
            _ => None,
        };
        let is_lagging = update.is_some_and(|(frame_byte_count, is_keyframe)| {
            !self.admit_update(frame_byte_count)
                || byte_count >= LAGGING_BYTES + self.count_exempt_bytes(is_keyframe)
        });
        if let Output::Frame(GatewayFrame::View(frame)) = output {
            let has_dropped_view = &mut self.state.borrow_mut().has_dropped_view;
            *has_dropped_view = is_lagging || *has_dropped_view && !is_keyframe(frame);
            match (*has_dropped_view, is_lagging) {
                (true, false) => return request_keyframe(),
                (true, true) => return,
                (false, _) => {}
            }
        }
        match output {
            Output::Accept => self.update_state(|state| state.is_accepted = true),
            Output::Flush => {
                self.update_state(|state| state.unflushed_byte_count = Some(byte_count))
            }
            Output::SetReadingPaused(is_paused) => self.input.borrow_mut().is_paused = *is_paused,
            Output::Frame(GatewayFrame::Error(error)) => self.set_error(error.clone()),
            Output::Frame(GatewayFrame::Update(_)) if is_lagging => {}
            Output::Frame(frame) => {
                self.enforce_limits(byte_count);
                if self.state.borrow().error.is_none() {
                    self.encode_frame(frame, encoder);
                }
            }
        }
    }

    fn encode_frame(&self, frame: &GatewayFrame, encoder: &mut Encoder) {
        let state = &mut *self.state.borrow_mut();
        let unsent_count = self.stream.borrow().count_unsent_bytes();
        // An SDK builds the whole view for each difference, so a series of them can take seconds too.
        let min_bytes = if state.view_byte_count < LAGGING_BYTES { FRAGMENT_BYTES } else { 0 };
        match frame {
            GatewayFrame::View(view) if state.accepts_fragments && view.len() > min_bytes => {
                encoder.encode_fragments(view);
                if is_keyframe(view) {
                    state.fragmented_byte_count = unsent_count + encoder.count_socket_bytes();
                }
            }
            _ => encoder.encode_frame(frame),
        }
        if let GatewayFrame::View(_) | GatewayFrame::Update(_) = frame {
            state.update_byte_count = unsent_count + encoder.count_socket_bytes();
        }
    }

    /// Returns the unsent bytes that do not make the socket lag for the next update.
    fn count_exempt_bytes(&self, is_keyframe: bool) -> usize {
        let state = self.state.borrow();
        if is_keyframe || state.has_dropped_view { 0 } else { state.fragmented_byte_count }
    }

    /// Records the size of a keyframe. Returns that of `view`, or of the keyframe that must precede it.
    fn record_view_size(&self, view: &[u8]) -> usize {
        let state = &mut *self.state.borrow_mut();
        if is_keyframe(view) {
            (state.keyframe_byte_count, state.view_byte_count) = (view.len(), 0);
        }
        state.view_byte_count = state.view_byte_count.saturating_add(view.len());
        if state.has_dropped_view { state.keyframe_byte_count } else { view.len() }
    }

    /// Returns whether the gateway has memory for an update of `byte_count` bytes.
    fn admit_update(&self, byte_count: usize) -> bool {
        byte_count < LAGGING_BYTES || self.total_byte_count.get() < MAX_TOTAL_BYTES_FOR_UPDATES
    }

    /// Closes the connection if `byte_count` unsent bytes are too many.
    fn enforce_limits(&self, byte_count: usize) {
        let byte_count = byte_count.saturating_sub(self.state.borrow().update_byte_count);
        if byte_count >= MAX_SOCKET_BYTES
            || byte_count >= LAGGING_BYTES && self.total_byte_count.get() >= 2 * MAX_TOTAL_BYTES
        {
            self.set_unread_error(byte_count);
        }
    }

    fn set_unread_error(&self, byte_count: usize) {
        let message = format!("the client has left {byte_count} bytes unread");
        self.set_error(GatewayError::new(ErrorCode::Overloaded, message));
    }

    pub(super) fn has_error(&self) -> bool {
        self.state.borrow().error.is_some()
    }

    pub(super) fn wake_task(&self) {
        self.waker.wake();
    }

    pub(super) fn set_error(&self, error: GatewayError) {
        self.update_state(|state| _ = state.error.get_or_insert(Box::new(error)));
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.state.borrow_mut());
        self.waker.wake();
    }

    /// Updates the counts of unsent bytes, after `new_count` were added and `sent_count` were sent.
    fn record_write(&self, new_count: usize, sent_count: usize) {
        self.total_byte_count.update(|total| total + new_count - sent_count);
        Destination::Client.add_bytes(sent_count);
        let state = &mut *self.state.borrow_mut();
        let update_counts = [&mut state.update_byte_count, &mut state.fragmented_byte_count];
        for count in state.unflushed_byte_count.iter_mut().chain(update_counts) {
            *count = count.saturating_sub(sent_count);
        }
    }

    pub(super) fn count_unsent_bytes(&self) -> usize {
        self.stream.borrow().count_unsent_bytes()
    }

    pub(super) fn set_fragments_accepted(&self, is_accepted: bool) {
        self.state.borrow_mut().accepts_fragments = is_accepted;
    }

    /// Sends a message that is no output of the state machine.
    pub(super) fn send_message(&self, kind: MessageKind, payload: &[u8]) {
        let mut frame = Vec::new();
        append_frame(&mut frame, Role::Server, kind, payload);
        let sent_count = write_frames(&mut self.stream.borrow_mut(), &frame);
        self.record_write(frame.len(), sent_count);
        self.enforce_limits(self.count_unsent_bytes());
        self.waker.wake();
    }

    /// Sets the stream, once its handshake has finished.
    pub(super) fn set_stream(&self, stream: S) {
        self.stream.borrow_mut().stream = Some(stream);
    }

    /// Sends the bytes that the stream did not take at once.
    pub(super) fn poll_backlog(&self, context: &mut Context) -> Poll<io::Result<()>> {
        let old_count = self.count_unsent_bytes();
        let result = self.stream.borrow_mut().send_backlog();
        self.record_write(0, old_count - self.count_unsent_bytes());
        self.convert_to_poll(context, result)
    }

    /// Is ready once the handshake may finish.
    pub(super) fn poll_accepted(&self, context: &mut Context) -> Poll<()> {
        self.waker.register(context.waker());
        if self.state.borrow().is_accepted { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Is ready once for each [`Output::Flush`]. Poll it after [`Mailbox::poll_backlog`].
    pub(super) fn poll_flushed(&self, context: &mut Context) -> Poll<()> {
        self.waker.register(context.waker());
        match self.state.borrow_mut().unflushed_byte_count.take_if(|count| *count == 0) {
            Some(_) => Poll::Ready(()),
            None => Poll::Pending,
        }
    }

    /// Is ready once the connection must close. Until then, a new backlog wakes the task.
    pub(super) fn poll_error(&self, context: &mut Context) -> Poll<GatewayError> {
        self.waker.register(context.waker());
        self.state.borrow().error.as_deref().cloned().map_or(Poll::Pending, Poll::Ready)
    }

    fn convert_to_poll<T>(
        &self,
        context: &mut Context,
        result: io::Result<T>,
    ) -> Poll<io::Result<T>> {
        self.waker.register(context.waker());
        match result {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
            result => Poll::Ready(result),
        }
    }

    pub(super) fn use_stream<T>(
        &self,
        call: impl FnOnce(&mut S) -> io::Result<T>,
    ) -> io::Result<T> {
        call(self.stream.borrow_mut().stream.as_mut().ok_or(io::ErrorKind::NotConnected)?)
    }

    /// For a connection that has its error. If `call` would block, the stream's next event wakes the task.
    pub(super) fn poll_stream<T>(
        &self,
        context: &mut Context,
        call: impl FnOnce(&mut S) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        self.convert_to_poll(context, self.use_stream(call))
    }
}

impl Mailbox {
    /// Records an event of the stream, and wakes the task if that waits for one.
    pub(super) fn set_stream_ready(&self, has_peer_closed: bool) {
        let stream = &mut *self.stream.borrow_mut();
        stream.stream.iter_mut().for_each(|stream| stream.set_ready(has_peer_closed));
        if stream.has_backlog() || self.has_error() {
            self.waker.wake();
        }
    }
}

impl<S> Drop for Mailbox<S> {
    fn drop(&mut self) {
        let byte_count = self.stream.get_mut().count_unsent_bytes();
        self.total_byte_count.update(|total| total - byte_count);
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
    use worldcut_client::protocol::Durable;
    use worldcut_client::view::Fragments;

    use super::*;

    const LONG_HEADER_BYTES: usize = 10;

    /// Gives `mailbox` a stream for as long as it takes to send the backlog, and returns that.
    fn read_backlog(mailbox: &Mailbox<Vec<u8>>) -> Vec<u8> {
        mailbox.set_stream(Vec::new());
        assert!(mailbox.poll_backlog(&mut Context::from_waker(Waker::noop())).is_ready());
        mailbox.stream.borrow_mut().stream.take().unwrap()
    }

    /// Returns whether the socket needs a keyframe.
    fn deliver_frame(mailboxes: &Mailboxes<Vec<u8>>, frame: GatewayFrame) -> bool {
        let mut needs_keyframe = false;
        let outputs = &mut [(SocketId(0), Output::Frame(frame))];
        mailboxes.deliver_outputs(outputs, |_| needs_keyframe = true);
        needs_keyframe
    }

    #[test]
    fn after_a_dropped_view_a_socket_takes_no_difference_until_a_keyframe() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.add_mailbox(SocketId(0));
        let deliver_view =
            |frame: Vec<u8>| deliver_frame(&mailboxes, GatewayFrame::View(frame.into()));
        assert!(!deliver_view(vec![0; LAGGING_BYTES]));
        assert!(!deliver_view(vec![1, 1]));
        assert_eq!(read_backlog(&mailbox).len(), LONG_HEADER_BYTES + LAGGING_BYTES);
        assert!(deliver_view(vec![1, 2]));
        assert!(!deliver_view(vec![0, 3]) && !deliver_view(vec![1, 4]));
        assert_eq!(read_backlog(&mailbox), [0x82, 2, 0, 3, 0x82, 2, 1, 4]);
    }

    #[test]
    fn a_flush_is_answered_once_the_earlier_frames_of_its_poll_are_sent() {
        for has_space in [false, true] {
            let mailboxes = Mailboxes::new(1);
            let mailbox = mailboxes.add_mailbox(SocketId(0));
            let is_flushed =
                || mailbox.poll_flushed(&mut Context::from_waker(Waker::noop())).is_ready();
            mailbox.stream.borrow_mut().stream = has_space.then(Vec::new);
            let outputs = [Output::Frame(GatewayFrame::Pong), Output::Flush];
            mailboxes.deliver_outputs(&mut outputs.map(|output| (SocketId(0), output)), |_| {});
            assert_eq!(is_flushed(), has_space);
            read_backlog(&mailbox);
            assert_eq!(is_flushed(), !has_space);
        }
    }

    #[test]
    fn a_lagging_socket_loses_updates_first_and_is_closed_when_full() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.add_mailbox(SocketId(0));
        let get_error = || mailbox.poll_error(&mut Context::from_waker(Waker::noop()));

        for _ in 0..1_000 {
            deliver_frame(&mailboxes, GatewayFrame::Update(vec![b' '; LAGGING_BYTES / 4].into()));
        }
        assert_eq!(mailboxes.total_byte_count.get(), 4 * LONG_HEADER_BYTES + LAGGING_BYTES);
        let durable = GatewayFrame::Durable(Durable { snapshot: 1, seqs: vec![u64::MAX; 10_000] });
        while mailboxes.total_byte_count.get() < LAGGING_BYTES + MAX_SOCKET_BYTES {
            assert!(get_error().is_pending());
            deliver_frame(&mailboxes, durable.clone());
        }
        deliver_frame(&mailboxes, durable);
        assert_eq!(get_error().map(|error| error.code), Poll::Ready(ErrorCode::Overloaded));

        mailboxes.remove_mailbox(SocketId(0));
        drop(mailbox);
        assert_eq!(mailboxes.total_byte_count.get(), 0);
    }

    #[test]
    fn a_full_gateway_closes_the_stalled_sockets_and_not_one_that_reads() {
        let mailboxes = Mailboxes::<Vec<u8>>::new(1);
        let durable = GatewayFrame::Durable(Durable { snapshot: 1, seqs: vec![u64::MAX; 50_000] });
        let is_closed = |mailbox: &Mailbox<Vec<u8>>| {
            mailbox.poll_error(&mut Context::from_waker(Waker::noop())).is_ready()
        };
        let (reader, mut stalled) = (mailboxes.add_mailbox(SocketId(0)), Vec::new());
        while mailboxes.total_byte_count.get() < MAX_TOTAL_BYTES {
            let socket = SocketId(stalled.len() as u64 + 1);
            stalled.push(mailboxes.add_mailbox(socket));
            mailboxes.deliver_outputs(&mut [(socket, Output::Frame(durable.clone()))], |_| {});
        }
        deliver_frame(&mailboxes, durable);
        deliver_frame(&mailboxes, GatewayFrame::Pong);
        assert!(!is_closed(&reader));
        assert_eq!(stalled.iter().position(|mailbox| !is_closed(mailbox)), Some(2));
    }

    #[test]
    fn a_gateway_full_of_unread_updates_closes_no_socket_that_reads() {
        let mailboxes = Mailboxes::<Vec<u8>>::new(1);
        let update = GatewayFrame::View(vec![0; LAGGING_BYTES - 1].into());
        let (reader, mut stalled) = (mailboxes.add_mailbox(SocketId(0)), Vec::new());
        while mailboxes.total_byte_count.get() < MAX_TOTAL_BYTES {
            let socket = SocketId(stalled.len() as u64 + 1);
            stalled.push(mailboxes.add_mailbox(socket));
            mailboxes.deliver_outputs(&mut [(socket, Output::Frame(update.clone()))], |_| {});
        }
        let seqs = vec![u64::MAX; 50_000];
        deliver_frame(&mailboxes, GatewayFrame::Durable(Durable { snapshot: 1, seqs }));
        assert!(reader.state.borrow().error.is_none());
        assert!(stalled[0].state.borrow().error.is_some());
    }

    /// Returns the payloads of the WebSocket frames in `bytes`.
    fn split_messages(bytes: Vec<u8>) -> Vec<Vec<u8>> {
        let mut cursor = io::Cursor::new(bytes);
        let read_message = || {
            let mut payload = vec![0; FrameHeader::parse(&mut cursor).unwrap()?.1 as usize];
            io::Read::read_exact(&mut cursor, &mut payload).unwrap();
            Some(payload)
        };
        std::iter::from_fn(read_message).collect()
    }

    #[test]
    fn each_socket_of_a_broadcast_on_several_threads_gets_its_own_frames_in_order() {
        let (mailboxes, indices) = (Mailboxes::<Vec<u8>>::new(4), 0..5_000);
        let sockets = Vec::from_iter(indices.clone().map(|it| mailboxes.add_mailbox(SocketId(it))));
        sockets.iter().step_by(2).for_each(|mailbox| mailbox.set_stream(Vec::new()));
        let build_frame =
            |snapshot, seq| GatewayFrame::Durable(Durable { snapshot, seqs: vec![seq] });
        let mut outputs = Vec::from_iter((0..2).flat_map(|snapshot| {
            indices.clone().map(move |it| (SocketId(it), Output::Frame(build_frame(snapshot, it))))
        }));
        mailboxes.deliver_outputs(&mut outputs, |_| {});
        for (mailbox, index) in sockets.iter().zip(indices) {
            let written = mailbox.stream.borrow_mut().stream.take();
            let messages = split_messages(written.unwrap_or_else(|| read_backlog(mailbox)));
            assert_eq!(messages, [0, 1].map(|snapshot| build_frame(snapshot, index).encode()));
        }
        assert_eq!(mailboxes.total_byte_count.get(), 0);
    }

    /// A client reconnects after 2 s without a whole frame that shows liveness.
    #[test]
    fn each_frame_of_a_large_view_arrives_within_the_silence_timeout() {
        /// What a link of 100 kbit/s transfers in 2 s.
        const MAX_FRAME_BYTES: usize = 25_000;
        let keyframe = Vec::from_iter((0..8u32 << 20).map(|index| (index % 251) as u8));
        for is_ready in [true, false] {
            let mailboxes = Mailboxes::new(1);
            let mailbox = mailboxes.add_mailbox(SocketId(0));
            mailbox.set_fragments_accepted(true);
            mailboxes.set_ready(is_ready);
            let expected = [keyframe.clone(), vec![1, 1]];
            // The second keyframe is dropped, since the first is unread.
            for view in expected.iter().chain([&keyframe]) {
                assert!(!deliver_frame(&mailboxes, GatewayFrame::View(view.clone().into())));
            }
            let (mut fragments, mut views, mut silent_bytes) = (Fragments::default(), vec![], 0);
            let (pings, messages): (Vec<_>, _) =
                split_messages(read_backlog(&mailbox)).into_iter().partition(Vec::is_empty);
            assert_eq!(pings.len(), 0, "the answer to a WebSocket ping can fail a read");
            for message in messages {
                silent_bytes += message.len();
                assert!(!is_ready || silent_bytes <= MAX_FRAME_BYTES, "{silent_bytes} bytes");
                match GatewayFrame::decode(message.into()).unwrap().unwrap() {
                    GatewayFrame::View(message) => views.extend(fragments.add_message(message)),
                    GatewayFrame::Pong if is_ready => silent_bytes = 0,
                    other => panic!("unexpected {other:?}"),
                }
            }
            assert!(!is_ready || silent_bytes == 0, "no `pong` follows the difference");
            assert!(views == expected, "{} views have arrived", views.len());
        }
    }

    #[test]
    fn a_pong_follows_each_difference_of_a_large_view_after_a_notification() {
        let mailboxes = Mailboxes::new(1);
        let mailbox = mailboxes.add_mailbox(SocketId(0));
        mailbox.set_fragments_accepted(true);
        mailboxes.set_ready(true);
        deliver_frame(&mailboxes, GatewayFrame::View(vec![0; LAGGING_BYTES].into()));
        read_backlog(&mailbox);
        deliver_frame(&mailboxes, GatewayFrame::Update("{}".into()));
        deliver_frame(&mailboxes, GatewayFrame::View(vec![1, 1].into()));
        let last_message = split_messages(read_backlog(&mailbox)).pop().unwrap();
        assert_eq!(last_message, serde_json::to_vec(&GatewayFrame::Pong).unwrap());
    }

    #[test]
    fn a_pong_follows_each_difference_of_a_view_that_has_grown_since_its_keyframe() {
        let mailboxes = Mailboxes::new(1);
        mailboxes.set_ready(true);
        let mailbox = mailboxes.add_mailbox(SocketId(0));
        mailbox.set_fragments_accepted(true);
        let is_followed_by_pong = |view: Vec<u8>| {
            deliver_frame(&mailboxes, GatewayFrame::View(view.into()));
            read_backlog(&mailbox).ends_with(&GatewayFrame::Pong.encode())
        };
        // The second keyframe makes the view small again.
        for _ in 0..2 {
            assert!(!is_followed_by_pong(vec![0, 1]) && !is_followed_by_pong(vec![1, 2]));
            for _ in 0..LAGGING_BYTES / FRAGMENT_BYTES {
                is_followed_by_pong(vec![1; FRAGMENT_BYTES]);
            }
            assert!(is_followed_by_pong(vec![1, 3]));
        }
    }

    #[test]
    fn a_view_above_the_limit_of_a_socket_closes_none() {
        let mailboxes = Mailboxes::<Vec<u8>>::new(1);
        let view = GatewayFrame::View(vec![0; MAX_SOCKET_BYTES + 1].into());
        let sockets =
            (0..20).map(|index| (SocketId(index), mailboxes.add_mailbox(SocketId(index))));
        let sockets = Vec::from_iter(sockets);
        let difference = GatewayFrame::View(vec![1, 1].into());
        for frame in [view, GatewayFrame::Pong, difference] {
            for (socket, mailbox) in &sockets {
                let outputs = &mut [(*socket, Output::Frame(frame.clone()))];
                mailboxes.deliver_outputs(outputs, |_| panic!("a keyframe would be dropped again"));
                assert!(mailbox.poll_error(&mut Context::from_waker(Waker::noop())).is_pending());
            }
        }
        assert!(mailboxes.total_byte_count.get() < MAX_TOTAL_BYTES);
        assert!(read_backlog(&sockets[0].1).len() > MAX_SOCKET_BYTES);
    }
}
