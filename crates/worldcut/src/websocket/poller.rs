//! Finds the streams that have become ready, without waking a task for each.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use tokio::io::unix::AsyncFd;

use super::Stream;
use crate::runtime::register_descriptor;

const MAX_EVENT_COUNT: usize = 4096;

/// An edge-triggered set of streams, which the current runtime watches as one descriptor.
pub struct Poller {
    poll: Poll,
    /// A duplicate of the descriptor of `poll`.
    descriptor: AsyncFd<OwnedFd>,
    events: Events,
}

/// Adds streams to a [`Poller`]. Dropping a stream removes it.
pub struct Registry(mio::Registry);

impl Poller {
    /// Creates an empty set.
    pub fn new() -> io::Result<(Self, Registry)> {
        let poll = Poll::new()?;
        let registry = Registry(poll.registry().try_clone()?);
        let descriptor = poll.registry().as_fd().try_clone_to_owned()?;
        let descriptor = register_descriptor(descriptor, tokio::io::Interest::READABLE)?;
        Ok((Self { poll, descriptor, events: Events::with_capacity(MAX_EVENT_COUNT) }, registry))
    }

    /// Waits until [`Self::take_events`] may have an event. The caller must then call that.
    pub async fn wait_for_events(&self) {
        self.descriptor.readable().await.expect("the runtime is running").clear_ready();
    }

    /// Calls `handle_event` with the key of each stream that has become readable or writable, and with
    /// the argument for its [`Stream::set_ready`].
    pub fn take_events(&mut self, mut handle_event: impl FnMut(u64, bool)) {
        loop {
            match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("the descriptor is a valid poller"),
            }
            for event in &self.events {
                handle_event(event.token().0 as u64, event.is_read_closed() || event.is_error());
            }
            if self.events.iter().count() < MAX_EVENT_COUNT {
                return;
            }
        }
    }
}

impl Registry {
    /// Reports the events of `stream` under `key`. The first one comes as soon as it is writable.
    pub fn add_stream(&self, key: u64, stream: &mut Stream) -> io::Result<()> {
        let interests = Interest::READABLE | Interest::WRITABLE;
        self.0.register(stream.get_socket(), Token(key as usize), interests)
    }
}
