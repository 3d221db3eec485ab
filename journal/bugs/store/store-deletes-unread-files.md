# A store deleted files that it could not read

**Found by** an independent model tester of failing system calls, and an independent model tester of stores and recovery after damage.

**How it showed.** Reads failed for a second at a store's start. It then deleted the intact files, at once if it had been replaced, and
durable payments were on no disk.

**Cause.** A start took every failed read for a torn write. Damaged data was released once every assigned shard was whole, which is true of
a store with none. The same release dropped a block whose read failed later.

**Fix.** A scan tells a failed read from a failed checksum. Unread files and layers stay while the store is retiring from their group, and a
file for at least ten minutes. Meanwhile the store keeps partial layers, and does not tell a fetch that it lacks a snapshot. Failing the
start instead would let one bad sector keep a store down.

**Test.** `a_store_reports_keeps_and_later_serves_whichever_part_of_a_log_it_could_not_read`,
`a_retiring_store_keeps_its_unread_files_without_a_time_limit`,
`a_retiring_store_keeps_a_block_whose_read_fails_and_stays_a_possible_source`.

**Cost.** A file with a bad sector keeps its space for ten minutes.
