# A renewal from an outdated directory made a replaced admin token valid again

**Found by** an independent model tester of the fix in `bug-renewal-reinstalls-admin-token.md`.

**How it showed.** An operator replaced a leaked token and renewed the hosts. The next renewal brought the leaked one back if it came from a second copy of the first
directory, from an earlier output of `issue`, from another operator while the cluster was down, or after the return of a host that had missed the replacement.

**Cause.** Nothing recorded a replacement, so no host or directory could order two tokens.

**Fix.** An operator's directory records its token's verifier. When `credentials issue` finds another token there, it revokes the recorded one and the managers'. Issued directories and
the leader pass that on, so the token also ends on a host that was down or is new. `install-directory` keeps the host's token if the input's is revoked. `issue` prefers a manager's verifier that is not revoked.
Refusing the input, as for `token.secret`, would have blocked the renewal of certificates by operators who do not have the cluster's token.

**Tests.** `a_host_keeps_its_token_when_outdated_directories_renew_it`, `a_replaced_token_ends_on_a_host_that_missed_its_replacement`.
Three older tests now renew without that record, which would otherwise hide the mechanisms that they check.

**Cost.** A replaced token cannot be used again, and can end before the hosts have the new one. A replacement before this release's first command in that directory revokes nothing.
