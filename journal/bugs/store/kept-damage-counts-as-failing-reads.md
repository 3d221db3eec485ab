# Damaged files that a store kept made its disk count as failing

**Found by** an independent model tester of the stores' fixes, before the read probe was released.

**How it showed.** Two files were damaged once on every store. Minutes later `status` still said that each disk was failing, and `server drain` did not return.

**Cause.** A store keeps the damaged files of a lost retained snapshot. [The read probe](../replica-groups/unreadable-store-never-replaced.md) counted each as a failing read, again and again.

**Fix.** A checksum mismatch does not count if the probe has read a newer file. An I/O error still does.

**Test.** `damaged_files_that_no_repair_can_replace_are_no_disk_error`. The tester's drain finishes.

**Cost.** A disk that returns wrong bytes only for its older files is not replaced. It still reports corrupt blocks.
