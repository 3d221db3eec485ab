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

## Left open

A router cannot prove who sent a frame, so with routed control a hostile machine can forge directives. Signing each
directive would close that, at the cost of a verification on every node in every round. It was not built or measured.
Client tokens use a shared secret, so every gateway can sign them.
