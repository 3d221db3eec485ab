# The simulator waited for a snapshot that the leader had refused

**Found by** the simulator, in seed 91001271 with `--disasters stale-cold-start,restore-tree`.

**How it showed.** "Timed out waiting until the world goes on", in a world with an interval of five minutes.

**Cause.** The disaster asked for a snapshot 4 ms after an isolation of every server had ended. The leader had not heard one yet, and rightly refused.

**Fix.** After that one refusal, the disaster asks again a failure timeout later.

**Test.** The seed.

**Cost.** None in the product.
