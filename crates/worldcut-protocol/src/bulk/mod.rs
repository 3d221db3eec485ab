//! One budget for all the bulk work of a machine (`journal/decisions/bulk-budget.md`).
//!
//! Most of the cost of moving bytes is in the kernel, where no thread priority applies. So the rate
//! follows its effect, as in LEDBAT (RFC 6817): the `controller` compares the delays of ticks,
//! links, the log and snapshots with what they are without bulk work. The `budget` divides that
//! rate among the kinds of work, and a `bucket` for each enforces its share.
//!
//! The machine's store keeps the budget, because all bulk work reads or writes an archive. Servers
//! report their delays to it, and get grants for their rewrites.

mod bucket;
mod budget;
mod controller;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use self::bucket::TokenBucket;
pub use self::budget::{Budget, Work};
pub use self::controller::DelaySamples;

/// How often servers report and the rate changes.
pub const CONTROL_PERIOD: Duration = Duration::from_millis(250);
/// A grant, or a request for one, expires after this time.
pub const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
pub const MIB: f64 = (1 << 20) as f64;
