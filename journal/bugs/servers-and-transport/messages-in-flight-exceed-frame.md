# Over 1 GiB of messages in flight to one shard stopped saving

**Found by** an earlier model developer, who recorded it as a limit of [another fix](../ticks-and-game-api/simultaneous-large-migrations.md).

**How it showed.** With `server.max_queue_bytes` at 2 GB, 95 objects of 15 MB migrated to a paused server. After its return `snapshot create` did not finish in 100 s,
and the transport dropped a write of 1.16 GB for each store. With the default, only 35 of those migrations succeeded, and others were refused as `overloaded`.

**Cause.** A layer's last block held all its messages in flight, and a block travels in one frame.

**Fix.** They are divided among blocks of about 1 MiB (`archive/tail_parts.rs`). An upload keeps about 64 MiB unacknowledged, so that it fits the transport's queue.
The same case then completed in 29 s, in one run, with no rollback.

**Tests.** `the_size_of_a_block_does_not_grow_with_the_messages_in_flight`, `large_writes_wait_for_room_in_the_window`.

A server's load ran only in a simulator built with a block for each message. Seeds 11 and 179 first failed there with the message of
[a check that was too strict](../tests/simulator-destroyed-pins.md). A later replay of that build traced another cause: a recovery had joined the pieces of an epoch that
never completed, which [was fixed](../catalog-reconstruction/accept-data-loss-skips-snapshots.md) at about the same time. Both seeds fail with only the check corrected, and pass with that fix.

**Cost.** It is part of block format 4. Smaller tails have the same bytes as before.
