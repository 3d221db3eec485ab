# Three checks had become weaker than their claims

**Found by** a model's review of the history of the tests.

| Check | Gap | Now |
|---|---|---|
| The shape of an earlier release's directory | The unit test recorded it by itself, so nothing showed that `up` does. | `up_records_the_shape_in_a_directory_of_an_earlier_release` |
| Tags of routed messages | The test that no privileged message is routed had gone with the function that it called. | `a_privileged_message_without_a_valid_tag_is_dropped_in_every_kind_of_frame` |
| The simulator's limit on tick gaps | Each placement with a handoff excused one gap of every server. | It excuses only a server that the handoff leaves without a shard, from its last epoch on. |

The product passed all three without a change.
