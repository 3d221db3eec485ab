# Disks that fill, and the snapshot that undoes a restore

## Problem

Retention knew only `retention.max_store_bytes`, so a smaller disk filled. The manager on that disk could then write no log, and so could
not commit the `snapshot delete` that would have freed space. Separately, the world that a restore replaced was kept like a periodic
snapshot, and either policy could remove it within seconds. It is now kept until an operator deletes it.

## Design

Users of a disk stop in order: periodic snapshots, new layers, compaction, and never the manager. The thresholds are relative to the archive's
own size. A fraction of the file system was not built: it would stop a small world on a laptop whose large disk is mostly full.
A reserve for the manager [came later](../bugs/servers-and-transport/full-disk-stops-manager.md).

## Steps

Three machines had a 96 MiB tmpfs each, for a 5 MB world that was rewritten at 5 MB/s with `retention.period_s=1`. One run for each row.

| Added | Result |
|---|---|
| Reserves, and removal of snapshots by free space | Stalled at 93 MB, and resumed after the runbook's remedies. |
| No wait for an earlier leader's read leases | Still stalled. |
| Merging the layers of released snapshots at once, in plans that fit the free space | Stalled at 33 s, resumed by itself at 47 s, and then mostly stalled. |
| Removal as often as the period, if that is under 30 s | No stall in 71 s. A second run of 32 s peaked at 83 MB. |

## Wrong guesses

- *Releasing a snapshot frees its space.* Its layers still lead to the next retained one, and compaction ran only when a log closed. A full
  store closes no log.
- *A full store collects garbage.* It falls behind, and a store without the newest snapshot kept everything, so it could never catch up.
- One experiment kept 75 MB with two retained snapshots. Its own `snapshot list` pinned a snapshot every second, for a minute each.
- *The test of a full store showed that it recovers.* That held for its one seed: with 20 of 39 seeds the store was still full after 20 s.
  Compaction spent its reserve on new bases and on half-emptied files, which free nothing. A full store now empties whole files first, and a
  new base may not use the reserve. With that, 3 of 99 seeds (63, 76, 81) still leave it full, which is not fixed.
- *Those three were only slow.* They were stuck for good, with 0.3 to 7 kB free and a merge of 14 to 25 kB planned on every pass.
  A store that had missed a pin kept every layer before it, merged or not, so each merge only added bytes. In seed 76 one repaired frame also
  took most of compaction's reserve. Fixing both left 5 of 400 seeds failing. Merging the longest run that fits, and emptying files as soon as
  space is low, left none of 600.

## Pins of `snapshot list`

A pin that no reader has confirmed by its id ends after 5 s once a store fills half of its space. With one listing a second, 5 to 7 pins then
exist after 30 s instead of 30. A fixed number of such pins was not built, because a script would evict the operator's. Nor was a shared pin,
because the list would not show the newest snapshot.

## When a store refuses writes

A store refuses writes once its disk's free space is below 4 MiB plus an eighth of what it holds, or plus 2 GiB if that is less.
That leaves space for compaction and for the managers.
