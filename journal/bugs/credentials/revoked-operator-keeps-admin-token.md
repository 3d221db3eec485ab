# A revoked operator could restore the world with the admin token

**Found by** the fix of the operators' client tokens, which left it open.

**How it showed.** After `credentials revoke alice`, her copy of `admin-token` still restored a snapshot over HTTP.

**Cause.** `credentials issue --operator` copied the cluster's one token, and no revocation covered it.

**Fix.** An issued operator gets a personal token: a signature by her certificate, which the manager and the leader both check as they check that certificate. The cluster's
own token stays in the first directory, and a prefix marks one that has never been handed out. Revoking any operator also revokes a token without that prefix, and revoking
`operator` one with it. The managers report which token they accept, since the revoking directory may have another. A valid operator's directory replaces a revoked token by its personal one.

Replacing the one token at each revocation was rejected: every revocation would end the access of Prometheus and of all other operators.

**Tests.** `a_revoked_operator_cannot_restore_the_world_with_the_admin_token`, `a_revocation_replaces_the_token_that_an_earlier_release_gave_every_operator`,
`tokens_follow_a_rotation_by_another_operator`.

**Cost.** In a cluster of an earlier release, the first revocation of an operator ends the token that everyone shares. A personal token ends with its certificate. The hello between nodes has changed.
