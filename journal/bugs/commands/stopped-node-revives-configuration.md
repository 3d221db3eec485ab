# A reverted patch ran with the configuration of a stopped node

**Found by** an independent model tester of the patch fixes.

**How it showed.** Five machines shared a directory, and a patch ran on four. After its revert, a durable purchase cost 10 although `worldcut.toml` said 50.

**Cause.** `list_node_configs` did not ask whether a record's node had run since the configuration changed.

**Fix.** The record of a node that an operator has stopped, or that is not local, is ignored. That of a crashed node counts while a supervisor is about to restart
it, or while no node has started with another configuration since. Otherwise the binary refuses the file and names the key.

**Tests.** `the_record_of_a_stopped_or_remote_node_revives_no_configuration` and
`the_record_of_a_crashed_node_ends_when_another_node_starts_with_another_text`.

**Cost.** Between a patch's dry run and its installation, the old binary cannot start a host that was stopped cleanly, until the new key is removed.
