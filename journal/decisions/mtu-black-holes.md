# Paths that drop only large packets

## Problem

Five hosts had an MTU of 9,000, and one switch port dropped packets above 8,950 bytes. Heartbeats, handshakes and probes passed, while
every connection with a full segment timed out after 1.5 s and reopened. Saving stopped for 33 s until the leader banned a server.
That server passed its admission probes, and the cycle repeated.

## Options

| Option | Result |
|---|---|
| `net.ipv4.tcp_mtu_probing` | It is a setting of the host, off by default, and has no socket option. |
| Probes as large as a jumbo frame | Not built. It costs a rollback and a machine, and a candidate probes up to 1,000 peers. |
| A small `TCP_MAXSEG` on the redial after a timeout | No rollback in 150 s, and 3.1 s at most without a durable payment (one run). The SYN announces it, so it limits both directions. |
| That, and probes that fill one such segment | Chosen. A path that drops even those costs one rollback, within 6 s in the simulator. |

A partition causes the same timeout, but then the redial fails too, which restores the full size. A peer that is paused with a full receive buffer
may cause it as well. Its new connections then keep the small size until they close. I did not measure what that costs.
