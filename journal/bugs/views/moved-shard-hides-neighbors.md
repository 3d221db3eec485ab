# Handlers found no neighbors after their shard had moved

**Found by** an independent model tester.

**How it showed.** For 1 to 4 ticks after a drain, motionless guards found nothing across a border of zones or of a continent's cells. A patch and a rollback did the same.

**Cause.** A loaded shard starts without mirrors, and only views waited for them.

**Fix.** Such a shard runs rounds of mirrors and no game code until each neighbor has answered or is overdue. Its messages and requests wait as for cold rows, and it makes up for its ticks afterwards. The zone's object stores the view radius, because a game can pass that from a system, which must not run yet. A build that refreshes no views removes the row after 10 s. `TestWorld::roll_back` does the same exchange.

**Rejected.** Sending the mirrors with the shard covers neither a rollback nor a crash. Aborting only the handlers that read mirrors is impossible for a system.

**Still open.** A neighbor that does not answer for 50 rounds is missing until it does ([below](#a-silent-neighbor)). The first start after an upgrade has no stored radius, so it does not wait on the main map.

**Tests.** `game_code_observes_the_same_with_and_without_moves` compares the traces of 60 seeded sequences of drains, lazy loads and new generations with one without. Also `actions_wait_until_a_loaded_shard_has_its_mirrors` and `a_rollback_restores_the_mirrors_until_a_build_without_views_has_run`.

**Cost.** In a game with mirrors, a rollback or a patch lasts one more exchange of messages, and a moved shard waits for its neighbors' next round, which is up to 100 ms. That follows from the design, and was not timed. The row `VIEW_RADIUS` in each zone.

**Regression**, found by an independent model tester. In a game without views, a shard that loaded with the last message of a merge in flight never resumed. It was unsplit after its first round and ran no other, and the timeout was counted in rounds. It now runs the round that removes its former neighbors, and every wait ends after 140 ticks, with or without rounds. That has no cost. The tests are `the_wait_for_mirrors_ends_promptly_if_a_merge_ends_after_its_first_round` and `the_wait_for_mirrors_times_out_without_further_rounds`.

## A silent neighbor

**Found by** the model developer of the fix above, who left it as a known issue.

**How it showed.** If a neighbor was paused or loading for over 1 s after the move, guards found nobody across the border. A pause below the failure timeout causes no rollback, so their decisions were saved.

**Cause.** One timeout served for two cases: a neighbor that cannot answer yet, and one that never will, since the game refreshes no views there.

**Fix.** From its fifth round, a waiting shard probes each neighbor whose set is missing. The server that runs that neighbor replies at once, and treats the probe as a repeated request.
The timeout of 1 s applies only to a neighbor that has replied at least five rounds earlier. Any other has 5 s, as a backlogged one does.

**Rejected.** A longer timeout for all would stop a shard for that long after each move, in a game that refreshes views only where players are. Waiting without a timeout would let one stuck shard stop its neighbors.

**Still open.** The wait ends after 5 s, and a shard that has not moved drops a silent neighbor's set after 2 s. No snapshot completes during such a silence of a server, and with the default failure timeout a rollback ends it.
The omission is saved with a longer timeout, or if a moved neighbor loads for that long.

**Tests.** `a_moved_shard_waits_for_a_neighbor_that_is_silent_for_over_a_second`, `a_moved_shard_waits_only_a_second_for_neighbors_that_refresh_no_views`,
and `known_issue_a_moved_shard_waits_for_a_neighbor_that_is_silent_for_six_seconds`.

**Cost.** Beside a silent neighbor, a moved shard runs no game code for up to 5 s, where it was 1 s. Two new kinds of packets between servers, which only a late wait sends.
