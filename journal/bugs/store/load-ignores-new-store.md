# A server kept asking the stores that a group had when its load began

**Found by** a model's reading of the code, and then shown in the simulator.

**How it showed.** After a cold start, servers could read only from a store that joined the group later. They never asked it. Most servers were stalled, so no ban ended that.

**Cause.** A fetch kept its first list of stores, and retried without end.

**Fix.** A load adds the group's new stores to its fetch. A store's repair already starts again with the current ones, and a command fails after its timeout.

**Test.** `a_load_uses_a_store_that_has_joined_the_group_since_its_start`.

**Cost.** None.
