# Views and replicas across borders

## The problem

A player near a border must see objects of the next zone, which may be on another server, without a gap
or a duplicate when one crosses, and must not keep seeing what a rollback undid. Handlers need the same
for `find_nearby`. The transport between servers, and from a server to a gateway, may lose any packet.

## Whole states, not changes

This was the first design, which `0d98a56` has. [Differences](#differences) replaced its frames in `b82e7b0`, and its sets in `f66ef6e`.
The code now calls these replicas mirrors.

| Option | Why not, or why |
|---|---|
| Enter, change and leave events | Not built. Each lost packet, migration of the observer, shard move and rollback needs a resynchronization protocol, and the per-player "already sent" set has to migrate. |
| Counted messages | Not built. They would be logged as in flight and replayed after a rollback, for data that is stale by then. |
| **Whole sets and whole frames** | Each replaces the one before, so all four cases need no code. |

The price is bandwidth: a frame has 242 bytes at 10 players in a zone, 391 at 20, and 940 at the reference
game's cap of 16 objects, although few objects move between two frames. If gateways become the limit, the
gateway is the place to send differences, because its connection to the client is reliable.

## The gap

An emigrant is in neither zone while its message is in flight, and the new zone reports it only in its next
round. So the old zone keeps a copy, at the new position and with the old migration count, until a copy
with a higher count arrives or a second has passed. The highest count also settles duplicates. A zone sends
no frames in its first round after a rollback or a shard move, because it may have no neighbor's set yet.

On 9 server processes, a monster followed a player over four borders while another server was killed:
445 frames, in two generations, each with exactly the two objects.

## Replicas are a causal channel

A handler that reads a replica from after a cut must not be in that snapshot, so sets carry a color. The
simulator's game now records which steps each handler saw in replicas, and the recount demands that the
snapshot holds them. I expected random seeds to catch the removal of the color. 1,000 seeds did not: the
cut's announcement or some counted message nearly always arrives first. It took a scenario that withholds
the announcement. Keeping replicas through a rollback is caught by random seeds.

## Finding the nearest

The first version sorted replicas into cells of 25 units and searched the full radius. In a crowd that is
quadratic. The second sorts them into strips of 10 units by `x`, and first tries a radius that should hold
three times the frame's objects; the two changes were measured only together. Thread CPU time of one
refresh of one zone, radius 30, 16 objects a frame; three alternating runs on an AMD EPYC machine with a
load average above 200:

| Players in the zone | Cells (ms) | Strips and a small first radius (ms) |
|---|---|---|
| 20 | 0.121, 0.062, 0.095 | 0.067, 0.080, 0.084 |
| 300 | 2.3, 1.7, 2.5 | 1.3, 2.1, 1.8 |
| 2,000 | 42, 47, 58 | 8.8, 14.2, 9.3 |

Below 300 the difference is within the noise.

A crowd of 3,000 on one server then showed tick gaps of 100 ms, because a refresh is one step of the tick. The third
version searches a packed array of positions, ranks by one 64-bit key, and copies each object's JSON from one buffer
by index, where the second hashed its id twice and ran the frame through serde. Its first radius comes from the
previous player's frame. The second version's came from the number of objects over the zone's area, which is wrong
for a cell of a [split zone](zone-splitting.md). These were measured only together. Median wall time of 15 refreshes in
the test world, three alternating runs, load average near 280:

| Players | Radius | Objects in a frame | Second (ms) | Third (ms) |
|---|---|---|---|---|
| 20 | 30 | 16 | 0.037, 0.023, 0.039 | 0.014, 0.021, 0.019 |
| 300 | 30 | 16 | 1.4, 0.9, 1.1 | 0.55, 0.74, 0.53 |
| 2,000 | 30 | 16 | 10.8, 7.1, 8.9 | 4.7, 5.1, 5.2 |
| 3,000 | 12 | 64 | 25, 35, 27 | 15, 15, 19 |

My first measurement of the last row gave 72 to 152 ms for both. That program used the system's allocator, whose
cleanup after the test client's parsed frames fell into the timed step. A refresh still copies every positioned object,
even if none moved.

## Differences

Whole JSON frames cost a player in a crowd of 64 from 74 to 97 KB/s, whether or not anything moved.

| Option | Why not, or why |
|---|---|
| The gateway computes differences from whole frames | Not built. The server's work, and its traffic to the gateway, would still follow the size of the view. |
| The server encodes JSON or binary, as each connection asks | Not built. The connection row is stored, so it cannot gain a field, and there would be two encoders. |
| Quantized positions | Not built. Exact ones fit the budget of 9 bytes an object, and SDK users see the same numbers as JSON clients. |
| **The server encodes only binary differences** | The gateway forwards them unparsed, or applies them for a JSON client with the SDK's decoder. |

The resynchronization that the first design avoided is one rule: a zone without a stream for a player sends a keyframe.
A gateway that sees a gap in the sequence numbers, or drops a frame for a slow client, asks the zone to forget the stream.
A lost frame therefore costs at least two refreshes instead of one.

In the unit test's crowd of 64, without components, a frame has 2 bytes when all stand still (4 once the tick has three
bytes), and from 448 to 511 when all walk. An empty frame is still sent, because its tick is the client's clock and the
workload counts frames.

The grids mark the buckets that change, and a zone searches again only for observers whose area overlaps one. My first
plan also skipped the encoding for the others. That is wrong when an immigrant hides its own replica in an unmarked
bucket: another observer refreshes the shared record, and the skipped one misses that difference for good. So all
searches precede all encoding, and every frame looks at each of its handles. These changes were not timed one by one.

### The gateway's profile

The roofline is one `send` for each view, and one `recv` and at most two `send` for each action. `perf record` for 8 s on
the 3 gateways of `local-250` cut to 24 servers and 3,750 players, with 37,500 views and 7,500 actions a second and no
simulation; `quick` profile, one run, load average near 70. They used 1.25 cores:

| Part | Share |
|---|---|
| `sendto` | 56%; loopback's receive path, mostly inside it, is 36% |
| `recvfrom`, `epoll_wait` | 2.7%, 0.9% |
| All user space | 31%, with no function above 2% |
| serde's and the frames' encoding functions, without their allocations | 1.9% |

Binary actions, results and `durable` notices could save about that 1.9%, so they were not built. Frames that are
queued for a socket together already share one write. Batched submission would save the entry into the kernel, but not
the TCP processing, which is nearly all of `sendto`. What remains is to send fewer packets, by omitting empty frames.
