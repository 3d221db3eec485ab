# The first views after a load omitted an object whose migration was in flight

**Found by** an independent model tester of the fix for [views after a load](view-omits-walker-after-load.md), as a lead.

**How it showed.** On an overloaded cluster, one frame around a `down` and `up` lacked an object that kept crossing borders.
32 more restarts did not repeat it. A test of one server did, with the cause below.

**Cause.** The snapshot had the migration in flight. The source's copy of an emigrant is not saved, and the target could run its first round of mirrors before it applied the message.
Its neighbors took that first set as complete, and started their views.

**Fix.** A loaded shard's first round waits for the migrations of its in-flight log, for at most 20 ticks.

**Test.** `the_first_views_after_a_load_have_an_object_whose_migration_was_in_flight` fails without the fix.

**Cost.** A load decodes the envelope of each in-flight message other than a credit once more. The first views around such a shard can come a round later.
