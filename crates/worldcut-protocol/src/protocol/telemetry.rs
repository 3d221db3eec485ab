//! What nodes' drivers tell the leader's driver, outside the state machines.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::trust::CertificateInfo;
use crate::ids::Incarnation;
use crate::settings::TransportMode;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Telemetry {
    pub incarnation: Incarnation,
    /// A hash of the executable.
    pub build: u64,
    pub certificate: CertificateInfo,
    /// The node's `transport.mode` and `transport.relay_count`.
    pub routing: Option<(TransportMode, u32)>,
    /// Identifies the data directory of a store or a manager. It outlasts a restart and a rename, but
    /// a copy has another.
    pub disk_id: Option<u64>,
    /// When the certificate of the node's public port expires.
    pub public_expiry_unix_time_s: Option<u64>,
    /// A manager whose own [`super::trust::Trust`] has another hash replies with it.
    pub trust_hash: u64,
    /// Every handler of a server's game, in the order of their tags.
    pub handlers: Vec<HandlerUsage>,
    /// Every metric of a server's game, in the order of registration.
    pub game_metrics: Vec<GameMetric>,
    pub sent_bytes: SentBytes,
}

/// A counter or a gauge that the game defines.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GameMetric {
    pub name: String,
    pub help: String,
    pub is_counter: bool,
    pub value: f64,
}

/// The bytes that a process has sent since its start, without the headers of TCP and TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SentBytes {
    /// To other machines of its rack.
    pub same_rack: u64,
    pub other_racks: u64,
    pub clients: u64,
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
