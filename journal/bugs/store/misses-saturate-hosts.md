# Misses competed with play after a large loss or a patch

**Found by.** An independent model tester, in a run at full size. It has not been reproduced on one machine, and the fix has not run at that size.

**How it showed.** After a zone's loss and after a patch, millions of misses left the hosts without an idle core, and `durable` took seconds for a minute.

**Measured first.** One run of `lazy-slice` with three servers of 40,000 objects, 2,400 payload writes a second and a crash, in a release build under `perf` on a
busy host. The load took 5 s. Of 1,859 misses, nearly all came from systems, whose handlers were refused 1,809 times. The stores' threads at normal priority
took 0.65 s more CPU time than before, which includes sending the stream, so a miss costs at most 0.35 ms. Their background threads took 1.8 s for the stream, 29% of it in compression.
At that cost the full run's 300 misses for each second and host take 0.1 cores, and its I/O threads took 1.2. So this run explains only a part.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A miss of a timer or a system had the priority of a player's, on the store and on the server. After 300 ms a second store repeated it, and built its own view. | It runs on the background threads, and is not repeated, for its first second. A player's miss does not wait for it, even for the same object. |
| A store ran 16 misses at once. | It runs four of each kind. |
| A miss on an object that had changed since the cached view collapsed the shard's whole log again. | A view consists of segments, and the next one shares them. A delta is collapsed again only when its segment doubles. |
| A store that was one epoch behind refused a miss, so another built a view. | It [answers from its own snapshot](two-lost-disks-lose-cold-rows.md). |
| Each read ranked the stores by a scan of all servers, on the tick thread. | The order is cached for each placement. |

**Measured afterwards: no gain at this scale.** One run each in development builds, side by side at a load average near 100. Neither was valid: both had a
tick gap, and the new one also missed three rates, one by 2.5%. The load took 14.8 s before and 14.3 s after. The stores' normal-priority threads had 568 and 759
samples in that time, mostly in the kernel and in copies, and their background threads 574 and 659. The 5,502 misses took 60 ms, and 565 ms at p99; the 6,715 after the
change took 180 ms and 2,318 ms. So the work is bounded and yields, but whether that ends the saturation is open. Sending the stream is the next suspect.

**The first fix missed the example game.** In a second run at full size, the stores' normal-priority threads took 0.6 cores after the activation, for 0.04 before it, and waited for 3.3.
A system of Lumen Reach that gets `not_resident` sends its object a message, and the miss of a message still had a player's priority. It now has that of the message's cause.

Three alternations of a patch with six servers and 360,000 objects on five cores show no clear gain. The three runs on a quiet host had a worst window of 164 and 113 ms before, and 77 ms after.
The other three lost over 80 core-seconds to the hypervisor, and had 474 ms before, and 490 and 975 ms after. In the last of those, the load generator was the limit, and two actions were lost and resubmitted.

**Not done.** Third replicas are still copied while shards are not resident, and a stream is still compressed for a server on the same machine.

**Tests.** `a_store_runs_few_misses_at_once_and_those_of_ticks_at_a_low_priority`, `the_miss_of_a_message_has_the_priority_of_its_cause` and `the_view_of_a_later_snapshot_reads_no_old_delta_again`.

**Cost.** On a saturated host, timers, tick handlers and systems waited three to four times as long for an object.
