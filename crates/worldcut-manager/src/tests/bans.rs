//! Which list of bans the leader tells the servers to enforce.

use worldcut_protocol::ids::{NodeId, ObjectId, Role, ShardId};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::protocol::bans::{BanRevision, Sanction};
use worldcut_protocol::protocol::control::GatewayStatus;

use super::{Cluster, SECOND, to_server};

fn get_enforced_bans(cluster: &Cluster) -> BanRevision {
    cluster.nodes[&to_server(0)].directive.enforced_bans.expect("the leader is authoritative")
}

#[test]
fn a_ban_is_enforced_from_its_reply_on_although_a_gateway_cannot_send() {
    let mut cluster = Cluster::launch(3, 3);
    let muted_gateway = NodeId::new(Role::Gateway, 2);
    cluster.broken_links.extend(cluster.list_all().into_iter().map(|to| (muted_gateway, to)));
    let old = get_enforced_bans(&cluster);
    let actor = ObjectId::from_genesis(ShardId(0), 0);
    let request = AdminRequest::Sanction { actor, sanction: Sanction::Ban };
    cluster.ask_managers(1, &request);
    cluster.run_for(3 * SECOND);
    assert_eq!(get_enforced_bans(&cluster), old, "the serving gateways lack the ban");

    let sent = cluster.replies.iter().find_map(|message| match message {
        Message::Bans { position, list } => {
            Some(BanRevision { version: list.version, position: *position })
        }
        _ => None,
    });
    let sent = sent.expect("the leader repeats the list");
    assert!(sent.is_at_least(old));
    for index in 0..2 {
        let edit = move |message: &mut Message| {
            if let Message::GatewayStatus(status) = message {
                status.ban_version = sent.version;
            }
        };
        cluster.status_edits.insert(NodeId::new(Role::Gateway, index), Box::new(edit));
    }
    assert!(matches!(cluster.finish_request(1, request), AdminReply::Done));
    let enforced = get_enforced_bans(&cluster);
    assert!(sent.is_at_least(enforced) && !old.is_at_least(enforced), "{enforced:?}");

    cluster.kill_node(cluster.get_leader());
    cluster.run_until(5 * SECOND, |it| {
        let revision = it.nodes[&to_server(0)].directive.enforced_bans;
        revision.is_some_and(|it| it.position.0 > enforced.position.0)
    });
    assert_eq!(
        get_enforced_bans(&cluster).version,
        sent.version,
        "a new leader enforces it at once"
    );
}

#[test]
fn only_a_gateway_with_another_version_is_sent_the_list() {
    let mut cluster = Cluster::launch(3, 3);
    let (gateway, leader) = (NodeId::new(Role::Gateway, 0), cluster.get_leader());
    let current_version = get_enforced_bans(&cluster).version;
    for ban_version in [current_version, current_version + 1] {
        let status = GatewayStatus { ban_version, ..GatewayStatus::default() };
        cluster.send_message(gateway, leader, Message::GatewayStatus(status));
        cluster.run_for(SECOND);
        let has_list = cluster.replies.iter().any(|it| matches!(it, Message::Bans { .. }));
        assert_eq!(has_list, ban_version != current_version);
    }
}
