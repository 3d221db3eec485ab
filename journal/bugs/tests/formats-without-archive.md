# Three stored formats had no committed archive

**Found by** a review of the changes to stored formats.

**How it showed.** By reading only. A build could change the encoding of a zone's skipped tick count or of its systems' names, or the key of a restart's lease, and pass every test.

**Cause.** Their tests wrote and read with one build. The archives' game has no system, so no cut interrupted its tick.

**Fix.** `interruption-archives/format-8`, which the engine of 73009058 wrote. A build with other systems resumes it.

**Test.** `the_interrupted_tick_and_restart_of_every_committed_archive_resume`.

**Cost.** 49 kB in the repository.
