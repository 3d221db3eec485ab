# Handlers found no neighbors after their shard had moved

**Found by** an independent model tester.

**How it showed.** For 1 to 4 ticks after a drain, motionless guards found nothing across a border of zones or of a continent's cells. A patch and a rollback did the same.

**Cause.** A loaded shard starts without mirrors, and only views waited for them.

**Fix.** Such a shard runs rounds of mirrors and no game code until each neighbor has answered or is overdue. Its messages and requests wait as for cold rows, and it makes up for its ticks afterwards. The zone's object stores the view radius, because a game can pass that from a system, which must not run yet. A build that refreshes no views removes the row after 10 s. `TestWorld::roll_back` does the same exchange.

**Rejected.** Sending the mirrors with the shard covers neither a rollback nor a crash. Aborting only the handlers that read mirrors is impossible for a system.

**Still open.** A neighbor that does not answer for 10 rounds is missing until it does. The first start after an upgrade has no stored radius, so it does not wait on the main map.

**Tests.** `game_code_observes_the_same_with_and_without_moves` compares the traces of 60 seeded sequences of drains, lazy loads and new generations with one without. Also `actions_wait_until_a_loaded_shard_has_its_mirrors` and `a_rollback_restores_the_mirrors_until_a_build_without_views_has_run`.

**Cost.** In a game with mirrors, a rollback or a patch lasts one more exchange of messages, and a moved shard waits for its neighbors' next round, which is up to 100 ms. That follows from the design, and was not timed. The row `VIEW_RADIUS` in each zone.

**Regression**, found by an independent model tester. In a game without views, a shard that loaded with the last message of a merge in flight never resumed. It was unsplit after its first round and ran no other, and the timeout was counted in rounds. It now runs the round that removes its former neighbors, and every wait ends after 140 ticks, with or without rounds. That has no cost. The tests are `the_wait_for_mirrors_ends_promptly_if_a_merge_ends_after_its_first_round` and `the_wait_for_mirrors_times_out_without_further_rounds`.
