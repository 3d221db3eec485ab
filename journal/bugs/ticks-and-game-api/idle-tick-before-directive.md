# A server that a gateway started before the directive lost an idle world's time

**Found by** `an_idle_world_keeps_its_time_in_a_rollback_and_a_power_loss`, once the probes of store links had changed the order of messages. It was not shown on real processes.

**How it showed.** After a rollback, two of three shards resumed at tick 3 instead of 603.

**Cause.** Only the directive that starts a generation advanced the shards to the idle tick, but a gateway's request can start it sooner.

**Fix.** Both advance them, by the newest directive if that names the generation's base.

**Cost.** None.

**A follow-up.** The same test failed again after another change of the order of messages: one of three shards was saved at tick 3. Its server had cut the generation's first
snapshot before it ran. A server now also advances its shards before such a cut.
