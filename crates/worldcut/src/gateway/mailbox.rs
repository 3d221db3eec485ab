//! The bounded queues between the state machine and the socket tasks. Delivery never waits, so a
//! client that stops reading affects no other.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};
use worldcut_client::protocol::{ErrorCode, GatewayError, GatewayFrame};
use worldcut_client::view::is_keyframe;
use worldcut_core::gateway::{Input, Output, SocketId};

/// A socket with this many unsent bytes is lagging, and its updates are dropped.
const LAGGING_BYTES: usize = 256 << 10;
/// A socket with this many unsent bytes is closed. First results are flow-controlled, so this
/// applies to a client that keeps sending pings or repeated actions without reading.
pub(super) const MAX_SOCKET_BYTES: usize = 16 << 20;
/// While all sockets together have this many unsent bytes, lagging ones are closed.
const MAX_TOTAL_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct Mailboxes {
    by_socket: RefCell<HashMap<SocketId, Rc<Mailbox>, foldhash::fast::RandomState>>,
    total_byte_count: Rc<Cell<usize>>,
}

impl Mailboxes {
    pub fn add_mailbox(&self, socket: SocketId) -> Rc<Mailbox> {
        let mailbox = Rc::new(Mailbox {
            state: RefCell::default(),
            waker: AtomicWaker::new(),
            total_byte_count: Rc::clone(&self.total_byte_count),
        });
        self.by_socket.borrow_mut().insert(socket, Rc::clone(&mailbox));
        mailbox
    }

    pub fn remove_mailbox(&self, socket: SocketId) {
        self.by_socket.borrow_mut().remove(&socket);
    }

    /// Returns [`Input::ViewDropped`] if the socket needs a keyframe.
    pub fn deliver_output(&self, socket: SocketId, output: Output) -> Option<Input> {
        self.by_socket.borrow().get(&socket)?.deliver_output(output)
    }
}

#[derive(Default)]
struct State {
    is_accepted: bool,
    messages: VecDeque<Message>,
    byte_count: usize,
    /// The number of `messages` that precede an unanswered [`Output::Flush`].
    unflushed_count: Option<usize>,
    /// Whether the last view frame was dropped, so that no difference applies.
    has_dropped_view: bool,
    /// The last frame of the connection. Nothing is queued after it is set.
    error: Option<GatewayError>,
}

pub(super) struct Mailbox {
    state: RefCell<State>,
    waker: AtomicWaker,
    total_byte_count: Rc<Cell<usize>>,
}

impl Mailbox {
    fn deliver_output(&self, output: Output) -> Option<Input> {
        let byte_count = self.state.borrow().byte_count;
        let is_lagging = byte_count >= LAGGING_BYTES;
        let is_full = byte_count >= MAX_SOCKET_BYTES
            || is_lagging && self.total_byte_count.get() >= MAX_TOTAL_BYTES;
        if let Output::Frame(GatewayFrame::View(frame)) = &output {
            let has_dropped_view = &mut self.state.borrow_mut().has_dropped_view;
            *has_dropped_view = is_lagging || *has_dropped_view && !is_keyframe(frame);
            if *has_dropped_view {
                return (!is_lagging).then_some(Input::ViewDropped);
            }
        }
        match output {
            Output::Accept => self.state.borrow_mut().is_accepted = true,
            Output::Flush => {
                let mut state = self.state.borrow_mut();
                state.unflushed_count = Some(state.messages.len());
            }
            Output::Frame(GatewayFrame::Error(error)) => self.set_error(error),
            Output::Frame(GatewayFrame::Update(_)) if is_lagging => return None,
            Output::Frame(_) if is_full => {
                let message = format!("the client has left {byte_count} bytes unread");
                self.set_error(GatewayError::new(ErrorCode::Overloaded, message));
            }
            Output::Frame(frame) => self.push_message(encode_frame(&frame)),
        }
        self.waker.wake();
        None
    }

    fn set_error(&self, error: GatewayError) {
        self.state.borrow_mut().error.get_or_insert(error);
    }

    pub fn push_message(&self, message: Message) {
        let mut state = self.state.borrow_mut();
        if state.error.is_none() {
            state.byte_count += message.len();
            self.total_byte_count.update(|total| total + message.len());
            state.messages.push_back(message);
        }
    }

    pub fn pop_message(&self) -> Option<Message> {
        let mut state = self.state.borrow_mut();
        let message = state.messages.pop_front()?;
        state.byte_count -= message.len();
        state.unflushed_count = state.unflushed_count.map(|count| count.saturating_sub(1));
        self.total_byte_count.update(|total| total - message.len());
        Some(message)
    }

    /// Is ready once the handshake may finish.
    pub fn poll_accepted(&self, context: &mut Context) -> Poll<()> {
        self.waker.register(context.waker());
        if self.state.borrow().is_accepted { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Is ready once for each [`Output::Flush`]. Poll it after [`Mailbox::pop_message`].
    pub fn poll_flushed(&self, context: &mut Context) -> Poll<()> {
        self.waker.register(context.waker());
        match self.state.borrow_mut().unflushed_count.take_if(|count| *count == 0) {
            Some(_) => Poll::Ready(()),
            None => Poll::Pending,
        }
    }

    /// Is ready once the connection must close. Until then, every delivery wakes the task.
    pub fn poll_error(&self, context: &mut Context) -> Poll<GatewayError> {
        self.waker.register(context.waker());
        self.state.borrow().error.clone().map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        let byte_count = self.state.get_mut().byte_count;
        self.total_byte_count.update(|total| total - byte_count);
    }
}

pub(super) fn encode_frame(frame: &GatewayFrame) -> Message {
    match frame {
        GatewayFrame::View(bytes) => Message::Binary(bytes.clone()),
        _ => Message::Text(Utf8Bytes::try_from(frame.encode()).expect("JSON is UTF-8")),
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use worldcut_client::protocol::Durable;

    use super::*;

    #[test]
    fn after_a_dropped_view_a_socket_takes_no_difference_until_a_keyframe() {
        let mailboxes = Mailboxes::default();
        let mailbox = mailboxes.add_mailbox(SocketId(0));
        let deliver_view = |frame: Vec<u8>| {
            let output = Output::Frame(GatewayFrame::View(frame.into()));
            mailboxes.deliver_output(SocketId(0), output)
        };
        assert!(deliver_view(vec![0; LAGGING_BYTES]).is_none());
        assert!(deliver_view(vec![1, 1]).is_none());
        assert_eq!(mailbox.pop_message().unwrap().len(), LAGGING_BYTES);
        assert!(matches!(deliver_view(vec![1, 2]), Some(Input::ViewDropped)));
        assert!(deliver_view(vec![0, 3]).is_none() && deliver_view(vec![1, 4]).is_none());
        let messages = Vec::from_iter(std::iter::from_fn(|| mailbox.pop_message()));
        assert_eq!(messages, [vec![0, 3], vec![1, 4]].map(Message::binary));
    }

    #[test]
    fn a_lagging_socket_loses_updates_first_and_is_closed_when_full() {
        let mailboxes = Mailboxes::default();
        let mailbox = mailboxes.add_mailbox(SocketId(0));
        let get_error = || mailbox.poll_error(&mut Context::from_waker(Waker::noop()));
        let deliver_frame = |frame| mailboxes.deliver_output(SocketId(0), Output::Frame(frame));

        for _ in 0..1_000 {
            deliver_frame(GatewayFrame::Update(vec![b' '; LAGGING_BYTES / 4].into()));
        }
        assert_eq!(mailboxes.total_byte_count.get(), LAGGING_BYTES);
        let durable = GatewayFrame::Durable(Durable { snapshot: 1, seqs: vec![u64::MAX; 10_000] });
        while mailboxes.total_byte_count.get() < MAX_SOCKET_BYTES {
            assert!(get_error().is_pending());
            deliver_frame(durable.clone());
        }
        deliver_frame(durable);
        assert_eq!(get_error().map(|error| error.code), Poll::Ready(ErrorCode::Overloaded));

        mailboxes.remove_mailbox(SocketId(0));
        drop(mailbox);
        assert_eq!(mailboxes.total_byte_count.get(), 0);
    }
}
