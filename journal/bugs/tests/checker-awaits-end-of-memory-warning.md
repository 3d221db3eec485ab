# The checker waited for the end of a correct warning

**Found by** one failure of the `evictions` run of `checker/check`, on an overloaded host: `status` had a warning for 60 s after a fault.

**Cause.** That run sets `server.max_resident_bytes` to 100 kB, near the size of the rows that cannot be evicted. Objects migrate, and after 95 s
server-0 had 290 instead of 206. It had evicted 275 of them, and still held 132 kB, so it rightly warned. The longer a run took, the likelier that was.

**Fix.** The warning does not count against a cluster's health while that server has evicted over half of its objects. Its rows must also fit in 500 bytes for each object and 32 kB, so a leak is not excused. A server that stops evicting still fails the run.
Ignoring the warning altogether would have hidden that, and a higher limit would have caused fewer evictions.
