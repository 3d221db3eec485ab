# With a damaged segment, `push` and `follow` called a healthy cluster stale

**Found by.** An independent model tester.

**How it showed.** The segments had passed a retained snapshot that had no copy yet, and one of them was missing. Each push, and each new follower, failed with "which this cluster does not have" until the next retained snapshot.

**Cause.** The push chose the retained snapshot as its last one, and then found it to be older than the end of the damaged segments.

**Fix.** A retained or required snapshot is the last one only if no damaged segment ends after it. Otherwise the newest complete snapshot follows it. The push also warns of the damage in that case.

**Test.** `a_push_supersedes_damaged_segments_that_have_passed_an_uncopied_snapshot`.

**Cost.** None.
