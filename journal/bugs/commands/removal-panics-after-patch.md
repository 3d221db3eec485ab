# `machine remove` panicked after a live patch

**Found by** an independent model tester.

**How it showed.** After a patch, the second `machine remove` or `machine replace` panicked in `Grid::new`.

**Cause.** The removed nodes include the servers that a patch has replaced, whose machines stay. The command used that list as a topology, in which those servers had no host.

**Fix.** It addresses only the nodes of removed machines. The simulator now checks that each topology which a command uses has a host for every node.

**Tests.** `machines_can_be_removed_after_a_patch`.

**Cost.** None.
