# With two of three disks full, the replacement of a running machine never finished

**Found by** an independent model tester of the stores' fixes.

**How it showed.** `machine replace` of one of the two did not return. It did if that machine was killed first.

**Cause.** [The earlier fix](replace-waits-for-failing-disk.md) counted a lasting disk error as a failure for the other members, but not for the store that leaves.

**Fix.** A removed store whose disk has been failing for 5 `T` leaves as a dead one does. A quorum must still be whole.

**Test.** `one_of_two_full_stores_of_three_is_replaced_while_it_runs`.

**Cost.** None.

**Limits.** The removal of a healthy store still waits until the failed one works or is replaced. It would otherwise leave two working replicas instead of three.
