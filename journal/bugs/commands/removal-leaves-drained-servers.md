# `machine remove` never ended if every other server was drained

**Found by** an independent model tester, as an untried lead.

**How it showed.** The request stayed pending, since no server could take the machine's shards.

**Cause.** The leader counted the remaining servers without regard to drains.

**Fix.** It refuses such a removal.

**Tests.** `a_removal_that_would_leave_only_drained_servers_fails`.

**Cost.** None.
