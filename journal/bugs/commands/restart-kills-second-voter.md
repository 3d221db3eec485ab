# `machine restart` killed a second voter

**Found by** an independent model tester.

**How it showed.** One of three machines was lost while another drained for its restart. The restart then killed its own manager, and the world was blocked until `manager recover`.

**Cause.** The restart checked the cluster before the drain, which can take minutes, and not after it.

**Fix.** Just before each kill it waits until every node is in service, and until the leader [finds no obstacle](stop-releases-last-copies.md).

**Tests.** `a_restart_kills_no_node_after_another_machine_has_failed`.

**Cost.** Each step takes one probe of the links longer. A loss that the leader has not noticed at the kill still counts as a second fault.
