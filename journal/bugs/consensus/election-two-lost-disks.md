# Two disks that were lost in turn could elect two leaders

**Found by** the reasoning in [consensus.md](../../decisions/consensus.md), which assumed one lost disk for each election. No run had shown it.

**How it showed.** In a unit test with five voters. One votes and loses its disk. A second votes, confirms, and loses its disk. A third votes and
confirms. The candidate counted the second and third, while the first two helped another to win the same term.

**Cause.** Confirmations were counted one by one, although they prove something only if a majority has the term at one instant.

**Fix.** Each new vote starts a round, and the votes count once a majority has confirmed in the same one. A vote and its confirmation name the voter's
incarnation, so one that was forgotten and cast again does not count. From that instant on, each restart learns the term from its restart quorum.

Two disks that go back before either manager has rejoined remain outside the rule: with the third member of a majority dead, the rest look exactly like
four current voters.

**Test.** `votes_that_two_lost_disks_have_erased_in_turn_elect_no_second_leader`.

**Cost.** Eight bytes in a vote. No further round trip.
