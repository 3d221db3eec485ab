# The baseline: v0.1.0

Tag `v0.1.0` is commit `6ec1ebd`, the first at which the main job ran end to end. All speed work is
measured against it. Each row is one run on an otherwise idle virtual machine with 32 AMD EPYC
cores, 128 GiB and one virtio disk. Rows marked † ran `addfaf8`, a few commits earlier, with the
same engine on the paths that they exercise.

| Workload | Valid | Main number | Longest tick gap | Cores | Resume |
|---|---|---|---|---|---|
| `small` | yes | 106 ms | 53 ms | 0.45 | 33 ms |
| `slice` † | yes | 121 ms | 58 ms | 5.9 | 552 ms after a crash; 3,743 ms after a silent machine loss |
| `slice-full-save`, `snapshot.interval_ms=300000` | yes | 57.9 s, set by the interval | 71 ms | 6.1 | 3,287 ms |
| `peer-slice`, `snapshot.interval_ms=10`, `failure.timeout_ms=1000` | yes | 21.4 ms | 54 ms | 2.7 | 166 ms |
| `local-250` †, shortened to 40 s | **no** | 10.8 s | over 1 s | 27.1 | 25.3 s |

`slice` held 16.7 GB of live bytes in 22.7 GB of memory, and 23.1 GB of archive for three replicas.

`local-250` saturated the machine: servers 17.2 cores, gateways and relays 5.5, stores 4.0. Snapshots
still completed; the latency was queueing in front of the results.

One check was wrong at first. The benchmark called `slice-full-save` invalid because the machine loss
abandoned the second full snapshot, which is what that workload is meant to cause.
