# A clone that pushes first takes over the backup location (open)

**Found by.** The model that wrote the backups, as a documented limit.

**How it shows.** A stopped cluster's directory and data are copied, and the copy starts and pushes first. The original's pushes are then
refused as a fork, and the clone's prunes expire the original's copies.

**Why no fix is complete.** Compare two runs: the original restarts and pushes; or a block-level clone of it starts and pushes while the original
is still down. The backup, and every byte that the pushing cluster can read, are the same in both. A rule that refuses the second refuses the first,
which would stop unattended backups after each cold start. The options below were rejected by reasoning, and were not built.

| Option | Why not |
|---|---|
| Bind the location to a host id, path or inode | A clone of the virtual machines keeps them, and a legitimate push changes them: it may run from any manager's or operator's directory, or a new pod. |
| Require `--take-over` after each cold start | A power cut would silently end all backups. |
| Keep both histories side by side | Nothing says which one a restore should load by default, or a prune may expire. |

The second cluster's pushes fail and raise the alert on the backup's age, and the manual says how to return the location.

**Test.** `known_issue_a_clone_that_pushes_first_does_not_displace_the_original`, expected to fail.
