# A store that could read nothing still counted for a quorum

**Found by** a model developer, as a remainder of [the replacement of such a store](unreadable-store-never-replaced.md).

**How it showed.** Of three stores, one was down and another failed every read. A payment became durable with one readable copy.
That lasted until the store was replaced, after about 6 `T`, and on three machines for good.

**Cause.** The first fix kept the acknowledgements on purpose, so that a read fault on every disk would stop no snapshot. But no store knows whether
its reads will recover, and a `durable` notice cannot be withdrawn.

**Fix.** While a store reports failing reads and its last probe could read no file at all, it sends neither acknowledgements nor reports of syncs.
It still writes, so a server's retransmission is acknowledged once the reads succeed.

My first version hung if every file had a corrupt first frame: retransmissions add no block, so no readable file ever appeared. Such a store now writes
empty frames [to a new file](../store/corrupt-first-frames-stop-saving.md), and counts again once a probe has read that.

**Tests.** `a_store_whose_reads_all_fail_counts_for_no_quorum_until_they_succeed`, `a_store_with_a_corrupt_block_in_every_file_counts_again_once_it_has_a_new_file`.
The first replaces an assertion of the opposite. On real processes the payment now waited for the fault's end, and was durable 0.5 s later.

**Cost.** Availability: while two stores of a group are unreadable, notices wait, as they do for failing writes. With all six stores unreadable for 25 s,
nothing became durable until 1.3 s after the fault; before, the slowest payment took 3.4 s. No group changed.

**Limits.** The store notices the fault after about 1.25 `T`. What it acknowledged before that is like any data on a disk that is then destroyed.
