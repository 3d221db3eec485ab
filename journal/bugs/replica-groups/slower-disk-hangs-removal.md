# `machine remove` never finished while another store's syncs took 25 ms longer

**Found by** an independent model tester of replica placement.

**How it showed.** In a busy world with one slower disk, the command had not returned after 60 s, and `status` said that a replica was missing.

**Cause.** A group forgot a retiring store only when all three members had the very newest snapshot. The two faster stores complete each snapshot, so the
third never had it. Over 500 ms behind, that store is not whole in any group, and the old store could not even begin to retire.

**Fix.** The retiring store matters only for snapshots that it can have counted for, which end at most 32 epochs after the change. A store lists the groups for
which it has a later snapshot and every pin in `trailing_groups`. The leader accepts that from a store without a disk error, if a quorum of the others is whole.

My first version only let such a store count as whole within the usual 500 ms. The removal then took 57 s with 200 ms more for each sync. It now takes
14 s with 25 ms, 15 s with 200 ms and 31 s with 700 ms, in one run each on a shared host.

**Tests.** `a_store_is_replaced_while_another_trails_the_newest_snapshot`,
`a_slower_store_reports_when_it_has_every_snapshot_that_a_retiring_store_can_have_counted_for`.

**Cost.** One field in a store's status. A store that trails by over 500 ms was not replaced until [a later fix](lagging-store-never-replaced.md).
