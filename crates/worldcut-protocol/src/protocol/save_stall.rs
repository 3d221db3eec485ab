//! Why a running world completes no snapshot.

use std::fmt;

use serde::{Deserialize, Serialize};

/// In the order in which an operator should attend to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StallCause {
    DisksFull,
    StoresDown,
    DisksFailing,
    ChainsLost,
    Repairing,
    PartsLate,
}

impl StallCause {
    /// Returns the name in JSON and in metrics.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::DisksFull => "disks_full",
            Self::StoresDown => "stores_down",
            Self::DisksFailing => "disks_failing",
            Self::ChainsLost => "chains_lost",
            Self::Repairing => "repairing",
            Self::PartsLate => "parts_late",
        }
    }

    /// Returns what an operator should do.
    pub fn get_action(self) -> &'static str {
        match self {
            Self::DisksFull => "enlarge those disks, add a machine, or run `snapshot delete`",
            Self::StoresDown => "start those stores, or add a machine",
            Self::DisksFailing => "repair those disks, or add a machine",
            Self::ChainsLost => "stop no server; if no base is being written, restart a store",
            Self::Repairing => "wait for the copy, and stop no store",
            Self::PartsLate => "check the load and the network of those servers and their stores",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveStall {
    pub cause: StallCause,
    /// The cause as a clause that names the nodes.
    pub description: String,
}

impl fmt::Display for SaveStall {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (description, action) = (&self.description, self.cause.get_action());
        write!(formatter, "the world is not saving, because {description}; {action}")
    }
}
