# A leader without a quorum answered tools from its catalog

**Found by** an independent model tester of clients' records under faults, and by a flaky test:
`handshakes_exclude_foreign_data_when_the_cluster_directory_names_no_world` failed in 2 of 9 runs on a busy machine.

**How it showed.** With delayed messages between the managers, `status` reported a snapshot older than a `durable` notice. And just after
two of three voters were killed, `manager recover` refused with "the managers have a quorum".

**Cause.** Both are one. The leader answered if a majority had sent any Raft message in the last 300 ms. Such a message may be
delayed, and its sender may be dead. Requests that need no proposal, such as a repeated `server undrain` or a pin, had the same fault.

**Fix.** Every request of a tool waits for a ReadIndex round that starts after its arrival, as tickets did (`manager/confirmations.rs`).
Tickets and tools share one counter in the Raft node, since a second one would confirm the other's requests. A manager also names a leader
only while it hears it: a standby never campaigns, and so named a silent one for good.

**Tests.** `a_leader_that_has_just_lost_its_quorum_answers_no_request_from_its_catalog`, `a_standby_names_no_leader_that_is_silent`.

**Cost.** One round trip among the managers for each request of a tool, and no write. Not measured.
