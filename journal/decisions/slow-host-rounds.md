# Rounds on hosts that lose CPU time

## Questions for a cluster

One machine has neither a tunnelled network nor steal time, so it cannot answer these. About one host in thirty is slow at a time, and a round
passes two of them, so 64 hosts of 4 cores are the fewest that show the effect.

1. Which packets and wake-ups take a host's CPU time, and which period removes them without adding more latency than it saves?
2. What do scheduled cuts, markers around slow hosts and adaptive lingers each gain?
3. Alternated with `051e3d73` on the same hosts, what do all the changes gain together?
4. On 125 hosts: where does the time go now, and do a drain, a patch and a zone's loss meet their targets?
