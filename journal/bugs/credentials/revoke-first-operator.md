# `revoke operator` succeeded although that holder had the key of the authority in use

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** The revoked directory issued another operator, which restored the world.

**Cause.** Only `rotate` recorded the owner of an authority.

**Fix.** An authority without a recorded owner belongs to `operator`.

**Cost.** `revoke operator` saves the revocation, but fails until that authority has been replaced.

**Test.** `the_first_operator_is_not_revoked_while_its_authority_is_in_use`.
