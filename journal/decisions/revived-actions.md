# A client carries the record of its lost actions

## Problem

A rollback abandons epoch `e`, although the stores have all of its layers, and tells a client that its payment is lost. If every disk then
goes back to just before that rollback, the [cold start](cold-start.md) completes `e`. The client kept `lost`, and its resubmission was
reported as revoked, so a player would pay a second time. A simulator test showed it.

The same holds wherever the world continues a branch that the client's own had left. A cold start from old disks reports as lost an action that
was saved, but whose `durable` had not arrived. An operator then chooses the original branch of the fork, or restores its backup.

## The cold start cannot avoid it

Take two runs that are equal up to the moment at which the stores have synced `e`, and copy every disk then.

| Run | What follows | What a cold start from the copies must do |
|---|---|---|
| A | The managers commit `e`, and clients get `durable`. Only the managers' disks go back. No store has written since. | Keep `e`, by P6 |
| B | A rollback abandons `e`, and clients get `lost`. Every disk goes back. | Drop `e`, to keep `lost` true |

The cluster starts from the same bytes in both, so it does the same. A is within the promises, and B is not. Only the clients differ, and the
first of them may return after any amount of play. So the world keeps `e`, and each client is corrected when it resumes. One that never resumes cannot be.

## Options

| Option | Verdict |
|---|---|
| Sync a record of each completion on the stores before `durable` | Tells A from B, but adds a round trip and a sync to every snapshot, and helps neither forks nor backups. |
| SDKs make `lost` unknown at every `restored` | Ordinary restores become inexact, and other clients stay wrong. |
| `history_lost` for each client that has seen a generation which the lineage lacks, and after each fork | Every durable outcome becomes unknown, for all clients, where `restored` is exact. |
| A new flag beside `restored` | Existing clients ignore it, and still report the resubmission as revoked. |
| `resume` records each `sync` in a new generation, and the gateway compares that with the session's row | Built. It needs no new frame, row or message. |

A record has the first lost `seq`, and the epochs between which those actions can have started. The client gets `history_lost` if the world descends
from one of these epochs and its session has reached that `seq`. The SDKs then make lost actions unknown, and cancel waiting resubmissions.

`resume` holds eight records, of which a `sync` with `restored` [takes one too](../bugs/gateway-and-sessions/history-lost-after-forks-choice.md). If none decides, the answer is `history_lost`, but only where the lineage lacks the client's generation or has a
fork. An ordinary restore or cold start therefore stays exact after any number of rollbacks.

The simulator used to forget every `lost` at a fork. It now compares each with the world at the client's next `sync`.
