# A job that ends its process without notice is not quarantined (open)

**How it shows.** After `_exit` or the out-of-memory killer, the next owner of the shard runs the saved job again, until an operator quarantines it.

**Cause.** The supervisor reads only the tick thread's handler from an ended server.

**Considered, not built.** A slot in the tracker for each job thread names up to four jobs. A rollback replays them together, so three interruptions do not tell the fatal one from the others, and three innocent callers would quarantine their job on all objects. Reporting only a job that ran alone is safe, but ends no series on a busy server. A complete fix needs that and a way for the leader to make servers run one job at a time after such a loss.

**Test.** `known_issue_a_job_that_ends_in_immediate_exit_is_quarantined_by_rollback_1`.

**It can also blame another handler (open).** An independent model tester showed that six such exits get the busiest tick handler quarantined on all objects. The rule for objects whose
id changes in each replay counts every object that was created after genesis, saved or not. The rule stays, because without it a fatal first message rolls the world back for ever. It should
count only objects of the interrupted generation.
