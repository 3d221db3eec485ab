# A cold start from old disks does not wait for a late current one (open)

**Found by** the design of [histories](../../decisions/histories.md), and shown on real processes by an independent model tester of clients' records.

**How it shows.** Three of four machines start from old disk images, and the fourth starts 10 s later. The world resumes from the old state, and blocks with a
fork when the fourth returns.

**Why no fix exists.** Take two runs. In the first, the cluster stops at the instant of the images, and the fourth machine dies. In the second, it plays on,
and the three disks are put back. The three machines have the same bytes and receive the same messages in both. The first run must resume without an operator, so
the second does too, after whatever finite wait.

| Option | Why it fails |
|---|---|
| Wait for every store | An ordinary cold start with one dead machine needs an operator. |
| Wait longer | The late machine can be later still, and every start with a dead one pays for it. |
| Compare the snapshot's time with the clock | A long downtime looks the same, and safety would depend on clocks. |
| A mark of a clean `down` | An image can have that mark, and a power failure has none. |
| Ask clients, gateways or the backup location | They have no disk, may be absent, or lag by a push. Each is one more witness that may be late. |
| Wait for every store if a directory is a copy, by its inode | Not tried. It would cover copies of files, but no image of a volume, and a move to other hosts with one dead machine would need an operator. |

What holds: the late store keeps its data, the fork is reported, and the branch that is given up keeps its last and its retained snapshots.

**Test.** `known_issue_a_cold_start_from_old_disks_does_not_wait_for_the_current_store` is expected to fail.
