# A durable action does not outlive both its disks and its server (open)

**Found by** the design: a snapshot completes on two of a group's three stores.

**How it shows.** The third store is down or late, the two disks are destroyed, and the server stops before it has written the shard again. The cluster blocks
until an operator restores an older snapshot. It gives no wrong answer.

**Why no fix exists.** After those three events no copy of the action's effects is left in any memory or on any disk. Only more copies before the notice
could help, and they move the limit without removing it.

| Option | Why it fails |
|---|---|
| Complete on all three stores | One slow or stopped store stops every notice, and a cluster of three machines could lose none. |
| Complete on three of four or five | It needs four machines, and a third or two thirds more writes. The same loss then takes three disks. |
| Let clients resubmit durable actions | They may be offline, and timers and systems have no client. A replay in another order has other results. |

**Test.** `known_issue_a_durable_action_does_not_outlive_both_its_disks_and_its_server` is expected to fail.
