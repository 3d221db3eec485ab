//! Sends the requests of the feeds, and gives up on a feed that does not become current.

use std::time::Duration;

use worldcut_client::protocol::{ErrorCode, GatewayError};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;

use super::{FeedId, Feeds, SUBSCRIBE_PERIOD};
use crate::api::Error;
use crate::gateway::Gateway;
use crate::gateway::session::compute_unreachable_timeout;

/// A feed waits at least this long, even for a server that other feeds have found unreachable.
const MIN_STALE_DURATION: Duration = Duration::from_millis(1_500);
/// A feed waits this many times longer for a server that sends other events than for a silent one.
const SLOW_SERVER_FACTOR: u32 = 4;
const EXPIRY_PERIOD: Duration = Duration::from_secs(1);

impl Feeds {
    pub(in crate::gateway) fn record_events(&mut self, server: NodeId) {
        self.silent_since.remove(&server);
    }

    /// Closes a feed at its server until `resume_time`. Its subscribers then catch up.
    pub(super) fn suspend_feed(&mut self, id: FeedId, resume_time: Time) {
        let request = self.update_feed(id, |feed| feed.suspend(id, resume_time));
        self.closing_requests.extend(request.flatten());
    }
}

impl Gateway {
    pub(in crate::gateway) fn send_feed_requests(&mut self, now: Time) {
        if now >= self.feeds.next_expiry {
            self.feeds.next_expiry = now + EXPIRY_PERIOD;
            self.feeds.budgets.remove_idle_actors(now);
            self.feeds.reservations.remove_expired();
        }
        while let Some(&(deadline, id)) = self.feeds.deadlines.first()
            && deadline <= now
        {
            if !self.expire_feed(now, id) {
                self.send_feed_request(now, id);
            }
        }
        self.feeds.closing_requests.drain(..).for_each(|it| self.outbox.send_request(it));
        self.serve_queued_sockets();
    }

    fn send_feed_request(&mut self, now: Time, id: FeedId) {
        let Feeds { by_id, budgets, silent_since, .. } = &mut self.feeds;
        let feed = &mut by_id[&id];
        if feed.needs_attempt() {
            let payer = budgets.find_payer(feed);
            let resume_time = budgets.get_resume_time(payer);
            if resume_time > now {
                return self.feeds.suspend_feed(id, resume_time);
            }
            if feed.is_new() {
                budgets.charge_actor(now, payer.actor, SUBSCRIBE_PERIOD);
            }
            feed.start_attempt(payer.actor);
        }
        if let Some(server) = self.cluster.find_server(feed.shard) {
            silent_since.entry(server).or_insert(now);
        }
        let request = self.feeds.update_feed(id, |feed| feed.build_request(now, id));
        self.outbox.send_request(request.expect("a feed with a deadline exists"));
    }

    /// Ends a feed at its deadline if it has been stale for too long, and returns whether it has.
    fn expire_feed(&mut self, now: Time, id: FeedId) -> bool {
        let feed = &mut self.feeds.by_id[&id];
        feed.record_deadline();
        // Nothing replaces a dead server meanwhile, so the feed stays stale without timing out.
        if self.cluster.is_leader_silent() {
            feed.stale_duration = feed.stale_duration.min(Duration::from_millis(1));
            self.feeds.silent_since.clear();
        }
        if feed.stale_duration < MIN_STALE_DURATION {
            return false;
        }
        let (object, timeout) = (feed.key.object, compute_unreachable_timeout(&self.cluster));
        let server = self.cluster.find_server(feed.shard);
        let silent_since = server.and_then(|server| self.feeds.silent_since.get(&server));
        let message = if silent_since.is_some_and(|time| now > *time + timeout) {
            let message = format!("this gateway cannot reach the server of object {object}");
            // The subscriptions continue at another gateway. One that returns here gets the error.
            if feed.has_replica() {
                let error = GatewayError::new(ErrorCode::Overloaded, message + "; use another one");
                for socket in Vec::from_iter(feed.subscribers.keys().map(|(socket, _)| *socket)) {
                    self.update_connection(now, socket, |_, _| Err(error.clone()));
                }
                return true;
            }
            message
        } else if feed.stale_duration > timeout * SLOW_SERVER_FACTOR {
            format!("object {object} has not answered for {:?}", feed.stale_duration)
        } else {
            return false;
        };
        self.end_subscriptions(id, &Error::new(Error::OVERLOADED, message), |_| true);
        true
    }
}
