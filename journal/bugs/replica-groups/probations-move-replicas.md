# Probations caused needless copies, which kept a returned zone out of its groups

**Found by** a run on 125 hosts, and reproduced on one by an independent model tester.

**How it showed.** Probations started 96 copies of about 1 GB, and a third of them were dropped unused. After a zone's return, 14 groups stayed in two zones for up to 157 s.
While the zone was down, a round took 1.9 s, and 3.7 s once 484 third replicas were being copied beside the servers' loads.

| Cause | Fix |
|---|---|
| `restore_fast_quorum` copied a group as soon as two of its machines had servers on probation. | Both stores must also have been late themselves, for as long as the copy takes at a quarter of `store.repair_bytes_per_s`: about a minute at full size. No group with a retiring store gets such a copy. |
| `reinstate_returned_store` skipped a group with four members. | A returned store that adds a rack replaces the unfinished copies. |
| Third replicas and cold rows were read from the same disks at the same time. | After the loss of more than two stores, third replicas start when no server lacks cold rows, or after 60 failure timeouts. |

**Rejected.** Copying only in a repeated probation would leave a small group with two slow stores for minutes, although its copy takes a second.
A lower rate for third replicas would still add a member, to which every server then sends each delta.

**Tests.** `placement::needless_copies` in the manager.

**Cost.** After a zone's loss, its groups can have two replicas for up to 110 s longer. Copies that restore a quorum never wait. The gain at full size has not been measured.
