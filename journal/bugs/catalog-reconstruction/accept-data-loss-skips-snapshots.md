# `--accept-data-loss` passed over whole snapshots

**Found by** an independent model tester of the core under faults. A reading of the whole choice found the further causes.

**How it showed.** A store was down for 4 s, and then two others were lost. The world resumed from a retained snapshot, without durable
payments of which the two running stores had every layer.

| Cause | Fix |
|---|---|
| An inventory listed only a store's newest 64 epochs, about one second, and its pins. | It lists every epoch, as ranges. |
| Only watermarks, bases and pins were candidates. A store that cannot write keeps raising its watermark, so its last snapshot was none. | A store also reports the epochs that it saw complete, their ancestors in its layers, and the ancestors 16 epochs before its newest layer. The catalog adds its recent snapshots. |
| Two stores with different corrupt layers of a shard each had no whole path, although a repair joins the two. | An inventory lists the ends of broken paths, and the choice counts one that another store of the group can continue. |
| The leader chose as soon as it had added the stores that an old catalog lacked, and never asked those that only the directory listed or, with an empty catalog, only the stores. | It adds all of them, and waits for their reports. |
| The command went on while a local store was still reading its files. | It waits 10 s, and then refuses until that store answers or is stopped. |
| A store could merge the chosen epoch away after its report. | It merges and drops nothing while its leader has no generation. |

The first, third and fifth were shown on real processes, before and after the fix.

**Tests.** `histories/data_loss.rs` in the simulator, `a_snapshot_is_whole_if_one_store_has_the_layer_that_another_has_lost`,
`a_recovery_queries_the_stores_that_only_other_stores_know`, `a_store_keeps_every_epoch_that_it_has_reported_to_a_recovery`,
`accepting_data_loss_waits_for_a_local_store_that_runs`.

**Cost.** An inventory takes two more passes over a store's index. A store starts no repair while a recovery is pending.

Two more causes were fixed later: [an unknown completion](../store/snapshot-not-known-complete.md), and [a path in three pieces](../store/snapshot-in-three-pieces.md).

**A follow-up.** The simulator showed that the fix also joined the pieces of an epoch that had never completed, so that the world waited for a needless
repair. Such an epoch is now joined only if two stores are silent or damaged.

An independent model tester of the fix showed that the command did not wait for a local store if a quorum was already forced. It now waits until that leader
hears the store. The test is `accepting_data_loss_waits_for_a_local_store_although_a_quorum_is_forced`.

**Checks of the tests.** The unit, store and command-line tests above were later run with their fixes reverted. Each failed, except
`a_store_keeps_every_epoch_that_it_has_reported_to_a_recovery`, whose store had nothing left to merge. It now has, and fails without the fix.

That tester's first script failed even its control. It paused the store as the process was created. When `node start` then exited, the store's process group became
an orphan with a stopped member, so the kernel ended it with `SIGHUP`, and the command rightly went on. With that signal ignored, the store survived.
