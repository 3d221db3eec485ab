# A hung disk rolled the world back through a server's log

**Found by** an independent model tester of the core.

**How it showed.** With writes to one machine's cluster directory blocked, its server fell silent at its next log line.

**Cause.** Each line was written to `logs/NODE.log` by the thread that logged it, including the tick thread.

**Fix.** A node queues its lines for one thread that writes them (`runtime/log_writer.rs`). It drops and counts lines above 4 MiB, and waits at most 1 s for them at its exit. For a handler's panic, see `bug-panic-blocks-on-log.md`.

**Tests.** `a_server_whose_log_blocks_runs_the_world`, `a_blocked_output_delays_no_caller_and_each_line_is_written_or_counted`.

**Cost.** One thread in each node. A killed or aborted node can lose the lines that were still queued.
