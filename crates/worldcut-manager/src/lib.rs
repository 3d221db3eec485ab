//! The archive manager: decides which snapshots are complete and who owns and stores each shard.
//!
//! Every manager replicates the `catalog` through `consensus`. The Raft leader also runs a
//! `leader`, whose own state can be rebuilt from the catalog and the nodes' status messages.
//! It calls these modules, which read its `observations` and never call back:
//!
//! | Module | Job |
//! |---|---|
//! | `rounds`, `pacing` | Cut snapshots at a rate that the cluster sustains, and audit them. |
//! | `trace` | Records which machine and step each snapshot waited for. |
//! | `health`, `eviction` | Detect servers that are lost, or alive but unusable. |
//! | `links`, `admission` | Probe the links of servers before they are removed or admitted. |
//! | `builds` | Admits only servers whose binaries can run one world together. |
//! | `lateness`, `self_test`, `probation` | Keep shards off servers that are slow or keep failing. |
//! | `recovery`, `generations` | Start generations and maintain their membership. |
//! | `cold_start` | Finds the snapshots that a catalog from old disks lacks. |
//! | `histories` | Begins a history at a cold start, a restore or a recovery. |
//! | `branches`, `reconstruction` | Continue from the stores when the catalog is lost or forked. |
//! | `checkpoint` | Defines the copy of the catalog that the stores keep. |
//! | `identity` | Gives the world its id, and lists the nodes of other worlds. |
//! | `quarantine` | Lists the handlers that must not run. |
//! | `failover`, `store_links` | Chooses the servers that load a lost server's shards. |
//! | `groups`, `planner` | Choose the stores and servers of each shard, within their capacities. |
//! | `retirement`, `deletion_proofs`, `drains`, `transfer_copies` | Decide when a store's data is no longer needed. |
//! | `lost_chains` | Lets servers save the shards that the stores have lost. |
//! | `handoff`, `handoff_links`, `balancer` | Move shards between servers without a rollback. |
//! | `splitter` | Divides crowded zones among shards, and merges them. |
//! | `standbys` | Adds managers on healthy machines. |
//! | `orders`, `topology_change` | Finish the snapshots and topologies that operators ask for. |
//! | `retention` | Chooses the snapshots to keep. |
//! | `confirmations` | Holds requests until a quorum has confirmed the leadership. |
//! | `broadcast`, `tickets`, `logins`, `admin`, `queries`, `status` | Talk to the other nodes and to tools. |

#![warn(unreachable_pub)]

mod addresses;
mod admin;
mod admission;
mod balancer;
mod branches;
mod broadcast;
mod builds;
mod catalog;
mod checkpoint;
mod cold_start;
mod confirmations;
mod consensus;
mod cut_slots;
mod deletion_proofs;
mod demand;
mod drains;
mod eviction;
mod exits;
mod failover;
mod generations;
mod groups;
mod handoff;
mod handoff_links;
mod health;
mod histories;
mod identity;
mod kept_owners;
mod lateness;
mod leader;
mod links;
mod logins;
mod lost_chains;
mod migration;
mod node_table;
mod observations;
mod open_snapshot;
mod orders;
mod pacing;
mod patches;
mod planned_stops;
mod planner;
mod probation;
mod probation_record;
mod quarantine;
mod queries;
mod reconstruction;
mod recovery;
mod reserved_machine;
mod residency;
mod result_expiry;
mod retention;
mod retirement;
mod rounds;
mod save_stall;
mod self_test;
mod sequential_allocator;
mod snapshot_age;
mod splitter;
mod standbys;
mod starvation;
mod status;
mod store_links;
mod stored_audits;
#[cfg(test)]
mod tests;
mod tick_rate;
mod tickets;
mod topology_change;
mod trace;
mod transfer_copies;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::lineage::WorldId;
use worldcut_protocol::names::join_names;
use worldcut_protocol::node::{Effects, ForeignPeer, Node, NodeConfig, Time};
use worldcut_protocol::origin::Origin;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use self::addresses::Addresses;
pub use self::checkpoint::list_complete_epochs;
use self::consensus::Consensus;
pub use self::consensus::read_voter_sets;
#[cfg(test)]
pub(crate) use self::generations::build_initial_placement;
use self::leader::Leader;
pub use self::queries::compute_max_query_delay;
pub use self::reconstruction::procedure;
pub use self::sequential_allocator::SequentialAllocator;
pub use self::standbys::NodeAllocator;

/// What a manager needs beside its [`NodeConfig`].
#[derive(Clone, Default)]
pub struct ManagerOptions {
    /// Whether an empty catalog means a new cluster. Otherwise it means lost state, and blocks.
    pub may_create_world: bool,
    /// The wall clock at the first call of [`Node::poll`].
    pub unix_time_ms: u64,
    /// Reads the wall clock, in Unix milliseconds. Without it, `unix_time_ms` is extrapolated.
    pub wall_clock: Option<Arc<dyn Fn() -> u64 + Send + Sync>>,
    /// For `manager recover`: the surviving managers, which form a new quorum from the most
    /// complete of their logs. Each of them is started once with the same set, while every other
    /// manager is stopped.
    pub forced_voters: Option<BTreeSet<NodeId>>,
    /// The snapshot of another cluster that this one continues.
    pub origin: Option<Origin>,
    /// Without it, the leader adds no standbys.
    pub node_allocator: Option<Arc<dyn NodeAllocator>>,
    /// For `machine readdress`: the hosts of [`NodeConfig::topology`] replace the catalog's.
    pub has_new_hosts: bool,
}

impl ManagerOptions {
    /// Returns the wall clock, `elapsed` after it was `unix_time_ms`.
    fn read_wall_clock(&self, elapsed: Duration) -> u64 {
        let extrapolate = || self.unix_time_ms + elapsed.as_millis() as u64;
        self.wall_clock.as_ref().map_or_else(extrapolate, |read_clock| read_clock())
    }
}

/// The result of a write to a manager's log.
pub struct Event(io::Result<()>);

/// One of the archive managers.
pub struct Manager {
    config: NodeConfig,
    options: ManagerOptions,
    start_time: Option<Time>,
    consensus: Consensus,
    leader: Option<Leader>,
    /// See [`Node::set_world`].
    known_world: Option<WorldId>,
    /// See [`Node::set_trust_hash`].
    trust_hash: u64,
    addresses: Addresses,
}

impl Manager {
    /// Reads the log on `disk`. A damaged log is not an error: the other managers repair it.
    pub fn open(
        config: NodeConfig,
        disk: Arc<dyn Disk>,
        options: ManagerOptions,
    ) -> io::Result<Self> {
        Ok(Self {
            consensus: Consensus::open(config.clone(), disk, &options)?,
            addresses: Addresses::new(config.topology.clone(), options.has_new_hosts),
            config,
            options,
            start_time: None,
            leader: None,
            known_world: None,
            trust_hash: 0,
        })
    }

    /// Returns whether this manager acts as the leader. A replaced leader may not know yet.
    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// Returns the sets of voters of which this manager needs a restart quorum, or none once it has
    /// joined.
    pub fn list_awaited_voter_sets(&self) -> Vec<BTreeSet<NodeId>> {
        self.consensus.list_awaited_voter_sets()
    }

    /// Creates or drops the leader's state to match Raft's.
    fn update_leadership(&mut self, now: Time) {
        let raft_node = self.consensus.get_raft_node().filter(|raft_node| {
            raft_node.is_established_leader()
                && self.addresses.plan_change(&raft_node.catalog).is_none()
        });
        let term = raft_node.as_ref().map(|raft_node| raft_node.get_term());
        if term == self.leader.as_ref().map(|leader| leader.term) {
            return;
        }
        let uptime = now - *self.start_time.get_or_insert(now);
        let unix_time_ms = self.options.read_wall_clock(uptime);
        let options = ManagerOptions { unix_time_ms, ..self.options.clone() };
        self.leader =
            raft_node.map(|raft_node| Leader::new(now, raft_node, self.config.clone(), options));
        match term {
            Some(term) => tracing::info!("{} leads term {term}", self.config.id),
            None => tracing::info!("{} no longer leads", self.config.id),
        }
    }

    fn update_topology(&mut self, effects: &mut Effects<Event>) {
        let mut raft_node = self.consensus.get_raft_node();
        if let Some(raft_node) = raft_node.as_ref().filter(|it| it.has_change_of_leader())
            && let Some(placement) = &raft_node.catalog.placement
        {
            self.addresses.adopt_leader_hosts(&placement.topology);
        }
        if let Some(raft_node) = raft_node.as_mut().filter(|raft_node| raft_node.can_propose())
            && let Some(change) = self.addresses.plan_change(&raft_node.catalog)
        {
            raft_node.propose_changes(&[change]);
            raft_node.advance(effects);
        }
        let catalog = raft_node.map(|raft_node| &raft_node.catalog);
        if let Some(topology) = self.addresses.update_topology(catalog) {
            effects.topology = Some(topology);
        }
    }
}

impl Node for Manager {
    type Event = Event;

    fn handle_message(
        &mut self,
        now: Time,
        from: NodeId,
        message: Message,
        effects: &mut Effects<Event>,
    ) {
        self.update_leadership(now);
        match (message, &mut self.leader, self.consensus.get_raft_node()) {
            (Message::Consensus(bytes), ..) if from.role == Role::Manager => {
                self.consensus.handle_message(now, from, &bytes, effects);
            }
            (Message::Placement(placement), ..) => self.addresses.handle_placement(placement),
            (Message::AdminRequest { request_id, request: AdminRequest::GetTopology }, ..) => {
                let reply = AdminReply::Topology(self.addresses.topology.clone());
                effects.send(from, Message::AdminReply { request_id, reply });
            }
            (message, Some(leader), Some(raft_node)) => {
                leader.handle_message(now, from, message, raft_node, effects);
            }
            (Message::AdminRequest { request_id, .. }, ..) => {
                let (leader, reason) = self.consensus.describe_state(now);
                let reply = AdminReply::NotLeader { leader, reason };
                effects.send(from, Message::AdminReply { request_id, reply });
            }
            _ => {}
        }
    }

    fn handle_event(&mut self, now: Time, Event(result): Event, effects: &mut Effects<Event>) {
        self.consensus.handle_write(now, result, effects);
    }

    fn handle_refusal(&mut self, _now: Time, peer: NodeId) {
        match (peer.role, &mut self.leader, self.consensus.get_raft_node()) {
            (Role::Manager, _, Some(raft_node)) => raft_node.handle_refusal(peer),
            (_, Some(leader), _) => leader.handle_refusal(peer),
            _ => {}
        }
    }

    fn handle_foreign_peer(&mut self, now: Time, peer: ForeignPeer) {
        if peer.node.role == Role::Manager {
            self.consensus.handle_foreign_peer(now, peer.node);
        }
        if let Some(leader) = &mut self.leader {
            leader.identity.record_foreign_peer(now, peer);
        }
    }

    fn set_world(&mut self, world: WorldId) {
        self.known_world = Some(world);
    }

    fn set_trust_hash(&mut self, hash: u64) {
        self.trust_hash = hash;
    }

    fn poll(&mut self, now: Time, effects: &mut Effects<Event>) -> Time {
        self.start_time.get_or_insert(now);
        let mut deadline = self.consensus.poll(now, effects);
        self.update_leadership(now);
        self.update_topology(effects);
        let raft_node = self.consensus.get_raft_node();
        effects.world = raft_node.and_then(|raft_node| raft_node.catalog.placement.as_ref()?.world);
        if let (Some(leader), Some(raft_node)) = (&mut self.leader, self.consensus.get_raft_node())
        {
            leader.identity.known_world = self.known_world;
            leader.set_trust_hash(self.trust_hash);
            deadline = deadline.min(leader.poll(now, raft_node, effects));
            raft_node.advance(effects);
        }
        deadline
    }
}
