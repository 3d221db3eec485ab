# A departing leader chose a successor with a slow disk

**Found by** an independent model tester of the core under disk faults.

**How it showed.** The syncs of one voter took 1.5 s. During `machine remove` of the leader's machine, eight transfers to that voter timed out, and each blocked proposals.
The command took 8.2 to 8.4 s in three runs. With the fix it needs one transfer and 4.8 s, as without a slow disk.

**Cause.** The successor was the next voter in contact, however far its log was behind.

**Fix.** A leader that gives up its vote prefers the voters that have every entry.

**Test.** `a_removed_leader_chooses_a_successor_that_has_every_entry`.

**Cost.** None.

**Unchanged.** A leader that resigns because it is late or isolated still chooses the next voter. Otherwise two such managers could pass the leadership back and forth.
