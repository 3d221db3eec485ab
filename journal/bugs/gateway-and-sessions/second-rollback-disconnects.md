# A second rollback to one snapshot disconnected players early

**Found by** an independent model tester of presence and ticks.

**How it showed.** With a five-minute interval, two servers failed 15 s apart. After the second rollback, 8 of 8 players got `ClientDisconnected` within 1.5 s, and then `ClientConnected`.

**Cause.** A shard remembered that connections had had time to attach in the previous generation. The rollback had undone those attachments.

**Fix.** Only two checks in the current generation show that a connection has had that time.

**Test.** `a_second_rollback_to_one_snapshot_leaves_the_same_time_to_return`.

**Cost.** None.
