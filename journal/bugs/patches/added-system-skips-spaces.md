# A system that a patch added never ran in occupied spaces, and a continent could not be paused

**Found by** an independent model tester.

**How it showed.** The cat of an existing house never aged under a new space system. The cat of a continent kept aging after `set_ticking(false)`.

**Cause.** A space decided at its first member whether it ticks, from the build of that moment. A continent's systems run in its cells, which never heard of a pause.

**Fix.** Every occupied space ticks unless it is paused. A continent sends each change of that state to its cells, with a revision since messages have no order, and a new cell inherits it. A new build starts the ticks of spaces that the previous release left idle, if it has nothing to run in them.

**Still open.** The previous release stored an idle space exactly as a paused one. If the build that upgrades the engine also adds a kind's first system, that kind's spaces stay paused until `set_ticking(true)`.

No fix exists. Take two worlds of that release with one occupied house each. The first build has no system for houses. The second has one, and has paused its house. Both houses have the same rows,
and the release recorded neither a build's space systems nor its tick handlers: a build is an opaque hash, and the layouts and signatures cover only types. The same new binary must start the first house and
leave the second paused, so it is wrong for one. It keeps the pause, which a game has asked for. A start without the new system, and then a patch with it, is right for the first world.
`known_issue_a_system_that_the_upgrade_of_the_engine_adds_runs_in_an_idle_space` shows it.

**Tests.** `the_systems_that_a_patch_adds_run_in_each_occupied_space_that_is_not_paused` and `a_continent_pauses_all_its_cells_in_whatever_order_they_hear_of_it`.

**Cost.** An empty task in each tick for an occupied space without handlers, a row lookup in `set_ticking`, and the row `SPACE_PAUSE` in a space that was ever paused.
