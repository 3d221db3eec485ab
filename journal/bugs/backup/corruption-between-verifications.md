# A backup could stay damaged until the daily verification (partly fixed)

**Found by.** An independent model tester.

**How it showed.** In review: the follower scrubbed nothing, and in an idle world checked nothing. A retained snapshot that a push had omitted was never copied.

**Cause.** A trade for less traffic. A push only looked at snapshots above the newest copy.

**Fix.** At each interval the follower lists its segments and the layers of 8 shards in turn, and then reads the manifest. It repairs any loss before it reports again, so the age grows while a repair fails.
Each of its pushes also scrubs for 1 s and repairs what it finds, which a prune cannot do. A push leaves `pending/ID.omitted` for a snapshot that it passes over, and a later one copies that snapshot whole once a store has it.
Without the marker, a push could not tell an omitted copy from a pruned one. As a pending marker, it also keeps a prune from the new layers, and expires by itself.

**Tests.** `a_follower_of_an_idle_world_replaces_a_missing_layer_and_a_damaged_manifest`, `a_followers_push_repairs_silent_corruption`, `an_omitted_snapshot_is_copied_once_a_store_has_it_again`.

**Cost.** 8 more listings at each interval, 1 s of downloads for each retained snapshot, and one whole copy for each snapshot that returns. A prune can keep one more chain for a marker.

**Idle worlds.** They retain no snapshot, so their follower never pushed, and never scrubbed. It now starts a push after 60 intervals without one, which copies nothing unless it finds damage.
`a_follower_of_an_idle_world_repairs_silent_corruption` shows it. An idle world thus causes traffic: 1 s of downloads every five minutes, or its whole backup if that is less.

**Open: large backups.** Only a download reveals corruption that changes no metadata, so the time to find it is the backup's size divided by the rate of downloads. The scrubs download for about five minutes a day, and the daily `verify` finds the rest.
A fixed budget in bytes was worked through: to beat that `verify` it must exceed the backup's size each day, and so at least doubles the largest item of the bill. No test can show this quickly, since it needs a backup that takes minutes to read.

**Not changed.** A damaged segment still fails the default restore, and names the last snapshot before it. Taking that one unasked would hide a loss.
