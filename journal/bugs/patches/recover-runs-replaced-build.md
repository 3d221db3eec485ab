# After `manager recover`, a replaced build ran the world

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a live patch of code, the managers' disks were lost, and the machines started with the old binary. `manager recover` failed, and `status` said `blocked`.
But the old build owned every shard, and made actions durable.

**Cause.** The reconstruction chose the members before the stores' copy of the catalog was adopted, so it knew no replaced build. The leader then refused every member, and had no server for a further generation.

**Fix.** The reconstruction applies that copy's list, and leaves out a prepared build beside the old one. If every server is refused it starts nothing, and names them.
It does so only where it also keeps the type hash: the copy is of the last generation, and no shutdown has opened the lock.

**Test.** `manager_recover_gives_no_shard_to_a_replaced_build`.

**Cost.** Such a recovery needs the patched binary, or any other that was never replaced.
