# `status` calls a running world blocked in a directory that lacks the new authority

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** After a rotation, `status` in the directory of another operator printed `blocked` and exited with 0. Only standard error named the failed handshake.

**Cause.** `status` recognizes an expired certificate, but no other cause of a failed handshake.

**Fix.** If no manager answers, and a certificate failed the last handshake with one, every request fails with that cause. `status` then prints no state, and exits with 1.

**Test.** `status_reports_no_blocked_world_to_a_refused_directory`. The tests' `assert_revoked` expected a status of generation 0, and now expects the failure.

**Cost.** None.
