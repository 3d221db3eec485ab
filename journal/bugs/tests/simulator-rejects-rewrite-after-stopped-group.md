# The simulator rejected a documented rollback

**Found by** the simulator: seed 191004250, later only with `--server-count 60`.

**How it showed.** `RollbackCause` failed in a disaster that stops all stores but two until they are replaced.

**Cause.** The check was wrong. A handoff was under way when every store of several groups stopped, so the rewrite of their shards could not start.
[The leader then rolls back](../../../docs/manager.md), and every server keeps its shards. The check allowed that only after wiped disks.

**Fix.** In that disaster, a group whose stores all stop counts as wiped. That explains only a rollback for a rewrite, and only until the cluster has recovered. Random faults that stop stores still explain none. [The exception has since been narrowed](simulator-exceptions-too-wide.md).

**Test.** `a_handoff_whose_stores_all_stop_until_they_are_replaced_costs_one_rollback`.

**Cost.** None.
