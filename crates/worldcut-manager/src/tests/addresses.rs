//! The hosts that `machine readdress` gives to managers.

use std::sync::Arc;

use worldcut_protocol::topology::Hosts;

use super::*;

/// Starts `manager` from a directory in which machine 0 has been given `host`.
fn start_with_host(cluster: &mut Cluster, manager: NodeId, host: &str) {
    let changed = cluster.topology.with_hosts(&Hosts::from([(0, host.to_owned())])).unwrap();
    let original = std::mem::replace(&mut cluster.topology, Arc::new(changed));
    cluster.options.has_new_hosts = true;
    cluster.start_node(manager);
    (cluster.topology, cluster.options.has_new_hosts) = (original, false);
}

fn restart_with_hosts(cluster: &mut Cluster, hosts: [&str; 3]) {
    cluster.kill_all();
    for (manager, host) in (0..).map(to_manager).zip(hosts) {
        start_with_host(cluster, manager, host);
    }
    cluster.start_all();
    cluster.expect_progress(10 * SECOND);
}

fn get_committed_host(cluster: &Cluster) -> String {
    cluster.get_placement().topology.machines[&0].host.clone()
}

#[test]
fn only_the_first_leader_after_a_readdress_commits_its_hosts() {
    let mut cluster = Cluster::launch(3, 3);
    restart_with_hosts(&mut cluster, ["first", "second", "third"]);
    let expected = get_committed_host(&cluster);
    assert_ne!(expected, "");
    cluster.kill_node(cluster.get_leader());
    cluster.run_for(SECOND);
    cluster.expect_progress(10 * SECOND);
    assert_eq!(get_committed_host(&cluster), expected);
}

#[test]
fn a_second_readdress_corrects_the_first() {
    let mut cluster = Cluster::launch(3, 3);
    for host in ["mistyped", "corrected"] {
        restart_with_hosts(&mut cluster, [host; 3]);
        assert_eq!(get_committed_host(&cluster), host);
    }
}
