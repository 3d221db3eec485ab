# `TestWorld` called a destroyed actor's durable actions lost

**Found by** an independent model tester of the game API, as a lead.

**How it showed.** After `roll_back`, an action that had destroyed its actor before the snapshot was `Lost`.

**Cause.** A test client without an actor dropped all its actions.

**Fix.** It keeps the durable ones.

**Test.** `a_rollback_keeps_the_durable_actions_of_a_test_client_whose_actor_is_destroyed`.

**Cost.** None.
