# The memory of `backup follow` kept growing

**Found by** an independent model tester.

**How it showed.** With an interval of 10 ms, the process grew from 64 to 276 MiB in 80 s, and once to 679 MiB.

**Cause.** No leak. Samples of the process showed the memory in step with its threads, which went from 25 to 105, and nearly all of it in huge pages. The pool for blocking tasks starts a thread whenever none is idle, up to 512.
It wakes its threads in turn, so none stays idle long enough to exit, and each has a heap of its own.

**Fix.** A command's pool has at most 16 threads. It reads at most 13 shards at once.

**Test.** `a_burst_of_blocking_tasks_starts_a_limited_number_of_threads`.

**Cost.** A backup in a directory has at most 16 file operations in progress.
