//! The server's side of a [live patch](worldcut_protocol::patch).

use std::sync::Arc;

use worldcut_protocol::patch::PatchStage;
use worldcut_protocol::placement::Placement;

use super::{Effects, Server};

impl Server {
    /// Sets the function that ends this server's process once it is a standby that no patch needs.
    pub fn set_retirement_hook(&mut self, hook: Box<dyn FnOnce() + Send>) {
        self.retirement_hook = Some(hook);
    }

    /// Returns the placement if this server is a standby in it.
    pub(super) fn get_standby_placement(&self) -> Option<Arc<Placement>> {
        self.placement.clone().filter(|_| self.run.is_standby)
    }

    /// Pauses or resumes a member. A standby loads the patch's snapshot, or starts to retire.
    pub(super) fn follow_patch(&mut self, placement: &Placement, effects: &mut Effects) {
        self.run.is_paused = placement.is_paused();
        self.run.is_standby = placement.is_standby(self.config.id);
        if !self.run.is_standby {
            return;
        }
        self.is_retiring |= placement.get_patch_stage() == Some(PatchStage::Retiring);
        self.update_owners();
        self.reconcile_shards(placement, effects);
    }

    /// Ends a retiring standby once its successor has every row that it retains, or the patch has ended.
    pub(super) fn retire_if_unused(&mut self) {
        let has_copies = !self.retained_copies.is_empty() || !self.loaders.is_empty();
        if self.is_retiring && !(self.run.is_standby && has_copies) {
            self.retirement_hook.take().into_iter().for_each(|retire| retire());
        }
    }
}
