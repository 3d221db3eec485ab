# With two of three machines dead, the replacement of one never finished

**Found by** an independent model tester of the core under faults.

**How it showed.** After `manager recover`, `machine replace` added the successor and the world ran, but the command did not return. With four or five machines it did.

**Cause.** A group forgot a replaced store only when all three of its stores were whole, and one was on the other dead machine. If the successor had taken that other store's
place, the removed store could not even leave the group, since no running store was left to follow it.

**Fix.** A dead store that is being removed gives its place to a stopped one if no other is available. It is forgotten once a quorum is whole and the remaining stores are dead.

**Test.** `a_dead_store_is_replaced_while_another_of_the_three_is_dead`.

**Cost.** None. The removal of a store that still runs waits for three replicas, as before.
