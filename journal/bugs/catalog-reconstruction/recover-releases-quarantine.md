# `manager recover` released a quarantine

**Found by** an independent model tester of the core under faults.

**How it showed.** An operator quarantined a handler. After a power loss in which the managers lost their catalogs, `manager recover` resumed
the world, and the handler ran again. A release was undone in the same way.

**Cause.** A recovery takes the quarantines from the placement that the stores have saved. A store wrote that file only when the generation, the pins,
the groups or the topology changed. Also, the choice of a branch dropped the quarantines that only the other branch had.

**Fix.** A change of the quarantines makes the store write the file. The chosen branch gets the quarantines of every branch.

**Tests.** `a_quarantine_and_its_release_outlive_every_catalog`, `a_quarantine_outlives_the_abandonment_of_its_branch`.

**Cost.** One small write on each store for each quarantine. A handler that only one branch of a fork has released must be released again.
