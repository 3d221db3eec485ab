# With a long snapshot interval, a slow voter still blocked an election (partly open)

**Found by** an independent model tester of the latest fixes.

**How it showed.** With four voters and the five-minute interval, a slow manager was promoted again after 65 s, or was never demoted. The leader's loss then left no leader for 60 s.

**Cause.** The leader [measures a disk](bug-slow-voter-blocks-election.md) only by new entries, and a busy world has none between two snapshots.

**Fix.** While a member counts as slow, the leader proposes an empty entry after each second without one.

**Test.** `between_two_snapshots_a_slow_standby_is_promoted_only_once_its_disk_is_fast`.

**Cost.** One sync a second on each manager while one is slow.

**Still open** if the disk became slow after the last entry. A new leader also starts without measurements. Empty entries at all times should fix the first, but change every healthy cluster, and were not tried for lack of time.
The test is `known_issue_a_voter_whose_disk_became_slow_after_the_last_entry_blocks_no_election`.
