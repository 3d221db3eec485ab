# Metrics from the leader

## Problem

Every role needs metrics, but the state machines have no I/O, and a cluster has up to 1,300 processes.

| Option | Verdict |
|---|---|
| An HTTP listener and registry in each node | Not built. It needs 1,300 more ports and scrape targets, service discovery after `server add`, and counters shared with the tick thread. |
| Every manager exports the leader's status | Not built. Each series would appear four times, and a plain `sum` would be wrong. |
| Only the leader exports the status that nodes already send it | **Chosen.** No new traffic or hot-path code. |

The cost: without a leader there are no node metrics, only `manager_has_leader 0`, and there are no
process metrics such as memory. The HTTP thread asks the leader as any tool does, and caches the answer
for 250 ms, because `/readyz` needs no token and a status grows with the cluster.

## What a real Prometheus showed

An idle world takes no snapshots, so an alert on the age of the last one needs a second condition. The
first version used `rate(server_changed_bytes_total) > 0`. It passed `promtool check rules`, and with
three of four stores stopped for 50 s it never fired: servers count changed bytes when they encode a
part, so the counter stops exactly when snapshots stall. The status now carries the manager's own idle
flag, and the same experiment fires the alert.

With Prometheus 2.42, `WorldcutSnapshotsStalled`, `WorldcutNodeDown` and `WorldcutNoLeader` were seen to
fire, and `WorldcutReplicaMissing` to be pending. The other rules were only loaded.

## Dashboard

It is three static files without a framework or a build step, so `cargo install` needs no Node.js. The
map is a canvas, since it has up to 16,384 cells. Rates divide by a server's own tick count rather than
the browser's clock, because load reports arrive once a second and would alias with the polling. The
layout for 1,000 servers was checked in Chromium with a synthetic answer, not with a live cluster.

## The admin token on the network

The first release served plain HTTP to every host, so a Prometheus on another machine sent a token that can restore
snapshots in clear text every five seconds.

| Option | Verdict |
|---|---|
| TLS by default, with the cluster's own certificate | Its Ed25519 key and its name suit no browser, and the authority's key is discarded, so no other can be issued. |
| Bind to loopback | Load balancers need the health checks, and a refused connection explains nothing. |
| A second, read-only token for metrics | Leaves the dashboard and the API as they were. |
| **The operator's certificate; without one, 403 for other hosts** | Chosen. A client that is set up wrongly still sends the token, but it fails at once and is told why. `manager.allow_plain_http` restores the old behavior. |

## Polling

A status describes every node and is built on the thread that runs the snapshot rounds. The HTTP routes shared one
answer among callers, but tools reach the leader directly. Dropping excess queries would have let one flooding tool
starve the others, and a cached answer would let `status` fall behind a `durable` notice. Queries therefore wait in a
queue with four entries for each tool, and are answered fresh, spaced by the size of the cluster. The spacing was
chosen by estimate, not measured.

## Stale values

The page used to change only when a request ended, so paused managers left it green for the request's 10 s timeout. The
header now follows the age of the leader's last answer. With 64 servers on one busy machine, one run each, it left green
2.4 s after all stores were paused, and 2.5 s after the other voters or its own manager were. With one server paused for
400 ms in every 1.3 s, that server headed the list of awaited machines in 10 of 10 samples.

## The first build

One cold build each on 32 cores, at a load average of 45 to 130, so compare CPU time.

| Profile | CPU time | Wall time | After a one-line change | `demo` uses |
|---|---|---|---|---|
| `dev` | 23.8 min | 165 s | 7 s | |
| No optimization, but level 1 for `worldcut-core` | 7.7 min | 134 s | | 2.6 cores |
| Level 1, which is now `demo` | 12.5 min | 108 s | 5 s | 1.4 cores |

The second builds fastest, but its demo would saturate a small laptop.
