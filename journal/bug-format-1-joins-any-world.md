# A data directory of format 1 joined any world (partly open)

**Found by.** The model that designed [the world's identity](world-identity.md), as a documented limit.

**How it showed.** We put the format-1 fixture's directories into a new world. Its store blocked the cold start, with advice to
run `manager recover`, and took the new world's id. Its managers' directories joined the new world and took its id too.

**Cause.** A directory without an id adopted any.

**Fix.** When a cluster directory first records the world's id, it gives that id to the format-1 directories that it holds,
stopped nodes' included. One that appears later is excluded like any foreign one, and is not opened. Before that moment format 1
has nothing to compare. A second case: if `world-created` has no id either, an empty manager adopted the id of the first
manager that it met, which may be a foreign one. Its handshakes now wait up to 1 s for two managers to name one world. Waiting without a limit would keep an
empty manager out when only one peer runs. What stays open is a foreign manager that comes first and is not outnumbered within that second. `status` then names
the empty one, and it must be emptied again.

**Test.** `data_of_format_1_takes_no_part_in_another_world_and_is_not_changed`.
`an_empty_manager_joins_the_world_of_most_managers`.
`known_issue_an_empty_manager_tells_one_foreign_manager_from_one_of_its_world` is expected to fail.

**Cost.** A world's own format-1 volume that is attached only after its machine's upgrade needs one manual copy of the id. A manager without an id that
has only one peer connects 1 s later.
