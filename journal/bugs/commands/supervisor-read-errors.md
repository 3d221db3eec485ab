# One failed `open` ended a supervisor, and a damaged lock file kept a node down

**Found by** an independent model tester of failing system calls.

**How it showed.** After 0.5 s without descriptors no node was ever restarted. One flipped bit in a manager's lock file blocked a cold start.

**Cause.** The supervisor returned any error of a check. The pid in a lock file is a hint, but had to be valid UTF-8.

**Fix.** The supervisor logs an error once while it lasts, and checks the other nodes. An unreadable hint is ignored.

**Tests.** `a_supervisor_outlasts_a_file_that_it_cannot_read`, `a_damaged_lock_file_keeps_no_node_down`.

**Cost.** None.
