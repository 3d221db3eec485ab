# `machine replace` removed the healthy successor of an interrupted one

**Found by** an independent model tester of the operator's tools.

**How it showed.** Long after an interrupted replacement whose new host had joined, a replacement of the same machine emptied that host, and with three machines then waited for good.

**Cause.** A repeat with another host took the recorded successor for a typing error, whatever its state.

**Fix.** It removes that successor only if the leader has no report of it, and it holds no shard or replica.

**Tests.** `a_replacement_on_another_host_keeps_an_earlier_successor_that_runs`.

**Cost.** None. A successor that has been down since before the leader's election, and has lost its replicas, is still removed.
