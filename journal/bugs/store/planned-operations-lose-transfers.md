# Drains, removals and new disks lost transfer records

**How it showed.** In the simulator, with the log's copies delayed, each of these lost the log of a shard while `status` had no warning:

- New disks for three stores, one after the other
- The destruction of three drained machines
- The removal of three stores that had already left their group

**Cause.** Only the release of a departing member looked at the log, and the flag that it read had three holes. It counted records that were only in memory, it took
a source that did not answer for one without the records, and it was false while saves failed. Members never asked a former member, although that keeps its records.

**Fix.** A store reports the last epoch that it has of each group, and each member the epoch up to which its disk has the log. The removal itself compares them.
For records that it found nowhere, a member reports who has answered. Its copy counts only once those include every running store with records of the group.

| Option | Outcome |
|---|---|
| The log is part of a replica | Groups would stay oversized for the whole copy, and a failing log would count against the quorum of snapshots. Not built. |
| A member asks every store for what its peers lack | Each upgraded cluster has a permanent gap, so all stores would connect to each other. Not built. |
| **The leader names the stores to ask, in the repair plan** | Only stores with records of the group are asked, each until it has answered. |

A member whose log cannot be written does not delay a removal if another has the records. Otherwise a machine could not be replaced by one with a larger disk.

**Tests.** `transfer_copies.rs` of the simulator.
