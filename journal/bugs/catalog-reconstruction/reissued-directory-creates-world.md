# Directories that were issued again created a new world

**Found by** an independent model tester of the managers.

**How it showed.** After the loss of all volumes, the runbook's `credentials issue` gave directories without `world-created`. The cluster ran a new world at the old addresses.

**Cause.** The operator's directory got that marker only from a `credentials issue` that reached a leader.

**Fix.** Every command that reaches a leader with a complete snapshot writes it. A directory may never have reached one, so it also records for which machines it has issued
a directory, and a second one always gets the marker.

**Tests.** `a_directory_that_is_issued_again_creates_no_new_world`.

**Cost.** Whoever issues a machine's directory twice before the first start must delete the marker, as the command says.
