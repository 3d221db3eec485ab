//! A leader answers a tool only after a quorum has confirmed that it still leads.

use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::{Cluster, SECOND, to_server};

#[test]
fn a_leader_that_has_just_lost_its_quorum_answers_no_request_from_its_catalog() {
    let undrain = AdminRequest::UndrainServer { server: to_server(0) };
    for request in [AdminRequest::GetStatus, AdminRequest::ListSnapshots, undrain] {
        let mut cluster = Cluster::launch(3, 3);
        cluster.list_followers().into_iter().for_each(|follower| cluster.kill_node(follower));
        let end_time = cluster.now + SECOND;
        let mut replies = Vec::new();
        while cluster.now < end_time {
            replies.extend(cluster.ask_managers(1, &request));
        }
        let is_refusal = |reply: &AdminReply| matches!(reply, AdminReply::NotLeader { .. });
        assert!(!replies.is_empty() && replies.iter().all(is_refusal), "{request:?}: {replies:?}");
    }
}

#[test]
fn a_standby_names_no_leader_that_is_silent() {
    let mut cluster = Cluster::new(1, 4, 4).with_voter_count(3).create_world();
    let voters = cluster.get_status().voters;
    cluster.paused.extend(voters);
    cluster.run_for(SECOND);
    let replies = cluster.ask_managers(1, &AdminRequest::GetStatus);
    assert!(matches!(replies[..], [AdminReply::NotLeader { leader: None, .. }]), "{replies:?}");
}
