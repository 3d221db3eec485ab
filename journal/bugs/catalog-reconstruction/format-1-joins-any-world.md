# A data directory of format 1 joined any world (partly open)

**Found by.** The model that designed [the world's identity](../../decisions/world-identity.md), as a documented limit.

**How it showed.** We put the format-1 fixture's directories into a new world. Its store blocked the cold start, with advice to
run `manager recover`, and took the new world's id. Its managers' directories joined the new world and took its id too.

**Cause.** A directory without an id adopted any.

**Fix.** When a cluster directory first records the world's id, it gives that id to the format-1 directories that it holds,
stopped nodes' included. One that appears later is excluded like any foreign one, and is not opened. Before that moment format 1
has nothing to compare. A second case: if `world-created` has no id either, an empty manager adopted the id of the first
manager that it met, which may be a foreign one. Its handshakes now wait up to 1 s for two managers to name one world. Waiting without a limit would keep an
empty manager out when only one peer runs. After that second it adopts a world only if more managers and stores have named it than any other, and otherwise
refuses the handshake. The first attempt only counted the hellos that arrived, and failed on real processes: a store connects only to a leader. So the empty manager now connects to 16 stores itself.

What stays open is a foreign manager that is the only node to answer, or that the answering foreign stores support. The empty manager cannot tell that from its own world's only survivor. `status` then names
the empty one, and it must be emptied again.

**Test.** `data_of_format_1_takes_no_part_in_another_world_and_is_not_changed`.
`an_empty_manager_joins_the_world_of_most_managers`.
`an_empty_manager_joins_the_world_of_the_stores_although_a_foreign_manager_starts_first`.
`known_issue_an_empty_manager_does_not_join_a_foreign_one_that_is_its_only_peer` is expected to fail.

**Cost.** A world's own format-1 volume that is attached only after its machine's upgrade needs one manual copy of the id. A manager without an id that
has only one peer connects 1 s later.
