# The migration of a large object stalls the tick thread

**Still open.** The steps are shorter, but at the documented limits they exceed the 45 ms that a tick gap of 100 ms allows.

**Found by** an independent model tester of the limits: one tick gap of 348 ms, when a player with 30 MiB of unacknowledged results migrated.

**Cause.** An object migrates as one message, which the source encodes in one step and the target installs in one step.

- The source copied it four times: into a scratch buffer that grew by doubling, the outbox, the channel's batch and a frame. A router's ring made a fifth copy.
- The target copied it into a batch, the inbox and the rows, and again if it was late for a cut, or deferred.
- The source compressed all small results at once.
- Each row is removed, journaled and inserted by itself, in about 0.3 µs at each end.

**What changed.** The message, its tally and every format are the same.

- A migration of 256 KiB or more is encoded once, into a batch of the exact size. The outbox, the channel, the inbox, the deferred queue and the in-flight logs share that.
- On a direct link, an I/O thread frames and encrypts a batch above 2 MiB, and its retransmissions. Later messages wait behind it; if they overtook it, the receiver would request it again.
- A ring takes over the buffer of a large packet.
- One migration packs about 1 MiB of results at most.

**Measurements.** Three server processes on one host, with mimalloc, the core at `opt-level = 2` and the runtime at 1. Both builds had the fix for reads of local sockets.
A temporary patch read the thread's CPU clock in the driver's loop. The table has the longest iteration of each migration in ms, as median / maximum of 12 migrations
in three alternating runs (4 in one run for rows of 1 byte). The host had a load of about 250 on 32 cores, so tick gaps themselves were not measured.

| Object | Links | Source before | Source after | Target before | Target after |
|---|---|---|---|---|---|
| 3,900 rows of 4 KiB | direct | 24 / 39 | 15 / 20 | 38 / 130 | 19 / 29 |
| | routers | 25 / 88 | 18 / 44 | 23 / 74 | 17 / 20 |
| 32 results of 1 MB | direct | 58 / 317 | 23 / 94 | 61 / 228 | 32 / 129 |
| | routers | 65 / 283 | 52 / 99 | 42 / 177 | 37 / 112 |
| Both | direct | 135 / 263 | 41 / 92 | 134 / 304 | 67 / 196 |
| | routers | 122 / 347 | 61 / 182 | 73 / 177 | 50 / 209 |
| 700,000 rows of 1 byte | direct | 279 / 317 | 197 / 221 | 288 / 540 | 213 / 310 |
| | routers | 305 / 392 | 198 / 319 | 245 / 314 | 219 / 315 |
| 100,000 rows of 1 byte | direct | | 28 / 31 | | 31 / 40 |

Not measured: each change by itself, and the 64 MiB of results that actions under way can reach. Packing 14,000 very compressible results of 1 KB took
only 11 to 14 ms before the change; less compressible ones were not tried.

**Why that is not enough.**

- One copy of 32 MB took between 3 and 97 ms, most in a process's first migrations, which suggests page faults. The source still makes one copy, or two with routers, and the target two.
  The target makes more if its shard is still loading, or if the batch is late for a handoff.
- The cost of each row remains, and 16 MiB holds over 700,000 rows.

**Not built.** Jobs could make the remaining copies, but a cut, a handoff and a rollback would each have to account for a message that a job holds.
The cost of the rows needs more: a table that detaches and attaches a whole object in constant time, with one journal entry that undo, scans and the encoding of deltas expand.
Both change the code that keeps an object in a cut exactly once, which matters more than a tick gap.

**Tests.** `a_large_object_is_encoded_directly_into_the_batch_that_is_sent`, `the_inbox_and_the_in_flight_log_share_a_large_migration_that_is_late_and_deferred`,
`each_migration_packs_a_bounded_part_of_many_results`, `a_large_batch_and_its_successors_are_left_for_the_writer_to_encode` and `a_large_packet_waits_for_the_ring_without_a_copy`.
`known_issue_a_migration_encodes_a_large_object_in_several_steps` shows what remains.

**Cost.** A large migration is traversed once more, for its size, and its batch is zeroed first. A full batch for the server's own inbox has one more small allocation. Throughput was not measured.
