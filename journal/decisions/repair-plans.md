# Repair plans

## The problem

Compensating an incident took one `repair` command for each player. A script that stopped halfway could not be run
again, since each run minted again, and nothing recorded who had made a repair, or why. No repair returned a destroyed item.

## Where "already applied" is kept

The options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A progress file beside the plan | It is not atomic with the effect, and is wrong after `snapshot restore` |
| The catalog | The same: it survives a restore that undoes the repair |
| The result row of the operator's command | A zone keeps 256 of them |
| A table in one zone object | The effect is in another handler, and one object would grow with every repair in the world |
| **A row in the repaired object** | It commits, migrates and rolls back with the effect. It costs a hot row for each repair, until the object is destroyed. |

The row's key hashes the ticket, the repair and the number of equal repairs before it. An index in the plan would change
when an operator deletes a line, and a hash of the whole plan with any edit.

A move spans two objects, so its row is pending until the target replies. The first design only removed the row after a
failure. A concurrent run would then have reported "already applied" for a move that went on to fail. It now retries.

## Recreating an item

The audit cannot stop a duplicate, because a second mint balances the second copy. No index of items by id exists, and
one would cost every transfer a write. `repair apply` therefore scans the hot rows and the messages of a new snapshot.
An item that is absent there can return in only two ways, and the zone object of shard 0 checks both before it mints:

- A rollback or a restore: the generation differs from that of the scanned snapshot.
- Another recreation: it keeps the epoch of each item's last one, which must not be after the scanned snapshot. An earlier
  one is visible to the scan, because the item travels attached to the request.

Either refusal makes the command scan again.

A plan names the snapshot that has an item or a component, and does not contain its bytes. That keeps it readable, lets
the layouts be checked against the build that runs when it is applied, and prevents an edited plan from minting an id that the
world has yet to generate. The cost is that the snapshot must still be retained.

## Batches

An operator's command asks for the status and for a snapshot, so a command carries up to 64 repairs, which its zone object
runs one after another. Repairs that are connected by shared objects go to one of 32 lanes, which keeps their order.
A failure does not stop its lane: one deleted character would otherwise block a refund to all the others.

One run each of 10,000 repairs on 10,000 objects, in the dev profile on a busy 32-core machine: the dry run took 4.4 s, mints
3.0 s, their repeat 3.0 s, and moves to one target, which share a lane, 10.0 s.
