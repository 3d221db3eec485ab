# Resources

## Problem

Changing a drop table needed a restart. A replacement should apply to the whole world at one cut, so that no snapshot has a handler with the old value after one with the new.

## Options

| Option | Verdict |
|---|---|
| Send the value to every zone | Not built. Each would switch at its own moment. |
| Put it in the placement, with a first epoch, like a handoff | Not built. Snapshots, restores and backups would need the managers' state to be read. |
| Block reads between prepare and commit | Not built. Every replacement would fail handlers for a round trip. |
| Choose an epoch beyond the open snapshots, and trust that all have heard by then | Not built. A sealed message has arrived, but may not be applied, and a rollback skips epochs. |
| **Two phases for an epoch 16 cuts ahead** | Chosen. Reads fail only in a zone that reaches that epoch before the decision. A late zone refuses, and the distance doubles. |

A test with arbitrarily slow messages and rollbacks fails if an undecided zone serves either value. The coordinator asks for cuts while it waits, since periodic ones can be minutes apart.

Each zone stores a copy, which is why replaced values are limited to 2 MiB in total.
