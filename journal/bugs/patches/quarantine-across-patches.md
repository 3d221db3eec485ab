# A patch moved a system's quarantine, and its undo kept one

**Found by** an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After `handler quarantine system:0`, a patch added a patch step. The system ran again, while `status` still listed it. | The tag of a system without a name was its index among all systems and steps. | The tag is a hash of its Rust name, and of its index among the systems with that name. A stored tag of the old kind still applies by index. |
| A patch's handler was quarantined. After `up --restore before-patch-N` with the old build, or after the automatic reversal, the old build's correct handler stayed quarantined. | A release needed a server that had loaded a shard of another build, and the old build had written that snapshot. | That is needed only if the catalog lists no fatal build. Otherwise every owner must run one build that is not listed. |
| A handler was quarantined by a supervisor's report while its fix was prepared. The fix's activation released nothing. | That report names no build, so every server's counted as fatal, the standbys' too. | Standbys do not count. |
| After a reversal, the new build's blocked servers exited as standbys, and reported their handler when they had restarted. The old build got the blame. | That report names no build either. | A standby's faults quarantine nothing. |
| A second tester installed a faulty build on one machine. Its handler rolled the world back each time that the server got its shard again. | After the failover every *owner* had another build, which ended the quarantine. | It lasts while any server that may get shards has a fatal build, or had it within five failure timeouts. |
| In a rolling patch, the old build's handler called `_exit`. The patch's end released nothing. | Every server's build counted as fatal. | Only the reporting server's does. |
| An earlier release's quarantine stopped a patch step that had taken the system's index. | My first fix applied the old tag to every system. | It applies only to those without a name. |

I considered refusing a patch that changes the meaning of a quarantined index, but a stopped patch has no step that could refuse.

**Tests.** `a_quarantine_lasts_while_one_server_has_the_fatal_build`, `the_faults_of_a_standby_quarantine_nothing`, `a_standby_does_not_make_its_build_fatal`, `the_quarantine_of_an_unnamed_system_follows_it_when_a_patch_changes_its_index`, `the_quarantine_of_a_system_by_an_earlier_release_applies_by_index` and
`a_quarantine_ends_with_the_return_to_a_snapshot_of_the_previous_build`.

**Cost.** A patch that renames or moves a quarantined function ends its quarantine, which the index had survived. `handler list` then shows the tag alone. `add_named_system` has neither problem.
