# A voter with a slow disk blocked the next election

**Found by** an independent model tester of the core under disk faults. `e7b341b` has it too.

**How it showed.** Each sync of one of four voters took 8 s. 24 s later the leader's machine was killed, and after another 60 s there was no leader.
With syncs of 4.5 s the election took 47 s.

**Cause.** A manager answers heartbeats without waiting for its disk, and only silence demotes a voter.
Its vote then arrives after the election timeout, which stops growing at 3.6 to 6.3 s, while a write may take 10 s.

**Attempt, reverted.** `054e0a31` demoted a voter for 60 s if it had not acknowledged a committed entry for 4 s and three others could vote.
That caused [a worse bug](disk-stall-concentrates-voters.md). It was also incomplete: between two snapshots there is no entry to measure,
so a slow voter kept its vote, or regained it after the 60 s. And it did nothing for three managers.
`43005f88` and `3f97d219` counted machines, ended the demotion early and added empty entries. They left a disk that became slow after the last entry undetected, and were reverted with it.

**Fix** (`consensus/slow_votes.rs`). A voter whose vote waits for a write tells the candidate so in each tick. If the granted and pending votes are a majority, and no majority has answered,
the candidate postpones its own timeout and its supporters'. No vote counts before it is durable.

- That alone elected nobody among four voters. Pre-votes also waited for the write, which released one to each of two candidates at the same instant, so they split every vote. A pre-vote promises nothing, and now leaves at once.
- My first version postponed every voter's timeout. A voter that returned meanwhile never got the request again, and could not campaign either.
- A second tester's returning voter had an old log, so its own campaign failed, and the election waited 9 s for a hung disk. The candidate now repeats its request to the silent voters.

**Tests.** `a_voter_with_a_slow_disk_blocks_no_election`, its two variants, and `a_voter_whose_disk_became_slow_after_the_last_entry_blocks_no_election` were expected failures.
`a_pending_vote_does_not_delay_an_election_among_the_other_voters` fails with the first version, and the test after it with the second.

**Cost.** Two new messages between managers, sent only during such an election.
