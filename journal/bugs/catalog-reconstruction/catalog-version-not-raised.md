# The catalog gained operations without a new version

**Found by** a review of the changes to stored formats.

**How it showed.** By reading only. `ForkedBranch`, `IdleTick` and `RestartDrain` were written under version 3, which a released build accepts.
Its manager would panic on the first such entry instead of refusing the file. No golden archive had them, or the four new rows.

**Cause.** Appending a variant or a row key breaks no old archive, so no test asked for a new version.

**Fix.** `catalog.log` has version 4. A manager rewrites the file at its start, so no new entry follows an old header. `pins` keeps version 2: its placement always had the quarantines.

**Tests.** The archives `format-6`, `the_operations_of_this_build_and_of_every_committed_archive_survive_a_cold_start`, and five `*_stored_form` tests.
The archives fail to open in a build with version 3.

**Cost.** None: the earlier build already refuses the stores' files.
