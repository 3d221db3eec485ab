# Failing fetches bypassed the backoff of a verification

**Found by** a model developer, in the simulator's seed 7702084.

**How it showed.** Every store was full, and returned one wrong byte in each read. Each block left the index and returned up to 20 times a second, with 24,000 warnings in 52 s.

**Cause.** A verification reads a frame at once, so only its first block failed, and the others returned to the index. A peer's repair read each alone, which failed. That made the next
verification due at once, whatever its backoff. Each reads the whole file, as an urgent job.

**Fix.** A failed read of a file whose last verification found damage waits for the end of the backoff.

**Test.** `a_block_that_passes_its_verification_and_fails_each_fetch_is_retried_with_backoff`, which had 129 failures in 20 s.

**Cost.** After a further failure in such a file, its blocks count again up to 2 s later. A file that passes as a whole is still verified at once after each failure.
