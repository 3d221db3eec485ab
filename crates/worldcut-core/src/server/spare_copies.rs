//! Keeps the shards that a rollback has taken from this server until a later snapshot is complete.
//!
//! The stores may have lost such a shard, or may lose it before its new owner has loaded it. The leader
//! then returns it to this server (`manager/lost_chains.rs`). A spare copy is a [`super::Loader`] that
//! has finished, like a preloaded shard. It counts only if every object is resident, and afterwards
//! becomes one of the [`super::retained_copies`].

use worldcut_protocol::ids::{Epoch, ShardId};

use super::{Effects, Loader, Server};

impl Server {
    pub(super) fn list_spare_shards(&self) -> Vec<ShardId> {
        let spares = self.loaders.iter().filter(|(shard, loader)| {
            self.run.spare_epoch.is_some_and(|epoch| loader.has_snapshot(epoch))
                && !loader.is_partial()
                && !(self.run.is_member && self.executor.owns_shard(**shard))
        });
        spares.map(|(shard, _)| *shard).collect()
    }

    /// Ends the spare copies if snapshot `complete` supersedes them, once no job has any.
    pub(super) fn release_spare_copies(&mut self, complete: Epoch, effects: &mut Effects) {
        let is_superseded =
            |epoch: &mut Epoch| *epoch < complete && !self.loaders.values().any(Loader::is_undoing);
        if self.run.spare_epoch.take_if(is_superseded).is_some() {
            match self.get_placement().or_else(|| self.get_standby_placement()) {
                Some(placement) => self.reconcile_shards(&placement, effects),
                None => self.retain_loaders(effects, |_, _| false),
            }
        }
    }
}
