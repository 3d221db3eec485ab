# Routers in the simulator

## Problem

The relays ran only on real sockets, so no seed covered them, and `scale` used fixed delays in their place.

## Decision

Each simulated process has the real `Port`, and a gateway also the real `Router`. They exchange bytes, and faults apply to each physical
link. A thread pays a fixed cost for each packet, message and frame. Measured CPU time would be more exact, but would not replay.

No fault of routers or markers showed in 1,500 routed seeds, 200 with 56 servers, or 40 with 250.

## What the costs show

These runs did not lengthen the interval with the cluster; [scaling.md](scaling.md) has later ones. With 60 µs for each read and write, the median router is over 80% busy at every size.
The cost model budgets a share of a host's cores, but a router is one thread, and urgent frames wait for no linger. With 250 servers on
63 hosts, the median round took 48 ms with the periods for 4 cores, and 41 ms with those for 2. At 20 µs for each packet it took 30 ms,
and the busiest router was 43% busy. Each figure is one run.

A run with 10,000 servers was stopped after 14 minutes, without a result.
