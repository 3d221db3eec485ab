# The cut protocol

## Problem

A snapshot must be a consistent cut of 250 to 1,000 servers, about ten times a second, while
forwarding reorders messages. Its duration is most of the main number, and its packets are paid for
at every server on every round.

## Options

| Option | Per snapshot | Verdict |
|---|---|---|
| Chandy-Lamport markers | 62,250 markers at 250 servers; needs FIFO | Not built. Ten rounds a second would add 0.6 M frames/s, and forwarding breaks FIFO. |
| Colors and counting; write the part at the cut, and each late message after it | Two or more writes and `fsync`s for each server, since some message is nearly always late | Not built. The head of a chain becomes (epoch, number of late records) for each shard, which the Raft entry and every quorum check must carry. |
| Colors and counting; **seal first, then write once** | One write for each server, one more control round trip | Chosen. |
| Sender-side log with acknowledgements | No drain, but every unacknowledged message is saved, applied or not | Not built, so its cost is an estimate: acknowledgements here are lazy (200 ms), so each snapshot would save about 400,000 messages at the customer's rate. Prompt ones would double the frames. |

The comparison of the last two is by reasoning only. That is a gap: it was meant to be measured.

## What sealing first bought

- A shard has exactly one layer for each epoch, with the in-flight log inside it. A chain's head is
  the epoch, and "the last late record is durable too" holds by construction.
- The next cut needs only the seal, not completion, so rounds overlap, and a later complete snapshot
  supersedes an earlier open one. No abort path exists.
- A seal proves that every batch of that color has arrived. Senders use it as the acknowledgement,
  so with snapshots on almost no explicit ones are sent.

## Counting without counters for each epoch

The first sketch had sent and received counts for each epoch, reset with each generation and kept
for departed servers. All three rules went away when the count moved into the shard: each shard
saves "ever sent minus ever applied", as a count and a multiset digest. The sum over all shards is
the set of messages in flight. It rolls back with the shard, moves with it, and `snapshot verify`
can recheck it from stored bytes. An injected message is simply still outstanding.

## Wrong guesses

- **Back-pressure by refusing batches.** A full inbox first refused batches, on the idea that the
  sender's unacknowledged bytes would then throttle it. The simulator found that this deadlocked a
  handoff, so late batches were exempted. That made it useless: every refused batch turned late at
  the next cut, was accepted, and was released at the sender by the seal. At 4 M transfers/s on 8
  servers the inboxes held millions of messages, each snapshot logged all of them again, tick gaps
  reached 565 ms, and the missing acknowledgements looked like a partition and caused a rollback.
  Now every packet carries its sender's inbox pressure, and handlers get `overloaded` for that
  destination. At 8 M/s, twice the load, there was no rollback and memory was 3.5 GB, against 5.6.
- **A limit in bytes.** 32 MiB is 2 M small messages, or seconds of work. Each message now also
  counts 512 bytes, which keeps the backlog near one tick.
