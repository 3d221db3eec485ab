# The simulator excused more than it needed to

**Found by** a model's review of the history of the tests.

| Check | Gap | Now |
|---|---|---|
| Blocked managers after a machine loss | Any failure of liveness was excused while a manager waited for a small set of voters. | No manager may lead either. |
| The rest of that run | It ended after `manager recover`. | The remaining losses and the final cold start follow. |
| The timing of its faults | They had moved before the loss, and the schedule that never allowed a block was gone. | Both run: `--faults-after-losses`, and `the_managers_never_block_if_no_fault_precedes_a_machine_loss`. |
| A recovery that no operator requested | The exemption had no negative test. | `an_unrequested_recovery_needs_a_store_that_is_ahead_in_an_unknown_history` |
| A refused choice between forks | The other branch was chosen, whatever the reason. | The reason must be that the late store's branch lacks shards. |
| A refused `manager recover` | It was already repeated only for corruption, without a test. | `only_a_refusal_that_names_the_late_store_and_corrupt_ones_is_repeated` |

Seed 1310 passed without the exemption before these changes.
