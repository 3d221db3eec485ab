# `status` calls a running world blocked in a directory that lacks the new authority

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** After a rotation, `status` in the directory of another operator printed `blocked` and exited with 0. Only standard error named the failed handshake.

**Cause.** `status` recognizes an expired certificate, but no other cause of a failed handshake.

**Open.** No fix was tried, for lack of time. The transport has to report handshake failures to the command.

**Test.** `known_issue_status_reports_no_blocked_world_to_a_refused_directory`, expected to fail.
