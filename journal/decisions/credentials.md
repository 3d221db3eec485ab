# Credentials by machine and role

## Problem

Every host had one shared certificate, valid until the year 4096, and the admin token. Every host also has a gateway.
A removed machine could restore and delete snapshots. The authority's key was discarded, so nothing could be reissued.

## Decisions

Only the chosen option of each row was built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Who may be a manager? | Whoever the topology says. A node that was down while a manager was added would refuse the only leader that could update it. | A role in the certificate. The leader adds standbys only where the store has reported that role. |
| What is revoked? | Machines absent from the topology: the highest index is reused, which would revive a certificate. A list in the placement: routers carry it, and `manager recover` can lose it. | A set that only grows, saved beside the certificate. Nodes report its hash with their telemetry, and a manager with another hash replies with its own set. |
| How does an old directory upgrade? | A separate migration. | Authorities are in the same set, so the upgrade is a rotation. |
| How does the admin API restore? | With the manager's certificate. In a cluster of six machines or fewer, every host would be an administrator again. | Hosts store a double hash of the token. A manager shows the leader the single hash of the token that it was sent. |
| Whole copies of the directory | Deleting the operator's files in `up --machine`. It breaks `down`, `snapshot` and `bench --attach` from copies. | They stay operators. `init` and `machine remove` say so. |

## Routed control messages

A router could name any sender. So a machine with the lowest role could send placements that release a store's data,
directives that make gateways announce unsaved actions as durable, and reports that complete a snapshot in the name of other stores.
Only the last option was built; the costs of the others are estimates.

| Option | Verdict |
|---|---|
| Direct links for stores and gateways | A packet from the leader to each of them in each round, which routers were built to avoid. |
| A signature on each directive | About 40 µs × 1,000 nodes × 66 cuts/s is 2.6 cores, and as much again on the leader's one thread for the statuses. |
| A hash chain for completions, and signatures for the rest | Two mechanisms, and nothing for reports. |
| One key for the whole cluster | Every machine could forge. |
| A key for each pair of a manager and a node, and a tag for each receiver, as in PBFT's authenticators | Two short hashes for each message and end, and 16 bytes. It covers both directions. |

Both processes contribute to a key. With the sender's alone, a restarted receiver would accept old messages; with the receiver's alone,
the leader would accept the old status of a store that has since lost its disk. The first version exchanged keys on first use, so a new
leader would have waited for a handshake with every node. They are now also exchanged ahead, spread over 10 s.

With 64 nearly idle servers at 49 cuts/s, in a `dev` build, hashing and tag checks had 2.4% of the leader's `perf` samples, or 0.003 cores.
That is one run of 10 s. Latency and larger clusters were not measured.

Placement differences reopened the hole for a few commits. A port kept any sender's placement as the base of the next difference,
before the role check dropped that message. Only a manager's counts now.

The price: a node needs its direct link to a manager once for each start of either. The test that they never need one was replaced.

## Writes to stores

Any server could write any shard's layers. A small false base is the cheapest path to its snapshot, so loads preferred it and garbage
collection dropped the true chain. A write with a high generation also made the store ignore every later one.

A store now checks the sender against the owner in its durable copy of the placement. That copy may lag behind the writer's, so a refused
write waits in a bounded queue for the next placement; dropping it would add a 250 ms retransmission to rollbacks and handoffs.

Refusing every base of a complete snapshot was rejected by reasoning: a full snapshot's bases arrive minutes after their epoch, by design.
Refusing those before a pin would restart them for each backup or export. So the owner keeps a window of 30 to 60 minutes.

Two store tests changed after they failed. One wrote to a store that never had a placement, and now sends one first. The other copied a file
to model a failed sync, and relied on timing for that file to have no trailer; it now keeps the file open.

## Left open

Game messages and markers have no tags: a hostile server can send false ones under its own name anyway. Blocks have checksums
and no signatures, so a hostile store can serve false ones. Players' and services' tokens use a shared secret, so every gateway can sign them.
