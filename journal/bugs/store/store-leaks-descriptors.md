# A store never closed a file that it had written

**Found by** an independent model tester of failing system calls.

**How it showed.** All stores reached the limit on descriptors together, and nothing became durable.

**Cause.** A descriptor with unsynced bytes stays open, so that no write-back error is missed, and a file's trailer was never synced. A
removal also needed a descriptor, and a failed one was forgotten.

**Fix.** The trailer is synced. A removal opens nothing, and is repeated after a failure.

**Test.** `a_closed_file_has_no_unsynced_bytes_that_would_keep_its_descriptor_open`, `a_removal_that_has_failed_is_repeated`.

**Cost.** One more sync for each file, in a background job.
