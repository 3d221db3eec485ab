# Drills used up a backup's generations

**How it showed.** The 339th `backup restore` of one backup failed, and so did every later one. A nightly staging clone would have ended disaster recovery within a year.

**Cause.** Each restore claimed about 3,072 of 2^20 generations above every earlier claim, whether or not its cluster ever replaced production.

**Options.**

| Option | Verdict |
|---|---|
| `--clone`, which draws numbers and records none | Built. It needs no write access. Alone it leaves the default command able to end recovery. |
| Expire claims by age | Rejected: a cluster that was restored after a real loss may not have pushed yet, and needs its claim for `--take-over`. |
| Always draw between the claims | Rejected: two restores would share ids with a small probability from the second one on. |
| Draw between the claims once they span half of the remaining generations | Built. About the first 170 restores stay exactly disjoint, and later ones are as far apart as restores of separate copies. |

**Cost.** A real loss just before that threshold starts its world with half of the generations left.

**Tests.** `a_backup_allows_any_number_of_restores`, which was expected to fail before, and `a_staging_clone_runs_and_never_changes_the_backup`.
