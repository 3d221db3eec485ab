# Retransmissions to an unreachable peer put healthy machines on probation

**Found by** an independent model tester of racks.

**Symptom.** After a rack lost power, or was cut off for 0.8 s, up to an eighth of the machines were emptied for being slow, also in other racks.

**Cause.** A gateway's share of retransmitted segments included the connections to the lost rack, and a sample lasts for 200 segments, which takes seconds in a quiet world.

**Fix.** A connection is not counted while a retransmission timeout is unanswered, nor in the period before and after. A lossy link answers its repeats within a round trip, so it still shows.

**Test.** `the_retransmissions_of_an_outage_are_left_out_and_those_of_a_lossy_link_are_not`.

**Cost.** Loss shows 100 ms later.
