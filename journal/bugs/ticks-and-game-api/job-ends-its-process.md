# A job that ends its process without notice is not quarantined (open)

**How it shows.** After `_exit` or the out-of-memory killer, the next owner of the shard runs the saved job again, until an operator quarantines it.

**Cause.** The supervisor reads only the tick thread's handler from an ended server.

**Considered, not built.** A slot in the tracker for each job thread names up to four jobs. A rollback replays them together, so three interruptions do not tell the fatal one from the others, and three innocent callers would quarantine their job on all objects. Reporting only a job that ran alone is safe, but ends no series on a busy server. A complete fix needs that and a way for the leader to make servers run one job at a time after such a loss.

**Test.** `known_issue_a_job_that_ends_in_immediate_exit_is_quarantined_by_rollback_1`.

**It can also blame another handler (partly open).** An independent model tester showed that six such exits got the busiest tick handler quarantined on all objects. The rule for objects whose
id changes in each replay counted every object that was created after genesis, saved or not. It now counts only those whose serial is of the interrupted generation, which costs nothing
(`exits_that_interrupt_a_handler_on_saved_objects_do_not_quarantine_it`).

Exits still blame a handler that they interrupt three times on one object, as a zone's long system, or six times on new objects. Ignoring an interruption while a job runs would end that,
but a fatal handler on a server that always runs jobs would then roll the world back for ever.
