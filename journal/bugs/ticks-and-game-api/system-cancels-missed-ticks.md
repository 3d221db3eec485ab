# A system's handler canceled the ticks that its object had missed

**Found by** an independent model tester.

**How it showed.** After a drain, crops that a system's hot handler visited never ran their tick handler for the ticks of the lazy load.

**Cause.** To keep an object's tick from [going back](tick-goes-backward.md), every handler of a system ended its object's backlog. That also hit an object that had arrived just before the systems, and a space whose system ran a handler on the space itself.

**Fix.** No system ends a backlog, and its handlers see its own tick. An arrival is hidden from systems until it has caught up. After a load, `run_handler` fails with `not_resident` until then, and a hot handler runs.

**Rejected.** The first fix still ended the backlog of a handler that a catch-up had deferred. On a busy host the tester's script then lost ticks in 1,238 of 2,000 crops, since a moved shard catches up too. Showing that hot handler the object's first missed tick. A system that pays in every 20th tick would pay in each run.

**After the fix.** At a load average above 100, two of the script's three drains lost no tick, and one lost up to 3 in 485 of 2,000 crops. That was not traced. The likely cause is that a handler which a regular tick defers still stands for later ticks too.

**Tests.** `a_system_cancels_no_tick_that_an_object_has_missed_in_a_lazy_load`, the same `_in_a_migration`, `a_system_cancels_no_tick_of_a_handler_that_a_catch_up_has_deferred`, and `a_system_that_runs_a_handler_on_its_own_space_cancels_none_of_its_missed_ticks`.

**Cost.** A system can miss such an object for one more tick. A hot handler during a load, and any handler of a system while a deferred tick handler is behind, sees later ticks than the object's other handlers do afterwards.
