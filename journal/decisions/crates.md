# The core is four crates

**Problem.** `worldcut-core` had 67,821 lines. The store, the manager and the world never called each other, but nothing enforced that, and a change to any of them rebuilt all three and their tests.

**Obstacles.** An import count by module found few upward edges, and each was a stored format in the wrong module: the envelope helpers, the `Location` row, `BORDER_HYSTERESIS`, and methods of `IdCounters` and `StoreStatus`.
They moved to `worldcut-protocol`. The count missed inherent `impl` blocks, which only the compiler found. `Typed` needs the game's traits, so it got an extension trait.
The router's tests had borrowed the manager's initial placement, and now build their own.

| Option | Verdict |
|---|---|
| Re-export the moved modules from `worldcut-core` | Rejected: a smaller diff, but imports would not show the layers. |
| Separate crates for the API, the world and the server | Rejected: `api`, `world` and `compatibility` form a cycle, and the server uses the world's internals. |
| Protocol, store, manager, and the rest | Built. Games import only `worldcut`, so no documented path changed. Log targets did. |

**Not measured.** The build time after a one-line change, before and after.
