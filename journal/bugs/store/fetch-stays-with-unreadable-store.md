# An export never finished while one store's reads failed

**Found by** the checker, in the first run of its fault `failing_reads`.

**How it showed.** `snapshot export` did not exit in 60 s, although two intact replicas ran. `status` counted over 16,000 corrupt blocks on a store that had none.

**Cause.** A failed read ends its stream, and the store drops that one layer. The client's next probe opened another stream on the same store, which answered and so kept the fetch.
Repair kept giving the store new layers, so it never ran out of paths. Rollbacks, handoffs and backups use the same client.

**Fix.** A fetch leaves a store that replaces its stream for the second time, and asks the next. The store does not count as failed, since it may have the only copy.
The warning and the metric now say that they count failed reads too.

**Tests.** `a_fetch_leaves_a_store_that_keeps_replacing_its_stream`, and the checker's `failing_reads`.

**Cost.** A fetch from the only store that has a path asks the others again after every second damaged layer.
