# A gateway sent a second `sync` in one generation, which reported durable actions as lost

**Found by** the simulator, in seed 8200142. It was not shown on real processes.

**How it showed.** As a restore began, a client with eight durable actions got a `sync` of the old generation, with `next_seq` 1 and no `restored`.

**Cause.** The fix of `bug-numbers-of-sibling-history.md` makes a gateway drop its sessions' windows at a directive of an unknown history, before it has that history's placement.
Until then it still accepted the old generation's events, and took a delayed copy of the connection's first `Attached` for the answer to a new request.

**Fix.** A session ignores an `Attached` for the connection, generation and history of its last `sync`. Ignoring events only while the gateway is superseded would not do, since a
reordered directive of the old history ends that state.

**Test.** `a_delayed_attach_answer_causes_no_second_sync_in_one_generation`.

**Cost.** If the gateway returns to the old generation for good, its connections end with `overloaded` after 2 `T` plus 3 s, and their clients connect again.
