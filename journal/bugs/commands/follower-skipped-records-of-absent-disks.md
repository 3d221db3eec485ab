# A follower skipped the records of disks that were only absent

**Found by** the checker's `stale_all_stores`, in one run.

**How it showed.** Every store started on an old disk, so the cluster blocked until the current disks returned. Meanwhile a running `transfers follow` printed a gap
of 18 epochs and moved its cursor past it. The stores had those records afterwards. Empty volumes had the same effect.

**Cause.** The follower took the answers of all holders as proof of a gap. A store answers from whatever disk it has.

**Fix.** A gap that is not due to expiry is reported only by a read that began after the leader had said that the world runs.

**Tests.** `a_follower_skips_no_record_while_the_stores_run_without_their_volumes`.
