//! What commands and nodes ask of the supervisor on their host.

use std::ffi::OsString;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;
use worldcut_protocol::topology::MachineIndex;

/// The options of one start of a process. A restart after a crash uses the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartOptions {
    /// The executable of this start and of later ones. `None` keeps the node's last one.
    pub executable: Option<OsString>,
    /// `None` is the supervisor's own environment.
    pub environment: Option<Vec<(OsString, OsString)>>,
    /// For a catalog reconstruction, the managers that become the only voters.
    pub forced_voters: Option<Vec<NodeId>>,
}

/// Each request gets one [`Reply`]: `Done` or `Failed`, unless it names another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `State`.
    GetState,
    /// Answered once each of `nodes` runs or has failed to start.
    Start { nodes: Vec<NodeId>, options: StartOptions },
    /// Kills `nodes`, and is answered once they have exited. They stay stopped until a `Start`.
    Stop { nodes: Vec<NodeId> },
    /// Like `Stop`, for every supervised node of `machine`, or of all machines.
    StopAll { machine: Option<MachineIndex> },
    /// Stops the nodes of `machine`, but lets those that are running exit by themselves.
    DisableRestarts { machine: MachineIndex },
    /// Leaves the nodes of `machine` running, for another supervisor to adopt.
    Release { machine: MachineIndex },
    /// Excludes other restarts of `machine` until the client disconnects. If an earlier restart has
    /// not finished, this also starts the machine's nodes with `options`.
    BeginRestart { machine: MachineIndex, options: StartOptions },
    /// Kills and starts `nodes`, whose restart this client has begun. It fails with no effect after
    /// `deadline` on the supervisor's clock, or if another client has stopped one of them since.
    Replace { nodes: Vec<NodeId>, options: StartOptions, deadline: Time },
    /// Fails if another client has stopped a node of `machine` since its restart began.
    CheckRestart { machine: MachineIndex },
    /// Ends the restart of `machine`.
    FinishRestart { machine: MachineIndex },
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Failed(String),
    State(SupervisorState),
}

/// The answer to [`Request::GetState`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupervisorState {
    /// The supervisor's clock.
    pub time: Time,
    /// See [`super::SupervisorOptions::is_foreground`].
    pub is_foreground: bool,
    /// See [`super::Supervisor::begin_termination`].
    pub is_terminating: bool,
    /// It runs in the background, restarts no node and has no operation in progress, so a
    /// successor would lose nothing.
    pub is_passive: bool,
    /// The last error of each node that has had one since a request last started it.
    pub failures: Vec<(NodeId, String)>,
}
