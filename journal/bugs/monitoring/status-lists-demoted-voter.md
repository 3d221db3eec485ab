# `status` listed a voter whose demotion was under way

**Found by** the simulator, in seed 46000065 with `--machine-losses`. It was not shown on real processes.

**How it showed.** `status` listed four voters, of which a cold start needs any three. But a log already had the demotion of one, so it would have needed all the other three.

**Cause.** The list had only the applied changes, while a restart counts every change in a log.

**Fix.** The list omits a voter from the moment at which its demotion is proposed.

**Test.** `the_status_lists_no_voter_whose_demotion_is_in_the_leaders_log`.

**Cost.** One pass over the log's entries for each status.
