# Continents

## Problem

The main map is fixed when a world is created, and a [space](spaces.md) lives in one shard, so a studio could add no land that is larger than one server's tick. The rules of
spaces had to hold unchanged: nothing crosses spaces, a member is recorded before it migrates, and closing destroys no assets.

## Cells

| Option | Verdict |
|---|---|
| The leader splits a continent from load reports, as it does a zone | Not built. Its splitter, orders and catalog name zones by shard, and the reports have no time for each space. |
| Every member carries the layout | Not built. It is several hundred bytes for each member at 64 cells, and a split would rewrite them all. |
| A row in each holder's zone object | Not built. Its removal could overtake its creation. |
| **A cell object in each holder** | Chosen. The directory parks messages until it arrives, and it gives the systems something to tick on. |

The geometry is the zones' `Layout`, `Line` and pace of migration. A cell asks for a split when it has more members than the game's `capacity`, and repeats that with its layout's version,
so no request needs an answer. Cells are only divided. A shard with an old layout therefore sends a member to one that knows at least as much about that position, and no member can bounce between two. Merging would end that argument, and is not built.

## Records

A member in a distant cell can create another. If it told the continent, its own release could overtake that message, and the continent could end with a member. So the cell object
records such members, and the continent records each cell as one admission, which ends when the closing cell records nobody. Members roam, so a cell that records nobody may still hold some:
cells are removed only when the continent's own count is zero.

## Mirrors

| Option | Verdict |
|---|---|
| Send each border's full set in every round | Not built. It is simple, but loses what keeps a migrating object in sight exactly once. |
| Tag the main map's mirrors with a space | Not built, for the reason that members have no position column: one missing filter would leak. |
| **Another `Mirrors` for each cell, with the same packets** | Chosen. Only the source of changes differs. |

Writes to members are not logged, which would slow every dungeon. A round compares the members near a border with what it last reported. A shard can have mirrors of one object on two maps for a few ticks,
so the key of a view's record includes the space.

With 40,000 members that all move in each tick, two ticks took 36 to 45 ms in one cell, and 68 to 83 ms summed over 16 cells (`cargo bench -p worldcut-core --bench collections`). The borders thus nearly double
the work of members that do nothing else, and a server has an eighth to a ninth of the single cell's. Nothing was tuned.

## Placement

`spaces.md` chose random shards because servers knew only each other's pressure. Each packet between servers now has one byte with the sender's share of time in handlers. A broadcast by the leader was not built: it would be a list of all servers in each directive.
The best of 8 random shards wins, compared in steps of 20%, since an empty house adds no load and finer steps would put them all on one server.
