# A server that could not read an arriving shard held up drains

**Found by** a model that fixed the same fault for empty servers.

**How it showed.** In a test of the manager, a drain waited for 150 failure timeouts, and then chose the same target again.

**Cause.** An empty server with such a binary is banned. An owner is not, since that would cost a rollback, and nothing else reacted to its error.

**Fix.** The leader cancels the handoff at once, and moves no shard to that process.

**Test.** `an_owner_that_cannot_read_its_preload_holds_up_no_drain`.

**Cost.** The other moves of that handoff start again. The server gets no shard until it restarts or the leader changes.
