# A panic of the view policy stopped the views of a whole shard

**Found by** an independent model tester of the game API.

**How it showed.** The policy panicked for one observer. All three players of that zone got no frame for as long as it was connected.

**Cause.** The panic ended the system that refreshes the views, before it had sent anything.

**Fix.** A panic hides its pair. After four, the observer's remaining candidates are hidden without a call, since unwinding is slow.

**Test.** `a_panic_of_the_policy_hides_only_its_pair`.

**Cost.** Not measured.
