# Jobs, wall-clock timers and pushed events

## Jobs

A job's row could be in its caller, and migrate with it. An object that migrates more often than the job takes would then never get its result. The row is in the zone object
instead, and the reply follows the caller like any other. Only the removal of the row sends it, so the continuation runs once although the function may not.

The background pool was the first choice for the threads. It has as few as two, and loads share it, so two hung jobs could have blocked a failover. Jobs have four threads of their own.

## Wall-clock timers

They share the rows and the index of tick timers, with a reserved range of `due`. The top bit would have been simpler, but a game that used `i64::MAX` ticks for "never" would have seen
its stored timers fire at once.

The first simulated runs hung: the simulator gives each process's monotonic clock its own origin, up to a day apart, and the wall clock was derived from it. A timer then waits
for the clock of whichever server holds it, which is also what a badly set host would cause.

## Pushed events

A `read_events` that waits would need a pending action for each shard, and would leave them behind when a service restarts. One saved subscriber and ordinary notifications need no change to
gateways or SDKs. The price is a repeated message every 4 s for each zone with unacknowledged events, which keeps an otherwise idle world saving.
