//! Typed requests to the leader of the managers.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{
    AdminReply, AdminRequest, ClusterState, ClusterStatus, ClusterSummary, RecoveryChoice,
    SnapshotInfo,
};
use worldcut_protocol::protocol::bans::Sanction;
use worldcut_protocol::protocol::trust::Trust;
use worldcut_protocol::quarantine::HandlerReport;
use worldcut_protocol::topology::Topology;

use super::connection::{Connection, Incoming};
use super::shared_request::SharedRequest;
use crate::runtime::{CertificateRejection, Credentials};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);
const REPEAT_PERIOD: Duration = Duration::from_millis(50);
/// A silent leader may be busy with earlier copies of the request, so the period grows to this.
const MAX_REPEAT_PERIOD: Duration = Duration::from_millis(400);
const STATUS_PERIOD: Duration = Duration::from_millis(500);
const REMOVAL_WARNING_PERIOD: Duration = Duration::from_secs(3);
/// A step may be the copy of a whole replica.
const DEFAULT_STEP_TIMEOUT: Duration = Duration::from_mins(10);
/// The start of the leader's answer while the cluster is blocked, which may end by itself.
const BLOCKED_PREFIX: &str = "the cluster is blocked: ";

/// The leader's refusal of a request, which repeating it does not change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Rejection(String);

/// Finds the leader, and repeats each request until it has the answer.
///
/// A request fails when no leader has answered, or the cluster has been blocked, for the timeout.
/// It also fails when the leader has finished no step of it for the step timeout. It may still take
/// effect later.
#[derive(Clone)]
pub struct AdminClient {
    pub(super) connection: Arc<Connection>,
    pub(crate) progress: ProgressBar,
    leader: Arc<Mutex<Option<NodeId>>>,
    timeout: Duration,
    step_timeout: Duration,
    shared_status: Option<Arc<SharedRequest<AdminReply>>>,
    shared_summary: Option<Arc<SharedRequest<AdminReply>>>,
}

impl AdminClient {
    /// Must be called in a Tokio runtime. Connections are opened on first use.
    pub fn new(topology: Arc<Topology>, credentials: &Credentials) -> Self {
        Self {
            connection: Arc::new(Connection::open(topology, credentials)),
            progress: ProgressBar::hidden(),
            leader: Arc::default(),
            timeout: DEFAULT_TIMEOUT,
            step_timeout: DEFAULT_STEP_TIMEOUT,
            shared_status: None,
            shared_summary: None,
        }
    }

    /// Returns a client on the same connections, with another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// Returns a client on the same connections, with another timeout for each step of a request.
    pub fn with_step_timeout(&self, step_timeout: Duration) -> Self {
        Self { step_timeout, ..self.clone() }
    }

    /// Returns a client on the same connections, which reports long work to `progress`.
    pub fn with_progress(&self, progress: ProgressBar) -> Self {
        Self { progress, ..self.clone() }
    }

    /// Returns a client for many concurrent tasks, which has one request for the status in flight, and one for the summary.
    /// The leader queues only a few for each tool, so a busy one could drop every repeat of another.
    pub(super) fn with_shared_status(&self) -> Self {
        let [shared_status, shared_summary] =
            [(); 2].map(|()| Some(Arc::new(SharedRequest::new())));
        Self { shared_status, shared_summary, ..self.clone() }
    }

    /// Returns the leader's status of the cluster and of each node.
    pub async fn get_status(&self) -> Result<ClusterStatus> {
        match self.send_query(AdminRequest::GetStatus, self.shared_status.as_deref()).await? {
            AdminReply::Status(status) => Ok(*status),
            reply => Err(describe_unexpected(reply)),
        }
    }

    /// Returns the part of the status that costs the leader little.
    pub(crate) async fn get_summary(&self) -> Result<ClusterSummary> {
        match self.send_query(AdminRequest::GetSummary, self.shared_summary.as_deref()).await? {
            AdminReply::Summary(summary) => Ok(*summary),
            reply => Err(describe_unexpected(reply)),
        }
    }

    /// Returns the reply to `request`, and uses the addresses of its placement from then on.
    async fn send_query(
        &self,
        request: AdminRequest,
        shared: Option<&SharedRequest<AdminReply>>,
    ) -> Result<AdminReply> {
        let reply = match shared {
            Some(shared) => shared.get_reply(self.send_request(request)).await?,
            None => self.send_request(request).await?,
        };
        let placement = match &reply {
            AdminReply::Status(status) => status.placement.as_ref(),
            AdminReply::Summary(summary) => summary.placement.as_ref(),
            _ => None,
        };
        if let Some(placement) = placement {
            self.connection.set_topology(placement.topology.clone());
        }
        Ok(reply)
    }

    /// Waits for a snapshot that is cut after this call. With `is_full`, every server first
    /// rewrites all its state.
    pub async fn create_snapshot(
        &self,
        is_full: bool,
        is_retained: bool,
        name: Option<String>,
    ) -> Result<SnapshotInfo> {
        self.wait_for_snapshot(AdminRequest::CreateSnapshot { is_full, is_retained, name }).await
    }

    /// Returns the retained snapshots and the newest complete one, oldest first.
    pub async fn list_snapshots(&self) -> Result<Vec<SnapshotInfo>> {
        match self.send_request(AdminRequest::ListSnapshots).await? {
            AdminReply::Snapshots(snapshots) => Ok(snapshots),
            reply => Err(describe_unexpected(reply)),
        }
    }

    /// Stops retaining snapshot `id`. Fails if it is not retained.
    pub async fn delete_snapshot(&self, id: Epoch) -> Result<()> {
        self.wait_until_done(AdminRequest::DeleteSnapshot { id }).await
    }

    /// Reports that a backup has `snapshot`, for the metric of its age.
    pub(crate) async fn record_backup(&self, snapshot: &SnapshotInfo) -> Result<()> {
        let SnapshotInfo { id, unix_time_ms, .. } = *snapshot;
        self.wait_until_done(AdminRequest::RecordBackup { id, unix_time_ms }).await
    }

    /// Rolls the world back to snapshot `id`, and returns the new snapshot that republishes it.
    pub async fn restore_snapshot(&self, id: Epoch) -> Result<SnapshotInfo> {
        self.wait_for_snapshot(AdminRequest::RestoreSnapshot { id }).await
    }

    /// Like [`Self::restore_snapshot`], but returns `None` and changes nothing if snapshot `id` has
    /// ever been restored.
    pub async fn restore_snapshot_once(&self, id: Epoch) -> Result<Option<SnapshotInfo>> {
        match self.send_unless_blocked(AdminRequest::RestoreSnapshotOnce { id }).await? {
            AdminReply::Snapshot(snapshot) => Ok(Some(snapshot)),
            AdminReply::Done => Ok(None),
            reply => Err(describe_unexpected(reply)),
        }
    }

    /// Waits until an earlier restore of snapshot `id` is durable. Fails if there is none.
    pub(crate) async fn await_restore(&self, id: Epoch) -> Result<()> {
        self.wait_until_done(AdminRequest::AwaitRestore { id }).await
    }

    /// Waits until every shard has moved off `server`.
    pub async fn drain_server(&self, server: NodeId) -> Result<()> {
        self.wait_until_done(AdminRequest::DrainServer { server }).await
    }

    /// Lets a drained server take shards again.
    pub async fn undrain_server(&self, server: NodeId) -> Result<()> {
        self.wait_until_done(AdminRequest::UndrainServer { server }).await
    }

    /// Quarantines the handler with `tag` on all objects, or releases it on all.
    pub async fn set_quarantine(&self, tag: u32, is_quarantined: bool) -> Result<()> {
        self.wait_until_done(AdminRequest::SetQuarantine { tag, is_quarantined }).await
    }

    /// Kicks, bans or unbans the player whose actor is `actor`.
    pub async fn apply_sanction(&self, actor: ObjectId, sanction: Sanction) -> Result<()> {
        self.wait_until_done(AdminRequest::Sanction { actor, sanction }).await
    }

    /// Returns the actors of the banned players.
    pub async fn list_bans(&self) -> Result<BTreeSet<ObjectId>> {
        match self.send_unless_blocked(AdminRequest::ListBans).await? {
            AdminReply::Bans(actors) => Ok(actors),
            reply => Err(describe_unexpected(reply)),
        }
    }

    /// Waits until `zone` has at least `cell_count` cells, and that is durable.
    pub async fn split_zone(&self, zone: ShardId, cell_count: usize) -> Result<()> {
        self.wait_until_done(AdminRequest::SplitZone { zone, cell_count }).await
    }

    /// Waits until `zone` is whole, and that is durable.
    pub async fn merge_zone(&self, zone: ShardId) -> Result<()> {
        self.wait_until_done(AdminRequest::MergeZone { zone }).await
    }

    /// Replaces the topology if it still equals `expected`, and waits until the removed nodes hold
    /// no shard, replica or vote.
    pub async fn set_topology(&self, expected: Arc<Topology>, new: Arc<Topology>) -> Result<()> {
        let request = AdminRequest::SetTopology { expected, topology: new };
        tokio::select! {
            result = self.wait_until_done(request) => result,
            never = self.warn_of_waiting_removal() => match never {},
        }
    }

    /// Logs why a removal is waiting, whenever the leader reports another cause.
    async fn warn_of_waiting_removal(&self) -> Infallible {
        let mut last_warning = None;
        loop {
            sleep(REMOVAL_WARNING_PERIOD).await;
            let Ok(status) = self.get_status().await else { continue };
            let warning = status.removal_obstacle;
            if warning != last_warning {
                last_warning = warning.inspect(|warning| tracing::warn!("{warning}"));
            }
        }
    }

    /// Waits until no later generation can run the handler. Fails if it is not known to be fatal,
    /// or after the timeout, even if the leader is still working.
    pub(crate) async fn report_handler(&self, report: HandlerReport) -> Result<()> {
        let reply = timeout(self.timeout, self.send_request(AdminRequest::ReportHandler(report)));
        expect_done(reply.await??)
    }

    /// Lets a recovery that may lose durable actions go on, and waits until a generation starts.
    pub async fn finish_recovery(&self, choice: RecoveryChoice) -> Result<()> {
        expect_done(self.send_request(AdminRequest::FinishRecovery(choice)).await?)
    }

    /// Sends `trust` to `nodes`, and returns the merged trust of each that saves it in the timeout.
    pub(crate) async fn exchange_trust(
        &self,
        nodes: Vec<NodeId>,
        trust: &Trust,
    ) -> BTreeMap<NodeId, Trust> {
        let build = |id| Message::Trust { request_id: Some(id), trust: trust.clone().into() };
        let get_trust = |(node, reply)| match reply {
            Some(AdminReply::Trust(trust)) => Some((node, *trust)),
            _ => None,
        };
        self.collect_replies(nodes, build).await.into_iter().filter_map(get_trust).collect()
    }

    /// Returns why the last handshake with a manager has failed, if a certificate was the cause.
    pub(crate) fn find_rejection(&self) -> Option<CertificateRejection> {
        self.connection.find_rejection()
    }

    /// Returns those of `nodes` that answer in the timeout, in the order of their names.
    pub(crate) async fn list_answering(&self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        let replies = self.probe_nodes(nodes).await.into_iter();
        replies.filter_map(|(node, reply)| reply.map(|_| node)).collect()
    }

    /// Like [`Self::collect_replies`], with a request that nodes of every role answer.
    pub(crate) async fn probe_nodes(
        &self,
        nodes: Vec<NodeId>,
    ) -> BTreeMap<NodeId, Option<AdminReply>> {
        let build =
            |request_id| Message::AdminRequest { request_id, request: AdminRequest::GetTopology };
        self.collect_replies(nodes, build).await
    }

    /// Repeats a request to each of `nodes`, and returns the first reply of each, or `None` for one
    /// that is not running. It omits those that have timed out.
    pub(crate) async fn collect_replies(
        &self,
        mut nodes: Vec<NodeId>,
        build_request: impl FnOnce(u64) -> Message,
    ) -> BTreeMap<NodeId, Option<AdminReply>> {
        let (mut mailbox, mut replies) = (self.connection.open_mailbox(), BTreeMap::new());
        let message = build_request(mailbox.id);
        let start = Instant::now();
        while !nodes.is_empty() && start.elapsed() < self.timeout {
            nodes.iter().for_each(|node| self.connection.send(*node, message.clone()));
            let round_end =
                Instant::now() + start.elapsed().clamp(REPEAT_PERIOD, MAX_REPEAT_PERIOD);
            while let Ok(incoming) = timeout_at(round_end, mailbox.receive()).await {
                let (from, mut reply) = match incoming {
                    Incoming::Admin(from, reply) => (from, Some(reply)),
                    Incoming::Refusal(from) => (from, None),
                    _ => continue,
                };
                let answered = nodes.extract_if(.., |node| *node == from);
                replies.extend(answered.map(|node| (node, reply.take())));
            }
        }
        replies
    }

    async fn wait_for_snapshot(&self, request: AdminRequest) -> Result<SnapshotInfo> {
        match self.send_unless_blocked(request).await? {
            AdminReply::Snapshot(snapshot) => Ok(snapshot),
            reply => Err(describe_unexpected(reply)),
        }
    }

    pub(crate) async fn wait_until_done(&self, request: AdminRequest) -> Result<()> {
        expect_done(self.send_unless_blocked(request).await?)
    }

    pub(crate) async fn send_unless_blocked(&self, request: AdminRequest) -> Result<AdminReply> {
        tokio::select! {
            reply = self.send_request(request) => reply,
            Err(error) = self.fail_when_blocked() => Err(error),
        }
    }

    async fn fail_when_blocked(&self) -> Result<Infallible> {
        let mut unblocked_at = Instant::now();
        loop {
            sleep(STATUS_PERIOD).await;
            match self.get_summary().await?.state {
                ClusterState::Blocked { reason, .. } => {
                    ensure!(unblocked_at.elapsed() < self.timeout, "{BLOCKED_PREFIX}{reason}")
                }
                _ => unblocked_at = Instant::now(),
            }
        }
    }

    /// Returns the leader's final reply.
    pub(super) async fn send_request(&self, request: AdminRequest) -> Result<AdminReply> {
        if !request.must_run_once() {
            return self.repeat_request(request).await;
        }
        match self.repeat_request(AdminRequest::GetSequence).await? {
            AdminReply::Sequence(sequence) => {
                self.repeat_request(AdminRequest::Once { sequence, request: request.into() }).await
            }
            reply => Err(describe_unexpected(reply)),
        }
    }

    async fn repeat_request(&self, request: AdminRequest) -> Result<AdminReply> {
        let mut mailbox = self.connection.open_mailbox();
        let mut answered_at = Instant::now();
        let (mut max_finished_steps, mut step_start) = (0, Instant::now());
        let mut cause = None;
        // A round in which the presumed leader is silent is followed by one that asks everyone.
        let mut leader = *self.leader.lock().unwrap();
        while answered_at.elapsed() < self.timeout {
            let topology = self.connection.get_topology();
            let recipient = leader.take();
            for manager in topology.list_nodes(Role::Manager) {
                if recipient.is_none_or(|leader| leader == manager) {
                    let (request_id, request) = (mailbox.id, request.clone());
                    self.connection.send(manager, Message::AdminRequest { request_id, request });
                }
            }
            let period = answered_at.elapsed().clamp(REPEAT_PERIOD, MAX_REPEAT_PERIOD);
            let round_end = Instant::now() + period;
            while let Ok(incoming) = timeout_at(round_end, mailbox.receive()).await {
                let Incoming::Admin(from, reply) = incoming else { continue };
                if let AdminReply::Topology(topology) = reply {
                    self.connection.set_topology(topology);
                    continue;
                }
                if let AdminReply::NotLeader { leader, reason } = reply {
                    if leader.is_some_and(|leader| !topology.nodes.contains_key(&leader)) {
                        let (request_id, request) = (mailbox.id, AdminRequest::GetTopology);
                        self.connection.send(from, Message::AdminRequest { request_id, request });
                    }
                    cause = Some(match leader {
                        Some(leader) => format!("the leader, {leader}, does not answer"),
                        None => format!("the managers have no leader: {reason}"),
                    });
                    continue;
                }
                (leader, answered_at) = (Some(from), Instant::now());
                *self.leader.lock().unwrap() = leader;
                match reply {
                    AdminReply::Pending { finished_steps, total_steps } => {
                        self.progress.set_length(total_steps);
                        self.progress.set_position(finished_steps);
                        if finished_steps > max_finished_steps {
                            (max_finished_steps, step_start) = (finished_steps, Instant::now());
                        }
                        let step_timeout = self.step_timeout;
                        ensure!(
                            step_start.elapsed() < step_timeout,
                            "no progress for {step_timeout:?}, after {finished_steps} of {total_steps} \
                             steps; `status` shows what the cluster waits for, and a repeat continues"
                        );
                    }
                    AdminReply::Failed(cause) if cause.starts_with(BLOCKED_PREFIX) => bail!(cause),
                    AdminReply::Failed(cause) => bail!(Rejection(cause)),
                    AdminReply::Conflict(conflict) => bail!(conflict),
                    reply => return Ok(reply),
                }
            }
            // The time for which this process was suspended is no silence of the leader.
            answered_at = Instant::now().min(answered_at + round_end.elapsed());
        }
        match (cause, self.connection.find_rejection()) {
            // A manager that has missed the same rotation knows no leader.
            (_, Some(rejection)) if rejection.is_directory_outdated => bail!(rejection),
            (Some(cause), _) => bail!(cause),
            (None, Some(rejection)) => bail!(rejection),
            (None, None) => bail!("no manager is reachable"),
        }
    }
}

fn expect_done(reply: AdminReply) -> Result<()> {
    match reply {
        AdminReply::Done => Ok(()),
        reply => Err(describe_unexpected(reply)),
    }
}

pub(super) fn describe_unexpected(reply: AdminReply) -> anyhow::Error {
    anyhow!("unexpected reply from the leader: {reply:?}")
}
