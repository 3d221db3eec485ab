//! What nodes' drivers tell the leader's driver for operators. No decision depends on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::Incarnation;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Telemetry {
    pub incarnation: Incarnation,
    /// A hash of the executable.
    pub build: u64,
    /// Every handler of a server's game, in the order of their tags.
    pub handlers: Vec<HandlerUsage>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HandlerUsage {
    /// See [`crate::quarantine::HandlerId::tag`].
    pub tag: u32,
    pub name: String,
    pub counters: HandlerCounters,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HandlerCounters {
    pub run_count: u64,
    /// The runs that returned an error or panicked.
    pub error_count: u64,
    pub busy_time: Duration,
}
