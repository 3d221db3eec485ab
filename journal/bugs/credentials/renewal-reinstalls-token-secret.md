# A renewal reinstalled a replaced `token.secret`

**Found by** a model that looked for the mistake of [the admin token](renewal-reinstalls-admin-token.md) elsewhere.

**How it showed.** After the secret had been replaced, a renewal from a directory with the old one exited with 0 and put the old one back. At its next start a gateway would accept a revoked holder's tokens, and refuse the login service's.

**Cause.** `install-directory` took any secret for the newest.

**Fix.** It records the hash of each secret that it replaces, and refuses an input that has one of those.

**Test.** `a_renewal_does_not_reinstall_a_replaced_token_secret`.

**Cost.** A deliberate return to an old secret needs `credentials/replaced-secrets` to be deleted. A host knows only the secrets that this version of the script has replaced there, so a new host accepts any.
