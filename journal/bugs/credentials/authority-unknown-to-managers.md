# An authority that no manager has seen survives `revoke` and `retire`

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** An operator ran `rotate` while all managers were down. After `revoke` and `retire`, a host without a manager still accepted certificates from that authority.

**Cause.** `rotate` publishes to every node, but commands merge only the replies of managers.

**Fix.** `rotate` records the certificate that started the authority. When two copies of the trust merge, and one has that certificate's revocation but not the
authority, while the other has the authority but not the revocation, the authority is retired. So are those started from it.

Collecting authorities from every node's reply was rejected: it misses a host or a manager that is down during the revocation, and the latter would
spread the authority on its return.

**Tests.** `a_revocation_retires_an_authority_that_no_manager_knows`, `a_merge_retires_the_authorities_that_a_revocation_missed`, `a_merge_keeps_the_authority_of_a_finished_rotation`.

**Cost.** One more entry in `trust.json` for each rotation. An authority that the third release or an altered program started has no true entry, and is retired only once a manager knows it.
