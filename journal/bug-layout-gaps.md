# The check of a patch missed keys, and values after a validated one (partly open)

**Found by.** The model that wrote [the layouts](type-layouts.md), as a documented limit.

**How it showed.** A component's key could change from `u64` to `u32`, which hides or merges rows. A change from `u32` to `i32`
passed in a map whose key validates itself, and in a tuple after such an element.

**Cause.** Keys were not recorded. The tracer reached a map's value or a later element only through a valid sample of what
precedes it.

**Fix.** A shard records the engine's key types, and each stored key must survive a round trip through its type, which also covers
a game's own. The tracer offers a map its value first. For tuples it gained samples of common strings. A tuple after an element
that rejects every sample stays open: serde's visitor for a tuple asks for an element only once it holds the one before, and the
tracer cannot construct that. Refusing such types would stop games that run today. The remaining idea is to take samples from
stored values.

**Test.** `a_key_type_cannot_change_without_a_version_and_must_hold_every_stored_key` and
`a_change_is_found_in_the_values_of_a_map_whose_keys_reject_every_sample`.
`known_issue_a_change_is_found_after_a_tuple_element_that_rejects_every_sample` is expected to fail.

**Cost.** A change of a key's type needs a new version.
