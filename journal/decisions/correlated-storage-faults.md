# Correlated storage faults in the simulator

## Problem

Two bugs that lose data survived every seed of the sixth release: a store that is low on space and misreads deleted
intact layers, and a cold start with a catalog one snapshot behind discarded the newest snapshot. No seed could find
them. Disks had no capacity and never returned wrong bytes, faults damaged one store at a time for at most two failure
timeouts, and a stale cold start made every disk equally old.

## Design

- A storage fault draws its kinds, its scope (one disk, a replica group, every store), a restart and a duration independently.
- Two disasters: `storage-outage`, which lasts 10 s to 17 minutes, and `lagging-catalog`.
- The permanent loss of one file on every replica may be beyond repair. So a file either returns when the fault ends, or is
  removed only if the checker's own reader shows that the group still has every kept snapshot, in pieces if need be.
- `Replication` counts a wiped disk's copies forever, so with two such disks it accepts the deletion of the only real one.
  `LastCopy` runs after each removal, and counts only existing bytes.
- The new choices come from a random stream of their own, so the seeds without them are unchanged.

## Results on the old code

The engine was that of `c79ede3a`, with the simulator of `b87919ff` and `Plan::draw_storage_faults`.

| Schedule | Seeds | Newest snapshot discarded | Intact layers deleted |
|---|---|---|---|
| Correlated faults of up to 900 s in the ordinary load; `lagging-catalog` | 6,000 | 191 | 0 |
| Only misreads and full disks | 600 | 30 | 0 |
| The same, and a short fault no longer ends an overlapping long one | 400 | 21 | 1 |
| `storage-outage` in every seed; misreads by file extension | 300 | | 0 |
| The same, with misreads of one file, and fewer read errors | 300 | | 5 |
| **The default seeds 0 to 2,999** | 3,000 | **101** | **3**: 2231, 2775, 2850 |

Those eight deletions all pass with the store's fix `7f2e1a32` alone, which identifies their cause.

I had guessed that more and longer faults would be enough. What mattered was which faults mask each other. The bug needs an intact
base, a misread layer after it, and an intact one after that. A misread of every `.pack` file takes the base too, and any
failed read makes the store keep everything.

## A third bug

Seed 4932 of the first schedule lost a snapshot without any lack of space. Both stores had acknowledged an open epoch, restarted while
they misread their logs, had the newest complete snapshot in other files, and removed the logs 120 ms later. The leader then
completed the epoch from the earlier acknowledgements. So a damaged file may go only when no epoch that it may hold can still complete.
