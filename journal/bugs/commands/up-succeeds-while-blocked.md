# `up --detach --machine` exited with 0 although the cluster stayed blocked

**Found by** an independent model tester of the managers.

**How it showed.** With every machine up and the managers' disks empty, each command noted that the world waited for other machines.

**Cause.** Without a leader, every node of another machine counted as down.

**Fix.** The command asks the other machines' stores, which answer without a leader.

**Tests.** `up_fails_on_every_machine_if_all_are_up_and_the_managers_have_no_leader`.

**Cost.** Up to 3 s more, only in a blocked cluster.
