# Several tests had lost strictness in a fix

**Found by** an independent model reviewer, and by a developer who had not written the changes.

| Test | What it had lost | Now |
|---|---|---|
| `test_affinity.py` | A connection without a `hello` did not count, so an ignored hint could open one. | It counts accepted TCP connections. |
| The manager's tests of bans | That a gateway with the current version is sent no list | `only_a_gateway_with_another_version_is_sent_the_list` |
| `two_lost_disks_of_a_group_lose_no_cold_row_after_any_seed` | It repeated a snapshot request after any refusal. | It waits until the world runs, and asks once. |
| The browser tests' `pressElement` | It scrolled to any control, so one outside the window passed. | It scrolls only the rows of offers and bids. |
| The test of a backup's age | It allowed 10 s for clock skew. | The skew is 0, and the tolerance 100 ms. |
| The simulator's hidden file | The fault first repaired an empty marker. | It does not. |
| The test of `up` after a replaced patch | It took a snapshot before the stop. | A second test takes none, and accepts either refusal. |
| The checker's warnings | One corrupted disk excused corrupt blocks on every store. | Only on that store. |
| The checker's tick gaps | A process that had been paused was exempt for life. | A later gap counts if it is longer than the pause's. |

The changes to `slowness.rs` and the store's `transfer_log.rs` only add tests, or expect fewer changes of the leader. Firefox's double click stays synthetic, and Chromium's is real.

**Not narrowed.** The simulator sets no limit on a patch's pause under faults, which lasts for as long as the managers are down. One shard's gap in the transfer log skips the sums of all.
CI's checker has no limit on tick gaps, which would measure the host. The benchmark's rules are unchanged, so that its results stay comparable.

**Cost.** None.
