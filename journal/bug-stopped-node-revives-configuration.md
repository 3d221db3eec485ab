# A reverted patch can run with the configuration of a stopped node

**Found by** an independent model tester of the patch fixes.

**How it showed.** Five machines shared a directory, and a patch ran on four. After its revert, a durable purchase cost 10 although `worldcut.toml` said 50.

**Cause.** `list_node_configs` does not ask whether a record's node has run since the configuration changed.

**Fix.** Open; none was tried, so there is no cost.

**Test.** `known_issue_the_record_of_a_stopped_node_revives_no_configuration`, expected to fail.
