# A healthy machine stayed slow until its gateway restarted

**Found by** a tester, with random pauses and kills on five loopback hosts, in 4 of 8 runs.

**How it showed.** A server was put on probation again within 2 s of each `server undrain`, although its rounds took 4 ms.

**Cause.** Inferred, since no interface shows the value. A gateway kept its last share of retransmissions until it had sent 200 more TCP segments. On one kernel its links are local,
and use TCP only during a fault, so one high sample stayed for good.

**Fix.** A sample expires after 5 s.

**Test.** `a_sample_expires_if_too_few_segments_follow`. The tester's script then passed 6 of 6 runs.

**Cost.** A gateway that sends under 40 segments a second reports its losses only part of the time.
