# One retained snapshot without a quorum kept every damaged file (partly open)

**Found by** a model developer, as a cost of the [deletion proofs](../../decisions/store-damage.md).

**How it showed.** With one old snapshot corrupt on all three stores, no store ever deleted a file that it had repaired, so disks could fill.

**Cause.** Both the leader's proof and the store's own check required every pin of every group.

**Fix.** For a group whose quorum lacks only pins, the proof names the last of them. A layer is part of no snapshot before its end. So the store deletes a damaged file, and the rest of its
partial layers, if each bad block ends after that pin and after the last pin that the store itself lacks.

**Open.** A frame that the startup scan could not read, torn or damaged, can have any layer of any shard. Its file stays while any pin lacks a quorum. Its kind bounds nothing: a log takes
unconfirmed blocks of every age after a restart, and a repair writes old layers to a new file.

**Tests.** `a_repaired_file_is_deleted_although_no_store_can_repair_an_older_pin`, `a_proof_names_the_last_pin_of_a_group_that_no_quorum_has`, and
`known_issue_a_file_with_an_unreadable_frame_is_deleted_although_an_older_pin_is_lost`.

**Cost.** One more field in the proof.
