# A voter with a slow disk blocked the next election (partly open)

**Found by** an independent model tester of the core under disk faults. `e7b341b` has it too.

**How it showed.** Each sync of one of four voters took 8 s. 24 s later the leader's machine was killed, and after another 60 s there was no leader.

**Cause.** A manager answers heartbeats without waiting for its disk, and only silence demoted a voter. Its vote then arrived after the longest election timeout.

**Fix.** A voter in contact that has not acknowledged a committed entry for 4 s counts as slow for the next 60 s, or [until it is fast again](bug-disk-stall-concentrates-voters.md). It is demoted, and not promoted, while others on three machines can vote.

**Tests.** `a_voter_whose_disk_has_long_been_slow_blocks_no_election`, `a_slow_manager_votes_only_while_it_is_needed_or_after_its_disk_has_recovered`.

**Cost.** Without a standby, a stall of over 4 s leaves a voter fewer until a few seconds after its end.

**Still open** if only three machines have a manager, since the other two would then both be needed. A longer election timeout was not tried: each commit would still take 8 s.
The test is `known_issue_one_of_three_voters_with_a_slow_disk_blocks_no_election`.
