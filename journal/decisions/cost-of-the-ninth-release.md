# What the ninth release's first fixes cost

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
