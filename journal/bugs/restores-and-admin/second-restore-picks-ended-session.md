# A second restore told a client that revoked actions had survived

**Found by** a reading of `find_resumed`, and then shown on real processes.

**How it showed.** A client stayed connected through two restores of one snapshot, which had three of its actions, and paid between them. The second `sync` had
`revoked_seq` 4, although that payment had `seq` 1 and was undone.

**Cause.** A connection that stays open through a restore creates a second session with the same `created`. The second restore removed that session, and the lookup
took the first one for it.

**Fix.** A `resume` also names the generation in which its session was created, and the lookup matches both. The lineage could not decide it, because that of a
backup may lack the first restore.

**Test.** `a_second_restore_does_not_take_the_session_before_the_first_for_its_successor`.

**Cost.** A `resume` has one more number. One from an earlier release keeps the old rule until its client's next `sync`.
