# With one of three machines dead and another's disk full, the replacement never finished

**Found by** an independent model tester of replica placement.

**How it showed.** `machine replace` added the successor and the world ran, but the command did not return.

**Cause.** [The earlier fix](replace-waits-for-other-dead-machine.md) let a group forget a dead, removed store if every other member was whole or silent.
A store with a lasting disk error is neither.

**Fix.** A disk that has been failing for 5 `T` counts as a dead store there. A quorum must still be whole.

**Test.** `a_dead_store_is_replaced_while_the_disk_of_another_of_the_three_is_failing`. The tester's command returns after 12 s.

**Cost.** None.
