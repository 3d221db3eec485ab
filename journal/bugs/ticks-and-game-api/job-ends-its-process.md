# A job that ended its process without notice was not quarantined

**Found by** a model developer. An independent model tester showed that it could also get a correct handler quarantined.

**How it showed.** After `_exit` or the out-of-memory killer, the next owner of the shard ran the saved job again, until an operator quarantined it. Six such exits got the
busiest tick handler quarantined on all objects, and three a zone's long system.

**Cause.** The supervisor read only the tick thread's handler from an ended server.

**First fix.** The rule for objects whose id changes in each replay had counted every object that was created after genesis. It now counts only those whose serial is of the
interrupted generation (`exits_that_interrupt_a_handler_on_saved_objects_do_not_quarantine_it`).

**Fix.** The tracker also has the running jobs. That alone is not enough, since a rollback replays up to four jobs and a handler together. Once two generations have ended in the same job,
or in any jobs within 20 ticks, the directive makes every server start no job for 40 ticks, and then one at a time for a minute.

- A handler is blamed only for an end without a running job. The delay gives a fatal one such an end, even on a server that always runs jobs.
- A job is blamed at its third end, if it was the only job and the interrupted handler is no replay. The delay also lets a snapshot save a new job and its caller, so their ids stop changing.
- Once some code is known to be fatal, the ends that it explains count against nothing else.

**A second tester broke that in four ways.**

| Fault | Correction |
|---|---|
| With a five-minute interval, the isolation expired before the replay had reached its tick. A fatal job or handler then caused rollbacks without end, and no job ran for a minute at a time. | It lasts until 30 s after that tick, and stops only the jobs that could run until then. |
| Long jobs outlast a rollback on every server, so a fatal handler ended one server after another. | A replayed handler is blamed unless one job may have run at each of its ends. |
| A player tried a fatal action three times beside a long job, and the job was blamed. | It is not, if the last three ends had one handler that is no system, tick handler or input. |
| Three ordinary kills quarantined a long job. | Kills need six. |

A third tester's unsaved job ran for 3 s, so each isolation moved its end out of the ticks that count as a repeat, and it cost over seven rollbacks. An end during an isolation now also matches all ends since the first of consecutive isolations. At any distance, as I first had it, a fourth tester's old kills counted against a healthy job.

**Rejected.** Isolating after the first end would slow the jobs after every ordinary crash. Probing with temporary quarantines needs no new field, but a new leader would keep them for good.
A list of suspects in the placement would spare the other jobs, and change a stored format for a minute's gain.

**On real processes**, once each on a busy host, with two systems of 20 ms and three chains of correct jobs in the same zone: a fatal job was quarantined after five rollbacks, and so was a
fatal timer. Nothing else was. A rollback can overtake the supervisor's report, which explains the excess over three.

**Tests.** `a_job_that_ends_in_immediate_exit_is_quarantined` and its twin for a kill, on real processes. `a_fatal_job_is_isolated_and_neither_a_handler_nor_another_job_is_blamed`,
`a_fatal_handler_is_quarantined_although_jobs_always_run`, `jobs_are_isolated_only_if_the_same_job_or_the_same_ticks_repeat`, and `isolated_jobs_wait_for_their_tick_and_then_run_one_at_a_time`.
`an_isolation_lasts_until_a_long_replay_has_reached_its_tick` and the five tests after it cover the corrections.

**Cost.** Kills need three more rollbacks than exits. At least three rollbacks, which `known_issue_a_job_that_ends_in_immediate_exit_is_quarantined_by_rollback_1` shows. The whole cluster has a quarter of its job threads for a minute.
A fatal handler beside jobs can cost further rollbacks. Six outside kills that all interrupt one long job quarantine it, since they look like the out-of-memory killer. The directive and the report have a new field each.
