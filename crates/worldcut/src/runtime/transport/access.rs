//! Authorization: which node a certificate may claim to be, and what each sender may send.

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminRequest;
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole};
use worldcut_protocol::quarantine::HandlerReport;
use worldcut_protocol::router::Endpoint;
use worldcut_protocol::topology::Topology;

use crate::cluster::format_machine;

/// Returns whether the holder of `certificate` may open or accept a connection as `endpoint`.
///
/// The claim to be a manager does not depend on `topology`, since a manager must be able to
/// replace an outdated one.
pub(super) fn may_act_as(
    certificate: &CertificateInfo,
    endpoint: Endpoint,
    topology: &Topology,
) -> bool {
    let node = endpoint.get_node();
    match (endpoint, node.role) {
        _ if certificate.role == CertificateRole::Operator => true,
        (Endpoint::Router(_), role) if role != Role::Gateway => false,
        (_, Role::Tool) => true,
        (_, Role::Manager) => certificate.role == CertificateRole::Manager,
        _ => !topology.nodes.contains_key(&node) || is_own_node(certificate, node, topology),
    }
}

fn is_own_node(certificate: &CertificateInfo, node: NodeId, topology: &Topology) -> bool {
    topology.get_machine(node).is_some_and(|machine| format_machine(machine) == certificate.holder)
}

/// Returns whether a node with `role` may be the sender of `message`.
pub(super) fn may_send(role: Role, message: &Message) -> bool {
    match message {
        Message::AdminRequest { .. } => role == Role::Tool,
        Message::Stop | Message::Trust { .. } | Message::SuspendClients { .. } => {
            matches!(role, Role::Tool | Role::Manager)
        }
        Message::Directive(_)
        | Message::Placement(_)
        | Message::Preload(_)
        | Message::ChainVerdict(_)
        | Message::ReleaseCopies(_)
        | Message::DeletionProof(_)
        | Message::AuditRequest(_)
        | Message::Checkpoint(_)
        | Message::RepairPlan(_)
        | Message::Routing(_)
        | Message::SplitOrder(_)
        | Message::BatchTotal(_)
        | Message::Tickets { .. }
        | Message::LoginGrant(_)
        | Message::Bans { .. }
        | Message::Consensus(_) => role == Role::Manager,
        Message::ServerStatus(_)
        | Message::Write(_)
        | Message::RetainedRows(_)
        | Message::RewrittenShards(_) => role == Role::Server,
        Message::StoreStatus(_)
        | Message::StoreReport(_)
        | Message::ShardAudit(_)
        | Message::Superseded { .. }
        | Message::Written(_)
        | Message::TransferReply(_)
        | Message::Fetched(_) => role == Role::Store,
        Message::GatewayStatus(_) => role == Role::Gateway,
        _ => true,
    }
}

/// Returns whether a tool with a machine's `certificate` may send `message` to `receiver`. It may
/// do what `up`, `status`, `machine restart`, `patch prepare` and `manager recover` need there.
pub(super) fn may_request(
    certificate: &CertificateInfo,
    message: &Message,
    receiver: NodeId,
    topology: &Topology,
) -> bool {
    let request = match message {
        Message::AdminRequest { request: AdminRequest::Once { request, .. }, .. } => request,
        Message::AdminRequest { request, .. } => request,
        Message::Stop => return is_own_node(certificate, receiver, topology),
        _ => return matches!(message, Message::Fetch(_) | Message::TransferRequest(_)),
    };
    match request {
        AdminRequest::GetStatus
        | AdminRequest::GetSummary
        | AdminRequest::GetSequence
        | AdminRequest::GetTopology
        | AdminRequest::ListSnapshots
        | AdminRequest::ListBans
        | AdminRequest::AllowProgram { .. }
        | AdminRequest::AwaitRestore { .. }
        | AdminRequest::CheckDeparture { .. }
        | AdminRequest::PinSnapshot { .. }
        | AdminRequest::CreateSnapshot { is_full: false, is_retained: false, name: None } => true,
        AdminRequest::DrainServer { server }
        | AdminRequest::UndrainServer { server }
        | AdminRequest::DrainForRestart { server }
        | AdminRequest::UndrainAfterRestart { server }
        | AdminRequest::ReportHandler(HandlerReport { server, .. }) => {
            is_own_node(certificate, *server, topology)
        }
        AdminRequest::RestartLease { machine, .. }
        | AdminRequest::PrepareStop { machine }
        | AdminRequest::PreparePatch { machine, .. } => {
            format_machine(*machine) == certificate.holder
        }
        AdminRequest::StopMachine => is_own_node(certificate, receiver, topology),
        AdminRequest::FinishRecovery(_) | AdminRequest::RecordBackup { .. } => {
            certificate.role == CertificateRole::Manager
        }
        _ => false,
    }
}
