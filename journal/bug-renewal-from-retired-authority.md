# A renewal from a retired authority stops the world at the next restart

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** After another operator had run `rotate` and `retire`, `issue` in the first directory succeeded, and the hosts loaded revoked certificates. A renewal from the other directory repaired it.

**Cause.** A retired directory cannot fetch the entry that retires it, and `issue` treats a failed handshake like a stopped cluster.

**Open.** No fix was tried, for lack of time. `issue` must tell this handshake failure from that after an expiry, when it has to work. A check at reload alone would not survive a restart.

**Test.** `known_issue_a_directory_with_a_retired_authority_issues_no_certificate`, expected to fail.
