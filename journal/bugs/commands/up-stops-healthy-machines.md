# One outdated host made every `up` stop its own nodes

**Found by** an independent model tester of the operator's tools.

**Cause.** The cluster counted as blocked while it replaced that host's server ([bug-blocked-during-ban](../servers-and-transport/blocked-during-ban.md)), and `up` stopped its nodes without checking whose build had failed.

**Fix.** Such a server no longer joins ([bug-mixed-binaries](../patches/mixed-binaries.md)). If most hosts are outdated, the reason names the server, and `up` leaves a machine running whose servers are not members.
An empty member that cannot read the shard of a handoff is banned too, where it used to hold up every drain for 150 failure timeouts.

**Tests.** `a_patch_is_checked_and_loses_nothing`, `an_empty_server_that_cannot_read_its_preload_holds_up_no_drain`. Without the change to `up`, the first fails with "`up` has stopped server-2".

**Cost.** None.
