//! The procedure of `manager recover`, which both the command and the simulator run.
//!
//! It performs no I/O: the future is a state machine whose only inputs and outputs are the calls of
//! an [`Environment`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::names::join_names;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::admin::{AdminReply, ClusterStatus, RecoveryChoice};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

use super::check_stores;

const QUORUM_PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long stores get to read their files, if they have just been started.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);
/// The same while a store retries the read of its checkpoint, which it does at least every 8 s.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_PERIOD: Duration = Duration::from_millis(50);

/// What the cluster directory knows of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// It runs from another directory.
    Remote,
    Stopped,
    Running,
}

/// Why the procedure has changed nothing.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the managers have a quorum, led by {0}; nothing was changed")]
    HasQuorum(NodeId),
    #[error(
        "the managers have a quorum: {manager} hears its leader, {leader}, which does not answer this \
         command; restart {leader} if that lasts; nothing was changed"
    )]
    HasSilentLeader { manager: NodeId, leader: NodeId },
    #[error(
        "nothing was changed: {0} has started meanwhile, and may complete a quorum; repeat the \
         command if `status` still finds no leader"
    )]
    StartedManager(NodeId),
    #[error("{0} is not a manager of this cluster")]
    NotManager(NodeId),
    #[error("no local manager is running; name them with --survivors")]
    NoSurvivor,
    #[error("none of the survivors ({}) runs from this directory", join_names(.0))]
    NoLocalSurvivor(Vec<NodeId>),
    #[error("the data directory of {0} belongs to another world; nothing was changed")]
    ForeignSurvivor(NodeId),
    #[error(
        "nothing was changed: {0} is running but has not reported its snapshots; repeat the command \
         once it has read its files, or give them up with `node stop {0}`"
    )]
    SilentStore(NodeId),
    /// The stores do not prove that nothing would be lost.
    #[error("nothing was changed: {0}")]
    Unproven(String),
}

/// The clock, the network and the processes of one cluster directory.
#[expect(async_fn_in_trait, reason = "no caller needs a generic future to be `Send`")]
pub trait Environment {
    type Error: From<Refusal>;

    fn get_time(&self) -> Time;
    async fn sleep(&mut self, duration: Duration) -> Result<(), Self::Error>;
    /// Returns the leader's status, or `None` if no leader answers within `timeout`.
    async fn get_status(&mut self, timeout: Duration)
    -> Result<Option<ClusterStatus>, Self::Error>;
    /// Asks each of `nodes` for its status once, and returns the replies that arrive soon.
    async fn poll_nodes(
        &mut self,
        nodes: &[NodeId],
    ) -> Result<Vec<(NodeId, AdminReply)>, Self::Error>;
    fn get_node_state(&self, node: NodeId) -> Result<NodeState, Self::Error>;
    /// Returns whether the data directory of the local `node` belongs to another world.
    fn has_foreign_data(&self, node: NodeId) -> Result<bool, Self::Error>;
    /// Stops every local manager, and starts `local_survivors` with `survivors` as the forced voters.
    async fn force_quorum(
        &mut self,
        local_survivors: &[NodeId],
        survivors: &[NodeId],
    ) -> Result<(), Self::Error>;
    /// Repeats `choice` to the leader until a generation has started.
    async fn send_choice(&mut self, choice: RecoveryChoice) -> Result<(), Self::Error>;
}

/// The arguments of `manager recover`.
pub struct Procedure<'a> {
    /// That of the cluster directory.
    pub topology: Arc<Topology>,
    pub settings: &'a Settings,
    /// If empty, the running local managers.
    pub survivors: &'a [NodeId],
    /// Without it, nothing changes unless the stores prove that nothing would be lost.
    pub choice: Option<RecoveryChoice>,
}

impl Procedure<'_> {
    /// Forces a quorum unless a leader already waits for an operator, and then sends `choice`.
    pub async fn run<E: Environment>(&self, environment: &mut E) -> Result<(), E::Error> {
        let mut waiting_leader = self.find_waiting_leader(environment).await?;
        if waiting_leader.is_none() {
            let (local_survivors, survivors) = self.list_survivors(environment)?;
            let stopped_managers = self.list_stopped_managers(environment)?;
            // The machines of late stores may have brought their managers back too.
            if self.wait_for_stores(environment).await? {
                waiting_leader = self.find_waiting_leader(environment).await?;
            }
            match waiting_leader {
                None => {
                    // Its startup and an election can outlast `QUORUM_PROBE_TIMEOUT`.
                    let still_stopped = self.list_stopped_managers(environment)?;
                    let is_started =
                        |it: &_| !still_stopped.contains(it) && !survivors.contains(it);
                    if let Some(manager) = stopped_managers.into_iter().find(is_started) {
                        return Err(Refusal::StartedManager(manager).into());
                    }
                    environment.force_quorum(&local_survivors, &survivors).await?;
                }
                // Every cold start waits for stores at first, and then continues without a choice.
                Some(leader) if self.choice.is_none() => {
                    return Err(Refusal::HasQuorum(leader).into());
                }
                Some(_) => {}
            }
        }
        if waiting_leader.is_some() {
            self.wait_until_leader_hears_stores(environment).await?;
        }
        match self.choice {
            Some(choice) => environment.send_choice(choice).await,
            None => Ok(()),
        }
    }

    /// Returns the leader if it waits for stores or a choice, or `None` if a quorum must be forced.
    /// Fails if any other intact quorum exists.
    ///
    /// A timeout proves nothing about the leader, which only this command may be unable to reach.
    async fn find_waiting_leader<E: Environment>(
        &self,
        environment: &mut E,
    ) -> Result<Option<NodeId>, E::Error> {
        let managers = Vec::from_iter(self.topology.list_nodes(Role::Manager));
        // A leader that was elected during the first attempt answers the second.
        let mut is_last_attempt = false;
        loop {
            match environment.get_status(QUORUM_PROBE_TIMEOUT).await? {
                Some(status) if status.is_recovery_pending => return Ok(Some(status.leader)),
                Some(status) if status.is_catalog_stale => return Ok(None),
                Some(status) => return Err(Refusal::HasQuorum(status.leader).into()),
                None => {}
            }
            let mut replies = environment.poll_nodes(&managers).await?.into_iter();
            let report = replies.find_map(|(manager, reply)| match reply {
                AdminReply::NotLeader { leader, .. } => Some((manager, leader?)),
                _ => Some((manager, manager)),
            });
            let Some((manager, leader)) = report else { return Ok(None) };
            if std::mem::replace(&mut is_last_attempt, true) {
                return Err(Refusal::HasSilentLeader { manager, leader }.into());
            }
        }
    }

    fn list_stopped_managers<E: Environment>(
        &self,
        environment: &E,
    ) -> Result<Vec<NodeId>, E::Error> {
        let mut stopped_managers = Vec::new();
        for manager in self.topology.list_nodes(Role::Manager) {
            let is_stopped = environment.get_node_state(manager)? == NodeState::Stopped;
            stopped_managers.extend(is_stopped.then_some(manager));
        }
        Ok(stopped_managers)
    }

    /// Returns the local survivors, and all of them.
    fn list_survivors<E: Environment>(
        &self,
        environment: &E,
    ) -> Result<(Vec<NodeId>, Vec<NodeId>), E::Error> {
        let managers = Vec::from_iter(self.topology.list_nodes(Role::Manager));
        if let Some(node) = self.survivors.iter().find(|node| !managers.contains(node)) {
            return Err(Refusal::NotManager(*node).into());
        }
        let mut local = Vec::new();
        for manager in managers {
            let is_survivor = match environment.get_node_state(manager)? {
                NodeState::Running if self.survivors.is_empty() => {
                    !environment.has_foreign_data(manager)?
                }
                state => state != NodeState::Remote && self.survivors.contains(&manager),
            };
            if is_survivor && environment.has_foreign_data(manager)? {
                return Err(Refusal::ForeignSurvivor(manager).into());
            }
            local.extend(is_survivor.then_some(manager));
        }
        match (local.is_empty(), self.survivors) {
            (true, []) => Err(Refusal::NoSurvivor.into()),
            (true, survivors) => Err(Refusal::NoLocalSurvivor(survivors.into()).into()),
            (false, []) => Ok((local.clone(), local)),
            (false, survivors) => Ok((local, survivors.into())),
        }
    }

    /// Returns a running local store that fails `has_reported`, if `choice` would give it up.
    fn find_silent_store<E: Environment>(
        &self,
        environment: &E,
        has_reported: impl Fn(NodeId) -> bool,
    ) -> Result<Option<NodeId>, E::Error> {
        let accepts_data_loss = self.choice.is_some_and(|choice| choice.accepts_data_loss);
        for store in self.topology.list_nodes(Role::Store) {
            if accepts_data_loss
                && !has_reported(store)
                && environment.get_node_state(store)? == NodeState::Running
                && !environment.has_foreign_data(store)?
            {
                return Ok(Some(store));
            }
        }
        Ok(None)
    }

    /// A leader that waits for a choice has stopped waiting for stores, and would apply it at once.
    async fn wait_until_leader_hears_stores<E: Environment>(
        &self,
        environment: &mut E,
    ) -> Result<(), E::Error> {
        let deadline = environment.get_time() + STORE_TIMEOUT;
        loop {
            let status = environment.get_status(QUORUM_PROBE_TIMEOUT).await?;
            let has_reported = |store| {
                status.as_ref().is_some_and(|status| {
                    !status.is_recovery_pending
                        || status.nodes.get(&store).is_some_and(|it| it.is_up)
                })
            };
            let Some(store) = self.find_silent_store(environment, has_reported)? else {
                return Ok(());
            };
            if environment.get_time() > deadline {
                return Err(Refusal::SilentStore(store).into());
            }
            environment.sleep(POLL_PERIOD).await?;
        }
    }

    /// Returns whether the stores that answered the first poll did not suffice.
    async fn wait_for_stores<E: Environment>(&self, environment: &mut E) -> Result<bool, E::Error> {
        let start_time = environment.get_time();
        let (mut statuses, mut has_waited) = (BTreeMap::new(), false);
        loop {
            // An error may be transient, and that of a repaired file lasts until the store's next sweep.
            let has_error = |it: &StoreStatus| it.read_error.is_some() || it.disk_error.is_some();
            let stores = self.topology.list_nodes(Role::Store);
            let missing =
                Vec::from_iter(stores.filter(|it| statuses.get(it).is_none_or(has_error)));
            for (store, reply) in environment.poll_nodes(&missing).await? {
                if let AdminReply::Store(status) = reply {
                    statuses.insert(store, *status);
                }
            }
            let refusal = match self
                .find_silent_store(environment, |it| statuses.contains_key(&it))?
            {
                Some(store) => Refusal::SilentStore(store),
                None => match check_stores(&self.topology, self.settings, &statuses, self.choice) {
                    Ok(()) => return Ok(has_waited),
                    Err(reason) => Refusal::Unproven(reason),
                },
            };
            let mut inventories = statuses.values().filter_map(|it| it.inventory.as_ref());
            let is_retrying = inventories.any(|it| it.is_checkpoint_unread);
            let timeout = if is_retrying { CHECKPOINT_TIMEOUT } else { STORE_TIMEOUT };
            if missing.is_empty() || environment.get_time() > start_time + timeout {
                return Err(refusal.into());
            }
            has_waited = true;
            environment.sleep(POLL_PERIOD).await?;
        }
    }
}
