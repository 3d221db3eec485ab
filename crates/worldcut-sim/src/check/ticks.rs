//! P4: a server keeps ticking whatever snapshots, stores and managers do.
//!
//! Only [`crate::game::Work`] takes simulated time. Without it, a gap means that a tick has waited.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::{Generation, NodeId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;

use super::{Violation, ensure};

const MAX_TICK_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
struct ServerTicks {
    generation: Generation,
    /// `None` while the server has a reason not to run the game's systems.
    last_tick_time: Option<Time>,
    /// A patch has paused the server. Or a handoff takes all its shards, after a few more ticks.
    is_stopping: bool,
}

#[derive(Default)]
pub(crate) struct Ticks(BTreeMap<NodeId, ServerTicks>);

impl Ticks {
    /// Permits the gap until the next tick of `server`.
    pub fn record_interruption(&mut self, server: NodeId) {
        self.0.entry(server).or_default().last_tick_time = None;
    }

    /// A rollback or a patch stops every shard, and a handoff may leave a server with none.
    pub fn record_placement(&mut self, server: NodeId, placement: &Placement) {
        let ticks = self.0.entry(server).or_default();
        let handoff = placement.handoff.as_ref().filter(|handoff| handoff.last_epoch.is_some());
        ticks.is_stopping = placement.is_paused()
            || handoff.is_some_and(|handoff| {
                let mut shards = placement.topology.map.list_shards();
                shards.all(|shard| {
                    placement.get_owner(shard, 0) != server || handoff.targets.contains_key(&shard)
                })
            });
        if placement.generation > ticks.generation || ticks.is_stopping {
            (ticks.generation, ticks.last_tick_time) = (placement.generation, None);
        }
    }

    pub fn check_tick(&mut self, server: NodeId, now: Time) -> Result<(), Violation> {
        let ticks = self.0.entry(server).or_default();
        let last_time = ticks.last_tick_time.replace(now).filter(|_| !ticks.is_stopping);
        let gap = now - last_time.unwrap_or(now);
        ensure!(gap <= MAX_TICK_GAP, TickGap, "{server} did not tick for {gap:?}");
        Ok(())
    }
}
