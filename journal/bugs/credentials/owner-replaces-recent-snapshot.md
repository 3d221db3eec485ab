# A compromised server can replace its shards in recent snapshots (open)

**Found by** the design of the credentials, which left it open.

**How it shows.** A shard's owner writes a small false base for an epoch of the last 30 to 60 minutes. Loads prefer it, even for a retained snapshot.

**Cause.** A full snapshot's bases arrive long after their epoch, so a store must accept late bases, and it cannot tell a false one.

**What was tried.** A store refused the layers at or below its newest pin, as it does those of old epochs. That protected the retained snapshot, and the stores' unit tests and
the simulator's passed. But each new pin then discards the bases in progress, and the server starts them again. With only bases refused, `retention.period_s=1`, a rewrite at 1 MiB/s and 10,000 objects of
3 kB, `snapshot create --full` had not ended after 70 s; without the change it took 6 s (one run each). The same would follow wherever a base takes longer than the time between two retained
snapshots, backups or exports. So it was removed.

A fix would have to keep a pin's own chain beside any later base, in loads, repair and garbage collection, or fold the chain to compare it with the base. Neither was built.

**Tests.** `known_issue_an_owner_cannot_replace_a_recent_snapshot`, which is expected to fail.
