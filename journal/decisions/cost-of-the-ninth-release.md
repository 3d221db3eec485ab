# What the ninth release's fixes cost

`07010da1` against `051e3d73`, alternated three times on 32 cores, with the profile `quick`. The later fixes of the quarantine, and those of the testers' finds, are not included.

| | `051e3d73` | `07010da1` |
|---|---|---|
| `customer-slice`: valid | 3 of 3 | 2 of 3 |
| Main number, ms | 32 / 33 / 32 | 40 / 33 / 398* |
| Longest tick gap, ms | 57 / 61 / 59 | 92 / 80 / 615* |
| Resume after a crash, ms | 187 / 182 / 110 | 230 / 213 / 1,509* |
| Cores | 7.4 / 7.6 / 6.8 | 8.2 / 7.7 / 9.0* |
| `lazy-slice`: valid | 2 of 3 | 3 of 3 |
| Main number, ms | 436* / 34 / 33 | 34 / 33 / 34 |
| Resume after a crash, ms | 463* / 165 / 110 | 174 / 180 / 161 |
| Cores | 10.2* / 8.3 / 7.7 | 8.6 / 7.8 / 8.1 |

\* The machine's processors waited over 1,000 s in all for their host during that pair of workloads. They waited 141 s during the first pair of `07010da1`, and at most 65 s during the others.

The quietest pair has the same main number, and 1.5% more CPU time. A resume takes about 30 ms longer, probably because a loaded shard now waits for its mirrors.
The longest gap of `customer-slice` grew in both valid runs, which [quieter runs](server-cost.md#the-ninth-release) did not repeat. The lower priority of misses shows neither a gain nor a cost here.

## After the later fixes

`customer-slice` with its crash, in three alternations on a quiet machine of 32 cores, with the profile `quick`. All six runs were valid.

| | `db51e6be` | `051e3d73` |
|---|---|---|
| Main number, ms | 31 / 162 / 31 | 31 / 32 / 30 |
| Longest tick gap, ms | 73 / 72 / 56 | 63 / 67 / 62 |
| Resume after the crash, ms | 174 / 223 / 174 | 173 / 147 / 172 |
| Cores | 7.0 / 7.2 / 7.0 | 7.0 / 6.9 / 6.9 |

The run with 162 ms is not traced. Its host was as quiet as the others', and its results were on time, so only snapshots were late.

## At 72812393

One further pair of `customer-slice` came first, and both runs were valid.

| | `500a49f8` | `051e3d73` |
|---|---|---|
| Main number, ms | 33.6 | 33.0 |
| Longest tick gap, ms | 59 | 52 |
| Resume after the crash, ms | 164 | 121 |
| Cores | 6.59 | 6.54 |

Then `72812393` and `051e3d73` alternated three times on 32 cores, with the profile `quick`. All twelve runs were valid, with one rollback each.
[The manual](../../docs/performance.md#ten-of-the-customers-servers) has the commands and each run. These are the medians and ranges.

| | `72812393` | `051e3d73` |
|---|---|---|
| `customer-slice`: main number, ms | 33.5 (33.4–74.2) | 35.0 (32.8–36.4) |
| Longest tick gap, ms | 59 (56–62) | 54 (52–66) |
| Resume after the crash, ms | 160 (149–190) | 154 (144–170) |
| Cores | 6.51 (6.45–6.60) | 6.54 (6.49–6.56) |
| `local-250`: main number, ms | 157 (157–159) | 154 (153–190) |
| Longest tick gap, ms | 71 (70–71) | 70 (70–71) |
| Resume after the crash, ms | 778 (771–838) | 702 (702–838) |
| Cores | 16.7 (16.5–16.9) | 16.5 (16.1–16.9) |
| Peak memory, GB | 23.8 (23.8–24.0) | 23.4 (23.4–23.4) |

- The fixes cost `local-250` 2% more memory. That is the only row whose ranges do not overlap.
- No pair resumed sooner with the fixes: `customer-slice` took 5, 20 and 6 ms longer, and `local-250` 69, 77 and 1 ms.
- The second run of `customer-slice` had a p99 of 74 ms in its first window, and 33 ms in the two others without a rollback. Like the 162 ms above, that is not traced. No run of `customer-slice` at `051e3d73` on this page exceeded 37 ms.
- The processors waited 8, 13 and 31 s for their host during the pairs of workloads of `72812393`, and 2, 12 and 47 s during those of `051e3d73`, whose last `local-250` had the 190 ms.

The fixes after `72812393` were not timed, and `peer-slice` was not repeated.
