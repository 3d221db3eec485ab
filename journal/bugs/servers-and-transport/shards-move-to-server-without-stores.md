# A handoff, or a rollback's second choice, gave shards to a server that could not write to their stores

**Found by** an independent model tester of the managers.

**How it showed.** The servers of one machine could not reach two stores that they did not use. A drain gave them shards of those stores, nothing was saved
for 12 s, and a rollback followed. With two servers on that machine, one exit elsewhere caused two rollbacks. If the target reached none of the three stores,
the drain never finished.

**Cause.** A handoff required only a preload, for which one store suffices, and a cancelled one was planned again with the same target. A rollback
[probed its first choice](rollback-ignores-store-links.md), but that used up the time for all choices.

**Fix.** A handoff probes each target's links to a write quorum before the preload, and again before the last cut. A link that fails for `T` is
left out of every plan until its probes return. The other planned moves start without it. A rollback waits 100 ms for each choice, up to 1 s, and once a
server fails it probes all servers of that machine.

| Option | Why not |
|---|---|
| Probes during the preload | They would queue behind its blocks, and a slow link could cancel every attempt. |
| No shards at all for such a server | A restarted server would stay empty, although it reaches other groups. |
| A rollback probes every member | A lost rack of a large cluster would open a connection from each server to each of its groups' stores. |

**The same mistake elsewhere.** `machine remove` retired a store on which an owner's quorum depended, and a rollback followed in both of two runs on real processes.
A working store now retires only once the group's servers reach a quorum of the others, and the shards of one that does not move first. Both runs then had no rollback.
If no server reaches that quorum, the removal waits.

**Tests.** `manager/tests/store_links.rs`: all seven failed before. The tester's script passes in three of three runs for each trigger, and the drain that hung finishes.

**Cost.** Each handoff waits for two rounds of probes, while its shards run, and for `T` when a link is first found broken. A rollback whose probes are
late waits up to 1 s instead of 100 ms. A store retires `T` / 8 later. None of these delays was measured.

**Limits.** A link that breaks after the last probe costs a rollback, as for any owner. So does a tenth choice in a row that is on another machine without links.
