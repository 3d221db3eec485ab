# A manager that was down during a revocation kept an older admin token

**Found by** an independent model tester of the operator's tools, by reading, and then shown on real processes.

**How it showed.** A host was down while the cluster's token was replaced and an operator who had both tokens was revoked. After its return, its manager accepted the older token until a renewal.

**Cause.** The command revokes the tokens of the managers that answer it.

**Fix.** A node that learns of an operator's revocation also revokes its own host's token, if that operator may have it. A manager passes that on to all nodes.

**Test.** `a_manager_that_missed_a_revocation_revokes_its_own_older_token`.

**Cost.** A new token also ends if it reached a host before that host knew of the revocation. `issue` gives a host both together, unless it ran in a directory that lacked the revocation while no manager answered.
