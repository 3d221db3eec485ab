//! `manager recover`: a new quorum after the old one is lost, and the choice between forks.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use worldcut_manager::check_recovery;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::{AdminReply, RecoveryChoice};
use worldcut_protocol::protocol::store_status::StoreStatus;

use super::Cluster;
use crate::admin::AdminClient;

const QUORUM_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long stores get to read their archives, if they have just been started.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds the 30 s after its start at which a store gives up an unread `recovery` file.
const UNREAD_RECORD_TIMEOUT: Duration = Duration::from_secs(35);
const STATUS_PERIOD: Duration = Duration::from_millis(200);

impl Cluster {
    /// Restarts the local ones of `survivors` as the only voters, after the quorum is lost for good.
    /// By default they are the running local managers. Without a `choice`, it changes nothing
    /// unless the stores prove that no durable action would be lost.
    pub async fn recover_managers(
        &self,
        admin: &AdminClient,
        survivors: &[NodeId],
        choice: Option<RecoveryChoice>,
    ) -> Result<()> {
        if needs_forced_quorum(admin).await? {
            self.force_quorum(admin, survivors.to_vec(), choice).await?;
        } else if choice.is_some_and(|choice| choice.accepts_data_loss) {
            self.wait_until_leader_hears_local_stores(admin).await?;
        }
        match choice {
            Some(choice) => admin.finish_recovery(choice).await,
            None => Ok(()),
        }
    }

    async fn force_quorum(
        &self,
        admin: &AdminClient,
        mut survivors: Vec<NodeId>,
        choice: Option<RecoveryChoice>,
    ) -> Result<()> {
        let managers = self.list_role(Role::Manager);
        if let Some(node) = survivors.iter().find(|node| !managers.contains(node)) {
            bail!("{node} is not a manager of this cluster");
        }
        if survivors.is_empty() {
            for manager in &managers {
                if self.get_pid(*manager)?.is_some() && !self.has_foreign_data(*manager)? {
                    survivors.push(*manager);
                }
            }
            ensure!(
                !survivors.is_empty(),
                "no local manager is running; name them with --survivors"
            );
        }
        let local: Vec<_> = survivors.iter().copied().filter(|node| self.is_local(*node)).collect();
        ensure!(
            !local.is_empty(),
            "none of the survivors ({}) runs from this directory",
            join_names(survivors.iter())
        );
        for manager in &local {
            ensure!(
                !self.has_foreign_data(*manager)?,
                "the data directory of {manager} belongs to another world; nothing was changed"
            );
        }
        // The machines of late stores may have brought their managers back too.
        let has_waited = self.wait_for_stores(choice).await?;
        if has_waited && !needs_forced_quorum(admin).await? {
            return Ok(());
        }
        self.stop_nodes(&managers)?;
        self.start_forced_managers(&local, &survivors)
    }

    /// Describes a local store that runs and fails `has_reported`, if there is one.
    fn describe_silent_store(
        &self,
        has_reported: impl Fn(NodeId) -> bool,
    ) -> Result<Option<String>> {
        for store in self.list_role(Role::Store).into_iter().filter(|it| !has_reported(*it)) {
            if self.get_pid(store)?.is_some() && !self.has_foreign_data(store)? {
                return Ok(Some(format!(
                    "{store} is running but has not reported its snapshots; repeat the command \
                     once it has read its files, or give them up with `node stop {store}`"
                )));
            }
        }
        Ok(None)
    }

    /// The leader of a pending recovery has stopped waiting for stores, and would choose at once.
    async fn wait_until_leader_hears_local_stores(&self, admin: &AdminClient) -> Result<()> {
        let start = Instant::now();
        loop {
            let status = admin.get_status().await?;
            let is_up = |store| status.nodes.get(&store).is_some_and(|node| node.is_up);
            let reason = self.describe_silent_store(is_up)?.filter(|_| status.is_recovery_pending);
            let Some(reason) = reason else { return Ok(()) };
            ensure!(start.elapsed() <= STORE_TIMEOUT, "nothing was changed: {reason}");
            tokio::time::sleep(STATUS_PERIOD).await;
        }
    }

    /// Returns whether the stores that answered the first poll did not suffice.
    async fn wait_for_stores(&self, choice: Option<RecoveryChoice>) -> Result<bool> {
        // A client adopts the topology of a status, and an outdated leader's may lack some stores.
        let admin = self.connect_admin().await?;
        let (topology, settings) = (self.get_topology(), self.config.get_settings());
        let (start, mut statuses) = (Instant::now(), BTreeMap::new());
        let mut has_waited = false;
        loop {
            let stores = topology.list_nodes(Role::Store);
            // An error may be transient, and that of a repaired file lasts until the store's next sweep.
            let has_error = |it: &StoreStatus| it.read_error.is_some() || it.disk_error.is_some();
            let missing =
                Vec::from_iter(stores.filter(|it| statuses.get(it).is_none_or(has_error)));
            for (store, reply) in admin.poll_nodes(&missing).await {
                if let AdminReply::Store(status) = reply {
                    statuses.insert(store, *status);
                }
            }
            let mut result = check_recovery(&topology, settings, &statuses, choice);
            if choice.is_some_and(|choice| choice.accepts_data_loss)
                && let Some(reason) = self.describe_silent_store(|it| statuses.contains_key(&it))?
            {
                result = Err(reason);
            }
            // A recovery does not depend on a store with a `read_error`.
            let awaits_record =
                statuses.values().any(|it| it.has_unread_record() && it.read_error.is_none());
            if result.is_ok() && awaits_record && start.elapsed() <= UNREAD_RECORD_TIMEOUT {
                // A store may fall silent during this wait.
                statuses.clear();
                tokio::time::sleep(STATUS_PERIOD).await;
            } else if result.is_ok() || missing.is_empty() || start.elapsed() > STORE_TIMEOUT {
                result.map_err(|reason| anyhow!("nothing was changed: {reason}"))?;
                return Ok(has_waited);
            }
            has_waited = true;
        }
    }
}

/// Returns false if a recovery has already forced a quorum, and fails if an intact one exists.
///
/// A timeout proves nothing about the leader, which only this command may be unable to reach.
async fn needs_forced_quorum(admin: &AdminClient) -> Result<bool> {
    let mut report = None;
    // A leader that was elected during the first attempt answers the second.
    for _ in 0..2 {
        match admin.with_timeout(QUORUM_PROBE_TIMEOUT).get_status().await {
            Ok(status) if status.is_recovery_pending => return Ok(false),
            Ok(status) if status.is_catalog_stale => return Ok(true),
            Ok(status) => {
                bail!("the managers have a quorum, led by {}; nothing was changed", status.leader)
            }
            Err(_) => report = admin.find_reported_leader().await,
        }
        if report.is_none() {
            break;
        }
    }
    let Some((manager, leader)) = report else { return Ok(true) };
    bail!(
        "the managers have a quorum: {manager} hears its leader, {leader}, which does not answer this \
         command; restart {leader} if that lasts; nothing was changed"
    )
}
