# Large objects that migrated at once rolled the world back

**Found by** an independent model tester of the clients and the game API.

**Symptom.** Twelve objects of 15 MiB migrated together. The stores wrote over 2 GB, nothing completed for 10 s, and a healthy server was banned.

**Cause.** Every open snapshot stored its own copy of the messages in flight, as one write. Each write was repeated after 250 ms whatever its size, full queues dropped the
oldest part as readily as the newest, and the server reported the stores as unreachable.

**Fix.** While a server has over 8 MiB of unacknowledged messages, the leader keeps one snapshot open, unless a cut is urgent. A write above 2 MiB gets a second for each 16 MiB before it is
repeated or counts as overdue, and later parts wait for its acknowledgement.

**Tests.** `one_snapshot_is_open_while_a_server_has_a_large_backlog`, `a_large_write_gets_time_in_proportion_to_its_size`.

In one run afterwards, the second of two such migrations took 1.9 s, with no rollback. The stores then held 1.5 GiB.

**Cost.** Snapshots do not overlap during such a backlog. A large write that is lost is repeated later.
