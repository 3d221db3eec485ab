//! The stored form of the operations that version 4 of `catalog.log` adds.

use worldcut_protocol::codec;

use super::{Cluster, to_server};
use crate::catalog::{Change, IDLE_TICK_KEY, Operation, get_restart_drain_key, record_fork};

#[test]
fn operations_keep_their_stored_form() {
    let idle_tick = Change::SetOperation(IDLE_TICK_KEY, Operation::IdleTick(300));
    assert_eq!(codec::encode(&idle_tick), b"\x09\x00\xff\xff\xff\xff\x0f\x02\x07\xac\x02");

    let drain = Change::SetOperation(get_restart_drain_key(to_server(2)), Operation::RestartDrain);
    assert_eq!(codec::encode(&drain), b"\x09\x01\x02\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x08");

    // The archives in `tests/fixture` cover the placement's own encoding.
    let placement = Cluster::launch(3, 3).get_placement();
    let prefix = b"\x02\x09\x00\xff\xff\xff\xff\x0f\x01\x06";
    let expected = [&prefix[..], &codec::encode(&placement), b"\x0b"].concat();
    assert_eq!(codec::encode(&record_fork(Some(placement))), expected);
}
