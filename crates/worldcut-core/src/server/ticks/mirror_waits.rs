//! Holds the ticks, messages and requests of a shard back until it has its mirrors again.

use worldcut_protocol::ids::ShardId;

use crate::server::Server;
use crate::server::step::Step;

impl Server {
    /// Returns a shard whose wait can end, or needs another round.
    pub(in crate::server) fn find_due_mirror_wait(&self) -> Option<ShardId> {
        self.run.ticker.mirror_waits.iter().copied().find(|id| {
            !self.runs_shard(*id)
                || self.shards[id].shard.can_continue_mirror_wait(self.executor.tick)
        })
    }

    pub(in crate::server) fn continue_mirror_waits(&mut self, step: &mut Step) {
        while step.has_time()
            && let Some(id) = self.find_due_mirror_wait()
        {
            if self.runs_shard(id) {
                self.run_metered(id, step, |dispatcher| dispatcher.continue_mirror_wait());
            }
            if !self.runs_shard(id) || !self.shards[&id].shard.mirrors.is_awaited() {
                self.run.ticker.mirror_waits.remove(&id);
                self.run.inbox.resume_messages(|shard, _| shard == id);
                self.run.requests.resume_flows(|shard, _| shard == id);
            }
        }
    }
}
