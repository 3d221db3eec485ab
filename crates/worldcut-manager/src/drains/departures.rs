//! Decides whether machines may leave. SIGTERM, drains, restarts and `machine safe-to-destroy` all
//! ask [`Departures::list_obstacles`], and differ only in their [`DepartureKind`].

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::departure::{DepartureKind, Obstacle};
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::replicas::{Requirement, StoreStatuses};
use worldcut_protocol::topology::{MachineIndex, Topology};
use worldcut_protocol::transfers::Copies;

use crate::catalog::Catalog;
use crate::consensus::RaftNode;
use crate::handoff_links::HandoffLinks;
use crate::observations::LeaderContext;
use crate::residency::has_retained_copies;
use crate::transfer_copies::can_copy;

/// The number of copies of snapshots and transfer records that a departure must leave.
pub(super) const MIN_COPY_COUNT: usize = 2;

/// A node that has been silent for longer does not count as remaining, even before it times out.
const MAX_SILENCE: Duration = Duration::from_secs(1);

/// Returns the nodes of each machine of `topology`.
pub(crate) fn index_machine_nodes(topology: &Topology) -> BTreeMap<MachineIndex, Vec<NodeId>> {
    let mut machine_nodes = BTreeMap::<_, Vec<_>>::new();
    for (node, address) in &topology.nodes {
        machine_nodes.entry(address.machine).or_default().push(*node);
    }
    machine_nodes
}

/// Lists the machines that have permission to leave, and so may do that during a departure of `kind`.
pub(crate) fn list_absent_machines(
    catalog: &Catalog,
    kind: DepartureKind,
) -> BTreeSet<MachineIndex> {
    // A stopping machine that is not released yet leaves at its timeout.
    let stops = catalog.planned_stops.iter();
    let stops = stops.filter(|(_, stop)| stop.is_released || kind != DepartureKind::Stop);
    let mut machines = BTreeSet::from_iter(stops.map(|(machine, _)| *machine));
    match kind {
        DepartureKind::Drain => machines.extend(catalog.list_drained_machines()),
        _ => machines.extend(&catalog.restart_leases),
    }
    machines
}

/// The managers on which a quorum depends.
#[derive(Default)]
pub(crate) struct Votes {
    /// Each voter, and whether the leader is in contact with it.
    voters: BTreeMap<NodeId, bool>,
    /// See [`RaftNode::list_needed_managers`].
    needed_managers: BTreeSet<NodeId>,
}

impl Votes {
    pub(crate) fn new(now: Time, raft_node: &RaftNode) -> Self {
        let voters = raft_node.list_settled_voters().into_iter();
        Self {
            voters: voters.map(|voter| (voter, raft_node.is_in_contact(now, voter))).collect(),
            needed_managers: raft_node.list_needed_managers(),
        }
    }

    fn check_quorum(&self, is_kept: impl Fn(NodeId) -> bool) -> Option<Obstacle> {
        let remaining = self.voters.iter().filter(|(voter, is_up)| **is_up && is_kept(**voter));
        let (remaining_count, voter_count) = (remaining.count(), self.voters.len());
        (2 * remaining_count <= voter_count)
            .then_some(Obstacle::ManagerQuorum { remaining_count, voter_count })
    }
}

/// One question to [`Departures`].
#[derive(Clone, Copy)]
pub(crate) struct Departure<'a> {
    pub kind: DepartureKind,
    pub machines: &'a BTreeSet<MachineIndex>,
    /// The other machines that are leaving, or have left.
    pub absent_machines: &'a BTreeSet<MachineIndex>,
}

/// An index of the cluster. After one pass over all nodes and groups, a question costs time only in
/// proportion to what its machines hold.
pub(crate) struct Departures<'a> {
    context: LeaderContext<'a>,
    votes: Votes,
    /// [`MIN_COPY_COUNT`], or fewer for a drain in a cluster that lacks other stores.
    pub(super) min_copy_count: usize,
    machine_nodes: BTreeMap<MachineIndex, Vec<NodeId>>,
    /// The groups of which each store is a member, or from which it is retiring.
    held_groups: BTreeMap<NodeId, Vec<u32>>,
    handoff_targets: BTreeSet<NodeId>,
    /// By group index, a server that lacks cold rows of one of its shards.
    loading_servers: BTreeMap<u32, NodeId>,
    retained_ids: BTreeSet<Epoch>,
    copies: Copies<'a>,
    /// By group index, the servers that own or are about to own one of its shards.
    group_servers: OnceCell<Vec<BTreeSet<NodeId>>>,
}

impl<'a> Departures<'a> {
    pub(crate) fn new(context: LeaderContext<'a>, votes: Votes) -> Self {
        let LeaderContext { catalog, placement, health, .. } = context;
        let mut held_groups = BTreeMap::<_, Vec<_>>::new();
        for (index, group) in (0..).zip(&placement.groups) {
            group
                .list_holders()
                .for_each(|store| held_groups.entry(store).or_default().push(index));
        }
        let statuses = health.list_member_statuses(placement).filter(|(it, _)| health.is_up(*it));
        let loading_servers = statuses.flat_map(|(server, status)| {
            let shards = status.residency.partial_shards.iter();
            shards.filter_map(move |it| Some((placement.shards.get(it.to_index())?.group, server)))
        });
        let retained = catalog.kept.iter().filter(|(_, kept)| kept.info.is_retained);
        Self {
            context,
            votes,
            min_copy_count: MIN_COPY_COUNT,
            machine_nodes: index_machine_nodes(&placement.topology),
            held_groups,
            handoff_targets: placement.list_moves().map(|(_, target)| target).collect(),
            loading_servers: loading_servers.collect(),
            retained_ids: retained.map(|(id, _)| *id).collect(),
            copies: Copies::new(context.get_replicas()),
            group_servers: OnceCell::new(),
        }
    }

    /// Lists the reasons against `departure`, most urgent first. If there is no other, it uses `links`
    /// to verify that the servers reach the remaining stores, which takes repeated calls.
    pub(crate) fn list_obstacles(
        &self,
        departure: Departure,
        links: Option<&mut HandoffLinks>,
    ) -> BTreeSet<Obstacle> {
        let mut obstacles = BTreeSet::from_iter(self.list_server_obstacles(departure));
        obstacles.extend(self.list_manager_obstacles(departure));
        let stores = self.list_nodes(departure, Role::Store);
        let groups = stores.filter_map(|store| self.held_groups.get(&store)).flatten().copied();
        let groups = BTreeSet::from_iter(groups);
        for &group in &groups {
            obstacles.extend(self.check_write_quorum(departure, group));
            // The store may be that server's only source with the bandwidth for its misses.
            let server =
                self.loading_servers.get(&group).filter(|_| departure.kind == DepartureKind::Stop);
            obstacles.extend(server.map(|&server| Obstacle::LoadingRows { server, group }));
        }
        if departure.kind != DepartureKind::Restart {
            for &group in &groups {
                obstacles.extend(self.list_snapshot_obstacles(departure, group));
            }
            obstacles.extend(self.list_transfer_obstacles(departure, &groups));
        }
        let mut gateways = self.context.placement.topology.list_nodes(Role::Gateway);
        if departure.kind == DepartureKind::Destruction
            && !gateways.any(|gateway| self.is_remaining(departure, gateway))
        {
            obstacles.insert(Obstacle::Gateways);
        }
        // Shards move away from a broken link while the stop waits for cold rows.
        let is_due = obstacles
            .iter()
            .all(|it| matches!(it, Obstacle::ColdRows { .. } | Obstacle::LoadingRows { .. }));
        if let Some(links) = links.filter(|_| is_due) {
            let link_obstacle = self.check_links(departure, &groups, links);
            let is_reported =
                |it: &Obstacle| obstacles.is_empty() || *it != Obstacle::UnverifiedLinks;
            obstacles.extend(link_obstacle.filter(is_reported));
        }
        obstacles
    }

    /// Returns whether `machine` has a server whose process is not known to be a member.
    pub(crate) fn has_new_server(&self, machine: MachineIndex) -> bool {
        let LeaderContext { placement, health, .. } = self.context;
        let nodes = self.machine_nodes.get(&machine).into_iter().flatten();
        nodes.filter(|node| node.role == Role::Server).any(|server| {
            !health.is_up(*server) || health.get_member_status(placement, *server).is_none()
        })
    }

    fn list_nodes(&self, departure: Departure, role: Role) -> impl Iterator<Item = NodeId> {
        let nodes = departure.machines.iter().filter_map(|it| self.machine_nodes.get(it));
        nodes.flatten().copied().filter(move |node| node.role == role)
    }

    fn is_kept(&self, departure: Departure, node: NodeId) -> bool {
        self.context.placement.topology.get_machine(node).is_some_and(|machine| {
            !departure.machines.contains(&machine) && !departure.absent_machines.contains(&machine)
        })
    }

    fn is_remaining(&self, departure: Departure, node: NodeId) -> bool {
        let health = self.context.health;
        self.is_kept(departure, node)
            && health.is_up(node)
            && health.get_silence(node) <= MAX_SILENCE
    }

    fn list_remaining_members(&self, departure: Departure, group: u32) -> Vec<NodeId> {
        let members = self.context.placement.groups[group as usize].stores.iter().copied();
        members.filter(|store| self.is_remaining(departure, *store)).collect()
    }

    fn list_server_obstacles(&self, departure: Departure) -> impl Iterator<Item = Obstacle> {
        self.list_nodes(departure, Role::Server).filter_map(|server| {
            match self.context.rounds.is_essential(server) || self.handoff_targets.contains(&server)
            {
                true => Some(Obstacle::Shards { server }),
                false => has_retained_copies(self.context, server)
                    .then_some(Obstacle::ColdRows { server }),
            }
        })
    }

    fn list_manager_obstacles(&self, departure: Departure) -> Vec<Obstacle> {
        let (votes, managers) = (&self.votes, self.list_nodes(departure, Role::Manager));
        match departure.kind {
            DepartureKind::Restart => managers
                .filter(|manager| votes.needed_managers.contains(manager))
                .filter_map(|manager| votes.check_quorum(|voter| voter != manager))
                .collect(),
            // A drained manager keeps its vote if no standby can take it.
            DepartureKind::Drain => Vec::new(),
            DepartureKind::Stop => managers
                .filter(|manager| votes.needed_managers.contains(manager))
                .map(|manager| Obstacle::Vote { manager })
                .collect(),
            DepartureKind::Destruction => {
                Vec::from_iter(votes.check_quorum(|voter| self.is_kept(departure, voter)))
            }
        }
    }

    fn check_write_quorum(&self, departure: Departure, group: u32) -> Option<Obstacle> {
        let LeaderContext { placement, health, .. } = self.context;
        let replica_group = &placement.groups[group as usize];
        let is_required = match departure.kind {
            // While a drained store completes the quorum, no slower one gets in sync.
            DepartureKind::Drain => false,
            // The restart of one of only two stores always pauses saving.
            DepartureKind::Restart => replica_group.stores.len() > replica_group.get_quorum(),
            DepartureKind::Stop | DepartureKind::Destruction => true,
        };
        let mut members = self.list_remaining_members(departure, group);
        members.retain(|store| {
            health.is_writable(*store)
                && self.context.get_replicas().has_replica(*store, group, Requirement::Recent)
        });
        let has_leaving_member =
            replica_group.stores.iter().any(|it| !self.is_kept(departure, *it));
        (is_required && has_leaving_member && members.len() < replica_group.get_quorum())
            .then_some(Obstacle::WriteQuorum { group })
    }

    fn list_snapshot_obstacles(&self, departure: Departure, group: u32) -> Vec<Obstacle> {
        let replicas = self.context.get_replicas();
        let holders = || self.context.placement.groups[group as usize].list_holders();
        let remaining = Vec::from_iter(holders().filter(|it| self.is_remaining(departure, *it)));
        let count_replicas = |stores: &[NodeId], requirement| {
            stores.iter().filter(|it| replicas.has_replica(**it, group, requirement)).count()
        };
        let mut obstacles = Vec::new();
        // This needs reports of the current placement, which the counts of single snapshots do not.
        let members = self.list_remaining_members(departure, group);
        if count_replicas(&members, Requirement::RepairedSince(0)) < self.min_copy_count {
            obstacles.push(Obstacle::UnfinishedCopy { group });
        }
        let is_destruction = departure.kind == DepartureKind::Destruction;
        let remaining_count = count_replicas(&remaining, Requirement::Recent);
        if is_destruction && remaining_count < self.min_copy_count {
            obstacles.push(Obstacle::Snapshot { remaining_count, id: None });
        }
        let states =
            Vec::from_iter(remaining.iter().filter_map(|it| replicas.get_state(*it, group)));
        if states.iter().filter(|it| it.missing_pins.is_empty()).count() >= self.min_copy_count {
            return obstacles;
        }
        let leaving = holders().filter(|store| !self.is_kept(departure, *store));
        let sources = Vec::from_iter(leaving.filter_map(|store| replicas.get_state(store, group)));
        obstacles.extend(self.retained_ids.iter().filter_map(|id| {
            let remaining_count = states.iter().filter(|it| !it.missing_pins.contains(id)).count();
            // Waiting saves no snapshot that the machines cannot supply.
            let is_at_risk =
                is_destruction || sources.iter().any(|it| !it.missing_pins.contains(id));
            (is_at_risk && remaining_count < self.min_copy_count)
                .then_some(Obstacle::Snapshot { remaining_count, id: Some(*id) })
        }));
        obstacles
    }

    /// A store keeps the records of a group that it has left, so this goes beyond `held_groups`.
    fn list_transfer_obstacles(
        &self,
        departure: Departure,
        held_groups: &BTreeSet<u32>,
    ) -> Vec<Obstacle> {
        let LeaderContext { placement, health, .. } = self.context;
        // By group, the epoch up to which a copy must be saved.
        let mut min_epochs = BTreeMap::<u32, Epoch>::new();
        // The stores that have not said which records they have.
        let mut unknown_stores = Vec::new();
        for store in self.list_nodes(departure, Role::Store) {
            let log = health.get_store_status(store).map(|status| &status.transfer_log);
            if log.map_or(departure.kind == DepartureKind::Destruction, |log| {
                log.is_extracting && log.last_epochs.is_empty()
            }) {
                unknown_stores.push(store);
            }
            let last_epochs =
                log.iter().flat_map(|log| log.last_epochs.range(..placement.groups.len() as u32));
            for (&group, &last_epoch) in last_epochs {
                // A member's last epoch keeps rising, and the others get those records from the servers.
                let is_member = placement.groups[group as usize].stores.contains(&store);
                let min_epoch = min_epochs.entry(group).or_default();
                *min_epoch = (*min_epoch).max(if is_member { 0 } else { last_epoch });
            }
        }
        if !unknown_stores.is_empty() {
            let groups = match departure.kind {
                DepartureKind::Destruction => placement.shards.iter().map(|it| it.group).collect(),
                _ => held_groups.clone(),
            };
            groups.into_iter().for_each(|group| _ = min_epochs.entry(group).or_default());
        }
        let check_group = |(group, min_epoch)| {
            let has_copy = |member: &NodeId| {
                let state = self.context.get_replicas().get_state(*member, group);
                // A member that lacks records has asked only the stores that answered.
                let answered = state.and_then(|state| state.transfers.answered_sources.as_ref());
                self.copies.has_copy(*member, group, min_epoch)
                    && answered.is_none_or(|set| unknown_stores.iter().all(|it| set.contains(it)))
            };
            let members = self.list_remaining_members(departure, group).into_iter();
            let (whole, lacking): (Vec<_>, Vec<_>) = members.partition(has_copy);
            let is_awaited = departure.kind != DepartureKind::Drain
                || lacking.into_iter().any(|member| can_copy(self.context, member));
            (is_awaited && whole.len() < self.min_copy_count)
                .then_some(Obstacle::Transfers { remaining_count: whole.len(), group })
        };
        min_epochs.into_iter().filter_map(check_group).collect()
    }

    fn check_links(
        &self,
        departure: Departure,
        groups: &BTreeSet<u32>,
        links: &mut HandoffLinks,
    ) -> Option<Obstacle> {
        let LeaderContext { placement, health, .. } = self.context;
        let stores = Vec::from_iter(self.list_nodes(departure, Role::Store));
        if !stores.iter().any(|store| health.is_writable(*store)) {
            return None;
        }
        let group_servers = self.group_servers.get_or_init(|| {
            let mut group_servers = vec![BTreeSet::new(); placement.groups.len()];
            let owners = placement.shards.iter().map(|shard| (shard, shard.server));
            let targets =
                placement.list_moves().map(|(id, it)| (&placement.shards[id.to_index()], it));
            for (shard, server) in owners.chain(targets).filter(|(_, it)| health.is_up(*it)) {
                group_servers[shard.group as usize].insert(server);
            }
            group_servers
        });
        let needed_links = groups.iter().flat_map(|group| {
            group_servers[*group as usize].iter().map(|server| (*server, *group))
        });
        let needed_links = BTreeSet::from_iter(needed_links);
        let failed = needed_links.iter().find(|it| links.get_failed_links().contains(it)).copied();
        let is_verified = links.verify_departure(self.context, &stores, needed_links);
        match failed {
            Some((server, group)) => Some(Obstacle::BrokenLink { server, group }),
            None => (!is_verified).then_some(Obstacle::UnverifiedLinks),
        }
    }
}
