# A renewal made a leaked admin token valid, and revoked its replacement

**Found by** an independent model tester of the fix in `bug-outdated-directory-reinstalls-admin-token.md`.

**How it showed.** Hosts moved from whole copies to issued directories with a new token. A later renewal with the old token installed that, and revoked the new one for good.
A host that was issued after a replacement took the revoked token too, and refused the current one.

**Cause.** `install-directory` recorded a replacement only from a verifier, and a whole copy has the token itself. It also kept the host's token only if the input's was in that record.

**Fix.** The script computes the verifier of a whole copy's token. It keeps the host's token whenever the host knows the input's to be revoked.

**Tests.** `a_host_that_had_a_whole_copy_keeps_the_token_that_replaced_that_copys`, `a_host_keeps_its_token_if_only_its_revocations_have_the_replaced_one`.

**Cost.** None.
