# A drain ended before the new owner had the cold rows

**Found by** an independent model tester.

**How it showed.** With a busy server, `machine drain` returned while the new owner still lacked most objects of a shard.

**Cause.** The old owner reports a retained copy only once it has the placement that ends the handoff. The leader read the status from before that.

**Fix.** A member whose status is of an older placement may have retained copies. Asking also whether any shard is partial would be more exact, but takes a scan of all servers for each server.

**Tests.** `a_drain_waits_for_a_status_that_follows_the_move_of_the_shards`.

**Cost.** A drain, stop or removal takes one more status message.
