# Each cut copied the whole inbox

**Found by** an independent model tester of the limits, and a model's design review.

**How it showed.** Tick gaps of up to 1,086 ms behind a backlog of large replies.

**Cause.** A cut copied the inbox on the tick thread, a handoff copied it three times, and a late batch was copied for each open snapshot. Old in-flight logs, and a rollback's abandoned queues, were freed there too. One query of a gateway copied up to 64 MiB of results in one step.

**Fix.** The inbox and the open snapshots share reference-counted batches. A cut copies under 64 KiB, and the deferred messages below 512 bytes. Large logs and queues are freed by a job. A query is served one result at a time.

A migration still encodes its whole object, with up to 64 MiB of results, in one step. `known_issue_a_migration_encodes_a_large_object_in_several_steps` counts that step's bytes ([measurements](../ticks-and-game-api/large-migration-stalls-ticks.md)).

**Tests.** `cuts_and_handoffs_share_the_bytes_of_a_backlog` compares addresses. `a_query_is_served_one_result_at_a_time`.

**Cost.** One allocation for each 64 KiB of backlog. Speed was not measured.
