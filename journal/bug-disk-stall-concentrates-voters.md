# After one disk stall, the loss of one machine blocked the world

**Found by** an independent model tester of the latest fixes. No release has it.

**How it showed.** One sync of a voter took 6 s. 15 s later two of three voters were on one machine, whose loss blocked the world. With four or five machines, a vote was still missing at a cold start or the loss of a rack.

**Cause.** The [demotion of slow voters](bug-slow-voter-blocks-election.md) lasted 60 s however fast the disk had become, and it counted the remaining managers instead of their machines.

**Fix.** A member is no longer slow once it has acknowledged three consecutive entries within a second each. A slow voter keeps its vote unless fast managers on three machines can vote.

**Tests.** `a_voter_gets_its_vote_back_soon_after_one_slow_sync`, `a_slow_voter_gives_no_machine_a_second_vote`.

**Cost.** A disk that stalls repeatedly loses and regains its vote each time. On three machines, a standby no longer replaces a slow voter.
While a disk stays slow, the other voters tolerate only the faults that they would after that manager's loss.
