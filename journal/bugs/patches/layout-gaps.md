# The check of a patch missed keys, and values after a validated one

**Found by.** The model that wrote [the layouts](../../decisions/type-layouts.md), as a documented limit.

**How it showed.** A component's key could change from `u64` to `u32`, which hides or merges rows. A change from `u32` to `i32`
passed in a map whose key validates itself, and in a tuple after such an element.

**Cause.** Keys were not recorded. The tracer reached a map's value or a later element only through a valid sample of what
precedes it.

**Fix.** A shard records the engine's key types, and each stored key must survive a round trip through its type, which also covers
a game's own. The tracer offers a map its value first. For tuples it gained samples of common strings. No fixed sample passes a code
with a checksum, and serde's visitor for a tuple asks for an element only once it holds the one before. Refusing such types would
stop games that run today. So a type with an incomplete layout takes samples from its own values, as they are written or checked. The
shard records them in the same epoch, and the next build traces with them. If it rejects one, the check fails. A server that joins a
running world checks only its own shards, which may lack the samples, so such a game's executables never share a world.

**Test.** `a_key_type_cannot_change_without_a_version_and_must_hold_every_stored_key` and
`a_change_is_found_in_the_values_of_a_map_whose_keys_reject_every_sample`.
`compatibility::sampling_tests` has the tuples.

**Cost.** A change of a key's type needs a new version. Each write of a type with an incomplete layout takes a lock, and decodes the value once
more until the layout is complete. The samples are a new row of the zone object. Such a game has no rolling patch. Nothing was measured.
