# `revoke` missed an operator who had rotated before the upgrade

**Found by** an independent model tester of the operator's tools.

**How it showed.** `credentials revoke alice` succeeded, and she then restored the world.

**Cause.** The third release's `rotate` gave her a certificate with the name `operator`, and recorded no owner. `revoke` took every such authority for that of `init`.

**Fix.** After it has revoked an operator's certificates, the command fails if a current authority has no owner, is not the first, and has its key in another directory. The error says how to retire it.
Retiring it unasked was rejected: it may be another operator's, in the middle of a rotation.

**Test.** `a_revocation_fails_while_an_authority_of_an_earlier_release_has_no_owner`.

**Cost.** After a rotation under the third release, `revoke` exits with 0 only in the directory that has that key, until the next rotation is finished.
