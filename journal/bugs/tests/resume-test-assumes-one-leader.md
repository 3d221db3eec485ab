# A test of `backup push` assumed that the leader stays

**Found by** one failure of `a_push_is_incremental_and_resumes_and_damage_is_found` on a busy host. Its message was not saved, but the logs had a transfer of the leadership.

**Cause.** After a change of the leader, a push also copies a later snapshot. The test expected only the bytes of one missing layer.
Its steps with a killed leader gave another byte count in 8 of 12 runs, half of them with the fifth release.

**Fix.** If the leader has changed, the test allows one later copy without a base. It verifies and deletes that, and subtracts its bytes. The rest must still equal the missing layer's size.

**Cost.** None.
