# A recovery dropped retained snapshots, or their names

**Found by** an independent model tester of stores and recovery after damage. The loss of names was a known limit.

**How it showed.** After `manager recover --history`, a named snapshot of the other branch was gone. After the loss of every catalog, one was
listed as `recovered-ID`.

**Cause.** The recovery adopted only the chosen branch's pins, and only the catalog had names.

**Fix.** It also keeps each pin of an abandoned branch of which the running stores have all. The leader sends the names and times of the snapshots that
only an operator removes to the stores, on each change and to one store at a time afterwards, and they save them in the file `recovery`. Names in the
placement would have changed the format of the catalog and of `pins`, and gone to every node.

**Tests.** `the_retained_snapshots_of_a_branch_outlive_its_abandonment`, `the_name_of_a_snapshot_outlives_every_catalog`.
`a_named_snapshot_outlives_every_catalog` expected `recovered-ID`, and now expects the name.

**Cost.** One more message between nodes, and one small write on each store for each `snapshot create` or `delete`. The periodic snapshots of
an abandoned branch stay until they are deleted.
