# Probations churn at the limit

**Found by** a tester, at the customer's size. `1cc75bad` started 70 probations and moved 854 shards, for 27 and 362 with `051e3d73`. Its main number was 1,485 ms against 1,362, on hosts that had more steal time by then.

**Suspected cause.** At the limit of an eighth, a host with much steal time takes over another's probation, and each such exchange moves cold rows.

**Attempt.** Two other rules [alternated with this one at full size](../../decisions/leaving-slow-hosts.md#three-policies-at-full-size): no exchanges, and no probations for steal time. Neither was faster, and the first was slower in each comparison at the limit.

**Fix.** None. Those hosts had at most about half the steal time, so the regression is neither confirmed nor ruled out.

**Test.** None can show it, since it needs a hypervisor's steal time and real streams of cold rows. `a_machine_with_far_more_steal_time_takes_over_a_probation_at_once` fails with either other rule.
