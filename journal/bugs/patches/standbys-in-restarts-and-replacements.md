# A patch made a restart's drain permanent, and a replacement copied standbys

**Found by** an independent model tester of operations.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a patch, the repeat of an interrupted `machine restart` left its machine drained. | A standby inherited the drain, but as an operator's. | `copy_drain` keeps its kind. | `the_drain_for_a_restart_can_be_ended_after_a_patch` |
| `machine replace` during a patch gave the successor twice the servers. | It copied the role of every node. | It leaves out the standbys. | `the_successor_of_a_machine_gets_no_server_for_a_standby` |

**Cost.** None. The successor needs its own `patch prepare`, as before.
