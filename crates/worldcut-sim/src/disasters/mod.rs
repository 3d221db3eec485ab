//! Random events that use up all redundancy. Most begin another history. Each starts at a random
//! instant of the plan's load and faults, and some players are offline across several.

mod lagging_catalog;
mod procedures;
mod recover_command;

use std::time::Duration;

pub use procedures::{Backup, DiskImages};
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::lineage::{Cause, HistoryId};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest, ClusterState, RecoveryChoice};

use crate::check::{Check, Violation, check_descent, ensure};
use crate::simulation::{LIVENESS_TIMEOUT, Simulation};

/// The most failure timeouts for which a scenario waits for a cold start that is blocked.
const COLD_START_REQUEST_COUNT: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disaster {
    /// The managers' quorum is lost, and an operator runs `manager recover`.
    LostQuorum,
    /// A cold start from old disks, until a late store proves the fork and an operator chooses.
    StaleColdStart,
    /// Restores that undo and redo each other.
    RestoreTree,
    /// New clusters start from one backup.
    LostCluster,
    /// A cold start in which every manager's disk is empty or a few snapshots behind the stores.
    LaggingCatalog,
    /// Transient faults of every store's disk that outlast the engine's timeouts.
    StorageOutage,
}

impl Disaster {
    /// The disasters that begin a history.
    pub const ALL: [Self; 5] = [
        Self::LostQuorum,
        Self::StaleColdStart,
        Self::RestoreTree,
        Self::LostCluster,
        Self::LaggingCatalog,
    ];
}

impl Simulation {
    /// Every replica must be whole, as after [`Self::finish`].
    pub(crate) fn run_disaster(&mut self, disaster: Disaster) -> Result<(), Violation> {
        tracing::info!(?disaster, "starting a disaster");
        self.faults.is_transient_only = true;
        self.start_load();
        let count = self.random.choose_one(&[1, 1, 2, 3]);
        match disaster {
            Disaster::LostQuorum => {
                (0..count).try_for_each(|_| self.lose_quorum())?;
                self.lose_quorum_after_group_changes()
            }
            // Without one of two stores, no snapshot completes.
            Disaster::StaleColdStart if self.cluster.topology.machines.len() < 3 => Ok(()),
            Disaster::StaleColdStart => self.fork_history(),
            Disaster::RestoreTree => (0..2 * count).try_for_each(|_| self.restore_any_snapshot()),
            Disaster::LaggingCatalog => self.start_with_lagging_catalog(),
            Disaster::StorageOutage => self.start_storage_outage(),
            Disaster::LostCluster => {
                self.run_random_interval()?;
                let mut backup = self.push_backup()?;
                (0..count).try_for_each(|_| {
                    self.run_random_interval()?;
                    self.restore_backup(&mut backup)
                })
            }
        }
    }

    /// Runs with faults for a random time, after players have gone offline or come back.
    fn run_random_interval(&mut self) -> Result<(), Violation> {
        for player in 0..self.plan.player_count {
            let is_online = self.random.draw_bool(0.6);
            self.set_player_online(player, is_online);
        }
        self.start_faults();
        let limit = self.plan.load_duration / self.random.choose_one(&[1, 2, 20]);
        let duration = self.random.draw_duration(limit);
        self.run_for(duration)?;
        self.stop_faults();
        Ok(())
    }

    fn start_storage_outage(&mut self) -> Result<(), Violation> {
        // A shard's layers are in several files only after some seconds of load.
        let age = self.random.draw_duration(Duration::from_secs(3));
        self.run_for(age)?;
        self.run_random_interval()?;
        for (fault, duration) in self.faults.draw_storage_outage(&self.cluster) {
            self.inject_fault(fault, duration);
        }
        Ok(())
    }

    fn choose_store(&mut self) -> NodeId {
        self.random.choose_one(&Vec::from_iter(self.cluster.topology.list_nodes(Role::Store)))
    }

    pub fn get_history(&self) -> HistoryId {
        self.get_placement().lineage.get_current().id
    }

    /// Each manager is left with a current, stale or empty disk. One store may be off.
    fn lose_quorum(&mut self) -> Result<(), Violation> {
        let images = self.copy_disks();
        self.run_random_interval()?;
        let managers = Vec::from_iter(self.cluster.topology.list_nodes(Role::Manager));
        let late_store = self.random.draw_bool(0.5).then(|| self.choose_store());
        let outage_share = self.random.choose_one(&[0.0, 0.5, 1.0, 1.0]);
        self.power_off(&managers);
        self.power_off(late_store.as_slice());
        for node in self.list_nodes() {
            if node.role == Role::Manager && self.random.draw_bool(0.7) {
                let images = self.random.draw_bool(0.4).then_some(&images);
                self.replace_disks(&[node], images);
            } else if node.role != Role::Manager
                && Some(node) != late_store
                && self.random.draw_bool(outage_share)
            {
                let delay = self.random.draw_duration(self.plan.get_failure_timeout());
                self.power_off(&[node]);
                self.power_on(&[node], delay);
            }
        }
        self.wait_for_repairs()?;
        let first = self.random.choose_one(&managers);
        let (survivors, mut late_nodes): (Vec<_>, Vec<_>) =
            managers.iter().partition(|it| **it == first || self.random.draw_bool(0.5));
        let was_recovering = self.get_placement().lineage.is_recovered(self.get_placement().base);
        let is_corrupt = |it: NodeId| self.checker.is_damaged(it, &self.cluster);
        let running =
            self.cluster.topology.list_nodes(Role::Store).filter(|it| Some(*it) != late_store);
        let corrupt_stores = Vec::from_iter(running.filter(|it| is_corrupt(*it)));
        let count = self.checker.catalog.get_recovery_count();
        match self.recover_managers(&survivors, None)? {
            Ok(()) => self.wait_for_recovery(count)?,
            // A store with a damaged file proves nothing, so the late one is needed too.
            Err(reason)
                if late_store.is_some_and(|late| {
                    is_refusal_for_corruption(&reason, late, &corrupt_stores)
                }) =>
            {
                self.power_on(late_store.as_slice(), Duration::ZERO);
                self.recover_without_loss(&survivors)?;
            }
            Err(reason) => return Err(Check::Liveness.fail(reason)),
        }
        // The other managers' machines were lost, so their replacements are empty.
        self.replace_disks(&late_nodes, None);
        late_nodes.extend(late_store);
        let delay = self.random.draw_duration(self.plan.load_duration / 2);
        self.power_on(&late_nodes, delay);
        self.run_for(delay)?;
        if was_recovering && late_store.is_some() {
            self.resolve_fork_of_recoveries()?;
        }
        Ok(())
    }

    /// A late store alone may know of recoveries that saved nothing. If one of them adopted an
    /// epoch that never completed, that is a fork. The operator keeps the current history, unless
    /// that has saved nothing either, and the status offers only the other.
    pub fn resolve_fork_of_recoveries(&mut self) -> Result<(), Violation> {
        self.run_for(Duration::from_secs(1))?;
        let ClusterState::Blocked { reason, .. } = self.get_status()?.state else { return Ok(()) };
        if !reason.contains("forked") {
            return Ok(());
        }
        let current = (self.get_history(), self.get_newest_snapshot().epoch);
        let earlier_base = self.get_placement().base;
        let earlier_snapshot = self.checker.catalog.get_snapshot(earlier_base).cloned();
        let is_unsaved = current.1 < self.get_placement().first_epoch;
        let other = parse_only_branch(&reason).filter(|(id, _)| is_unsaved && *id != current.0);
        self.choose_history(other.unwrap_or(current))?.map_err(|it| Check::Liveness.fail(it))?;
        if other.is_none() {
            return Ok(());
        }
        let Placement { lineage, base, .. } = self.get_placement();
        let is_kept = lineage.is_ancestor(lineage.locate(earlier_base), lineage.locate(*base));
        ensure!(is_kept, Catalog, "the only offered history lacks snapshot {earlier_base}");
        let snapshot = self.checker.catalog.get_snapshot(*base).expect("a base has been read");
        check_descent(snapshot, earlier_snapshot.as_ref())
    }

    /// Runs until every server reports that it has all cold rows of its shards.
    fn wait_until_resident(&mut self) -> Result<(), Violation> {
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        while self.plan.stream_delay.is_some() {
            // Each server reports its load within this time.
            self.run_for(Duration::from_secs(1))?;
            let loads = self.get_status()?.nodes.into_values().filter_map(|node| node.server);
            let count: u64 = loads.map(|load| load.residency.nonresident_count).sum();
            if count == 0 {
                break;
            }
            ensure!(self.get_time() < deadline, Liveness, "{count} objects stay nonresident");
        }
        Ok(())
    }

    /// The replica groups move to two stores while the others are off, and a recovery is then offered
    /// only those others.
    fn lose_quorum_after_group_changes(&mut self) -> Result<(), Violation> {
        let mut early_stores = Vec::from_iter(self.cluster.topology.list_nodes(Role::Store));
        // Evicted rows would not survive the loss of a group.
        if early_stores.len() < 4 || self.plan.settings.server.max_resident_bytes != 0 {
            return Ok(());
        }
        self.finish()?;
        // A group may lose every store, and only a resident shard can then be written again.
        self.wait_until_resident()?;
        self.start_load();
        let late_stores = [(); 2].map(|()| {
            let store = self.random.choose_one(&early_stores);
            early_stores.retain(|other| *other != store);
            store
        });
        self.power_off_until_replaced(&early_stores);
        let request = self.request_snapshot();
        self.wait_for_reply(request)?;
        let managers = Vec::from_iter(self.cluster.topology.list_nodes(Role::Manager));
        self.power_off(&[&managers[..], &late_stores].concat());
        self.replace_disks(&managers, None);
        self.power_on(&early_stores, Duration::ZERO);
        let is_refused = self.recover_managers(&managers, None)?.is_err();
        ensure!(is_refused, Catalog, "a recovery did not wait for one of {late_stores:?}");
        self.power_on(&late_stores, Duration::ZERO);
        self.recover_without_loss(&managers)
    }

    fn recover_without_loss(&mut self, survivors: &[NodeId]) -> Result<(), Violation> {
        let count = self.checker.catalog.get_recovery_count();
        self.recover_managers(survivors, None)?.map_err(|reason| Check::Liveness.fail(reason))?;
        self.wait_for_recovery(count)
    }

    fn fork_history(&mut self) -> Result<(), Violation> {
        self.run_random_interval()?;
        let images = self.copy_disks();
        let last_shared_epoch = self.checker.catalog.get_newest_cut();
        self.run_random_interval()?;
        self.wait_for_repairs()?;
        let late_store = self.choose_store();
        if self.checker.is_damaged(late_store, &self.cluster) {
            // A restart may take the store's proof of the fork.
            return Ok(());
        }
        let request = self.request_snapshot();
        // The leader has not heard the servers yet if their isolation has only just ended.
        if matches!(self.wait_for_reply(request)?, AdminReply::Failed(it) if it.ends_with("no server is up"))
        {
            self.run_for(self.plan.get_failure_timeout())?;
            self.request_snapshot();
        }
        self.run_until("the world goes on", |it| {
            it.get_newest_snapshot().epoch > last_shared_epoch
        })?;
        let recorded_epoch = self.get_newest_snapshot().epoch;
        // An idle store records a completion after a delay.
        self.run_for(Duration::from_millis(1_500))?;
        let first = (self.get_history(), recorded_epoch);
        self.start_from_stale_disks(&images, &[late_store])?;
        self.save_after_cold_start()?;
        self.run_for(self.plan.load_duration / 4)?;
        self.power_on(&[late_store], Duration::ZERO);
        let deadline = self.get_time() + LIVENESS_TIMEOUT;
        while !self.get_status()?.is_recovery_pending {
            let is_late = self.get_time() > deadline;
            ensure!(!is_late, Catalog, "branch {first:?} on {late_store} was ignored");
            self.run_for(Duration::from_millis(200))?;
        }
        // The late store alone may not have every shard of the first history.
        let second = (self.get_history(), self.get_newest_snapshot().epoch);
        let choice = if self.random.draw_bool(0.7) { first } else { second };
        // A duplicate of an old status hides a store's inventory for a moment.
        self.run_for(self.plan.network.duplicate_delay_limit)?;
        if let Err(reason) = self.choose_history(choice)? {
            // A history that has saved nothing is no alternative.
            if self.get_newest_snapshot().epoch < self.get_placement().first_epoch
                && choice != first
                && parse_only_branch(&reason).is_some_and(|(id, _)| id == first.0)
            {
                return self.choose_history(first)?.map_err(|reason| Check::Liveness.fail(reason));
            }
            let is_incomplete =
                choice == first && reason.starts_with("no running store has shards");
            ensure!(is_incomplete, Liveness, "{reason}");
            self.choose_history(second)?.map_err(|reason| Check::Liveness.fail(reason))?;
        }
        Ok(())
    }

    /// Requests snapshots until one of the new generation is complete. A request can end earlier: the
    /// cold start may block for a time, or answer it with a stored epoch that it completes.
    fn save_after_cold_start(&mut self) -> Result<(), Violation> {
        let stale_generation = self.get_placement().generation;
        for _ in 0..COLD_START_REQUEST_COUNT {
            let request = self.request_snapshot();
            match self.wait_for_reply(request)? {
                AdminReply::Snapshot(info) if info.generation > stale_generation => break,
                _ => self.run_for(self.plan.get_failure_timeout())?,
            }
        }
        Ok(())
    }

    /// The world must continue from snapshot `epoch` of history `id`, or from a later one.
    fn choose_history(
        &mut self,
        (id, epoch): (HistoryId, Epoch),
    ) -> Result<Result<(), String>, Violation> {
        let count = self.checker.catalog.get_recovery_count();
        if let Err(reason) = self.finish_recovery(RecoveryChoice::from_history(id))? {
            return Ok(Err(reason));
        }
        self.wait_for_recovery(count)?;
        let lineage = &self.get_placement().lineage;
        let fork = lineage.list_histories().iter().rfind(|history| history.cause == Cause::Fork);
        let is_kept = fork.is_some_and(|it| lineage.is_ancestor(lineage.locate(epoch), it.base));
        // A restore may have abandoned `epoch`, and cold starts may have followed it.
        let is_restored = lineage.find_history(id).zip(fork).is_some_and(|(chosen, fork)| {
            let mut restores =
                lineage.list_histories().iter().filter(|it| it.cause == Cause::Restore);
            restores.any(|it| (epoch + 1..=chosen.first_epoch).contains(&it.first_epoch))
                && (fork.base.history == id || fork.base == chosen.base)
        });
        ensure!(is_kept || is_restored, Catalog, "{fork:?} lacks snapshot {epoch} of history {id}");
        Ok(Ok(()))
    }

    /// Runs until more than `count` recoveries have started a generation.
    pub(crate) fn wait_for_recovery(&mut self, count: u64) -> Result<(), Violation> {
        self.run_until("the recovery ends", |it| it.checker.catalog.get_recovery_count() > count)
    }

    /// Retains a snapshot, and then restores that or any other.
    fn restore_any_snapshot(&mut self) -> Result<(), Violation> {
        let (is_full, is_retained, name) = (false, true, None);
        let request =
            self.send_admin_request(AdminRequest::CreateSnapshot { is_full, is_retained, name });
        self.wait_for_reply(request)?;
        self.run_random_interval()?;
        if let Some(id) = self.faults.choose_pinned_snapshot(&self.checker) {
            self.send_admin_request(AdminRequest::RestoreSnapshot { id });
        }
        self.run_random_interval()
    }
}

/// Returns the history and the last snapshot of the branch that `reason` lists, if it lists one.
fn parse_only_branch(reason: &str) -> Option<(HistoryId, Epoch)> {
    let (id, rest) = reason.split_once("forked: history ")?.1.split_once(' ')?;
    let epoch = rest.split_once(" to ")?.1.split_once(',')?.0.parse().ok()?;
    let id = HistoryId(u64::from_str_radix(id, 16).ok()?);
    (reason.matches(" epochs from ").count() == 1).then_some((id, epoch))
}

/// Returns whether `reason` asks for `late_store`, one or more of `corrupt_stores`, and no other store.
fn is_refusal_for_corruption(reason: &str, late_store: NodeId, corrupt_stores: &[NodeId]) -> bool {
    let names = reason.split_once("may be only on ").and_then(|(_, it)| it.split_once(", which"));
    let names = Vec::from_iter(names.into_iter().flat_map(|(names, _)| names.split(", ")));
    let count_named = |stores: &[NodeId]| {
        stores.iter().filter(|store| names.contains(&store.to_string().as_str())).count()
    };
    let corrupt_count = count_named(corrupt_stores);
    count_named(&[late_store]) == 1 && corrupt_count > 0 && names.len() == corrupt_count + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refusal_that_names_the_late_store_and_corrupt_ones_is_repeated() {
        let [late, corrupt] = [0, 1].map(|index| NodeId::new(Role::Store, index));
        let is_repeated = |names: &str| {
            let reason = format!("actions may be only on {names}, which are down");
            is_refusal_for_corruption(&reason, late, &[corrupt])
        };
        assert!(is_repeated("store-0, store-1"));
        for names in ["store-0", "store-1", "store-0, store-2", "store-0, store-1, store-2"] {
            assert!(!is_repeated(names), "{names}");
        }
        assert!(!is_refusal_for_corruption("forked on store-0, store-1", late, &[corrupt]));
    }
}
