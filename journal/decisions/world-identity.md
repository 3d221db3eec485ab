# A world's identity

**Problem.** A node accepted any data directory. With a store's or a manager's directory from a second cluster, exports or the live
world showed that cluster's gold. Certificates cannot prevent this: a data directory holds none, and copies of one `init` share theirs.

**Decision.** The leader writes a random id into the first placement that it proposes without one. Every process names its id in the
handshake, and two ids that differ end the connection. The drivers enforce this, so the protocols do not change.

| Question | Options | Choice and reason |
|---|---|---|
| When is the id committed? | In an entry of its own; with the next placement | With the next placement. An entry of its own would raise the version of a format-1 catalog before any store could show it to be stale. |
| Who is foreign at a cold start? | The minority; whoever differs from `world-created` | Both. The file needs no peer, holds when most managers are foreign, and lets the node leave its directory unopened. Handshakes cover a directory whose file has no id. |
| Does a foreign node exit? | Exit; idle | It idles and answers handshakes. After an exit `up` fails, the supervisor loops, and `status` on another host cannot say why. |
| A cold start needs 3 of 3 voters, and one is foreign | Block; count it as an empty disk | An empty disk, while the voters of this world are a majority. It acknowledges nothing until it restarts, and then the restart rule applies to it. |
| An empty manager hears two worlds | Copy the longer log; take the id of the first manager that it meets | The first id. Otherwise it could carry a foreign log to the others. If it meets the foreign one first, it is reported and must be emptied again. |

**Wrong guesses.** Checking only in the handshake is not enough: a tool or a server connects before it has an id, so its links close when
it adopts another. The first log line told the peer to replace its directory, and so the foreign node's log blamed every healthy node.

**Limit.** A format-1 directory has no id, so it adopted that of any world it first started in, until [this fix](../bugs/catalog-reconstruction/format-1-joins-any-world.md).

## The checker's overlapping faults

On the binary of `0d98a56`, with one run each, the new scenarios caught the durable actions that `manager recover` loses, the events that an
undone restore drops, and the foreign directory. They caught the wrong `restored` after a redo only once the check kept a client's results across restores.
They miss the backup that joins two histories: that needs a return to old disks everywhere, which loses durable actions by definition, so the checker's model cannot judge it.
