# An outdated leader overwrote the stores' idle tick

**Found by** an independent model tester of the recovery's fixes.

**How it showed.** After 400 idle ticks, all three managers started from older disks and elected a leader. No store restarted, yet `manager recover` resumed at tick 31.

**Cause.** A store took its [idle tick](../catalog-reconstruction/recover-loses-idle-time.md) from each directive that it followed, and the outdated leader had the highest term.

**Fix.** Within one history, a store keeps the highest pair of snapshot and tick. Its watermark and its recovery record already had such a rule.

**Test.** `an_idle_world_keeps_its_time_after_an_outdated_leader_has_directed_the_stores`.

**Cost.** None.
