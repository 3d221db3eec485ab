# Servers with different stored types ran one world

**Found by** independent model testers of the operator's tools and of the life cycle.

**Symptom.** A machine that returned with the binary from before a patch got every shard that had no new value yet. It then dropped the timers of
arriving players as unreadable, and their gold stayed in escrow. A cold start, `manager recover` and a new world mixed binaries too.

**Cause.** A server checks only the shards that it loads. The leader never saw the hash of its types.

**Fix.** Each status has the type hash, and `manager/builds.rs` admits one: that of the surviving owners, or else that of most live servers. A new world
blocks until all agree. Excluded servers count when the leader decides whether to replace a build that cannot read the world, so an even split ends
on the half that can. A leader that has seen the world run does not hand it to a minority with other types while the rest restart.

Comparing the program hash would forbid a rolling patch of handlers' code.

**Tests.** `manager/tests/builds.rs`. In `a_patch_is_checked_and_loses_nothing` the server with the wrong binary is no longer a member, so the loss of
another server costs one rollback and not two. `a_server_that_cannot_read_its_shard_is_banned` covers a binary with the same types.

**Cost.** A field in the server status. A server with other types contributes no capacity, even for shards that it could read.
