# Only the leader declares a chain lost

**Problem.** A server wrote new bases when two members had reported a gap for one failure timeout. Two new members always do, so bases and repair
filled the disks together. The leader ignored retiring holders, and rolled back whenever the cuts ran out, without a limit.

**Decision.** Servers report gaps, and the leader sends a `ChainVerdict`. These options were compared by reasoning, not measured.

| Option | Outcome |
|---|---|
| Never rewrite while a holder reports the snapshot | Saving stops for good if the members cannot reach it, or the gap is in an open epoch. |
| Rewrite after a fixed, longer delay | Any delay is too short for some group size. |
| Rewrite once no member has copied a byte for 5 `T` | Chosen. The counter is per store, so other repairs can delay the verdict. |

A server cancels bases only on an explicit `repairing_groups`. If a verdict expired, each change of the leader would waste one of the two reserved cuts.
A new world has gaps and no repair during its whole creation, so there a server also needs a gap that was reported after its own bases.

One rollback for each snapshot would leave a second loss of disks without a remedy. So the leader allows one for each set of running store
processes and their space. A new leader takes the current set as tried.
