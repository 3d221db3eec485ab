# A store that was cut off only from the other stores was not replaced

**Found by** a model, as a lead without a reproduction.

**How it showed.** In the simulator, a store with an empty disk reached the leader and the servers, but no other store. It stayed a member, so its groups had two replicas although a fourth store was free.

**Cause.** The leader replaced a store for silence, disk errors or slow writes. This one had none of them, and its status equalled that of a store that is still copying.

**Fix.** A store reports the peers that have ignored its repair of the newest snapshot. If two of them are writable, that raises the store's disk score, so it is replaced after 15 `T` like
[a slow one](lagging-store-never-replaced.md). A store that needs no repair stays.

**Test.** `a_store_that_needs_a_repair_and_reaches_no_other_store_is_replaced`. It has not been run on real processes.

**Cost.** One list in a store's status, which is normally empty.
