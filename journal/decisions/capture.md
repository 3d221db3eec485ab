# Capture without stalls

## Problem

A cut must not stop the tick, the writer needs frozen values, and a rollback needs an undo log. At
the customer's rate 4 M rows change each second, so the cost of a first write matters most.

## Options

| Option | Cost | Verdict |
|---|---|---|
| `fork` | Page tables of 2 GB on each cut; no delta, no undo | Excluded by the design |
| Copy-on-write objects behind `Arc` | Copies an object's row list (about 12 rows, 480 bytes, one allocation) on each first write | Not built: a payment changes 3 bytes |
| Before-images only; the writer reads the live table | Needs a lock or a second lookup for each row | Not built |
| **A journal with both images** | One 72-byte entry; values up to 22 bytes are inline, larger ones are shared | Chosen |

A cut swaps the journal for an empty one. The same entries are the delta, the audit's input (totals
change by after minus before) and the undo log. A row finds its entry by a running number, so a cut
resets nothing.

## Patches

A payload write changes 256 bytes of a row of up to 16 KiB. Rows of 256 bytes would have meant 8 M
rows for each 2 GB server; whole rows would have multiplied the archive traffic by 4 to 64. The
encoder has both images anyway, so it writes only the range that differs.

## Bases

A fuzzy scan plus replay of the deltas is wrong here: the encoder omits a row that changed and
changed back, and a patch covers only the net difference, so a value that the scan saw in between
would survive. The scan is therefore exact: an object that is about to change is yielded first.
It costs one comparison in the single write path.

## Cache misses

With 250 servers on 32 cores, `perf` showed the servers at 17.9 cores, and flat: each wake-up starts
cold, and an object lookup is a chain of five misses (control bytes, index, entry, two lines of
rows). The figures are cores by symbol on `local-250`, before and after, on a machine that was also
compiling. The changes were made together, so each row is attributed from the profile.

| Change | Symbols | Before | After |
|---|---|---|---|
| Look up 16 objects at a time, for the inbox and for random picks | lookup, pick, first touch | 3.67 | 1.62 |
| Running entry numbers, so that a stale one needs no read of the journal | `Journal::record` | 0.52 | 0.25 |
| One buffer for all outgoing batches, one for the inbox, one retransmission queue | allocation, `Bytes`, channel | 1.44 | 0.66 |

The prefetch is plain loads into `black_box`, which needs no `unsafe`.

## Bulk changes to one object

An object's rows are a sorted `Vec`, so removing `k` of `n` rows one by one moved `k × n` rows. A player could
exploit that: eight sessions of 16,384 unacknowledged actions, and then a ninth, which evicts the first. That
one request held the tick thread for 1,177 ms, and undoing it for 1,195 ms (development build, overloaded
machine, one run).

| Option | Verdict |
|---|---|
| A `BTreeMap` for each object | Not built. It would slow and enlarge every object of 12 rows for the sake of a few large ones. |
| Remove in descending order | Not built. The later sessions' rows would still move each time. |
| A gap buffer that exists only during a write of over 32 rows; undo sorts each object's entries | **Chosen.** |

Each result also counts 1 KiB toward its object's limit, which leaves at most about 32,000 such rows. With both
changes the slowest request of that sequence took 7.5 ms, and the undo 5.8 ms; they were not timed apart.
A load had the same quadratic cost, off the tick thread. It now sorts consecutive changes to an object into one write.
