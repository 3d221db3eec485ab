# A clone that pushed first took over the backup location (partly fixed)

**Found by.** The model that wrote the backups, as a documented limit.

**How it showed.** A stopped cluster's directory and data are copied, and the copy starts and pushes first. The original's pushes are then
refused as a fork, and later prunes expire the original's copies in favor of the clone's.

**Cause.** A push compared only histories, and both clusters continue the newest copy.

**Fix.** Each store reports a hash of the inode and the creation time of its data directory, and each push records those in the newest manifest. A cluster that has
begun a history since, and has none of those directories, needs `--take-over`. It writes nothing until then, so a prune finds only the original's copies.
Binding the location to the directory that pushes had been rejected, since any operator's directory or a new pod may push. The stores' directories do not vary so.

**Test.** `a_clone_that_pushes_first_displaces_the_original_only_on_request`.

**Cost.** An optional field in manifests, which earlier builds ignore. A cluster that moves to other disks while it is down needs `--take-over` once. So does each cold start
on a file system whose inode numbers change at a mount. A location is protected from the first push of this release on.

**Clones of volumes: lost copies.** Such a clone keeps the inodes, so it took the location, and prunes then expired every copy of the original. Now a prune keeps the last copy
that was pushed before each cold start or recovery, which covers an original that stays down. A cluster that is refused because a sibling history continues its last copy writes `forks/ID.json`.
Prunes then apply their rules to the copies up to `ID` separately, and `list` and `restore` warn.
`a_clone_of_the_volumes_that_pushes_first_does_not_expire_the_originals_copies` shows both. The cost is one copy for each cold start, and one more set of copies for each marker, until the operator deletes them.

**Open: the original's pushes fail.** Compare two runs: the original restarts and pushes, and then a clone does; or the clone is first. The backup, and every byte that the
pushing clusters can read, are the same in both. A rule that refuses the first push would stop unattended backups after each power cut. A rule that accepts the second would let every stale image
displace production. The second cluster's pushes therefore fail and raise the alert on the backup's age, and the manual says how to return the location.
`known_issue_a_clone_of_the_volumes_that_pushes_first_does_not_displace_the_original` is expected to fail.

**Considered again.** Two things outside the volumes can differ in a clone. The host's identity also differs when the original's volumes move, as each rescheduled pod's do. The serial number of the block device
stays with the original, but a cloned virtual machine can keep it, loop and mapped devices have none, and a platform that renumbers its disks would stop unattended backups after each cold start. It would narrow the case
and not close it, and was not built, since no device with a chosen serial number was available for a test.

**A running original.** An original that never stopped could prove that it is one, since no restart leaves its history running. With `backup follow` that case hardly arises: its first segment after the cloning is not in the clone's history, so the clone is refused.
What remains is a clone that pushes before the original has copied any change. Letting the original displace that clone unasked was rejected. After a real loss of the network to a site, the operator starts the clone on purpose,
and the site that returns is the one that never stopped. The two cases have the same histories and the same backup.
