# Injected faults had no proof of their effect, and four had little or none

**Found by** a developer's audit, after several testers' preloaded libraries had silently stopped working.

**How it showed.** Most tests of a fault hook require only that the world continues, which it also does without the fault. In the benchmark, `stale_disk` preserved each file by a hard link and
a length, but stores now overwrite prewritten logs, so the "old" disk could have the newest frames. `corrupt_disk` could spend its bytes on spare logs, which hold no data.
`clock_step` never reached a server, so it moved no wall-clock timer and no time of a transfer record.
The checker's `cut_gateway_gateway` dropped no message, because one host has one router. The new assertions found those two.

**Fix.**

- A node logs the first effect of each hook after it was set. A fault of the checker does not end until some node has logged that for each of its hooks. The random disruptions and
  the partition during a patch are exempt, since they can be too short. The command-line tests and the benchmark's tests require the line too.
- The checker repeats a power loss that finds every write synced, and fails after eight.
- Servers read their wall clock through the hook. `cut_gateway_gateway` has its own run, with four routers.
- `stale_disk` copies logs, and `corrupt_disk` skips spares. A hole that a store punches into another file still shows in the old disk.

`pause_before_kill.c` needed no change, since its test waits for the pause.

**Test.** `a_copy_undoes_the_overwrites_of_a_prewritten_log`, `corruption_inverts_bytes_and_keeps_lengths` and `test_hook_effects.py`.

**Cost.** A store stays suspended while `stale_disk` copies its logs.
