# A revoked operator could restore the world

**Found by** independent model testers of the guards, of failing system calls and of the lifecycle, and a model's design review.

**How it showed.** `credentials revoke` reported success, and the operator then ran `snapshot restore`: after a renewal of the hosts, with a certificate from a fast clock,
after `retire` if she had once run `rotate`, or after `trust.json` was truncated.

**Cause.** `install-directory` overwrote `trust.json`. A revocation ended at the current time, which was also the serial. A command never learned
the cluster's trust. A blank file counted as absent. In a running node, any unreadable file kept received revocations from applying.

**Fix.** A second copy lies outside `credentials/`, and both are only merged into, under a lock. A blank file is an error. Received entries apply whatever the files' state.
A clock gives serials up to 2^52, and a revocation starts there and exceeds the previous one. Nodes answer `Trust` with their own, and commands merge the
managers' before they decide. `rotate` keeps the holder's name and records it as the authority's owner, so `revoke` retires that authority, or fails if it is in use.

Fixing only the script was rejected: an operator who copies `credentials/` by hand, or deletes the file, would still lose revocations.

**Tests.** `a_revocation_outlasts_a_renewal_and_the_loss_of_its_file`, `an_operator_keeps_no_rights_through_an_authority_of_her_own`,
`a_revocation_covers_certificates_from_any_clock_and_none_issued_later`, `a_blank_trust_file_is_an_error`, `a_received_revocation_applies_despite_a_damaged_file`,
`saving_trust_keeps_the_entries_of_other_processes`.

**Cost.** A damaged file keeps its directory's nodes from starting. `revoke` and `retire` wait up to 5 s more for a silent manager. A certificate that is issued for a revoked name,
without a manager and in a directory that has not seen the revocation, is itself revoked. Authorities of an earlier release count as those of `operator`.
