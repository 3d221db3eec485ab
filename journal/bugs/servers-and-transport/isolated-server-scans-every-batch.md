# A server that was cut off scanned every unacknowledged batch

**Found by** the run of the customer's world on 125 hosts.

**How it showed.** The two servers of a machine that stayed cut off logged 1,400 tick gaps, with 100 to 400 ms of CPU time outside handlers.

**Cause.** Such a server keeps ticking, and nothing acknowledges its batches. Each scan visited all of them and repeated a seventh, and each status sorted their peers.

**Fix.** The batches of a peer that has been silent for the failure timeout move to a backlog, of which only the first 64 are repeated. Once the peer answers, each scan replays 4,096.
My first version moved only the overdue batches. The newer ones then returned at 64 a scan, through the peer's reports of missing ones, whose acknowledgements kept deferring the timeout.

**Test.** `a_scan_has_bounded_work_during_and_after_a_long_outage_and_every_batch_arrives`. With 48 servers on a busy machine, one that was cut off took 2, 7 and 12% of a core
after 30, 85 and 140 s, and logged 40 gaps. With the fix it took 2% throughout, and logged none.

**Cost.** After an outage that is longer than the failure timeout and causes no rollback, the batches beyond the first 64 wait for one acknowledgement.
