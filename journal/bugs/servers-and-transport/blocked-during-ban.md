# A cluster was `blocked` while it replaced a server

**Found by** the test `a_patch_is_checked_and_loses_nothing`, which failed in 3 of 8 runs on a busy machine: `snapshot create` said "the cluster is
blocked: the build cannot read the stored world".

**Cause.** A member's load error blocked the cluster from its arrival until the next generation was committed, although the leader bans that server
and rolls back by itself. Every command in that window failed. The window was longer if the other servers' last statuses were from the running
generation, since those omitted the program hash from which the leader decides on the ban.

**Fix.** The reason leaves out the members that are banned or that the next review bans. Servers always report their hashes.

**Test.** `the_cluster_is_not_blocked_while_an_incompatible_owner_is_replaced` asks for the status at every step of that window.

**Cost.** About 20 bytes in each server status.
