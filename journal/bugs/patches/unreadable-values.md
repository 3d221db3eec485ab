# Values committed that could not be read back, or read back as others

**Found by.** Independent model testers of the life cycle, of public bug reports and of the customer's setting.

**How it showed.** With `skip_serializing_if` a timer was dropped, and its gold stayed in escrow. With `#[serde(skip)]` on a
variant, a stored `Member` read as `Officer`. A blob of an unregistered type committed, and the next build refused the world.

**Cause.** Serde's two directions can disagree, which a positional encoding cannot survive. The derive checked one attribute, on a
component's own fields. Only `set` required a registered type.

**Fix.** Every write of a game's value decodes it again, and compares the counts of fields and the variants' indices; a difference
panics, which fails the handler without effect. Blobs, items' data and timers must be registered. Three options were rejected by
reasoning. The derive cannot see nested types, and actions may use these attributes. Samples at the start miss a predicate such as
`is_100`. Comparing a second encoding with the first fails on a `HashMap`'s order, and passes some values whose fields have
shifted. A difference that the game's own deserializer causes [is accepted](write-check-refuses-working-games.md).

**Test.** `compatibility::write_tests`.

**Cost.** One more decode, with its allocations, for each component, message, reply, timer and item that a game writes. Blobs are
exempt. Its effect on throughput was not measured by itself.
