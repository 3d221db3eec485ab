# An eviction hid the actions that old disks had lost

**Found by** an independent model tester, on a real cluster.

**How it showed.** After a cold start from old disks, nine other sessions of an actor logged in. The first client then got a plain `session_expired`, by which its five payments were still durable.

**Cause.** The server inferred what a client had seen from the session's rows, and the eviction had removed them. The client of a destroyed actor had the same gap with the opposite
guess, and got a needless `restored`.

**Fix.** `hello` carries `durable_epoch`, which is compared with the recorded end of the client's history. For clients without it, a session that is
evicted after a cold start leaves a summary with its sequence numbers.

**Rejected.** Keeping a summary of each evicted session has no bound. The first fix kept none, and gave every evicted client without `durable_epoch` a `history_lost` after a plain
`down` and `up`. Released SDKs then reported their durable actions as unknown.

**Tests.** `an_eviction_does_not_hide_the_actions_that_old_disks_lack`, and `a_missing_actor_gets_no_notice_after_a_cold_start_from_current_disks`.

**Cost.** An actor keeps up to eight more session rows. A client without `durable_epoch` whose summary eight later ones have replaced got `history_lost` even if nothing was lost,
which made all its durable actions unknown.

**Later.** That client gets `restored` with the last snapshot of its history, and compares its own epochs with it, so every outcome is exact. The notice itself cannot be omitted.
Take two runs whose disks hold snapshot `e`: in one the client's action was saved in `e`, and in the other in `e + 1`, after the disks were copied. Its `hello` is the same in both,
and so is the world once it has dropped the session's record. Only a record of every session and every destroyed actor, kept forever, would separate them.
