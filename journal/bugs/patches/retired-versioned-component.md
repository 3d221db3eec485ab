# A component with a version could not be retired

**Found by.** An independent model tester of backups, restores, repairs and patches.

**How it showed.** The documented way, a `Blob` with its tag, failed with `this build has only version 0`.

**Cause.** A blob has version 0, and the check refused any higher one.

**Fix.** A blob accepts rows of every version.

**Test.** `a_blob_retires_a_component_of_any_version`.

**Cost.** None.
