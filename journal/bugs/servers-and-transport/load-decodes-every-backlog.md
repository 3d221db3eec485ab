# Loading a 12 MB world took 2.7 GB

**Found by** an independent model tester, who killed a server whose backlog was in every snapshot.

**Cause.** One job decoded up to four chunks, which are limited by their compressed size, and kept the in-flight log of every delta in them. A backlog compresses very well.

**Fix.** Only the tail of the snapshot to load is decoded. A job takes blocks up to 8 MiB after decompression, which also bounds compressible rows. An import from a backup applies one block at a time.
With 476,484 messages in flight, the peak memory of the new owner grew from 53 to 133 MiB.

**Test.** `a_chunk_of_compressible_backlogs_takes_several_jobs_and_yields_only_the_last_tail`.
