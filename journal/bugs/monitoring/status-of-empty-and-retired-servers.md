# `status` printed `-0% busy`, and called retired servers down

**Found by** a run on 125 hosts.

**Cause.** The sum of no `f32` values is -0.0. After an activation, the old servers exit one by one for minutes, and stay in the topology until the last has.

**Fix.** The sum starts from 0.0, and a standby of a retiring patch is not among the nodes that are down.

**Test.** `an_old_server_that_has_retired_before_the_others_causes_no_warning`.

**Cost.** None.
