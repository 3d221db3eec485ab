# `manager recover` deposed a working leader, and lost what it completed meanwhile

**Found by** a model's design review, and reproduced by an independent model tester.

**How it showed.** The leader accepted no connection for 4 s. The command forced a quorum beside it. The old leader completed more snapshots
after the stores had reported their inventories, and the new one resumed from those inventories: 24 durable payments were lost.

**Cause.** The command took a timeout for "no leader", and reporting to a recovery did not stop a store from serving the old generation.

**Fix.** There are three layers, of which the last makes the result safe.

1. After a timeout the command asks each manager, and refuses while one hears a leader.
2. A forced manager queries its peers for 300 ms, and waits while one leads or follows, unless that leader says that its catalog is stale.
3. A store that gets the directive of a leader without a generation saves that term in the file `recovery`, and only then reports. It
   acknowledges no write of its history until a leader of at least that term directs it. A snapshot needs two stores, and a proof all but one.

A fence in memory alone was the first plan. A store that restarted after its report would have served the old leader again.

**Tests.** `a_recovery_changes_nothing_beside_a_leader_that_accepts_no_connection`, `a_recovery_deposes_no_working_leader_that_it_or_a_peer_can_reach`,
`a_store_that_reports_to_a_recovery_acknowledges_no_write_of_the_old_generation`, `the_fence_outlasts_a_restart_and_ends_with_a_later_leader`.

**Cost.** A recovery takes 300 ms and one small write on each store more. Earlier builds ignore the new file. A store that cannot write the
fence reports all the same, and keeps it in memory until it can.
