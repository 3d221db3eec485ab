//! Sends `changes` no faster than each socket takes them, and within the gateway's memory.
//!
//! A subscriber that cannot be sent a change later *catches up* from the replica, in one frame. The
//! subscriptions of a socket take turns at that, and so do the sockets.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use worldcut_client::protocol::GatewayFrame;

use super::FeedId;
use super::feed::SubscriberId;
use super::replica::Difference;
use crate::gateway::session::MAX_UNFLUSHED_RESULT_BYTES;
use crate::gateway::{Gateway, SocketId};

/// A socket with this many unflushed bytes gets no changes until it has taken them.
const MAX_UNFLUSHED_BYTES: usize = 3 * MAX_UNFLUSHED_RESULT_BYTES;
/// Towards that limit on changes, the frames for catching up count for at most this many bytes.
/// Otherwise a keyframe would displace the changes behind it, and so cause the next one.
const MAX_COUNTED_CATCH_UP_BYTES: usize = MAX_UNFLUSHED_RESULT_BYTES;
/// The driver copies a frame for each socket, so one of this size needs a reservation.
const MIN_RESERVED_BYTES: usize = 16 << 10;
/// The limit on all reservations, below the 256 MiB at which the driver closes sockets.
const MAX_RESERVED_BYTES: usize = 224 << 20;
/// Catching up stops at this total, which leaves the rest for the changes behind those frames.
const MAX_RESERVED_BYTES_FOR_CATCH_UP: usize = 160 << 20;
/// A reservation ends after this many calls of [`Reservations::remove_expired`], so that clients
/// that do not read block no others. The driver's limit applies to their bytes.
const MAX_RESERVATION_AGE: u32 = 10;

/// The large frames that sockets have not taken.
#[derive(Default)]
pub(super) struct Reservations {
    /// Each socket's bytes, and their age.
    by_socket: BTreeMap<SocketId, (usize, u32)>,
    byte_count: usize,
    /// The sockets that were refused one, oldest first, and the same as a set.
    queue: VecDeque<SocketId>,
    queued_sockets: BTreeSet<SocketId>,
    /// The socket that has just left `queue`.
    served_socket: Option<SocketId>,
}

impl Reservations {
    /// Queues `socket` if this fails.
    fn try_reserve(&mut self, socket: SocketId, byte_count: usize, is_catch_up: bool) -> bool {
        let has_turn = self.queue.is_empty() || self.served_socket == Some(socket);
        let is_granted = match is_catch_up {
            true => has_turn && self.byte_count < MAX_RESERVED_BYTES_FOR_CATCH_UP,
            false => self.byte_count < MAX_RESERVED_BYTES,
        };
        if is_granted {
            self.by_socket.entry(socket).or_default().0 += byte_count;
            self.byte_count += byte_count;
        } else if self.queued_sockets.insert(socket) {
            self.queue.push_back(socket);
        }
        is_granted
    }

    pub(super) fn release_socket(&mut self, socket: SocketId) {
        self.byte_count -= self.by_socket.remove(&socket).map_or(0, |(byte_count, _)| byte_count);
    }

    pub(super) fn remove_expired(&mut self) {
        self.by_socket.retain(|_, (byte_count, age)| {
            *age += 1;
            self.byte_count -= if *age > MAX_RESERVATION_AGE { *byte_count } else { 0 };
            *age <= MAX_RESERVATION_AGE
        });
    }

    fn pop_socket(&mut self) -> Option<SocketId> {
        let has_space = self.byte_count < MAX_RESERVED_BYTES_FOR_CATCH_UP;
        self.served_socket = self.queue.pop_front_if(|_| has_space);
        self.served_socket.inspect(|socket| _ = self.queued_sockets.remove(socket))
    }
}

impl Gateway {
    /// Brings the subscribers of a feed up to date, or only the one with `subscriber_id`.
    /// `difference` is that of a frame which the replica has just applied.
    pub(super) fn send_changes(
        &mut self,
        id: FeedId,
        subscriber_id: Option<SubscriberId>,
        difference: Option<&Difference>,
    ) {
        let Some(feed) = self.feeds.by_id.get_mut(&id) else { return };
        let reservations = &mut self.feeds.reservations;
        feed.visit_subscribers(subscriber_id, |(socket, id), subscriber, replica| {
            let session = self.connections.get_mut(&socket).and_then(|it| it.session.as_mut());
            let session = session.expect("it has a subscription");
            let (old_count, subscriptions) =
                (session.unflushed_byte_count, &mut session.subscriptions);
            let (is_catch_up, old_cursor) = (!subscriber.is_current, subscriber.cursor);
            if is_catch_up
                && (old_count >= MAX_UNFLUSHED_BYTES
                    || reservations.queued_sockets.contains(&socket))
            {
                return false;
            }
            let Some((frame, byte_count)) = replica.build_frame(id, subscriber, difference) else {
                return true;
            };
            let exempt_count =
                subscriptions.catch_up_byte_count.saturating_sub(MAX_COUNTED_CATCH_UP_BYTES);
            let is_large = byte_count >= MIN_RESERVED_BYTES;
            if old_count >= MAX_UNFLUSHED_BYTES + exempt_count
                || is_large && !reservations.try_reserve(socket, byte_count, is_catch_up)
            {
                subscriber.cursor = old_cursor;
                return false;
            }
            self.outbox.send_frame(socket, GatewayFrame::Changes(Box::new(frame)));
            session.unflushed_byte_count += byte_count;
            if is_catch_up {
                subscriptions.catch_up_byte_count += byte_count;
                subscriptions.last_catch_up_id = Some(id);
            }
            if is_large
                || (old_count + 1..=old_count + byte_count).contains(&MAX_UNFLUSHED_RESULT_BYTES)
            {
                self.outbox.flush_socket(socket);
            }
            true
        });
    }

    /// Lets the subscriptions of a socket catch up that has taken its output.
    pub(in crate::gateway) fn resume_subscriptions(&mut self, socket: SocketId) {
        self.feeds.reservations.release_socket(socket);
        if let Some(session) = self.find_session(socket) {
            session.subscriptions.catch_up_byte_count = 0;
            self.catch_up_socket(socket);
        }
    }

    pub(super) fn serve_queued_sockets(&mut self) {
        while let Some(socket) = self.feeds.reservations.pop_socket() {
            self.catch_up_socket(socket);
        }
    }

    /// Starts after the subscription that has caught up last.
    fn catch_up_socket(&mut self, socket: SocketId) {
        let Some(subscriptions) = self.find_session(socket).map(|it| &it.subscriptions) else {
            return;
        };
        let mut feed_ids = Vec::from_iter(subscriptions.feed_ids.clone());
        let index = feed_ids.partition_point(|(id, _)| Some(*id) <= subscriptions.last_catch_up_id);
        feed_ids.rotate_left(index);
        for (id, feed_id) in feed_ids {
            self.send_changes(feed_id, Some((socket, id)), None);
        }
    }
}
