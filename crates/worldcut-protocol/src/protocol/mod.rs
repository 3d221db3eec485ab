//! Every message that nodes exchange.

pub mod admin;
pub mod bans;
pub mod bulk;
pub mod control;
pub mod difference;
pub mod latency;
pub mod logins;
pub mod marker;
pub mod probe;
pub mod residency;
pub mod save_stall;
pub mod session;
pub mod storage;
pub mod store_status;
pub mod stored_audit;
pub mod telemetry;
pub mod tick_gap;
pub mod trace;
pub mod traffic;
pub mod transfers;
pub mod trust;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::inventory::Checkpoint;
use crate::placement::Placement;

/// Nodes with different protocol versions refuse each other's connections.
pub const PROTOCOL_VERSION: u32 = 13;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Leader to every node, on each change and each heartbeat.
    Directive(control::Directive),
    /// Leader to a node that has an older placement, or is about to need this one.
    Placement(Arc<Placement>),
    /// The form of a new `Placement` between two [ports](crate::router::Port).
    PlacementDifference(Box<difference::PlacementDifference>),
    /// Leader to a server, on each heartbeat while another server is suspected.
    Preload(control::Preload),
    /// Leader to the owners of the shards that it concerns, on each heartbeat.
    ChainVerdict(Arc<control::ChainVerdict>),
    /// Leader to a server that retains these shards and snapshots, whose owners have all their rows.
    ReleaseCopies(Vec<(crate::ids::ShardId, crate::ids::Epoch)>),
    /// Server to server.
    RetainedRows(residency::RetainedRows),
    /// Leader to the server of a zone, until its load report shows the effect.
    SplitOrder(crate::split::FencedOrder),
    /// Server to the leader, on each change and each heartbeat.
    ServerStatus(Box<control::ServerStatus>),
    /// Leader to a server whose status has batch counts, once it has those of every server.
    BatchTotal(control::BatchTotal),
    /// Router to a server: the same total, summed on its way across the grid.
    Marker(Box<marker::Marker>),
    /// Store to the leader, on each heartbeat.
    StoreStatus(Box<store_status::StoreStatus>),
    /// Leader to a store whose status has a `deletion_request`.
    DeletionProof(Box<store_status::DeletionProof>),
    /// Store to the leader, after each sync that adds to it.
    StoreReport(control::StoreReport),
    /// Leader to a store, until it has the audit of each shard.
    AuditRequest(stored_audit::AuditRequest),
    /// Store to the sender of an `AuditRequest`.
    ShardAudit(Box<stored_audit::ShardAudit>),
    /// Gateway to the leader, on each heartbeat.
    GatewayStatus(control::GatewayStatus),
    /// Gateway to the leader: asks for `count` tickets.
    TicketRequest { request_id: u64, count: u32 },
    /// Leader to a gateway: the first of `count` consecutive tickets.
    Tickets { request_id: u64, first: session::Ticket },
    /// Manager to manager, in the manager module's own encoding.
    Consensus(Bytes),
    /// Server to server.
    Traffic(traffic::Traffic),
    /// Gateway to server.
    SessionRequests(session::SessionRequests),
    /// Server to gateway.
    SessionEvents(session::SessionEvents),
    /// Server to store.
    Write(storage::Write),
    /// Store to server.
    Written(storage::Written),
    /// Server, store or tool to store.
    Fetch(storage::FetchRequest),
    /// Store to the sender of a `Fetch`.
    Fetched(storage::FetchReply),
    /// Tool or store to store.
    TransferRequest(Box<transfers::TransferRequest>),
    /// Store to the sender of a `TransferRequest`.
    TransferReply(Box<transfers::TransferReply>),
    /// Server to the store of its machine, and to those that receive its bases, periodically.
    BulkReport(bulk::BulkReport),
    /// Store to a server whose report asks for one.
    BulkGrant(bulk::BulkGrant),
    /// Tool to any manager.
    AdminRequest {
        request_id: u64,
        #[serde(with = "tagged")]
        request: admin::AdminRequest,
    },
    /// Manager to tool.
    AdminReply {
        request_id: u64,
        #[serde(with = "tagged")]
        reply: admin::AdminReply,
    },
    /// Tool or manager to any node of a machine that is to stop. The node's driver returns; its state
    /// machine does not see this.
    Stop,
    /// From the leader, through a server and one of its peers, back to the leader.
    Probe(Box<probe::Probe>),
    /// Any node's driver to a manager's driver.
    Telemetry(Box<telemetry::Telemetry>),
    /// Tool or manager to any node's driver. With a `request_id`, a repeat that finds `trust` applied
    /// and saved is answered by `AdminReply::Done`.
    Trust { request_id: Option<u64>, trust: Box<trust::Trust> },
    /// Between the ports of a manager and another node, and never through a router.
    KeyShare(trust::KeyShare),
    /// From the port of a manager to that of a node whose routed messages do not arrive, and never
    /// through a router. The node also sends them directly.
    CopyRequest,
    /// Tool to a gateway, which disconnects its clients, refuses others for `duration`, and answers
    /// with `AdminReply::Suspended`. Its router keeps running.
    SuspendClients { request_id: u64, duration: std::time::Duration },
    /// Leader to a store.
    Checkpoint(Arc<Checkpoint>),
    /// Store to a leader whose directive it ignores, since it follows a forced leader of `term`.
    Superseded { term: u64 },
    /// Manager to any node's driver: the `transport.mode` and `transport.relay_count` of most nodes.
    Routing((crate::settings::TransportMode, u32)),
    /// Leader to a store, repeatedly while it makes or supplies an urgent copy.
    RepairPlan(crate::capacity::RepairPlan),
    /// Leader to a gateway whose status has another [`bans::BanList::version`]. `position` is the
    /// leader's term and the last index that it has applied, and orders these messages.
    Bans { position: (u64, u64), list: Arc<bans::BanList> },
    /// Leader to a gateway whose status has waiting logins.
    LoginGrant(logins::LoginGrant),
    /// Server to the next owner of its shards, repeatedly during a full snapshot.
    RewrittenShards(bulk::RewrittenShards),
}

/// `manager recover` raises the Raft term by at least this much, which elections never do.
pub const FORCED_TERM_STEP: u64 = 1 << 20;

/// A class of messages with its own connections, so that one class never queues behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small and urgent.
    Control,
    /// Between any pair of servers and gateways, so a large cluster aggregates it in routers.
    World,
    /// The deltas that a snapshot waits for.
    Archive,
    /// Bases, restores and repair.
    Bulk,
}

impl Message {
    /// Returns whether routers carry this kind of message between a manager and another node. That
    /// is the default, so a node whose heartbeats arrive also gets everything else.
    pub fn is_routed_control(&self) -> bool {
        let needs_direct_link = matches!(
            self,
            Self::Consensus(_) | Self::Probe(_) | Self::KeyShare(_) | Self::CopyRequest
        );
        self.get_lane() == Lane::Control && !needs_direct_link
    }

    pub fn get_lane(&self) -> Lane {
        match self {
            Self::Traffic(_) | Self::SessionRequests(_) | Self::SessionEvents(_) => Lane::World,
            Self::Write(write) if write.is_bulk() => Lane::Bulk,
            Self::Write(_) | Self::Written(_) => Lane::Archive,
            Self::BulkReport(_) | Self::BulkGrant(_) | Self::RewrittenShards(_) => Lane::Archive,
            Self::Fetch(_) | Self::Fetched(_) | Self::RetainedRows(_) => Lane::Bulk,
            Self::TransferRequest(_) | Self::TransferReply(_) => Lane::Bulk,
            Self::Probe(probe) => probe.lane,
            _ => Lane::Control,
        }
    }
}
