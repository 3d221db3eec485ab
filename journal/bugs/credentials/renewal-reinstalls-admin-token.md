# A renewal made a revoked operator's admin token valid again

**Found by** an independent model tester of the operator's tools.

**How it showed.** A second operator replaced the cluster's token and revoked `operator`. After her next renewal, the old token restored the world.

**Cause.** The revocation covered only the token that the managers had then. Her directory fell back to the verifier that it had inherited, and gave that to the hosts.

**Fix.** A revocation also covers the directory's inherited verifier. `issue` replaces an inherited verifier that no answering manager has, which covers other directories.

**Tests.** `a_renewal_does_not_reinstall_the_token_of_a_revoked_operator`, `a_renewal_by_another_operator_does_not_reinstall_a_replaced_token`.

**Cost.** None. While no manager answers, `issue` uses the verifier that its directory has.
