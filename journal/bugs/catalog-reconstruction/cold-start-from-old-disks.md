# A cold start from old disks does not wait for a late current one (partly open)

**Found by** the design of [histories](../../decisions/histories.md), and shown on real processes by an independent model tester of clients' records.

**How it shows.** Three of four machines start from old disk images, and the fourth starts 10 s later. The world resumes from the old state, and blocks with a
fork when the fourth returns.

**Fix, for copies of files.** A store writes the inode and creation time of its file `file-id` into that file, once it follows a leader whose catalog is confirmed. A copy has another inode or time, so the store
reports `is_copy` until it follows such a leader again. A cold start needs two stores of one group, because one of any two has the last complete snapshot. Copies no longer count for that: without two originals in some group,
it waits for every store. The file identifies itself and not its directory, since a restore may keep the directory.

**Cost.** A cluster that is copied to other hosts while one machine is dead needs `manager recover --accept-data-loss`. So does a cold start without a machine on a file system whose inodes change at a reboot.
A copy that an earlier release made has no such file. It is not noticed.

A second tester restored with `rsync` and `cp` into the existing directory, which left the unchanged `file-id` in its inode, and lost the actions again. The store now replaces that file at each start and each minute
(`an_earlier_copy_is_detected_although_it_is_restored_into_the_same_inode`). A copy from after the last replacement still passes.
That tester also found that `manager recover` took copies as proof. They are none while another store is missing (`a_recovery_from_copied_directories_waits_for_the_other_store`).

A third tester read that two empty stores of one group counted as originals, so a cold start from copies beside them did not wait. A store now reports that it has started without a layer, until it follows a confirmed leader,
and counts as no original if any running store is a copy (`a_cold_start_from_copied_and_empty_stores_waits_for_the_late_one`). Only its process knew that, and a fourth tester restarted the blocked cluster after those stores had repaired themselves from the copies, which lost five durable payments.
A store without `file-id` now reports the same, since it writes that file only under a confirmed leader (`stores_that_were_never_confirmed_are_no_originals_beside_a_copy`).
That needs a running copy. In that test's first version the two stores started earlier, and the world resumed. Waiting without a copy would block every upgrade with a dead machine, whose stores have no `file-id` either.

**Why no fix exists for images of volumes.** Take two runs. In the first, the cluster stops at the instant of the images, and the fourth machine dies. In the second, it plays on,
and the three disks are put back. The three machines have the same bytes and receive the same messages in both. The first run must resume without an operator, so
the second does too, after whatever finite wait.

| Option | Why it fails |
|---|---|
| Wait for every store | An ordinary cold start with one dead machine needs an operator. |
| Wait longer | The late machine can be later still, and every start with a dead one pays for it. |
| Compare the snapshot's time with the clock | A long downtime looks the same, and safety would depend on clocks. |
| A mark of a clean `down` | An image can have that mark, and a power failure has none. |
| Ask clients, gateways or the backup location | They have no disk, may be absent, or lag by a push. Each is one more witness that may be late. |
| The inode and creation time of a file | An image has the same ones. |

What holds: the late store keeps its data, the fork is reported, and the branch that is given up keeps its last and its retained snapshots.

**Tests.** `a_cold_start_from_copied_directories_waits_for_the_other_store_once` shows the fix. For images, `known_issue_a_cold_start_from_old_disks_does_not_wait_for_the_current_store` is expected to fail.

**Later,** the store came to renew `file-id` every 5 s while snapshots complete, so a copy that passes lacks at most about 5 s of play, and not a minute (`a_renewal_follows_each_snapshot_within_five_seconds`).
That costs one small synced file in that time. No period ends it: `cp -a` can restore every attribute but a file's change time, and `chown` sets that too, so it would make an ordinary cold start wait for a dead machine.
