//! `patch prepare` on many machines at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};

use super::{Cluster, SECOND};

const MACHINE_COUNT: u32 = 40;

/// Sends the request for `machine` from a tool of its own, with the machine's index as the id.
fn send_preparation(cluster: &mut Cluster, machine: u32, program_hash: u64, ports: &[u16]) {
    let request = AdminRequest::PreparePatch { program_hash, machine, ports: ports.into() };
    let message = Message::AdminRequest { request_id: machine.into(), request };
    cluster.send_message(NodeId::new(Role::Tool, machine), cluster.get_leader(), message);
}

/// Returns the replies to the requests of the first `count` machines, in that order.
fn wait_for_replies(cluster: &mut Cluster, count: u32) -> Vec<AdminReply> {
    let find_reply = |cluster: &Cluster, machine: u32| {
        cluster.replies.iter().find_map(|message| match message {
            Message::AdminReply { request_id, reply } if *request_id == u64::from(machine) => {
                Some(reply.clone())
            }
            _ => None,
        })
    };
    cluster.run_until(5 * SECOND, |it| (0..count).all(|machine| find_reply(it, machine).is_some()));
    (0..count).filter_map(|machine| find_reply(cluster, machine)).collect()
}

#[test]
fn the_preparations_of_many_machines_share_few_placements() {
    for (gap, max_placement_count) in [(Duration::ZERO, 1), (SECOND / 50, 4)] {
        let mut cluster = Cluster::launch(MACHINE_COUNT, 2 * MACHINE_COUNT);
        let version = cluster.get_placement().version;
        for machine in 0..MACHINE_COUNT {
            send_preparation(&mut cluster, machine, 2, &[7, 8]);
            cluster.run_for(gap);
        }
        let replies = wait_for_replies(&mut cluster, MACHINE_COUNT);
        assert!(replies.iter().all(|reply| matches!(reply, AdminReply::Done)), "{replies:?}");
        let placement = cluster.get_placement();
        let placement_count = placement.version - version;
        assert!(placement_count <= max_placement_count, "{placement_count} placements");
        let standbys = BTreeSet::from_iter(placement.list_standbys().map(|(server, standby)| {
            let topology = &placement.topology;
            assert_eq!(topology.get_machine(server), topology.get_machine(standby));
            standby
        }));
        assert_eq!(standbys.len(), 2 * MACHINE_COUNT as usize);
    }
}

#[test]
fn the_preparations_of_one_batch_share_no_port_and_have_one_build() {
    let mut cluster = Cluster::new(1, 4, 4);
    let machines = Arc::make_mut(&mut cluster.topology).machines.values_mut();
    machines.for_each(|machine| machine.host = "host".into());
    let mut cluster = cluster.create_world();
    for (machine, program_hash, port) in [(0, 2, 7), (1, 2, 7), (2, 3, 8), (3, 2, 9)] {
        send_preparation(&mut cluster, machine, program_hash, &[port]);
    }
    let replies = wait_for_replies(&mut cluster, 4);
    use AdminReply::{Conflict, Done, Failed};
    assert!(matches!(replies[..], [Done, Conflict(_), Failed(_), Done]), "{replies:?}");
    assert_eq!(cluster.get_placement().list_standbys().count(), 2);
}

#[test]
fn the_preparations_of_one_batch_share_the_memory_of_their_host() {
    let mut cluster = Cluster::new(1, 3, 3);
    let machines = Arc::make_mut(&mut cluster.topology).machines.values_mut();
    machines.for_each(|machine| machine.host = "host".into());
    // The four shards of each server need five times `live_bytes`.
    for (index, live_bytes) in [(0, 1_000), (1, 1_500), (2, 900)] {
        cluster.edit_server_status(super::to_server(index), move |status| {
            let shards = status.load.iter_mut().flat_map(|load| &mut load.shards);
            shards.for_each(|shard| shard.live_bytes = live_bytes);
        });
        let edit = |message: &mut Message| {
            if let Message::GatewayStatus(status) = message {
                status.available_memory_bytes = Some(10_000);
            }
        };
        cluster.status_edits.insert(NodeId::new(Role::Gateway, index), Box::new(edit));
    }
    let mut cluster = cluster.create_world();
    (0..3).for_each(|machine| send_preparation(&mut cluster, machine, 2, &[7 + machine as u16]));
    let replies = wait_for_replies(&mut cluster, 3);
    use AdminReply::{Done, Failed};
    assert!(matches!(replies[..], [Done, Failed(_), Done]), "{replies:?}");
}
