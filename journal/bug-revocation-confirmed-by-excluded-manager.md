# An excluded manager confirmed a revocation

**Found by** an independent model tester of the operator's tools.

**How it showed.** A directory and one manager had missed a rotation. There, `revoke` exited with 0 without effect, `issue` used the retired authority, and `status` called the running world blocked.

**Cause.** One manager's answer hid the certificate rejections of all others.

**Fix.** Unless a leader answers, such a rejection fails `revoke`, `retire`, `issue` and `status`.

**Tests.** `a_manager_that_missed_a_rotation_confirms_nothing_for_an_outdated_directory`.

**Cost.** None.

**Open.** If no other manager is reachable, there is no rejection: `known_issue_a_revocation_fails_if_only_an_excluded_manager_is_reachable`.
Requiring a majority would fix that, but would prevent revocations without a quorum. It has not been tried.
