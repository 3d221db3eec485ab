# After one disk stall, the loss of one machine blocked the world

**Found by** an independent model tester of the [demotion of slow voters](slow-voter-blocks-election.md), which caused it. No release has it.

**How it showed.** One sync of a voter took 6 s. 15 s later one of three machines had two of the three votes, and its loss blocked the world.
So did the loss of a rack, a cold start of three machines of four, and the loss of two managers 2 `T` apart.

**Cause.** One late acknowledgement demoted a voter for 60 s if three other managers could vote, whichever machines and racks they were on.

**Fix.** The demotion is reverted.

**Test.** `a_disk_stall_that_has_ended_gives_no_rack_a_second_vote`.

**Cost.** A voter whose disk stays slow can block an election, as in earlier releases.
