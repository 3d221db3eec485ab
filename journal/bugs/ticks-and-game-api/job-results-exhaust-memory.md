# The results of jobs exhausted a server's memory

**Found by** an independent model tester of the limits.

**How it showed.** 3,200 jobs with results of 1 MB, and continuations that were slower than the jobs, took a server beyond 2 GiB.

**Cause.** A result is a reply, which nothing may refuse, and jobs started whatever the queues held. Each cut then saved the backlog as messages in flight.

**Fix.** No job starts unless the inbox and the channels have space for the results of all threads, or while another server is full.

**Rejected.** Stopping only at the server's usual pressure would keep it there for as long as jobs wait, so it would refuse every other player's actions.

**Test.** `jobs_wait_while_large_results_fill_the_inbox`.

**Cost.** Jobs also wait while other messages fill three quarters of a queue.
