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

**Open: clones of volumes.** Compare two runs: the original restarts and pushes; or a block-level clone of it starts and pushes while the original
is still down. The backup, and every byte that the pushing cluster can read, are the same in both. A rule that refuses the second refuses the first,
which would stop unattended backups after each power cut. Keeping both histories does not help, because nothing says which one a restore should load or a prune may expire.
The second cluster's pushes fail and raise the alert on the backup's age, and the manual says how to return the location.
`known_issue_a_clone_of_the_volumes_that_pushes_first_does_not_displace_the_original` is expected to fail.
