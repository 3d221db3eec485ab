# Managers kept the wall clock of their start

**Found by** an independent model tester of failing system calls.

**How it showed.** After a boot before NTP, snapshots were misdated until the manager restarted. Under a new leader with a slow clock, a stalled snapshot had the age 0.

**Cause.** The wall clock was read once and extrapolated, and the age was a difference of two hosts' clocks.

**Fix.** The leader reads the clock in each poll. The age counts on the monotonic clock from when the leader first saw the snapshot, plus the age that it then had.

**Tests.** `snapshots_are_dated_by_the_corrected_clock`, `the_age_of_a_stalled_snapshot_grows_under_a_new_leader_whose_clock_is_behind`.

**Cost.** A step of the clock now shows in the snapshots' times at once. A new leader whose clock is behind counts only from its election.
