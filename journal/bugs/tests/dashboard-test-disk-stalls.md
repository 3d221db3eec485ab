# Disk stalls outranked the paused server in a test of the dashboard

**Found by** one failure of "a server that is paused now and then heads the machines that snapshots wait for" in CI.

**How it showed.** For a minute, the first row was the leader's commit. At the end it had a mean delay of 77 ms, and the paused server's cut had 68 ms.

**Cause.** The ranking was right. Other suites stalled the shared disk for up to 770 ms, so the cluster had a second fault that was as large as the injected one.

**Fix.** The suite's cluster directory is on tmpfs, if that has 1 GiB free. The pauses, the assertion and the timeout are unchanged.
Accepting the server in any row was rejected, since that would not check the order.

**Cost.** This suite no longer runs on a disk. The others do.
