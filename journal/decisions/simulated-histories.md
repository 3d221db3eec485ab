# Histories in the simulator

## Problem

The code of [histories.md](histories.md) had only directed tests. The simulator's checkers assumed one timeline.

## Options

| Option | Verdict |
|---|---|
| Recoveries as one more random fault | An operator's command has steps that wait for each other, and a disk loss beside it leaves the fault model. Not built. |
| *Disasters*: procedures that start at a random instant of the other faults | Built. For a stale cold start, the checker returns to its own copy of the catalog from the instant of the disk images. |

The new check knows no lineage. It keeps the actions that each player believes to be durable, and compares them with the world at every `sync`.

## What it found

At first, 45 of 150 seeds with a lost quorum failed, and 42 of 150 with a stale cold start. About half of the latter were errors of the simulator.
The first three rows and the last but one were found by reading, and then reproduced by scenarios.

| Fault | Repair |
|---|---|
| Stores acknowledged a new history's writes before they had saved its placement. A recovery then discarded complete snapshots. | A generation runs once two holders of a shard have synced its placement. |
| After a rollback that no store had heard of, a recovery applied actions that had been reported as lost. | The same. |
| A client that missed a stale cold start and a restore was told that lost actions had survived. | `restored` is lowered unless the session row has what the client acknowledges. |
| A recovered epoch may have one copy, and its actions were reported as durable. | Gateways wait for the first snapshot after a recovery. |
| A stale leader that first admitted an empty server saw no cold start, and reused epochs. | Only a survivor with shards counts. |
| A second recovery reused a generation that only a gateway knew. Servers cut toward that gateway's epoch until memory ran out. | A recovery hears gateways. Servers drop requests of an impossible epoch. |
| After a choice between branches, connected clients got `replaced`, and a store blocked the cluster. | Connection ids and epochs are not compared across siblings. |
| Clients reported an applied action as revoked, by an epoch of a sibling. | An expired session forgets its epoch. |
| A backup from just after a restore could make the new cluster's managers panic. | The origin drops histories above its first epoch. |
| A recovery from an old catalog ignored the stores that were added since. | It extends its topology from the stores. |
| A client that missed both branches of a fork was told that lost actions had survived. | Merged lineages keep the later end. |
| An action that was under way on the old disks finished again, and its client, which had its durable result, was told nothing. | The session expires unless every result that the client acknowledges is from its own history. |
| A damaged `pins` file, or two recoveries that adopted different epochs, looked like forks. | Neither is a branch. |

## Wrong guess

With the rule that no generation runs without two synced stores, `missing_shards_block_without_an_older_base` failed: its fake
servers reported durable parts with one live store. An exception for that case let a later recovery apply an action that had been
reported as lost, so it was removed again. Such a world could save nothing anyway. The test now expects the blockage, and starts a
second store.

## Left as it is

- A late store that alone knows of recoveries which saved nothing blocks the cluster until `manager recover` runs again.
- A recovery takes its term from the wall clock. The simulator gives it a correct one, because running nodes ignore a lower term.
- In 1 of 3,000 stale cold starts, the leader found the same fork again right after the choice. That seed, 10731, passes
  at `7e35637`, `71e3a0f` and `0984666`, and over 8,000 further seeds did not repeat it, so the cause is not traced. By reading, it happens
  when the store that proved the fork is down at the instant of the choice, or a repeated old status hides its inventory. The
  choice then does not give up that store's branch, and blocking again loses nothing.
- Two of those further seeds failed a check that was wrong: it allowed for a restore before the fork only if no cold start had followed it.
  The check now allows that, and also requires the fork to continue the chosen history or the restored snapshot.

## The disasters

Each starts at a random instant of the load and faults, while some players are offline.

| Disaster | What happens |
|---|---|
| `lost-quorum` | The managers stop, with current, stale or empty disks. None, some or all other nodes lose power, and one store may stay off. `manager recover` follows, up to three times in a row. From four machines up, the replica groups then move to two stores, without which it must refuse. |
| `stale-cold-start` | All machines start from old disks, without one store. That store returns and proves the fork, and an operator chooses either branch. |
| `restore-tree` | Up to six restores of any retained snapshot undo and redo each other. |
| `lagging-catalog` | A cold start in which each manager's disk is empty or a few snapshots old. Every store is current, or only one. No complete or retained snapshot may be lost. |
| `storage-outage` | Every store has the same transient storage faults for 10 s to 17 minutes. |
| `lost-cluster` | Up to three new clusters start from one backup, with the same clients. |
