# A slow view policy in a crowd reached the watchdog

**Found by** the model developer of the [budget for searches](../../decisions/view-budget.md).

**How it showed.** The budget allows about 130,000 calls in a refresh, which takes 2 s at 15 µs each. The server then exits, and the zone's views are quarantined.

**Cause.** The budget counted candidates, and the checks of the objects that players already see had none.

**Fix.** Under a policy, a refresh also reads the server's clock for each player. Searches end after 250 ms, and those checks after another 250 ms. A player beyond that gets no frame, since
an unchecked one could show an object that the policy now hides. It keeps its turn, and then gets a keyframe. Views are not saved, and the simulator's clock is fake, so a seed still replays.

**Test.** `a_slow_policy_stays_far_below_the_watchdog_and_every_player_gets_its_turn`.

**Cost.** One reading of the clock for each player. A pause of the process during a refresh can delay searches by a round, and in a crowd whose players take turns it can stop their frames until those turns. One search is never divided, so a policy that takes over a second for one player still reaches the watchdog.

A second tester reached the watchdog again with `failure.timeout_ms = 500`, since the limits were constants. Each is now at most an eighth of that timeout.
