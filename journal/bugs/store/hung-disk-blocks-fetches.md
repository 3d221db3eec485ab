# One hung disk stopped rollbacks, restores, rebuilds and backups

**Found by** an independent model tester of the stores and the data path, and one of backups and restores.

**How it showed.** The world stayed `recovering`, and commands never returned, although two intact replicas ran.

**Cause.** The store's main thread kept answering that the chunks were pending, which the client took for progress. Only log writes had a
timeout.

**Fix.** A store stops answering a fetch whose read has taken a failure timeout, and every fetch once all eight reads have. Answering that
it lacks the snapshot could make the leader drop the last holder, and a timeout in the client would restart paced streams. Hung reads, bulk
writes, compactions and writes of `pins` are now disk errors.

While one read is overdue, a new fetch gets no answer before its first chunk has been read. Without that, a simulated rollback and
the handoff after it each stalled on the same store.

**Test.** `a_fetch_leaves_a_store_whose_reads_hang`, `a_hung_bulk_write_is_a_disk_error_that_the_log_does_not_clear`,
`pins_that_cannot_be_written_are_a_disk_error`, `a_hung_write_of_pins_is_a_disk_error_until_it_ends`, `a_hung_compaction_is_a_disk_error_until_it_ends`.

**Cost.** The first fetch that asks the hung store loses up to a failure timeout and 0.8 s. A background job that gets no core for four
timeouts also counts as a disk error.
