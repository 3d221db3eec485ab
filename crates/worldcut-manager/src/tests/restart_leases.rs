//! Which machines may restart at the same time.

use std::collections::BTreeSet;

use worldcut_protocol::ids::Role;
use worldcut_protocol::protocol::admin::{AdminRequest, LeaseAction};
use worldcut_protocol::topology::MachineIndex;

use super::{Cluster, SECOND, to_server};

/// Asks for a lease for each of `machines` in turn, and returns those that have one.
fn request_leases(cluster: &mut Cluster, machines: &[MachineIndex]) -> Vec<MachineIndex> {
    for &machine in machines {
        let request = AdminRequest::RestartLease { machine, action: LeaseAction::Acquire };
        cluster.ask_managers(1_000 + u64::from(machine), &request);
        cluster.run_for(SECOND / 2);
    }
    let (status, topology) = (cluster.get_status(), cluster.get_placement().topology.clone());
    let restarting = status.nodes.iter().filter(|(_, node)| node.is_restarting);
    let machines = BTreeSet::from_iter(restarting.map(|(node, _)| topology.nodes[node].machine));
    machines.into_iter().collect()
}

#[test]
fn only_the_machines_of_one_rack_restart_together() {
    assert_eq!(request_leases(&mut Cluster::launch(12, 12), &[2, 4, 3, 5]), [2, 3]);
}

#[test]
fn two_machines_with_managers_restart_in_turn() {
    let mut cluster = Cluster::launch(6, 6);
    assert_eq!(cluster.get_placement().topology.list_nodes(Role::Manager).count(), 6);
    assert_eq!(request_leases(&mut cluster, &[2, 3]), [2]);
}

#[test]
fn a_rack_restarts_in_turn_if_the_other_servers_are_too_busy() {
    let mut cluster = Cluster::launch(12, 12);
    for index in 0..12 {
        cluster.edit_server_status(to_server(index), |status| {
            status.load.iter_mut().for_each(|load| load.busy_fraction = 0.7);
        });
    }
    cluster.run_for(2 * SECOND);
    assert_eq!(request_leases(&mut cluster, &[2, 3]), [2]);
}
