# `machine remove` did not report the nodes that a hung disk kept running

**Found by** an independent model tester of disk faults.

**How it showed.** Every write in a machine's directory blocked. Its removal exited with 0 and no warning, while all four nodes remained.

**Cause.** On the leader's `Stop`, a node closed its listener and then blocked on its stop marker. The command took the refused connection for an exit.

**Fix.** A node writes its own marker before it closes its listener. The command then names the nodes that have not stopped.

**Test.** `a_removal_warns_of_nodes_that_block_on_their_stop_markers`.

**Cost.** The command waits for its timeout on such a machine. The nodes exit only when the write returns, since a supervisor would restart them without a marker.
