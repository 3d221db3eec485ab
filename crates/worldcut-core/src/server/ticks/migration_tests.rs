//! Counts the copies that the tick thread makes of a large migration.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use worldcut_protocol::envelope::list_messages;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::protocol::traffic::{Batch, Flow};
use worldcut_protocol::topology::WorldMap;

use super::tests::start_server_with_map;
use super::*;
use crate::api::{Component, Context, Game};
use crate::server::Effects;

const ROW_COUNT: u64 = 300;
const ROW_BYTES: usize = 4 << 10;

#[derive(Serialize, Deserialize, Component)]
#[worldcut(tag = 1, key = u64, crate = crate::api)]
struct Letter(String);

/// Returns a server whose object is migrating from shard 0 to 1, and the batch that it has sent.
fn start_migration() -> (Server, ObjectId, Batch) {
    let mut game = Game::new(Default::default());
    game.add_component::<Letter>();
    let mut server = start_server_with_map(game, WorldMap::new(2, 1));
    let (game, executor) = (&*server.game, &mut server.executor);
    let mut dispatcher = Dispatcher { game, shard: &mut server.shards[0].shard, executor };
    let initialize = |cx: &mut Context| {
        (0..ROW_COUNT).for_each(|key| cx.set(key, Letter("x".repeat(ROW_BYTES))));
        Ok(())
    };
    let mailbox = dispatcher.get_zone().create_object("mailbox", initialize).unwrap();
    dispatcher.run_handler(mailbox, |cx| cx.migrate_to(ShardId(1))).unwrap();
    let mut batches = Vec::new();
    server.executor.outbox.drain_batches(|_, drained| {
        let batch = batches.push_mut(drained.to_batch());
        assert_eq!(batch.as_ptr(), drained.as_ptr(), "the channel must share the outbox's bytes");
    });
    let [batch] = batches.try_into().unwrap();
    (server, mailbox, batch)
}

#[test]
fn a_large_object_is_encoded_directly_into_the_batch_that_is_sent() {
    let (server, _, batch) = start_migration();
    assert!(batch.len() > ROW_COUNT as usize * ROW_BYTES);
    assert!(server.executor.scratch.capacity() < 4 * ROW_BYTES);
}

#[test]
fn the_inbox_and_the_in_flight_log_share_a_large_migration_that_is_late_and_deferred() {
    let (mut server, mailbox, batch) = start_migration();
    let (Batch::Shared(bytes), effects) = (&batch, &mut Effects::default()) else {
        panic!("expected a shared batch")
    };
    server.executor.epoch = 1;
    server.advance_epoch(2, effects);
    server.receive_batch(1, &batch, effects);
    assert_eq!(Arc::strong_count(bytes), 3, "expected the test, the inbox and the in-flight log");
    assert_eq!(server.sum_in_flight_bytes(), batch.len());

    let (flow, step) = (Flow::Object(mailbox), &mut Step::new(server.clock.clone(), Time::ZERO));
    server.run.inbox.deferred.charge_flow(flow, TICK_PERIOD);
    server.apply_arrivals(step);
    let deferred = server.run.inbox.share_messages();
    assert!(!server.run.inbox.has_arrivals());
    assert!(
        deferred.list_messages().map(<[u8]>::as_ptr).eq(list_messages(&batch).map(<[u8]>::as_ptr))
    );

    server.apply_deferred_message(flow, step);
    server.flush_outbox(effects);
    server.apply_arrivals(step);
    server.apply_deferred_message(flow, step);
    let [source, target] = [0, 1].map(|index| &server.shards[index].shard);
    assert!(source.table.find_object(mailbox).is_none());
    assert!(
        target.table.get_object(mailbox).unwrap().get_byte_count() > ROW_COUNT as usize * ROW_BYTES
    );
    assert_eq!(source.summary.outstanding, -target.summary.outstanding);
    assert_eq!(server.run.inbox.get_cost(), 0);
}
