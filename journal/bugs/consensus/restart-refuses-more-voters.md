# `machine restart` could not install a higher `manager.voter_count`

**Found by** an independent model tester of the operator's tools.

**How it showed.** After an edit from 3 to 4, the command waited for its whole timeout on every machine, and failed with "only 3 managers vote".

**Cause.** It compared the voters with the edited file, which only a restarted leader applies.

**Fix.** It compares them with the leader's own setting.

**Test.** `a_rolling_restart_installs_a_higher_voter_count`.

**Cost.** A field in the status.
