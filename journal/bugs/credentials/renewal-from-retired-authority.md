# A renewal from a retired authority stops the world at the next restart

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** After another operator had run `rotate` and `retire`, `issue` in the first directory succeeded, and the hosts loaded revoked certificates. A renewal from the other directory repaired it.

**Cause.** A retired directory cannot fetch the entry that retires it, and `issue` treats a failed handshake like a stopped cluster.

**Fix.** The transport tells a command why a certificate failed a handshake. `issue` fails if no manager answers, and one calls its certificate revoked or has one from an
unknown authority. It still works after an expiry, and for hosts that have missed this directory's own rotation. While no manager runs `issue` cannot know, so
`install-directory` refuses a certificate whose authority the host has retired.

**Test.** `a_directory_with_a_retired_authority_issues_no_certificate`.

**Cost.** A directory that has missed an unfinished rotation needs a host's `trust.json` before it issues again. Copying `credentials/` by hand skips the host's check.
