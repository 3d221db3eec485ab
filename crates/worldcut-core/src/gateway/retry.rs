//! Decides when a connection repeats its unanswered requests.

use std::time::Duration;

use worldcut_protocol::node::Time;

const FIRST_TIMEOUT: Duration = Duration::from_millis(150);
const MAX_TIMEOUT: Duration = Duration::from_secs(1);
/// Timeouts end on multiples of this, so that one poll serves many connections.
const TIMEOUT_RESOLUTION_MS: u64 = 10;
/// Following a migration takes two redirects: to the actor's home, and from there to its shard.
const IMMEDIATE_REDIRECT_COUNT: u32 = 2;
const FIRST_REDIRECT_DELAY: Duration = Duration::from_millis(1);
const MAX_REDIRECT_DELAY: Duration = Duration::from_millis(50);

/// How long the answers to a gateway's requests have lately taken. When a busy cluster answers
/// late, a fixed timeout would repeat every request, and so double the load that made it late.
#[derive(Default)]
pub(super) struct AnswerDelay {
    mean: Duration,
}

impl AnswerDelay {
    /// Returns a time within which most answers arrive.
    pub(super) fn estimate_bound(&self) -> Duration {
        (self.mean * 2).min(MAX_TIMEOUT)
    }

    fn record_sample(&mut self, delay: Duration) {
        self.mean = (self.mean * 15 + delay.min(MAX_TIMEOUT)) / 16;
    }
}

#[derive(Default)]
pub(super) struct RetryTimer {
    deadline: Option<Time>,
    /// Since when the oldest request has been unanswered, and when the current timeout started.
    waiting_since: Option<Time>,
    started_at: Time,
    /// A server asked for the repeat that is due at `deadline`.
    is_redirected: bool,
    redirect_count: u32,
    timeout_count: u32,
}

impl RetryTimer {
    pub(super) fn get_deadline(&self) -> Option<Time> {
        self.deadline
    }

    /// Returns the number of consecutive timeouts.
    pub(super) fn get_timeout_count(&self) -> u32 {
        self.timeout_count
    }

    /// Returns the least time that the consecutive timeouts have taken.
    pub(super) fn get_silent_duration(&self) -> Duration {
        (0..self.timeout_count).map(compute_timeout).sum()
    }

    pub(super) fn reset_timeout_count(&mut self) {
        self.timeout_count = 0;
    }

    /// Starts the timeout, which counts from the answer's `expected_delay`, unless it is running.
    pub(super) fn start(&mut self, now: Time, expected_delay: Duration) {
        if self.deadline.is_none() {
            self.waiting_since.get_or_insert(now);
            self.started_at = now;
            self.deadline = Some(self.compute_deadline(expected_delay));
        }
    }

    /// Extends a timeout that is due if `expected_delay` has grown, and returns whether it did.
    pub(super) fn postpone(&mut self, now: Time, expected_delay: Duration) -> bool {
        let deadline = self.compute_deadline(expected_delay);
        let is_postponed = !self.is_redirected && deadline > now;
        if is_postponed {
            self.deadline = Some(deadline);
        }
        is_postponed
    }

    fn compute_deadline(&self, expected_delay: Duration) -> Time {
        let deadline = self.started_at + expected_delay + compute_timeout(self.timeout_count);
        Time::from_millis((deadline.as_millis() as u64).next_multiple_of(TIMEOUT_RESOLUTION_MS))
    }

    /// Records that the oldest request has its answer. A repeat that a server asked for stays due.
    pub(super) fn record_progress(&mut self, now: Time, answer_delay: &mut AnswerDelay) {
        if let Some(since) = self.waiting_since {
            answer_delay.record_sample(now - since);
        }
        let deadline = self.deadline.filter(|_| self.is_redirected);
        *self = Self { deadline, is_redirected: self.is_redirected, ..Self::default() };
    }

    /// Schedules an early repeat. A server rejects each of a run of pipelined requests, and the
    /// delay merges those answers into one repeat.
    pub(super) fn redirect(&mut self, now: Time, is_new_shard: bool) {
        let delay = match is_new_shard && self.redirect_count < IMMEDIATE_REDIRECT_COUNT {
            true => Duration::ZERO,
            false => compute_backoff(FIRST_REDIRECT_DELAY, self.redirect_count, MAX_REDIRECT_DELAY),
        };
        self.deadline = self.deadline.map(|deadline| deadline.min(now + delay));
        self.is_redirected = self.deadline.is_some();
        self.timeout_count = 0;
    }

    pub(super) fn expire(&mut self) {
        self.deadline = None;
        match std::mem::take(&mut self.is_redirected) {
            true => self.redirect_count += 1,
            false => self.timeout_count += 1,
        }
    }
}

fn compute_timeout(timeout_count: u32) -> Duration {
    compute_backoff(FIRST_TIMEOUT, timeout_count, MAX_TIMEOUT)
}

pub(super) fn compute_backoff(first: Duration, attempt_count: u32, max: Duration) -> Duration {
    first.saturating_mul(2u32.saturating_pow(attempt_count)).min(max)
}
