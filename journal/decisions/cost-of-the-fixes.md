# What the fixes of the fourth to sixth releases cost together

Each `bug-*.md` names its own cost in availability, formats and protocols. Their cost in speed was measured only together,
on a virtual machine with 32 AMD EPYC cores that ran nothing else, with `--profile quick`. The commits alternated.

## `local-250`

With 600,000 objects, for 30 s after 10 s of warm-up, with its crash at 15 s.

| | `e7b341b` | `d6bd11e` |
|---|---|---|
| Valid | no (one gap) / yes / yes | yes / yes / yes |
| Main number, ms | 160 / 154 / 156 | 157 / 158 / 167 |
| Median to the result, ms | 28.3 / 27.2 / 27.3 | 27.6 / 27.5 / 27.7 |
| Cores | 16.2 / 14.4 / 14.5 | 15.3 / 15.1 / 15.4 |
| Resume, ms | 832 / 619 / 595 | 631 / 625 / 637 |
| Longest tick gap, ms | 114 / 83 / 77 | 77 / 96 / 77 |
| Peak memory, GB | 22.6 / 24.2 / 23.9 | 24.7 / 24.8 / 24.5 |

In the first run the host kept the machine's CPUs waiting for 2.5 s, against under 0.8 s in the others. Without it, the fixes cost
about 5% more CPU time. The likeliest cause, which was not measured alone, is that each value is decoded once more when it is written.

After the later fixes, with the same times and the workload's own number of objects:

| | `e7b341b` | `f2c6140` |
|---|---|---|
| Valid | yes / yes / yes | yes / yes / yes |
| Main number, ms | 156 / 157 / 155 | 167 / 158 / 164 |
| Cores | 15.5 / 14.6 / 14.4 | 15.2 / 15.2 / 16.1 |
| Resume, ms | 672 / 605 / 564 | 731 / 644 / 705 |
| Longest tick gap, ms | 75 / 80 / 89 | 83 / 77 / 94 |
| Time for which the CPUs waited for the host, s | 2.4 / 0.9 / 0.7 | 0.9 / 1.0 / 4.8 |

## `slice`

For 40 s, with its crash at 12 s and its loss of a machine at 28 s. The host was busy during the first runs.

| | `e7b341b` | `4618339` |
|---|---|---|
| Time for which the CPUs waited for the host, s | 372 / 239 / 14 | 849 / 49 / 26 |
| Valid | no report in 160 s / yes / yes | no (70 gaps) / yes / yes |
| Main number, ms | none / 34 / 30 | 225 / 31 / 30 |
| Cores | none / 5.6 / 5.2 | 6.5 / 5.3 / 5.3 |
| Longest tick gap, ms | none / 64 / 52 | 202 / 62 / 55 |

## The fifth release

Each run had `slice` and then `local-250`, with the times above and their own numbers of objects.

| | `e7b341b` | `e3a877c` |
|---|---|---|
| Time for which the CPUs waited for the host, s | 5.0 / 4.2 / 3.7 | 18.4 / 6.5 / 9.2 |
| `slice`: valid | yes / yes / yes | yes / yes / yes |
| Main number, ms | 30.6 / 30.2 / 29.8 | 30.9 / 30.5 / 31.1 |
| Cores | 6.0 / 5.4 / 5.4 | 5.6 / 5.4 / 5.6 |
| Longest tick gap, ms | 60 / 53 / 58 | 59 / 59 / 53 |
| `local-250`: valid | yes / yes / yes | **no** (one gap) / **no** (two) / yes |
| Main number, ms | 158 / 170 / 165 | 178 / 183 / 164 |
| Cores | 15.2 / 15.9 / 15.1 | 17.2 / 16.8 / 16.6 |
| Resume, ms | 688 / 683 / 635 | 932 / 831 / 972 |
| Longest tick gap, ms | 69 / 86 / 88 | 102 / 112 / 89 |

[Those gaps](../bugs/servers-and-transport/gaps-at-a-crash-of-250-servers.md) were fixed afterwards.

## The sixth release

As for the fifth, with 8 s of warm-up for `slice`.

| | `e7b341b` | `a0019d1` |
|---|---|---|
| Time for which the CPUs waited for the host, s | 55 / 4.9 / 7.7 | 2.4 / 23 / 2.2 |
| `slice`: valid | yes / yes / yes | yes / yes / yes |
| Main number, ms | 30.5 / 31.8 / 30.4 | 30.7 / 30.7 / 31.8 |
| Cores | 6.0 / 5.4 / 5.4 | 5.4 / 5.4 / 5.6 |
| Longest tick gap, ms | 56 / 54 / 52 | 58 / 56 / 54 |
| `local-250`: valid | yes / yes / yes | yes / yes / yes |
| Main number, ms | 161 / 166 / 163 | 165 / 164 / 164 |
| Cores | 15.8 / 15.1 / 16.7 | 16.1 / 16.8 / 16.3 |
| Resume, ms | 735 / 836 / 766 | 800 / 767 / 824 |
| Longest tick gap, ms | 89 / 92 / 90 | 70 / 71 / 70 |
