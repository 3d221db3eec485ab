//! The timeouts that depend on each other. The compiler checks their order.
//!
//! A fault is handled by the cheapest mitigation first: another route, a retransmission, a preload, a
//! rollback, a ban. So each one must have had time to work before the next starts. A timeout
//! that no other depends on stays in its module.

use std::ops::Range;
use std::time::Duration;

use crate::settings::{HEARTBEAT_PERIOD, HEARTBEAT_SLACK, TICK_PERIOD};

/// The default of `failure.timeout_ms`.
pub(crate) const DEFAULT_FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

// Routers.

/// A router's peer is unreachable after this many heartbeat periods of silence.
pub(crate) const MAX_SILENT_PERIOD_COUNT: u32 = 3;
/// The longest silence of a routed control path before direct copies start.
pub const MAX_CONTROL_SILENCE: Duration = Duration::from_millis(500);

// Channels between servers. They count scans, so that a server that was paused times no peer out.

pub const SCAN_PERIOD: Duration = TICK_PERIOD;
pub const ACKNOWLEDGEMENT_SCANS: u64 = 4;
pub const RETRANSMISSION_SCANS: u64 = 7;
/// A peer is unreachable after the failure timeout, or this if it is longer.
pub const MIN_PEER_TIMEOUT: Duration = Duration::from_millis(1_050);

// Rounds.

/// A server that lacks the global seal for this long sends its batch counts to the leader.
pub const MARKER_TIMEOUT: Duration = HEARTBEAT_PERIOD;
/// A store defers the acknowledgement of a delta that it reports to the leader by at most this.
pub(crate) const WRITE_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(150);
/// The first timeout of a write. Later ones double, up to the maximum.
pub const MIN_WRITE_TIMEOUT: Duration = Duration::from_millis(250);
pub const MAX_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// A snapshot completes without its slowest replica, so a store may trail it by this much before it
/// counts as having a gap.
pub const MAX_REPLICA_LAG: Duration = Duration::from_millis(500);

// The leader.

pub const RAFT_TICK_PERIOD: Duration = Duration::from_millis(25);
pub const RAFT_HEARTBEAT_TICKS: usize = 2;
pub const ELECTION_TICKS: Range<usize> = 16..28;
/// A manager that has sent a Raft message within this time is in contact.
pub const CONTACT_TIMEOUT: Duration = Duration::from_millis(300);
/// After this many heartbeats without a directive, a gateway addresses all managers.
pub const SILENT_HEARTBEAT_COUNT: u32 = 4;
/// A new leader gives every node this long to report.
pub const MIN_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(1_400);

// Multiples of the failure timeout.

/// A server's shards are preloaded after the failure timeout divided by this.
pub const SUSPICION_DIVISOR: u32 = 5;
/// A server that cannot use the leader or its stores for this long is banned.
pub const SERVER_STALL_TIMEOUTS: u32 = 5;
/// A link whose probes return counts as broken if it carries nothing for this long.
pub const LINK_STALL_TIMEOUTS: u32 = 15;
/// Messages that are missing for this long with no known cause are a fault, and cause a rollback.
pub const SEAL_TIMEOUTS: u32 = 30;

/// Asserts at compile time that each number is less than the next.
macro_rules! assert_ascending {
    ($first:expr, $second:expr $(, $rest:expr)*) => {
        const _: () = assert!(($first as u64) < ($second as u64));
        assert_ascending!($second $(, $rest)*);
    };
    ($last:expr) => {};
}

/// Returns `count` times `period`, in milliseconds.
const fn to_ms(count: u64, period: Duration) -> u64 {
    count * period.as_millis() as u64
}

const FAILURE_MS: u64 = to_ms(1, DEFAULT_FAILURE_TIMEOUT);
/// The longest time between two heartbeats of a healthy server.
const HEARTBEAT_GAP_MS: u64 = to_ms(1, HEARTBEAT_PERIOD) + to_ms(1, HEARTBEAT_SLACK);
const REROUTE_MS: u64 = to_ms(MAX_SILENT_PERIOD_COUNT as u64, HEARTBEAT_PERIOD);

// A lost router is bypassed, by another route and then directly, long before a server is evicted.
assert_ascending!(HEARTBEAT_GAP_MS, REROUTE_MS, to_ms(1, MAX_CONTROL_SILENCE), FAILURE_MS / 2);
// The leader's seal can still replace an acknowledgement, which in turn precedes a retransmission.
// One lost retransmission does not make a peer unreachable.
assert_ascending!(
    to_ms(1, MARKER_TIMEOUT),
    to_ms(ACKNOWLEDGEMENT_SCANS, SCAN_PERIOD),
    to_ms(RETRANSMISSION_SCANS - 1, SCAN_PERIOD),
    to_ms(2 * RETRANSMISSION_SCANS + ACKNOWLEDGEMENT_SCANS, SCAN_PERIOD),
    to_ms(1, MIN_PEER_TIMEOUT),
    FAILURE_MS
);
// A store learns of a completion before it acknowledges, and does that before the server repeats its
// write. The repeat precedes a repair.
assert_ascending!(
    to_ms(1, HEARTBEAT_PERIOD),
    to_ms(1, WRITE_ACKNOWLEDGEMENT_DELAY),
    to_ms(1, MIN_WRITE_TIMEOUT),
    to_ms(1, MAX_REPLICA_LAG),
    FAILURE_MS
);
// A leader without a quorum stops removing nodes before it can have a successor. That one is
// elected, and has the nodes' statuses, within the failure timeout.
assert_ascending!(
    to_ms(2 * RAFT_HEARTBEAT_TICKS as u64, RAFT_TICK_PERIOD),
    to_ms(1, CONTACT_TIMEOUT),
    to_ms(ELECTION_TICKS.start as u64, RAFT_TICK_PERIOD),
    to_ms(ELECTION_TICKS.end as u64, RAFT_TICK_PERIOD) + HEARTBEAT_GAP_MS,
    FAILURE_MS
);
// A gateway looks for a new leader before it gives up its clients.
assert_ascending!(
    HEARTBEAT_GAP_MS,
    to_ms(SILENT_HEARTBEAT_COUNT as u64, HEARTBEAT_PERIOD),
    FAILURE_MS
);
// One lost heartbeat starts no preload, and a pause of a second causes no rollback, even at a
// takeover.
assert_ascending!(
    2 * HEARTBEAT_GAP_MS,
    FAILURE_MS / SUSPICION_DIVISOR as u64,
    1_000 + 2 * HEARTBEAT_GAP_MS,
    to_ms(1, MIN_TAKEOVER_TIMEOUT),
    FAILURE_MS
);
// A stall takes one timeout to be reported. Its cause is then removed before it counts as a fault.
assert_ascending!(SERVER_STALL_TIMEOUTS, LINK_STALL_TIMEOUTS + 1, SEAL_TIMEOUTS);
