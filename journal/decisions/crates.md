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

**Build time.** CPU seconds of an incremental build after a one-line change to the store's `compaction.rs`, in the dev profile. The two commits alternated three times on a busy 32-core machine.
The later one also has two releases' more code.

| Command | One crate (7758c1f5) | Four crates (8ed5d203) |
|---|---|---|
| `cargo check`, up to the `worldcut` binary | 12.7 / 14.6 / 13.5 | 8.8 / 9.6 / 7.9 |
| `cargo check -p` of the store's crate | 6.0 / 7.7 / 6.1 | 1.0 / 1.2 / 1.1 |
| `cargo test -p … --lib --no-run` of that crate | 54.3 / 61.8 / 47.6 | 4.5 / 5.5 / 4.8 |
