//! When a client pings, gives up on a gateway, reconnects and moves.
//!
//! `sdk/conformance/timeouts/vectors.json` specifies this for every SDK. Each `now` is the time since
//! the client's start.

use std::time::Duration;

const FIRST_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const MAX_SILENCE_FACTOR: u32 = 32;
const MAX_HANDSHAKE_FACTOR: u32 = 4;
const HANDSHAKES_PER_SILENCE_TIMEOUT: u32 = 8;
/// A frame of this size can take the whole silence timeout on a slow link.
const LARGE_FRAME_BYTES: usize = 64 << 10;
/// A gateway's own ping waits behind a view in parts, whose `pong`s therefore cause a ping this often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// How long affinity hints are ignored after a move, and after the start of one that fails.
const MOVE_INTERVAL: Duration = Duration::from_secs(1);
const FAILED_MOVE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
#[cfg_attr(test, derive(serde::Deserialize), serde(rename_all = "snake_case"))]
pub(crate) enum FrameKind {
    Sync,
    Durable,
    Pong,
    KeyframeFragment,
    DifferenceFragment,
    Other,
}

/// The timeouts of one client, which adapt to its link.
pub struct Timeouts {
    silence_timeout: Duration,
    reconnect_delay: Duration,
    /// Doubles after each handshake that times out, until one succeeds.
    handshake_factor: u32,
    /// Doubles after each silent connection, so that a large frame can cross a slow link.
    silence_factor: u32,
    /// Until then `silence_factor` stays, since a keyframe follows a `sync`, and one large frame another.
    silence_reset_time: Duration,
    last_frame_time: Duration,
    keepalive_time: Duration,
    next_move_time: Duration,
}

impl Timeouts {
    /// See [`crate::ClientOptions::silence_timeout`].
    pub fn new(silence_timeout: Duration) -> Self {
        Self {
            silence_timeout,
            reconnect_delay: FIRST_RECONNECT_DELAY,
            handshake_factor: 1,
            silence_factor: 1,
            silence_reset_time: Duration::ZERO,
            last_frame_time: Duration::ZERO,
            keepalive_time: Duration::ZERO,
            next_move_time: Duration::ZERO,
        }
    }

    /// Returns the longest delay before the next connection, and doubles the one after it.
    pub(crate) fn take_reconnect_delay(&mut self) -> Duration {
        let next_delay = MAX_RECONNECT_DELAY.min(self.reconnect_delay * 2);
        std::mem::replace(&mut self.reconnect_delay, next_delay)
    }

    pub(crate) fn get_handshake_timeout(&self) -> Duration {
        self.silence_timeout * self.handshake_factor
    }

    /// Returns how long a handshake is pending before one with the next gateway starts too.
    /// It grows from the second failure on, or a near gateway that refuses would win every race.
    pub(crate) fn get_handshake_interval(&self) -> Duration {
        let factor =
            (self.reconnect_delay.as_millis() / (2 * FIRST_RECONNECT_DELAY).as_millis()) as u32;
        self.silence_timeout / HANDSHAKES_PER_SILENCE_TIMEOUT
            * factor.clamp(1, HANDSHAKES_PER_SILENCE_TIMEOUT)
    }

    pub(crate) fn record_handshake(&mut self) {
        self.handshake_factor = 1;
    }

    pub(crate) fn record_handshake_timeout(&mut self) {
        self.handshake_factor = MAX_HANDSHAKE_FACTOR.min(self.handshake_factor * 2);
    }

    /// Returns the silence after which a ping is sent, and the time for its answer.
    pub(crate) fn get_ping_delay(&self) -> Duration {
        self.silence_timeout * self.silence_factor / 2
    }

    pub(crate) fn record_silence(&mut self) {
        self.silence_factor = MAX_SILENCE_FACTOR.min(self.silence_factor * 2);
    }

    pub(crate) fn record_frame(&mut self, now: Duration, kind: FrameKind, byte_count: usize) {
        // The next fragment will take as long.
        let is_slow =
            now - std::mem::replace(&mut self.last_frame_time, now) >= self.silence_timeout / 2;
        if let FrameKind::Sync = kind {
            self.reconnect_delay = FIRST_RECONNECT_DELAY;
        }
        if byte_count >= LARGE_FRAME_BYTES
            || matches!(kind, FrameKind::Sync | FrameKind::KeyframeFragment)
            || matches!(kind, FrameKind::DifferenceFragment) && is_slow
        {
            self.silence_reset_time = now.saturating_add(self.silence_timeout);
        } else if matches!(kind, FrameKind::Durable | FrameKind::Pong)
            && now >= self.silence_reset_time
        {
            self.silence_factor = 1;
        }
    }

    /// Returns whether a `pong` at `now` is answered by a ping.
    pub(crate) fn is_keepalive_due(&self, now: Duration) -> bool {
        now >= self.keepalive_time
    }

    pub(crate) fn record_ping(&mut self, now: Duration) {
        self.keepalive_time = now + KEEPALIVE_INTERVAL;
    }

    /// Returns whether an affinity hint at `now` is followed.
    pub(crate) fn start_move(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_move_time;
        if is_due {
            self.next_move_time = now + FAILED_MOVE_INTERVAL;
        }
        is_due
    }

    pub(crate) fn finish_move(&mut self, now: Duration) {
        self.next_move_time = now + MOVE_INTERVAL;
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn run_step(timeouts: &mut Timeouts, step: &Value) -> Value {
        let now = Duration::from_millis(step["now_ms"].as_u64().unwrap_or(0));
        match step["call"].as_str().unwrap() {
            "take_reconnect_delay" => json!(timeouts.take_reconnect_delay().as_millis()),
            "get_handshake_timeout" => json!(timeouts.get_handshake_timeout().as_millis()),
            "get_handshake_interval" => json!(timeouts.get_handshake_interval().as_millis()),
            "record_handshake" => json!(timeouts.record_handshake()),
            "record_handshake_timeout" => json!(timeouts.record_handshake_timeout()),
            "get_ping_delay" => json!(timeouts.get_ping_delay().as_millis()),
            "record_silence" => json!(timeouts.record_silence()),
            "record_frame" => {
                let kind = serde_json::from_value(step["kind"].clone()).unwrap();
                let byte_count = step["byte_count"].as_u64().unwrap_or(0) as usize;
                json!(timeouts.record_frame(now, kind, byte_count))
            }
            "is_keepalive_due" => json!(timeouts.is_keepalive_due(now)),
            "record_ping" => json!(timeouts.record_ping(now)),
            "start_move" => json!(timeouts.start_move(now)),
            "finish_move" => json!(timeouts.finish_move(now)),
            call => panic!("unknown call {call:?}"),
        }
    }

    #[test]
    fn timeouts_match_the_shared_vectors() {
        let text = include_str!("../../../sdk/conformance/timeouts/vectors.json");
        for vector in serde_json::from_str::<Vec<Value>>(text).unwrap() {
            let silence_timeout_ms = vector["silence_timeout_ms"].as_u64().unwrap();
            let mut timeouts = Timeouts::new(Duration::from_millis(silence_timeout_ms));
            for (index, step) in vector["steps"].as_array().unwrap().iter().enumerate() {
                assert_eq!(
                    run_step(&mut timeouts, step),
                    step["expected"],
                    "step {index} of {}",
                    vector["name"]
                );
            }
        }
    }
}
