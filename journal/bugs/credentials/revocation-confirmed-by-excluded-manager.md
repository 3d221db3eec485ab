# An excluded manager confirmed a revocation

**Found by** an independent model tester of the operator's tools.

**How it showed.** A directory and one manager had missed a rotation. There, `revoke` exited with 0 without effect, `issue` used the retired authority, and `status` called the running world blocked.

**Cause.** One manager's answer hid the certificate rejections of all others.

**Fix.** Unless a leader answers, such a rejection fails `revoke`, `retire`, `issue` and `status`. If no other manager is reachable there is no rejection, so `revoke` and `retire`
also need the confirmation of the leader or of a majority of the managers. `retire` needs a leader, so no such majority can have missed it. They still apply the revocation on every node that they reach.

`rotate` had the same mistake: a revoked operator's exited with 0, and replaced that directory's key. It now fails on a rejection too.

**Tests.** `a_manager_that_missed_a_rotation_confirms_nothing_for_an_outdated_directory`, `a_revocation_fails_if_only_an_excluded_manager_is_reachable`,
`a_revoked_operator_cannot_rotate_through_the_manager_of_a_revoked_machine`.

**Cost.** Without a quorum, `revoke` and `retire` exit with 1, and must be repeated.
