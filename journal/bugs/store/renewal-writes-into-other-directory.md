# The renewal of `file-id` wrote into another directory

**Found by.** An independent model tester, who checked the shorter period of [that renewal](../catalog-reconstruction/cold-start-from-old-disks.md) before its release.

**How it showed.** An older copy took the path of each running store, and a snapshot completed within the next second. All six stores overwrote the copy's `file-id` before they exited, so none detected the copy at its next start.

**Cause.** `CopyDetector` used the path, and a store checks only once a second whether that still names its directory. The shorter period made a renewal in that second twelve times as likely.

**Fix.** It reads and writes through the descriptor of the directory that the store has opened and locked, like the store's other files.

**Test.** `a_renewal_does_not_change_a_copy_that_has_taken_the_path`.

**Cost.** One file descriptor.
