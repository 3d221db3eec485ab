//! The faults and operations that a workload schedules.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, anyhow, bail, ensure};
use serde::Deserialize;
use worldcut::cluster::Shape;

use super::{check_fraction, check_non_negative, check_range};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "EventTable")]
pub struct Event {
    pub at_s: f64,
    pub kind: EventKind,
    pub target: Target,
    /// The time after which the target is restarted, resumed or healed; `None` means never.
    pub duration_s: Option<f64>,
}

/// An `[[event]]` table, in which some kinds may omit the target.
#[derive(Deserialize)]
struct EventTable {
    at_s: f64,
    target: Option<String>,
    duration_s: Option<f64>,
    #[serde(flatten)]
    kind: EventKind,
}

/// Every variant has braces because serde lets a unit variant accept unknown keys.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum EventKind {
    Kill {},
    PowerLoss {},
    Pause {},
    Partition {
        /// Makes the partition partial: the target reaches every node but these.
        peer: Option<Target>,
    },
    WipeDisk {},
    StaleDisk {},
    CorruptDisk {},
    FillDisk {},
    SlowDisk {
        delay_ms: f64,
    },
    SlowNet {
        #[serde(default)]
        delay_ms: f64,
        #[serde(default)]
        loss_fraction: f64,
        /// Spares all but the world's traffic, as the queues of an overloaded cluster do.
        #[serde(default)]
        world_only: bool,
        /// Spares what goes to any other machine, so that this one is slow to receive.
        to_machine: Option<u32>,
    },
    /// The target runs for only `run_ms` in each `period_ms`.
    SlowCpu {
        run_ms: f64,
        period_ms: f64,
    },
    ClockStep {
        offset_ms: f64,
    },
    Disconnect {
        #[serde(default = "get_one")]
        fraction: f64,
        #[serde(default)]
        over_s: f64,
    },
    Rewrite {
        #[serde(default = "get_one")]
        fraction: f64,
        #[serde(default)]
        over_s: f64,
        #[serde(default = "get_one")]
        size_factor: f64,
    },
    FullSnapshot {
        label: Option<String>,
    },
    Restore {
        label: Option<String>,
    },
    AddServer {},
    Drain {},
    /// A live patch to `binary`, or else to a [later release](crate::game::release) of this executable.
    Patch {
        binary: Option<PathBuf>,
    },
}

fn get_one() -> f64 {
    1.0
}

/// The nodes that an event acts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Target {
    Machine(u32),
    Rack(u32),
    Server(u32),
    Store(u32),
    Gateway(u32),
    Manager(u32),
    Leader,
    All,
}

impl TryFrom<EventTable> for Event {
    type Error = anyhow::Error;

    fn try_from(EventTable { at_s, target, duration_s, kind }: EventTable) -> Result<Self> {
        use EventKind::{Disconnect, FullSnapshot, Patch, Restore, Rewrite};
        let target = match (target, &kind) {
            (Some(target), _) => target.parse()?,
            (
                None,
                Disconnect { .. }
                | Rewrite { .. }
                | FullSnapshot { .. }
                | Restore { .. }
                | Patch { .. },
            ) => Target::All,
            (None, _) => bail!("missing field `target`"),
        };
        Ok(Self { at_s, kind, target, duration_s })
    }
}

impl Event {
    /// `server_count` includes the servers that events add.
    pub(super) fn validate(&self, cluster: &Shape, server_count: u32) -> Result<()> {
        check_non_negative("at_s", self.at_s)?;
        check_non_negative("duration_s", self.duration_s.unwrap_or(0.0))?;
        let check_target = |key, target| {
            let (index, count) = match target {
                Target::Machine(index) | Target::Store(index) | Target::Gateway(index) => {
                    (index, cluster.machines)
                }
                Target::Rack(index) => {
                    (index, cluster.machines.div_ceil(cluster.machines_per_rack.unwrap_or(1)))
                }
                Target::Server(index) => (index, server_count),
                // The most that any `manager.voter_count` gives; that setting is not a key of the game.
                Target::Manager(index) => (index, cluster.machines.clamp(5, 6)),
                Target::Leader | Target::All => (0, 1),
            };
            ensure!(index < count, "`{key}` is {target}, but its index must be below {count}");
            Ok(())
        };
        check_target("target", self.target)?;
        if let EventKind::Partition { peer: Some(peer) } = self.kind {
            check_target("peer", peer)?;
        }
        if let EventKind::SlowNet { to_machine: Some(index), .. } = self.kind {
            let count = cluster.machines;
            ensure!(index < count, "`to_machine` is {index}, but must be below {count}");
        }
        self.kind.validate()
    }
}

impl EventKind {
    /// Returns the value of the `kind` key.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Kill {} => "kill",
            Self::PowerLoss {} => "power_loss",
            Self::Pause {} => "pause",
            Self::Partition { .. } => "partition",
            Self::WipeDisk {} => "wipe_disk",
            Self::StaleDisk {} => "stale_disk",
            Self::CorruptDisk {} => "corrupt_disk",
            Self::FillDisk {} => "fill_disk",
            Self::SlowDisk { .. } => "slow_disk",
            Self::SlowNet { .. } => "slow_net",
            Self::SlowCpu { .. } => "slow_cpu",
            Self::ClockStep { .. } => "clock_step",
            Self::Disconnect { .. } => "disconnect",
            Self::Rewrite { .. } => "rewrite",
            Self::FullSnapshot { .. } => "full_snapshot",
            Self::Restore { .. } => "restore",
            Self::AddServer {} => "add_server",
            Self::Drain {} => "drain",
            Self::Patch { .. } => "patch",
        }
    }

    /// Checks the keys that are particular to this kind.
    pub fn validate(&self) -> Result<()> {
        match *self {
            Self::SlowDisk { delay_ms } => check_non_negative("delay_ms", delay_ms),
            Self::SlowNet { delay_ms, loss_fraction, .. } => {
                check_non_negative("delay_ms", delay_ms)
                    .and(check_fraction("loss_fraction", loss_fraction))
            }
            Self::SlowCpu { run_ms, period_ms } => check_range("period_ms", period_ms, 1.0, 1e9)
                .and(check_range("run_ms", run_ms, 1.0, period_ms)),
            Self::ClockStep { offset_ms } => check_range("offset_ms", offset_ms, -1e12, 1e12),
            Self::Disconnect { fraction, over_s } => {
                check_fraction("fraction", fraction).and(check_non_negative("over_s", over_s))
            }
            Self::Rewrite { fraction, over_s, size_factor } => check_fraction("fraction", fraction)
                .and(check_non_negative("over_s", over_s))
                .and(check_range("size_factor", size_factor, 0.0, 1000.0)),
            _ => Ok(()),
        }
    }
}

impl TryFrom<String> for Target {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (prefix, suffix) = text.split_once(':').unwrap_or((text, ""));
        match (prefix, suffix.parse()) {
            _ if text == "all" => Ok(Self::All),
            _ if text == "manager:leader" => Ok(Self::Leader),
            ("machine", Ok(index)) => Ok(Self::Machine(index)),
            ("rack", Ok(index)) => Ok(Self::Rack(index)),
            ("server", Ok(index)) => Ok(Self::Server(index)),
            ("store", Ok(index)) => Ok(Self::Store(index)),
            ("gateway", Ok(index)) => Ok(Self::Gateway(index)),
            ("manager", Ok(index)) => Ok(Self::Manager(index)),
            _ => Err(anyhow!(
                "`target` is {text:?}, but must be machine:N, rack:N, server:N, store:N, \
                 gateway:N, manager:N, manager:leader or all"
            )),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Machine(index) => write!(formatter, "machine:{index}"),
            Self::Rack(index) => write!(formatter, "rack:{index}"),
            Self::Server(index) => write!(formatter, "server:{index}"),
            Self::Store(index) => write!(formatter, "store:{index}"),
            Self::Gateway(index) => write!(formatter, "gateway:{index}"),
            Self::Manager(index) => write!(formatter, "manager:{index}"),
            Self::Leader => formatter.write_str("manager:leader"),
            Self::All => formatter.write_str("all"),
        }
    }
}
