# A rollback gave a shard to a server that could not reach its stores

**How it showed.** One lost server cost two rollbacks, in a test of the managers. Attempts to show it on real processes, with the fault hooks, failed.

**Cause.** A server reports only the stores that it uses, so the leader knew nothing of its links to the lost shard's stores.

**Fix.** The leader probes those links for the servers that it would choose, while a server is suspected or while exits gather. A server that has not reached two
stores that answer the leader after 100 ms comes last. The rollback waited at most 100 ms for the probes, until [a later fix](shards-move-to-server-without-stores.md) checked the second choice too.

**Test.** `a_rollback_gives_no_shard_to_a_server_that_cannot_reach_its_stores`.

**Cost.** With six servers on a busy host, the time from a kill to the new generation was 20, 23, 19 and 19 ms before, and 27, 26, 20 and 21 ms after, in alternate runs
of debug builds. It was not measured on a large cluster, where it is bounded by the 100 ms.
