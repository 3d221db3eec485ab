//! What keeps a slow machine from being emptied.

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::Message;

use super::{Cluster, SECOND, to_server};

const SHARD_BYTES: u64 = 1 << 30;

#[test]
fn a_slow_machine_is_emptied_only_if_the_others_have_the_memory() {
    for (available_bytes, expected_count) in [(SHARD_BYTES, 4), (16 * SHARD_BYTES, 0)] {
        let mut cluster = Cluster::launch(4, 4);
        for index in 0..4 {
            cluster.edit_server_status(to_server(index), |status| {
                let shards = status.load.iter_mut().flat_map(|load| &mut load.shards);
                shards.for_each(|shard| shard.live_bytes = SHARD_BYTES);
            });
            let edit = move |message: &mut Message| {
                if let Message::GatewayStatus(status) = message {
                    status.retransmission_percent = if index == 3 { 20 } else { 0 };
                    status.available_memory_bytes = Some(available_bytes);
                }
            };
            cluster.status_edits.insert(NodeId::new(Role::Gateway, index), Box::new(edit));
        }
        cluster.run_for(15 * SECOND);
        assert_eq!(cluster.count_shards(to_server(3)), expected_count);
    }
}
