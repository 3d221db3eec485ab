# An authority that no manager has seen survives `revoke` and `retire`

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** An operator ran `rotate` while all managers were down. After `revoke` and `retire`, a host without a manager still accepted certificates from that authority.

**Cause.** `rotate` publishes to every node, but commands merge only the replies of managers.

**Open.** No fix was tried, for lack of time. `revoke` and `retire` would have to retire the authorities in the reply of any node, without trusting them.

**Test.** `known_issue_a_revocation_retires_an_authority_that_no_manager_knows`, expected to fail.
