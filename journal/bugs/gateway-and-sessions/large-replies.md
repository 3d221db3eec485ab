# Large replies exhausted a server

**Found by** an independent model tester of the limits.

**How it showed.** One player pipelined 1,000 actions whose replies had 0.5 MB each. The caller's server grew to 4.5 GB, and the world rolled back in about a third of the runs.

**Cause.** Admission counted a request's bytes, and nothing limited the reply's. The inbox held 500 MB, and [each cut copied it](../replica-groups/cut-copies-inbox.md).

**Fix.** A reply above 4 KiB needs the capacity that a new action needs, on its own server, the caller's, and the caller's queue. Otherwise the handler fails with `overloaded` and has no effect. If the caller has already changed something, the limit is three times higher. A reply after a committed step is never refused; its server reports pressure instead, which stops the next requests of that chain. In-flight logs count towards `server.max_journal_bytes`.

That alone kept the server's growth to 300 MiB, but another player waited 3.5 to 10 s for `durable`: up to twelve open snapshots each stored the backlog. An inbox above 8 MiB now makes the leader keep one snapshot open at a time. The wait was still 3.3 to 6.9 s, because each seal waited up to 1.7 s for the replies in the transport. After a large reply, deferred messages now wait while 4 MiB are unacknowledged, for at most ten ticks. In four runs of a debug build on a loaded host the wait was then 0.4 to 1.1 s, and the growth 226 to 938 MiB. In a fifth, the peak was on the server that took over shards after the caller's went on probation.

The check follows the handler, because only then is the size known. A check before it would have to refuse small requests too, or wait for three times the limit.

**Tests.** `large_replies_stop_at_the_queue_limit_of_their_caller` sent 30 MB against a limit of 1 MiB before the fix. `under_pressure_a_large_reply_fails_only_before_a_commit`. `a_server_reports_a_large_inbox_after_its_senders_have_their_acknowledgements`. `large_replies_wait_for_the_acknowledgement_of_earlier_ones`. `under_pressure_a_broker_forwards_a_large_reply_only_if_its_callee_has_committed` covers the middle of a chain.

**Cost.** An admitted action with a large reply can now end as `overloaded`, and its handler's time is spent. Large replies are limited to 4 MiB for each acknowledgement, and the server's other expensive messages wait with them. At the queue limit, the two servers refuse other players' new actions too.

**After the fix.** An independent model tester of this fix found two faults in it. The pressure that a server reported
for such replies renewed itself, so after a backlog of 3 s it refused every action for as long as the replies went on.
It is now reported only at the highest level, which the report itself never reaches
(`the_pressure_that_large_replies_report_does_not_sustain_itself`). A reply behind a forwarder was also refused although
the action had paid a fee. A call's id now inherits that fact
(`a_large_reply_behind_a_broker_is_work_under_way_once_the_action_has_committed`).
