# The supervisor could start an ordinary manager in place of the forced one

**Found by** reading the code, after one `manager recover` on real processes had formed no quorum. That run's logs were not kept; later runs showed the supervisor winning the same race against `node start`.

**Cause.** The command removed the manager's stop marker and then spawned it with `--forced-voters`. The supervisor could spawn one without that option in between.

**Fix.** The marker stays until the forced manager has its lock, and that manager removes it.

**Test.** `the_manager_of_a_recovery_starts_while_its_stop_marker_holds_back_the_supervisor` checks the mechanism; it does not provoke the race.

**Cost.** A forced manager that fails before it has its lock stays stopped until `node start`.
