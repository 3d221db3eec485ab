# A missing segment or a damaged pack went unnoticed

**Found by.** An independent model tester.

**How it showed.** With one segment's file deleted, `verify` and `restore` took the snapshot before it without a word, and the follower went on extending the unreachable ones. With a damaged pack,
`restore` succeeded and the first `up` failed.

**Cause.** The route ended where no name continued it, and only `verify` read packs.

**Fix.** A later segment that descends from the newest copy, and that no route reaches, is damage. It is concluded from two listings, since one is not atomic.
`restore` and `verify` download each pack, and name the last snapshot before any damage. A push checks the same, within `--scrub-seconds`, and supersedes damaged segments by a copy.
At each interval the follower compares the sizes of the objects that it depends on with a listing, and starts again from the newest copy if one is gone. A new follower downloads the packs that it extends.

**Limit.** Without a running follower, the loss of the last segment looks like an upload that never finished.

**Tests.** `a_missing_or_damaged_part_of_a_segment_fails_a_restore_until_a_push`, `a_running_follower_replaces_a_missing_segment_or_pack`.

**Cost.** `restore`, `verify`, `push` and the start of `follow` download the segments since the last copy, normally five minutes of changes. The follower makes two more listings at each interval, which start at the newest copy.
