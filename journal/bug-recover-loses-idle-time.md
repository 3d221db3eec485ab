# `manager recover` lost an idle world's time (partly open)

**Found by** an independent model tester of the core under faults.

**How it showed.** After 15 idle seconds and the loss of three of four managers, the tick had advanced by 5, so every timer was late by the idle time.

**Cause.** A recovery always sets the base again, and a new base ends the catalog's [idle tick](bug-idle-world-loses-time.md).

**Fix.** It keeps that tick if the base is the catalog's newest snapshot.

**Test.** `an_idle_world_keeps_its_time_if_one_catalog_survives`.

**Cost.** None.

**Still open** if no catalog with the newest snapshot survives. Only the stores remain then, and saving the tick there would break the promise that they write nothing for an
idle world. The test is `known_issue_an_idle_world_keeps_its_time_without_any_catalog`.
