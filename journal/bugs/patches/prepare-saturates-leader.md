# `patch prepare` on every machine saturated the leader

**Found by** a run on 125 hosts, and reproduced on one by an independent model tester.

**How it showed.** 43 of 125 commands failed with "does not answer", and `durable` took 2 to 5 s. The first standby also gave the leader's machine shards again.

**Cause.** Each command asked for the whole status every 100 ms. The leader spaced its answers by an assumed cost, counted from the start of the previous one, so a slow
thread did nothing else. `Placement::is_standby` was a scan, which made a status quadratic. A tool that waited in the queue heard nothing, and gave up after 15 s.
`list_reserved_servers` counted standbys as servers.

**Fix.** The leader measures each answer, with its encoding, and then pauses for twice that time. It tells waiting tools every 500 ms that their query is queued.
The patch commands poll at a period that grows with the cluster, up to 3 s. Standbys are indexed in both directions, and do not count for the reserved machine.

**Tests.** `slow_answers_take_a_third_of_the_thread_and_waiting_tools_hear_of_it`, `the_standbys_of_a_patch_do_not_end_the_reservation`.

**Cost.** A leader answers at most two thirds as many statuses each second. In a large cluster, a patch command returns up to 3 s after its work has ended.
