# A stop overloaded three machines, which then could not be emptied

**Found by** the tester of recovery at full size.

**How it showed.** After SIGTERM to six machines, half of their shards went to three nearly empty ones. Those were put on probation for the load, and kept their shards for 21 to 40 s.
The median round took 325 ms meanwhile, against 99.

**Cause.** Only the shards of a server on probation were spread by the number that each target receives. And a handoff's last cut waited until the source had every cold row of every shard.

**Fix.** A stopping machine's shards are spread too. A source on probation need not be resident, if no replica of the shard's group is missing. A drain still waits, since no snapshot does.

**Tests.** `the_shards_of_a_stopping_machine_are_spread_although_a_server_is_empty` and `a_slow_server_is_emptied_before_it_has_its_cold_rows_but_a_drained_one_is_not`.
On real processes, nine shards went to five servers, and the slow server lost its shards after 3.3 s.

**Cost.** Until the new owner has streamed them, only the stores can supply the rows that the slow server lacked, as after a crash.
