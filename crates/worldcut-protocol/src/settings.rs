//! Tunable settings, as named by `--set section.key=value`.

use std::net::IpAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::timeouts::{DEFAULT_FAILURE_TIMEOUT, WRITE_ACKNOWLEDGEMENT_DELAY};

/// Declares a section of the configuration whose keys all have defaults.
macro_rules! define_section {
    ($name:ident { $($(#[$attribute:meta])* $key:ident: $type:ty = $default:expr,)* }) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            $($(#[$attribute])* pub $key: $type,)*
        }

        impl Default for $name {
            fn default() -> Self {
                Self { $($key: $default,)* }
            }
        }
    };
}

/// The time between two ticks.
pub const TICK_PERIOD: Duration = Duration::from_millis(50);

/// The time after which the leader repeats its directive, and a node its status.
pub const HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);

/// How long a heartbeat that is due may wait for its node to wake for another reason. It is one
/// tick, so a running server's heartbeats cost neither a wake-up nor, behind a router, a packet.
pub const HEARTBEAT_SLACK: Duration = TICK_PERIOD;

/// Whatever the bulk budget grants, a server rewrites its state fast enough to end in this time.
pub const MAX_REWRITE_DURATION: Duration = Duration::from_secs(240);

/// The supported numbers of voting managers.
pub const VOTER_COUNTS: RangeInclusive<usize> = 3..=5;

/// Every setting of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub snapshot: SnapshotSettings,
    pub failure: FailureSettings,
    pub server: ServerSettings,
    pub manager: ManagerSettings,
    pub retention: RetentionSettings,
    pub store: StoreSettings,
    pub gateway: GatewaySettings,
    pub transport: TransportSettings,
}

define_section!(SnapshotSettings {
    /// The shortest time between two cuts. A host with few cores for its servers lengthens it.
    interval_ms: u64 = 15,
    /// Whether a small, lightly loaded cluster cuts before `interval_ms` has passed when an action
    /// waits for `durable`. It has no effect if `interval_ms` is above its default.
    cut_on_demand: bool = true,
    /// The highest rate at which each server rewrites its state for a full snapshot.
    rewrite_mib_per_s: u64 = 64,
});

define_section!(FailureSettings {
    /// A node that is silent for this long is lost.
    timeout_ms: u64 = DEFAULT_FAILURE_TIMEOUT.as_millis() as u64,
    /// After SIGTERM, a machine stops within this time even if it has not been drained.
    drain_timeout_ms: u64 = 25_000,
});

impl FailureSettings {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms)
    }

    /// Returns the heartbeat period of servers and stores. The silence that the leader sees is
    /// longer than an outage by up to a period at each end, so a short timeout needs a short one.
    pub fn get_heartbeat_period(&self) -> Duration {
        HEARTBEAT_PERIOD.min(self.get_timeout() / 10)
    }

    /// Returns how long after its arrival a store acknowledges a delta that it reports to the
    /// leader. By then a heartbeat has usually said that the snapshot is complete.
    pub fn get_acknowledgement_delay(&self) -> Duration {
        WRITE_ACKNOWLEDGEMENT_DELAY.min(self.get_heartbeat_period() * 3 / 2)
    }
}

define_section!(ServerSettings {
    /// Whether a late tick gets real-time priority, where the host permits it.
    boost_late_ticks: bool = true,
    /// Whether a shard may run before its cold rows have loaded, if the game allows that.
    load_lazily: bool = true,
    /// The size of a server's rows above which it evicts the cold rows of idle objects, so that a world
    /// can exceed the memory. 0 means no limit. That is the default, because only the stores have evicted
    /// rows: memory can no longer replace lost disks. Set it only if the world does not fit
    /// (`journal/decisions/row-eviction.md`).
    max_resident_bytes: usize = 0,
    /// The bytes of queued messages above which new actions and requests fail with `overloaded`.
    max_queue_bytes: usize = 32 << 20,
    /// The bytes of unsaved changes above which new actions and requests fail with `overloaded`.
    /// A quarter of it forces a snapshot before the interval has passed.
    max_journal_bytes: usize = 1 << 30,
    /// The share of a server's time that the action handlers of one player may take. Further actions wait.
    max_player_time_percent: NonZeroU32 = NonZeroU32::new(25).unwrap(),
});

define_section!(ManagerSettings {
    /// The local address of the HTTP listener. Unset, it is that of `transport.listen_host`.
    listen_host: Option<IpAddr> = None,
    /// The HTTP port of a new manager, or the lowest unused one above it.
    port: Option<NonZeroU16> = None,
    /// Whether the manager moves shards and splits zones to even out the servers' load.
    balance: bool = true,
    /// Whether the leader's machine owns no shards. Unset, that holds in a cluster of 32 hosts or more
    /// with at least 8 shards for each server.
    reserve_leader_machine: Option<bool> = None,
    /// The number of managers that vote. See [`ManagerSettings::get_voter_count`].
    voter_count: Option<usize> = None,
    /// The availability zones that racks 0, 1 and so on stand for. `init --zones` sets them.
    zone_names: Vec<String> = Vec::new(),
    /// Makes a cold start wait for every store, or for `manager recover --accept-data-loss`. One
    /// current disk then suffices to expose any number of old ones. It is off because one dead
    /// machine would keep the world down until an operator acts. Turn it on if disks can be restored
    /// from images (`journal/decisions/cold-start.md`).
    cold_start_needs_all_stores: bool = false,
    /// The bytes of Raft entries above which a manager compacts its log, if they also exceed the
    /// size of its catalog.
    max_log_bytes: usize = 128 << 10,
    /// A PEM certificate chain. With it and `tls_key`, managers serve `https://`.
    tls_certificate: Option<PathBuf> = None,
    /// The PEM private key of `tls_certificate`.
    tls_key: Option<PathBuf> = None,
    /// Serves the admin API and the dashboard to other hosts without TLS. It is off because the
    /// admin token would then cross the network in clear text. Turn it on only if that network is
    /// encrypted or trusted (`journal/decisions/monitoring.md`).
    allow_plain_http: bool = false,
});

impl ManagerSettings {
    /// Returns `voter_count`, or by default one voter for each machine, within [`VOTER_COUNTS`].
    pub fn get_voter_count(&self, machine_count: usize) -> usize {
        self.voter_count.unwrap_or(machine_count.clamp(*VOTER_COUNTS.start(), *VOTER_COUNTS.end()))
    }
}

define_section!(RetentionSettings {
    /// The time between two retained snapshots.
    period_s: u64 = 300,
    /// While a store holds more than this, the oldest automatically retained snapshots are removed.
    max_store_bytes: u64 = 256 << 30,
    /// The age at which records of the transfer log expire.
    transfer_days: u64 = 90,
    /// While a store's transfer log is larger than this, its oldest records expire.
    max_transfer_bytes: u64 = 128 << 30,
});

define_section!(StoreSettings {
    /// The number of replica groups among which a new world divides each machine's shards. With 1,
    /// a server sends the fewest packets and the fewest pairs of stores share a group, but only three
    /// stores repair a lost one. Choose it if servers are small (`journal/decisions/replica-layout.md`).
    groups_per_machine: usize = 4,
    /// The longest time that a delta waits for the rest of its snapshot, to share one sync with it.
    commit_delay_ms: u64 = 25,
    /// The largest size of a log file. Each file closes at 50 to 100% of it, and is then compacted.
    segment_bytes: u64 = 128 << 20,
    /// The same for the age of a log file.
    segment_age_ms: u64 = 30_000,
    /// Whether a busy log overwrites prepared files, which takes one sync for each commit instead of two.
    prewrite_logs: bool = true,
    /// The size of a shard's merged deltas, relative to its base, at which they become a new base.
    /// A lower value shortens restores and writes more.
    fold_percent: u64 = 100,
    /// How long complete snapshots stay unmerged, so that a lagging store can fetch them.
    merge_delay_ms: u64 = 10_000,
    /// The rate at which a store copies missing data from its peers.
    repair_bytes_per_s: u64 = 64 << 20,
    /// The highest rate at which a store verifies the checksums of its files.
    scrub_bytes_per_s: u64 = 8 << 20,
    /// The shortest time between the starts of two passes over those files.
    scrub_period_ms: u64 = 30_000,
});

define_section!(GatewaySettings {
    /// The local address of the WebSocket listener. Unset, it is that of `transport.listen_host`.
    listen_host: Option<IpAddr> = None,
    /// The WebSocket port of a new gateway, or the lowest unused one above it.
    port: Option<NonZeroU16> = None,
    /// The largest client frame.
    max_frame_bytes: usize = 64 << 10,
    /// The rate at which a gateway reads one connection, and a server starts one actor's actions.
    /// A frame counts once per started KiB.
    max_frames_per_s: NonZeroU32 = NonZeroU32::new(20_000).unwrap(),
    /// The most client sockets of one gateway. Further WebSocket handshakes get 503.
    max_connections: u32 = 16_384,
    /// With this many players connected to the whole world, a login gets `full`. Reconnects pass.
    max_players: Option<u32> = None,
    /// The longest that a busy gateway lets input accumulate before it handles it in one pass.
    max_linger_us: u64 = 10_000,
    /// A PEM certificate chain. With it and `tls_key`, gateways serve `wss://` instead of `ws://`.
    tls_certificate: Option<PathBuf> = None,
    /// The PEM private key of `tls_certificate`.
    tls_key: Option<PathBuf> = None,
    /// Serves `ws://` to public addresses too. It is off because players' tokens would then cross
    /// the internet in clear text. Turn it on only if that network is encrypted or trusted
    /// (`journal/decisions/public-ports.md`).
    allow_plain_ws: bool = false,
    /// Whether clients are told which gateway is on their actor's machine.
    affinity: bool = true,
    /// The URL at which clients reach each gateway, if that is not its machine's host and its port.
    /// `{index}` stands for the gateway's number.
    public_url: Option<String> = None,
});

define_section!(TransportSettings {
    /// The local address on which nodes listen. Unset, it is their machine's advertised host.
    listen_host: Option<IpAddr> = None,
    /// New nodes get their host's lowest unused ports from this one on.
    first_port: Option<NonZeroU16> = None,
    /// How messages travel between servers and gateways.
    mode: TransportMode = TransportMode::Auto,
    /// The number of gateways that run a router, or 0 for as many as each host needs.
    relay_count: u32 = 0,
    /// Whether routers also carry statuses and directives. Unset, they do.
    relay_control: Option<bool> = None,
    /// The shortest time between two writes of a router to a peer on another host, or in a
    /// cluster on one host to a server. By default it follows the host's links and cores.
    linger_us: Option<u64> = None,
});

/// How messages travel between servers and gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransportMode {
    /// `Direct` in a small cluster, and `Relay` in a large one.
    Auto,
    /// One connection for each pair of nodes: the lowest latency, but a packet for each message.
    Direct,
    /// Through routers, which put the messages of many pairs of nodes into each packet.
    Relay,
}
