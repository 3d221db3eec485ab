# A leader with a reverted catalog heard from no store

**Found by** a test of outdated catalogs on an overloaded host, where the leader changed several times.

**How it showed.** The managers' disks were reverted while the other nodes ran on. The new leader led term 4, the stores had followed
term 5, and after 120 s the status still did not report an outdated catalog, which `manager recover` requires.

**Cause.** A store ignores a directive with a lower term or watermark, and sends its status only to its last leader. The test
usually passed because the new leader's term was higher, or because the same manager led again.

**Fix.** A store that has received only outdated directives for 10 s answers them with `Superseded`, as it does at once after a forced quorum.
A deposed leader steps down sooner.

**Test.** `a_catalog_is_reported_as_outdated_if_its_term_is_below_that_of_the_running_nodes`.
