# A load of cold rows does not finish on a saturated link

**Found by** an independent model tester, in the release check. **Open.**

**How it showed.** Four hosts had links of 16 Mbit/s, two could not reach each other, and a third got SIGTERM. The leader moved two shards, with 25 MB of cold rows, away from the broken link.
Their new server received 90 MB in 45 s, restarted its fetches four times, and still lacked a third of its objects. The stopping host exited with 0 and a warning at its timeout.
After 20 s more the loading server was banned for reading from no store. That rolled the world back, and nothing was saved in the last 15 s of the observation. Three runs of three did so, and no durable action was lost.
`051e3d73` stops saving in that scenario too, for another cause.

**Cause,** from the code. The answer to a probe queues behind chunks of 1 MB, which take 0.5 s each. After eight unanswered probes, the fetch asks another store for four chunks at each probe.
Those share the link, and a takeover discards the progress. After ten, every store counts as unavailable.

**Not attempted.** A fetch would have to count the other fetches' chunks from a store as its answer, and to ask for none while it searches. Both change when a recovery leaves a failed store,
which could not be measured at full size before the release.

**Test.** None. The simulator's network has no limit on a link's rate, and to one fetch such a store looks like a failed one.
