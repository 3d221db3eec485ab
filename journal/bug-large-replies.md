# Large replies exhausted a server

**Found by** an independent model tester of the limits.

**How it showed.** One player pipelined 1,000 actions whose replies had 0.5 MB each. The caller's server grew to 4.5 GB, and the world rolled back in about a third of the runs.

**Cause.** Admission counted a request's bytes, and nothing limited the reply's. The inbox held 500 MB, and [each cut copied it](bug-cut-copies-inbox.md).

**Fix.** A reply above 4 KiB needs the capacity that a new action needs, on its own server, the caller's, and the caller's queue. Otherwise the handler fails with `overloaded` and has no effect. If the caller has already changed something, the limit is three times higher. A reply after a committed step is never refused; its server reports pressure instead, which stops the next requests of that chain. In-flight logs count towards `server.max_journal_bytes`.

That alone kept the server's growth to 300 MiB, but another player waited 3.5 to 10 s for `durable`: up to twelve open snapshots each stored the backlog. An inbox above 8 MiB now makes the leader keep one snapshot open at a time.

The check follows the handler, because only then is the size known. A check before it would have to refuse small requests too, or wait for three times the limit.

**Tests.** `large_replies_stop_at_the_queue_limit_of_their_caller` sent 30 MB against a limit of 1 MiB before the fix. `under_pressure_a_large_reply_fails_only_before_a_commit`. `a_server_reports_a_large_inbox_after_its_senders_have_their_acknowledgements`. No test covers the report of pressure by the middle of a chain.

**Cost.** An admitted action with a large reply can now end as `overloaded`, and its handler's time is spent. While the backlog lasts, the two servers refuse other players' new actions too.
