# One decaying score for each disk

**Problem.** The leader acted only on uninterrupted faults: 5 `T` of errors, or 15 `T` of slow writes. One success reset either timer, so a store with
[intermittent failures](../bugs/replica-groups/intermittent-errors-keep-store.md) stayed in its groups.

**Decision.** The leader keeps a score from 0 to 1. It rises with a time constant of 30 `T` while writes are slow or an error is under `T` old, and
decays with one of 400 s. A disk is degraded from 0.4 until it is below 0.2. By calculation, at `T` = 2 s, faults in 9% of the time reach that.
A full disk adds nothing. The constants keep the earlier 15 `T` and about the earlier backoff; they were not tuned on real disks.

**Rejected.** A `disk_error` that outlasts successes would make every store unusable after a common fault. A symmetric average would forget a bad
disk within a minute of its last replica's leaving. A score kept by the store would end with each restart; this one ends with the leader's term.

**Not covered.** A read counts only once it fails or hangs, since stores report no read latency.
