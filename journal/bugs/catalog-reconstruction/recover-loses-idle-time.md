# `manager recover` lost an idle world's time (partly open)

**Found by** an independent model tester of the core under faults.

**How it showed.** After 15 idle seconds and the loss of three of four managers, the tick had advanced by 5, so every timer was late by the idle time.

**Cause.** A recovery always sets the base again, and a new base ends the catalog's [idle tick](../ticks-and-game-api/idle-world-loses-time.md).

**Fix.** It keeps that tick if the base is the catalog's newest snapshot. Each store also keeps the tick of its last directive in memory, and reports it in its inventory.
The recovery takes the highest one of the history and snapshot that it continues, so a restore still returns to its snapshot's own tick.

**Tests.** `an_idle_world_keeps_its_time_if_one_catalog_survives`, `an_idle_world_keeps_its_time_without_any_catalog_if_one_store_keeps_running`.

**Cost.** One field in an inventory.

**Still open** if no catalog with the newest snapshot survives and every store has restarted. Only the stores' disks remain then, and saving the tick there would break the promise that they write nothing for an
idle world. The wall clock cannot tell idle time from downtime, so it would fire timers early. The test is `known_issue_an_idle_world_keeps_its_time_without_any_catalog_if_every_store_restarts`.

**Later,** the stores came to save the tick once a minute, which bounds the loss. `an_idle_world_loses_under_a_minute_without_any_catalog_if_every_store_restarts` replaced that test.

**Why the last minute stays.** Two worlds that were idle for different times since the last save leave the same bytes on every surviving disk, so a recovery gives both the same tick. If that is above the saved one,
one world's timers fire early. Only a synced write in each tick removes the difference, and a shorter period trades it for writes. `known_issue_an_idle_world_keeps_its_last_minute_without_any_catalog_if_every_store_restarts` shows it.
