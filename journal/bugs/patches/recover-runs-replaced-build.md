# After `manager recover`, a replaced build ran the world

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a live patch of code, the managers' disks were lost, and the machines started with the old binary. `manager recover` failed, and `status` said `blocked`.
But the old build owned every shard, and made actions durable.

**Cause.** The reconstruction chose the members before the stores' copy of the catalog was adopted, so it knew no replaced build. The leader then refused every member, and had no server for a further generation.

**Fix.** The reconstruction applies that copy's list, and leaves out a prepared build beside the old one. If every server is refused it starts nothing, and names them.
That needs a copy of the last generation. After a shutdown, a replaced build stays if most servers have it, as in an undo. My first version excluded none then, and a second tester saw one such server join, and cause a rollback.

**Tests.** `manager_recover_gives_no_shard_to_a_replaced_build` and `manager_recover_after_a_shutdown_admits_no_minority_with_a_replaced_build`.

**Cost.** Such a recovery needs the patched binary, or any other that was never replaced. `up` does not restart the refused servers by itself meanwhile, so it takes `down`, `up` and a second `manager recover`.
