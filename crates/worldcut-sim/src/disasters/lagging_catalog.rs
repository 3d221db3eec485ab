//! A cold start in which only the stores know the newest complete snapshot.

use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState, RecoveryChoice};

use super::DiskImages;
use crate::check::{Violation, ensure};
use crate::simulation::{LIVENESS_TIMEOUT, Simulation};

/// The operator runs `manager recover` if the world has not resumed after this many failure timeouts.
const RESUME_TIMEOUTS: u32 = 12;

impl Simulation {
    /// The world may resume by itself or after `manager recover`. Either way the checkers require
    /// it to continue the newest complete snapshot.
    pub(super) fn start_with_lagging_catalog(&mut self) -> Result<(), Violation> {
        self.run_random_interval()?;
        self.wait_for_repairs()?;
        self.complete_snapshot()?;
        let (images, version) = (self.copy_disks(), self.get_placement().version);
        let request =
            AdminRequest::CreateSnapshot { is_full: false, is_retained: true, name: None };
        let request = self.random.draw_bool(0.3).then(|| self.send_admin_request(request));
        for _ in 0..self.random.choose_one(&[1, 1, 1, 2, 5]) {
            self.complete_snapshot()?;
        }
        let limit = Duration::from_millis(self.random.choose_one(&[0, 10, 100, 1_000]));
        let delay = self.random.draw_duration(limit);
        self.run_for(delay)?;

        let nodes = self.list_nodes();
        self.power_off(&nodes);
        let managers = Vec::from_iter(self.cluster.topology.list_nodes(Role::Manager));
        let follower = self.random.choose_one(&managers);
        for &manager in &managers {
            let is_stale = manager == follower || self.random.draw_bool(0.5);
            self.replace_disks(&[manager], is_stale.then_some(&images));
        }
        let retained_id = match request.and_then(|it| self.operator.replies.get(&it)) {
            Some(AdminReply::Snapshot(info)) => Some(info.id),
            _ => None,
        };
        if self.random.draw_bool(0.3) {
            self.revert_redundant_stores(&images, retained_id);
        }
        // A manager whose log is longer than the new leader's starts a catalog reconstruction by itself.
        self.checker.causes.record_recovery();
        self.checker.catalog.forget_placements_after(version);
        self.resume_world(&nodes, &managers)?;
        if let Some(AdminReply::Snapshot(info)) =
            request.and_then(|it| self.operator.replies.get(&it))
        {
            let is_pinned = self.get_placement().pinned.contains(&info.id);
            ensure!(is_pinned, Catalog, "the cold start dropped retained snapshot {}", info.id);
        }
        Ok(())
    }

    fn resume_world(&mut self, nodes: &[NodeId], managers: &[NodeId]) -> Result<(), Violation> {
        let generation = self.get_placement().generation;
        let timeout = self.plan.get_failure_timeout();
        for &node in nodes {
            let delay = self.random.draw_duration(timeout / 10);
            self.power_on(&[node], delay);
        }
        for _ in 0..RESUME_TIMEOUTS {
            self.run_for(timeout)?;
            if self.get_placement().generation > generation {
                return Ok(());
            }
        }
        self.recover_without_loss(managers)
    }

    /// Returns whether an operator has ended a cold start's wait for stores whose newest logs are lost
    /// for good. No node can tell those from misread logs that have a snapshot which the catalog lacks.
    /// The checkers still require the world to continue the newest complete snapshot.
    pub(crate) fn give_up_lost_logs(&mut self) -> Result<bool, Violation> {
        let status = self.get_status()?;
        let ClusterState::Blocked { reason, .. } = &status.state else { return Ok(false) };
        let stores = status.nodes.iter().filter_map(|(id, it)| Some((*id, it.store.as_ref()?)));
        let stores = Vec::from_iter(stores.filter(|(_, it)| it.read_error.is_some()));
        if !reason.starts_with("the cold start waits")
            || stores.len() < 2
            || !stores.iter().all(|(store, _)| self.checker.is_damaged(*store, &self.cluster))
        {
            return Ok(false);
        }
        let choice = RecoveryChoice { history: None, accepts_data_loss: true };
        Ok(self.finish_recovery(choice)?.is_ok())
    }

    /// Runs until the instant at which the next snapshot is announced as complete.
    fn complete_snapshot(&mut self) -> Result<(), Violation> {
        let epoch = self.get_newest_snapshot().epoch;
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        // A rollback or a blocked cluster fails a request.
        while self.get_newest_snapshot().epoch == epoch {
            ensure!(self.get_time() < deadline, Liveness, "no snapshot follows snapshot {epoch}");
            let request = self.request_snapshot();
            self.run_until("a snapshot completes", |it| {
                it.get_newest_snapshot().epoch > epoch || it.operator.replies.contains_key(&request)
            })?;
        }
        Ok(())
    }

    /// Gives all stores but one their disks in `images`, if that one has every kept snapshot, and the
    /// pin of `retained_id`, of which the reply promises only a quorum.
    fn revert_redundant_stores(&mut self, images: &DiskImages, retained_id: Option<Epoch>) {
        let current_store = self.choose_store();
        if self.checker.has_every_kept_snapshot(current_store, &self.cluster)
            && retained_id.is_none_or(|id| self.checker.has_synced_pin(current_store, id))
        {
            let mut stores: Vec<NodeId> = self.cluster.topology.list_nodes(Role::Store).collect();
            stores.retain(|store| *store != current_store);
            self.replace_disks(&stores, Some(images));
        }
    }
}
