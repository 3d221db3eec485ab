//! The leader's failure detector, and the last status of every node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use worldcut_protocol::ids::{Incarnation, NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::{Member, Placement};
use worldcut_protocol::protocol::control::{GatewayStatus, ServerLoad, ServerStatus};
use worldcut_protocol::protocol::store_status::StoreStatus;
use worldcut_protocol::replicas::StoreStatuses;
use worldcut_protocol::router::Port;
use worldcut_protocol::settings::{FailureSettings, HEARTBEAT_PERIOD};
use worldcut_protocol::timeouts::{MAX_CONTROL_SILENCE, MIN_TAKEOVER_TIMEOUT};
use worldcut_protocol::topology::Topology;

use super::node_table::NodeTable;
use super::planner::shards::ShardSizes;
use super::starvation::{MIN_STALL_DURATION, Stalls};
use super::tick_rate::TickRate;

/// The most that the clock advances at once. A longer gap was a pause of the leader itself.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(100);

/// A node that has missed this many [`StatusRound`]s is silent also for the leader's pauses.
const MISSED_ROUND_COUNT: u64 = 3;

/// A refusal this soon after an incarnation's first status may have come from before its start.
/// A status this soon after a refusal may have been sent before the exit.
const REORDERING_WINDOW: Duration = Duration::from_millis(200);

/// A leader that has no status of any server or store for this many heartbeats was cut off from them.
const MAX_CONTACT_GAP_HEARTBEATS: u32 = 2;

/// The timeout is at least this many times the median server's mean heartbeat delay. On a saturated
/// host the slowest of many servers waits far longer for a core than the median one does.
const TIMEOUT_PER_DELAY: u32 = 128;
const MAX_TIMEOUT_FACTOR: u32 = 10;

const MAX_RETIRED_INCARNATIONS: usize = 8;

#[derive(Clone, Copy, Default)]
struct Contact {
    /// `None` until the first status.
    incarnation: Option<Incarnation>,
    first_status_time: Duration,
    last_status_time: Duration,
    refusal_time: Option<Duration>,
    /// The [`StatusRound::index`] of its last status.
    round_index: u64,
    /// The part of its silence for which the clock stood still.
    uncounted_silence: Duration,
}

/// A period of at least a heartbeat in which most servers report. It shows that the leader is
/// receiving, however little CPU time it gets.
#[derive(Default)]
struct StatusRound {
    index: u64,
    start_time: Time,
    start_clock: Duration,
    server_count: usize,
}

#[derive(Default)]
pub(super) struct ServerRecord {
    pub status: ServerStatus,
    pub load: Option<ServerLoad>,
    pub stalls: Stalls,
    pub tick_rate: TickRate,
    /// Incarnations have no order, so a delayed status is recognized by having been replaced.
    retired: VecDeque<Incarnation>,
}

pub(super) struct StoreRecord {
    pub status: StoreStatus,
    /// The time from the directive that `status` echoes to its arrival.
    pub round_trip: Duration,
    /// When the store last reported no disk error.
    last_writable_time: Duration,
}

/// Every time in here is on [`Health::clock`].
pub(super) struct Health {
    /// How long this leader has been able to receive statuses. It stands still while the leader is
    /// paused or has no quorum, so that no node times out then.
    pub clock: Duration,
    last_update_time: Time,
    round: StatusRound,
    /// The servers that had reported within the timeout at the last reconciliation.
    live_server_count: usize,
    /// Stands for the nodes that have not reported. Its round is that of the last first report.
    unheard: Contact,
    /// When any server or store last reported.
    last_contact_time: Duration,
    /// The total of the periods in which none of them reported. They count as no node's silence.
    isolation_duration: Duration,
    settings: FailureSettings,
    /// `failure.timeout_ms`, or more while most servers are starved of CPU time.
    pub timeout: Duration,
    /// The silence after which a node has had the time to answer a direct copy.
    direct_path_timeout: Duration,
    contacts: NodeTable<Contact>,
    /// The last incarnation of each removed server. A later patch uses its name again.
    removed_incarnations: BTreeMap<NodeId, Incarnation>,
    /// The silence that counts against some nodes from the start, until they report.
    inherited_silences: BTreeMap<NodeId, Duration>,
    /// When a server last reported to this leader for the first time.
    last_new_server_time: Duration,
    /// The members that have reported a fatal handler. A core dump may delay an exit by seconds.
    pub aborting_members: BTreeMap<NodeId, Member>,
    /// See [`super::builds::list_refused_programs`].
    pub refused_programs: BTreeSet<u64>,
    pub servers: NodeTable<ServerRecord>,
    pub shard_sizes: ShardSizes,
    pub stores: NodeTable<StoreRecord>,
    pub gateways: NodeTable<GatewayStatus>,
}

impl StoreStatuses for Health {
    fn get_store_status(&self, store: NodeId) -> Option<&StoreStatus> {
        self.stores.get(&store).filter(|_| self.is_up(store)).map(|record| &record.status)
    }
}

impl Health {
    pub(super) fn new(now: Time, settings: &FailureSettings) -> Self {
        Self {
            clock: Duration::ZERO,
            last_update_time: now,
            round: StatusRound { start_time: now, ..StatusRound::default() },
            live_server_count: 0,
            unheard: Contact::default(),
            last_contact_time: Duration::ZERO,
            isolation_duration: Duration::ZERO,
            settings: settings.clone(),
            timeout: settings.get_timeout(),
            direct_path_timeout: Duration::ZERO,
            contacts: NodeTable::default(),
            removed_incarnations: BTreeMap::new(),
            inherited_silences: BTreeMap::new(),
            last_new_server_time: Duration::ZERO,
            aborting_members: BTreeMap::new(),
            refused_programs: BTreeSet::new(),
            servers: NodeTable::default(),
            shard_sizes: ShardSizes::default(),
            stores: NodeTable::default(),
            gateways: NodeTable::default(),
        }
    }

    /// Counts the `silence` of the previous leader against `nodes`, which share its machine. The
    /// election then adds nothing to the time in which the loss of that machine is detected.
    pub(super) fn inherit_silence(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        silence: Duration,
    ) {
        let silence = silence.min(self.timeout.saturating_sub(MIN_TAKEOVER_TIMEOUT));
        self.inherited_silences.extend(nodes.map(|node| (node, silence)));
    }

    pub(super) fn advance_clock(&mut self, now: Time, has_quorum_contact: bool) {
        if has_quorum_contact {
            self.clock += (now - self.last_update_time).min(MAX_CLOCK_STEP);
            self.finish_round(now);
        }
        self.last_update_time = now;
    }

    /// Counts the pauses of a finished round against the nodes that have missed several. A single
    /// pause, however long, adds only a quarter of the timeout.
    fn finish_round(&mut self, now: Time) {
        let StatusRound { index, start_time, start_clock, server_count } = self.round;
        if now < start_time + HEARTBEAT_PERIOD || 2 * server_count <= self.live_server_count {
            return;
        }
        self.round = StatusRound {
            index: index + 1,
            start_time: now,
            start_clock: self.clock,
            server_count: 0,
        };
        let pause =
            (now - start_time).min(self.timeout / 4).saturating_sub(self.clock - start_clock);
        if !pause.is_zero() {
            let contacts = self.contacts.iter_mut().map(|(_, it)| it).chain([&mut self.unheard]);
            for contact in contacts.filter(|it| it.round_index + MISSED_ROUND_COUNT <= index) {
                contact.uncounted_silence += pause;
            }
        }
    }

    /// Extends the timeout while most servers are late with their heartbeats. A silent one is then
    /// probably starved too, and a rollback would only add its shards to the others' load.
    pub(super) fn adapt_timeout(&mut self) {
        let least = self.settings.get_timeout();
        // The last report of a server that has died must not keep the timeout extended.
        let is_current = |server: &NodeId| self.get_silence(*server) <= least;
        let records = self.servers.iter().filter(|(server, _)| is_current(server));
        let mut delays_ms = Vec::from_iter(records.map(|(_, it)| it.status.heartbeat_delay_ms));
        self.live_server_count = delays_ms.len();
        let Some(last_index) = delays_ms.len().checked_sub(1) else { return };
        let median =
            Duration::from_millis((*delays_ms.select_nth_unstable(last_index / 2).1).into());
        self.timeout = (median * TIMEOUT_PER_DELAY).clamp(least, least * MAX_TIMEOUT_FACTOR);
    }

    /// Silent nodes take turns for direct copies. If hundreds of the `node_count` nodes are silent,
    /// the turn of a live one may come after the failure timeout.
    pub(super) fn adapt_direct_path_timeout(&mut self, node_count: usize) {
        let responsive_count = self.contacts.keys().filter(|it| self.is_responsive(**it)).count();
        let turn_delay = Port::compute_max_turn_delay(node_count.saturating_sub(responsive_count));
        // The answer gets as much time as the silence that starts the copies.
        let exchange_delay = (2 * MAX_CONTROL_SILENCE).min(self.settings.get_timeout() / 2);
        self.direct_path_timeout = turn_delay + exchange_delay;
    }

    /// Returns whether `node` has missed a direct copy of this leader. Inherited silence proves none.
    fn has_direct_path_failed(&self, node: NodeId) -> bool {
        let contact = self.get_contact(node);
        self.clock - contact.last_status_time + contact.uncounted_silence > self.direct_path_timeout
    }

    /// Returns whether most servers are starved of CPU time.
    pub(super) fn is_timeout_extended(&self) -> bool {
        self.timeout > self.settings.get_timeout()
    }

    /// Records a status, unless it is older than the last one. Returns whether it was recorded.
    pub(super) fn record_server(&mut self, server: NodeId, mut status: ServerStatus) -> bool {
        let is_lost = self.is_lost(server);
        let max_silence = self.settings.get_heartbeat_period() + MIN_STALL_DURATION;
        let has_stalled = self.get_silence(server) > max_silence;
        let record = self.servers.get_or_insert_default(server);
        let known = self.contacts.get(&server).and_then(|contact| contact.incarnation);
        let is_retired = record.retired.contains(&status.incarnation)
            || self.removed_incarnations.get(&server) == Some(&status.incarnation);
        match known {
            Some(known)
                if known == status.incarnation && status.sequence <= record.status.sequence =>
            {
                return false;
            }
            Some(known) if known == status.incarnation => {
                if has_stalled {
                    record.stalls.record_stall(self.clock);
                }
            }
            // A retired incarnation that outlives its successor was the newer of the two.
            Some(_) if is_retired && !is_lost => return false,
            Some(known) => {
                record.retired.push_front(known);
                record.retired.truncate(MAX_RETIRED_INCARNATIONS);
                (record.load, record.stalls) = (None, Stalls::default());
            }
            None => {
                self.last_new_server_time = self.clock;
                self.unheard = Contact { round_index: self.round.index, ..Contact::default() };
            }
        }
        if let Some(load) = status.load.take() {
            self.shard_sizes.record_load(&load);
            record.tick_rate.record_load(&load);
            record.load = Some(load);
        }
        let incarnation = status.incarnation;
        record.status = status;
        self.record_contact(server, incarnation);
        true
    }

    pub(super) fn record_store(
        &mut self,
        store: NodeId,
        status: StoreStatus,
        round_trip: Duration,
    ) {
        self.record_contact(store, status.incarnation);
        let last_writable_time = match (&status.disk_error, self.stores.get(&store)) {
            (Some(_), Some(record)) => record.last_writable_time,
            _ => self.clock,
        };
        self.stores.insert(store, StoreRecord { status, round_trip, last_writable_time });
    }

    pub(super) fn record_gateway(&mut self, gateway: NodeId, status: GatewayStatus) {
        self.record_contact(gateway, status.incarnation);
        self.gateways.insert(gateway, status);
    }

    /// Lists the gateways that may be serving clients, each with its status if it has sent one. The
    /// others close their connections by themselves, and need a ticket for each new one.
    pub(super) fn list_serving_gateways(
        &self,
        topology: &Topology,
    ) -> impl Iterator<Item = (NodeId, Option<&GatewayStatus>)> {
        // After a long election, a gateway reports a timeout until this leader's first directive.
        let is_cut_off = |gateway, status: &GatewayStatus| {
            status.has_leader_timed_out && self.get_uptime(gateway) > self.timeout
        };
        let live = topology.list_nodes(Role::Gateway).filter(|gateway| !self.is_lost(*gateway));
        live.map(|gateway| (gateway, self.gateways.get(&gateway)))
            .filter(move |(gateway, status)| !status.is_some_and(|it| is_cut_off(*gateway, it)))
    }

    /// Returns whether every serving gateway has reported `version` of the list of bans.
    pub(super) fn are_bans_applied(&self, topology: &Topology, version: u64) -> bool {
        let mut gateways = self.list_serving_gateways(topology);
        gateways.all(|(_, status)| status.is_some_and(|it| it.ban_version == version))
    }

    /// Returns whether some gateway is up, and none of those has a connection.
    pub(super) fn has_no_clients(&self) -> bool {
        let mut connected = self.gateways.iter().filter(|(_, status)| status.connection_count > 0);
        !connected.any(|(gateway, _)| self.is_up(*gateway))
            && self.gateways.keys().any(|gateway| self.is_up(*gateway))
    }

    fn record_contact(&mut self, node: NodeId, incarnation: Incarnation) {
        let (clock, incarnation) = (self.clock, Some(incarnation));
        // A gateway also reports to a leader whose directives are lost, so it proves no contact.
        if node.role != Role::Gateway {
            self.discount_contact_gap();
        }
        let contact = self.contacts.get_or_insert_default(node);
        let is_new = contact.incarnation != incarnation;
        if node.role == Role::Server && (is_new || contact.round_index != self.round.index) {
            self.round.server_count += 1;
        }
        if is_new {
            *contact = Contact { incarnation, first_status_time: clock, ..Contact::default() };
        }
        (contact.last_status_time, contact.round_index) = (clock, self.round.index);
        contact.uncounted_silence = Duration::ZERO;
        contact.refusal_time.take_if(|time| clock > *time + REORDERING_WINDOW);
    }

    fn discount_contact_gap(&mut self) {
        let gap = self.clock - std::mem::replace(&mut self.last_contact_time, self.clock);
        if gap > self.settings.get_heartbeat_period() * MAX_CONTACT_GAP_HEARTBEATS {
            self.isolation_duration += gap;
            for (_, contact) in self.contacts.iter_mut() {
                contact.last_status_time = (contact.last_status_time + gap).min(self.clock);
            }
        }
    }

    /// Returns whether the refusal shows the exit of a node that was not known to be lost.
    pub(super) fn record_refusal(&mut self, node: NodeId) -> bool {
        let contact = self.contacts.get_or_insert_default(node);
        let is_current = contact.incarnation.is_none()
            || self.clock > contact.first_status_time + REORDERING_WINDOW;
        let is_new = is_current && contact.refusal_time.is_none();
        if is_new {
            contact.refusal_time = Some(self.clock);
        }
        is_new
    }

    pub(super) fn forget_removed_nodes(&mut self, topology: &Topology) {
        let is_kept = |node: NodeId| topology.nodes.contains_key(&node);
        let removed = self.servers.iter().filter(|(node, _)| !is_kept(**node));
        self.removed_incarnations.extend(removed.map(|(node, it)| (*node, it.status.incarnation)));
        self.contacts.retain(is_kept);
        self.servers.retain(is_kept);
        self.stores.retain(is_kept);
        self.gateways.retain(is_kept);
    }

    fn get_contact(&self, node: NodeId) -> Contact {
        let unheard = Contact { last_status_time: self.isolation_duration, ..self.unheard };
        self.contacts.get(&node).copied().unwrap_or(unheard)
    }

    pub(super) fn get_incarnation(&self, node: NodeId) -> Option<Incarnation> {
        self.get_contact(node).incarnation
    }

    pub(super) fn get_silence(&self, node: NodeId) -> Duration {
        let contact = self.get_contact(node);
        let silence = self.clock - contact.last_status_time;
        if contact.incarnation.is_some() {
            return silence + contact.uncounted_silence;
        }
        // Under load a new leader needs seconds to connect to every server. While first reports
        // keep arriving, a node that has sent none may just be among the last.
        let limit = self.clock - self.last_new_server_time + self.timeout * 2 / 5;
        limit.min(silence + self.inherited_silences.get(&node).copied().unwrap_or_default())
            + contact.uncounted_silence
    }

    /// Returns how long this leader has known the current incarnation of `node`.
    pub(super) fn get_uptime(&self, node: NodeId) -> Duration {
        self.clock - self.get_contact(node).first_status_time
    }

    pub(super) fn has_exited(&self, node: NodeId) -> bool {
        self.get_contact(node).refusal_time.is_some()
    }

    pub(super) fn is_lost(&self, node: NodeId) -> bool {
        self.has_exited(node)
            || self.get_silence(node) > self.timeout && self.has_direct_path_failed(node)
    }

    /// Returns whether a rollback that starts now should remove `node` for its silence.
    pub(super) fn is_failing(&self, node: NodeId) -> bool {
        self.is_nearly_lost(node) && self.has_direct_path_failed(node)
    }

    /// Returns whether `node` is about to time out. The nodes of a machine that fails silently
    /// sent their last heartbeats at different times, and one rollback should cover them all.
    pub(super) fn is_nearly_lost(&self, node: NodeId) -> bool {
        self.get_silence(node) + (3 * HEARTBEAT_PERIOD).min(self.timeout / 4) > self.timeout
    }

    /// Returns the shortest time between two probes of one link.
    pub(super) fn get_probe_period(&self) -> Duration {
        self.timeout / 20
    }

    /// Returns whether `node` has missed no more than two heartbeats.
    pub(super) fn is_responsive(&self, node: NodeId) -> bool {
        self.is_up(node) && self.get_silence(node) < 3 * HEARTBEAT_PERIOD
    }

    /// A node that has not reported to this leader yet is neither up nor lost.
    pub(super) fn is_up(&self, node: NodeId) -> bool {
        self.get_incarnation(node).is_some() && !self.is_lost(node)
    }

    /// Returns why `member` counts as lost, or `None` if it does not.
    pub(super) fn describe_loss(&self, server: NodeId, member: &Member) -> Option<String> {
        if self.aborting_members.get(&server) == Some(member) {
            Some(format!("{server} ran a handler that hung or aborted"))
        } else if self.get_incarnation(server).is_some_and(|current| current != member.incarnation)
        {
            Some(format!("{server} restarted"))
        } else if self.has_exited(server) {
            Some(format!("{server} exited"))
        } else {
            let timeout_ms = self.timeout.as_millis();
            self.is_lost(server).then(|| format!("{server} was silent for {timeout_ms} ms"))
        }
    }

    /// Returns the last status of `server`, if it is that of a member in the current generation.
    pub(super) fn get_member_status(
        &self,
        placement: &Placement,
        server: NodeId,
    ) -> Option<&ServerStatus> {
        self.get_current_status(placement, server, placement.members.get(&server)?)
    }

    /// Lists each member for which [`Self::get_member_status`] has a result, and that result.
    pub(super) fn list_member_statuses(
        &self,
        placement: &Placement,
    ) -> impl Iterator<Item = (NodeId, &ServerStatus)> + Clone {
        placement.members.iter().filter_map(|(server, member)| {
            Some((*server, self.get_current_status(placement, *server, member)?))
        })
    }

    /// The same as [`Self::get_member_status`], where `member` is the entry of `server` in `placement`.
    pub(super) fn get_current_status(
        &self,
        placement: &Placement,
        server: NodeId,
        member: &Member,
    ) -> Option<&ServerStatus> {
        let status = &self.servers.get(&server)?.status;
        let is_current = status.incarnation == member.incarnation
            && status.generation == placement.generation
            && status.placement_version >= member.joined_version;
        is_current.then_some(status)
    }

    /// Returns how long `store` has been silent or unable to write.
    pub(super) fn get_store_outage(&self, store: NodeId) -> Duration {
        let record = self.stores.get(&store);
        self.clock - record.map_or(Duration::ZERO, |record| record.last_writable_time)
            + self.get_contact(store).uncounted_silence
    }

    pub(super) fn is_writable(&self, store: NodeId) -> bool {
        self.is_up(store) && self.stores[&store].status.disk_error.is_none()
    }

    /// Returns whether most of the nodes that have reported to this leader are now silent. The
    /// fault is then more likely in the leader's own connectivity than in theirs.
    pub(super) fn is_isolated(&self) -> bool {
        let reported = || self.contacts.iter().filter(|(_, contact)| contact.incarnation.is_some());
        let silent =
            reported().filter(|(node, _)| self.is_nearly_lost(**node) && !self.has_exited(**node));
        2 * silent.count() > reported().count()
    }
}
