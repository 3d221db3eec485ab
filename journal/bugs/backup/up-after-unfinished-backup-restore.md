# `up` created a new world after an unfinished `backup restore`

**Found by** an independent model tester, as an untried lead.

**How it showed.** `up` in the half-written directory exited with 0, and ran a new world with the backup's configuration.

**Cause.** It took the directory for that of an interrupted first `up`, and deleted `origin.json`.

**Fix.** The creation marker is the first file written, and says when a restore wrote it. Only a restore continues such a directory.

**Tests.** `up_creates_no_world_in_the_directory_of_an_unfinished_backup_restore`.

**Cost.** None. A restore that ends before its first write leaves no directory, in which `up` creates a world as in any new one.
