# A revoked action took effect

**Found by** an independent model tester of clients' records under faults.

**How it showed.** A payment was in flight in a snapshot, so its result had the next epoch. Restoring that snapshot told
the client that the payment was revoked, and then delivered it.

**Cause.** A result named only the epoch in which its action finished. A snapshot holds an action from the epoch in
which it starts. The simulator and the checker both excused the difference.

**Fix.** The action's row keeps its start epoch, and `result` has it as `start_epoch`. An action is revoked only if it
started after the restored snapshot, and unknown if it was under way there. For actions without a durable result, `sync`
has `revoked_seq`, the void session's `next_seq`.

`revoked_seq` alone was the first design, and needs no new row. But `seq` starts again after each restore, so a second
restore to an earlier snapshot would have left the first session's actions without an exact answer, and games would have
had to keep a session number with each result.

**Test.** `a_result_names_the_epoch_in_which_its_action_started`,
`a_restore_names_the_first_action_that_had_not_started`, and `sdk/conformance/test_revocations.py`. The simulator's
`LostAction` check and the checker's holdings now use the client's own rule.

**Cost.** Two new variants of the action row, and so block format 3. A result's row is one byte longer. A client of the
third release still works, but keeps the old rule, and so still calls an action that was under way revoked.

**After the fix.** An independent model tester of this fix checked 308,939 durable actions through 46 restores, and
found no violation. It also found that the checker trusted `start_epoch`, which must now not precede an epoch that the
client had seen.
