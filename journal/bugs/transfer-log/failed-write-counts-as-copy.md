# The records of a failed write counted as a copy

**Found by** a model developer, in the seeds 9100844 and 9100948 with `--disasters stale-cold-start,restore-tree`.

**How it showed.** A store reported its copy of the log as whole up to an epoch, lost power, and then lacked that epoch. The other two disks had gone back to an image. A removal relies on the same report.

**Cause.** A store copies a delta's section when the write arrives, and takes unsaved records for durable because the archive's file has them. That write had failed, and the archive's repair had fetched a merged layer, which has no sections.

**Fix.** After a failed write, the records of the epochs that had arrived count only once a segment has them.

**Test.** `the_records_of_a_failed_write_count_as_copied_only_once_they_are_saved`.

**Limit.** Records also count while their write is still in progress, until it ends or the next save has them.
