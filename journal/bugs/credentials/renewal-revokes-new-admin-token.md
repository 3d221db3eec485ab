# A renewal made a leaked admin token valid, and revoked its replacement

**Found by** two independent model testers of the fix in `bug-outdated-directory-reinstalls-admin-token.md`. No release had it.

**How it showed.** A renewal with the old token reached a host that had never had it, or had had it in a whole copy. The host installed it, and revoked the new one for good.
A directory that had learned of the replacement issued no token, and hosts then accepted none.

**Cause.** The first fix let `install-directory` revoke whatever it replaced, so it took every unknown token for the newer one. Teaching it about whole copies only moved the fault.

**Fix.** Hosts revoke nothing. The directory in which an operator writes the token does, since only that knows the order. A host keeps its token if the input has none.

**Tests.** `a_host_whose_first_directory_has_the_new_token_keeps_it`, `a_host_that_had_a_whole_copy_keeps_the_token_that_replaced_that_copys`, `a_host_keeps_its_token_if_only_its_revocations_have_the_replaced_one`.

**Cost.** A host that has not heard of a replacement still installs the old token, which works until the revocation reaches it.

**Open.** `known_issue_a_host_that_missed_a_replacement_does_not_install_the_replaced_token` shows that cost. The host's files and the input are the same as without the replacement, so the installer cannot detect it.
