# A paused server ran a banned player's actions

**Found by** an independent tester, who attacked [the fix for one-way partitions](one-way-partition-runs-banned-actions.md).

**Symptom.** A gateway could not send, `player ban` returned without it, and its link came back while the player's server was paused for 0.5 s. In three runs, 17 of 18 banned players gained gold.
It needed the `slow_net` hook, and did not repeat with real packet loss.

**Cause.** A server enforced the leader's list only while its last directive was under 300 ms old by the clock, so its own pause turned that off. An election did too, as did a new leader's first directives, which name no list.

**Fix.** A server keeps the last list that a directive named, and always enforces it.

**Test.** `a_gateway_that_lacks_an_enforced_ban_has_no_action_run_even_after_a_silence_or_an_election`. Its case with a silence of a second used to expect that the actions run.

**Cost.** While no leader exists, all players of a gateway that has missed a ban wait, since it cannot get the list. Other gateways are unaffected.
