# A restored cluster told clients of an unknown history that their lost actions had survived

**Found by** a model fixer, for two separate copies of a backup, and by an independent model tester of backups, for one location.

**How it showed.** A client played in a history that the restored backup had no record of: in a cluster that was restored from another copy, or after an
unpushed `snapshot restore` that returned to an abandoned branch. Its `sync` had a `restored` above the epoch of a payment that the world lacked.
After four restores of one backup, the tester also saw the opposite: a payment that the world had was revoked.

**Cause.** The server guessed from the client's generation where that history had branched off, and assumed the restored snapshot.

**Fix.** The guess is gone, and so are the histories that a restore made up from the claims in `origins/`. A `resume` lists the last ancestor of its history in up to 16 earlier ones,
and the server compares the first that it knows with the restored snapshot. If it knows none, the client gets `history_lost`. So does a client that returns from another
branch to a session in which it had acted, since that session cannot restart at `seq` 1.

The first version failed in the simulator. A recovery without any `pins` gives the client's own history a new id and a guessed base, so its actions looked revoked.
A lineage with such a history after the known ancestor now answers `history_lost`.

**Tests.** `a_client_from_a_cluster_of_a_separate_backup_is_told_that_its_payment_is_revoked` on real processes,
`a_client_of_an_unknown_history_learns_exactly_which_of_its_snapshots_survive` against a model, and
`a_client_that_returns_from_another_cluster_does_not_continue_its_earlier_session`.
The tester's random run of restores, take-overs and cold starts then compared 2,839 logins with the world, and found no wrong outcome.

**Cost.** Up to 32 bytes of `resume` for each earlier history, 512 at most, and a field in the gateway's attach request. A client gets `history_lost` in place of `restored` if over 16 histories
began after the last push, or if its history is not in the backup and its `resume` is from an earlier release.
