# One large change took a gateway to 2 GB

**Found by** an independent model tester.

**How it showed.** 3,000 clients on 4 Mbit/s subscribed to one book, and one action wrote 900 KB. The gateway then closed most of them.

**Cause.** The frame was copied for every socket in one step. Only views had a check against the gateway's total.

**Fix.** A `changes` frame of 16 KiB or more needs a reservation, which lasts until its socket has taken it, or for 10 s. Reservations
stop at 224 MiB. A refused subscriber queues, and catches up from the replica in its turn. Catching up stops at 160 MiB: without that
reserve, the change behind a keyframe would be refused, and cause the next keyframe.

**Considered.** The driver cannot drop such a frame as it drops a view, since the state machine has moved the subscriber's cursor by then.

**Test.** `a_large_change_reaches_many_sockets_in_turn_within_the_memory_of_the_gateway` and
`sockets_that_do_not_read_delay_the_large_frames_of_others_only_for_a_time`.

**Result.** The gateway peaks at 221 MiB, and closes no connection.

**Cost.** One flush for each such frame. A large change reaches a large audience in batches, and many clients that do not read delay each batch by 10 s.
