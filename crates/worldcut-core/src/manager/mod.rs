//! The archive manager.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::disk::Disk;
use crate::ids::NodeId;
use crate::node::{Effects, Node, NodeConfig, Time};
use crate::protocol::Message;
use crate::settings::HEARTBEAT_PERIOD;

/// What a manager needs beside its [`NodeConfig`].
#[derive(Clone, Debug, Default)]
pub struct ManagerOptions {
    /// Whether an empty catalog means a new cluster. Otherwise it means lost state, and blocks.
    pub may_create_world: bool,
    /// The wall clock at the first call of a [`Node`] method.
    pub unix_time_ms: u64,
    /// For `manager recover`: the surviving managers, which become the only voters. Each of them
    /// is started once with the same set, while every other manager is stopped.
    pub forced_voters: Option<BTreeSet<NodeId>>,
}

/// The result of one of a manager's jobs.
pub struct Event;

/// One replica of the archive manager.
pub struct Manager;

impl Manager {
    /// Reads the log on `disk`.
    pub fn open(_: NodeConfig, _: Arc<dyn Disk>, _: ManagerOptions) -> io::Result<Self> {
        Ok(Self)
    }
}

impl Node for Manager {
    type Event = Event;

    fn handle_message(&mut self, _: Time, _: NodeId, _: Message, _: &mut Effects<Event>) {}

    fn handle_event(&mut self, _: Time, _: Event, _: &mut Effects<Event>) {}

    fn poll(&mut self, now: Time, _: &mut Effects<Event>) -> Time {
        now + HEARTBEAT_PERIOD
    }
}
