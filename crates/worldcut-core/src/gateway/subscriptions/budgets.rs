//! Limits the feeds that one player opens, and the bytes that they take from the servers.
//!
//! A budget belongs to the actor, so a reconnect does not refill it. A feed is charged to whichever
//! of its subscribers has most left, and is suspended only while none has any.

use std::collections::HashMap;
use std::time::Duration;

use foldhash::fast::FixedState;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::protocol::session::feed::{FeedContent, measure_row};

use super::feed::Feed;
use crate::gateway::Identity;

const BYTES_PER_S: f64 = (8 << 20) as f64;
/// An idle actor may use the budget of this time at once. That opens 64 feeds of the largest size.
const BURST_DURATION: Duration = Duration::from_secs(12);
/// Bounds the suspension of an actor whose budget was not enforced, because it was no player then.
const MAX_DEBT: Duration = Duration::from_secs(24);
/// Smaller frames are not charged, so that large subscriptions suspend no small one.
const MIN_CHARGED_BYTES: usize = 1 << 10;

/// For each actor, the time at which its past charges no longer count.
#[derive(Default)]
pub(super) struct Budgets(HashMap<ObjectId, Time, FixedState>);

impl Budgets {
    /// Returns the time from which `identity` is within its budget. Only players have one.
    pub(super) fn get_resume_time(&self, Identity { actor, principal }: Identity) -> Time {
        let expiry = self.0.get(&actor).filter(|_| principal == Principal::Player);
        expiry.map_or(Time::ZERO, |expiry| expiry.saturating_sub(BURST_DURATION))
    }

    /// Returns the subscriber of `feed` that has most budget left.
    pub(super) fn find_payer(&self, feed: &Feed) -> Identity {
        let identities = feed.subscribers.values().map(|it| it.identity);
        let get_order = |it: &Identity| (it.principal == Principal::Player, self.0.get(&it.actor));
        identities.min_by_key(get_order).expect("a feed without subscribers is removed")
    }

    pub(super) fn charge_actor(&mut self, now: Time, actor: ObjectId, charge: Duration) {
        let expiry = self.0.entry(actor).or_default();
        *expiry = (now.max(*expiry) + charge).min(now + BURST_DURATION + MAX_DEBT);
    }

    pub(super) fn remove_idle_actors(&mut self, now: Time) {
        self.0.retain(|_, expiry| *expiry > now);
    }
}

/// Returns the time in which a budget gains the bytes of `content`, if it is charged.
pub(super) fn compute_charge(content: &FeedContent) -> Option<Duration> {
    let byte_count: usize = match content {
        FeedContent::Rows(rows) => {
            rows.iter().map(|(_, json)| measure_row(json.as_ref().map_or(0, |it| it.len()))).sum()
        }
        FeedContent::Messages { messages, .. } => {
            messages.iter().map(|json| measure_row(json.len())).sum()
        }
        FeedContent::Withheld | FeedContent::Error { .. } => 0,
    };
    (byte_count >= MIN_CHARGED_BYTES)
        .then(|| Duration::from_secs_f64(byte_count as f64 / BYTES_PER_S))
}
