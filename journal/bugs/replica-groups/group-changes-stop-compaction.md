# Frequent changes of groups stopped compaction on every store

**Found by** an independent model tester of the core.

**How it showed.** With a change every few seconds, no store merged or removed a log in 150 s.

**Cause.** Each change reset the ages of epochs, so none reached `store.merge_delay_ms`.

**Fix.** The ages last for the generation.

**Test.** `compaction_continues_while_groups_keep_changing`.

**Cost.** None.
