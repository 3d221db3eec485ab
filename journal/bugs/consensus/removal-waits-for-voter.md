# A removal waited for a successor of its voter, which the leader never added

**Found by** an independent model tester of the command fixes.

**How it showed.** With one of four machines dead, `machine remove` of a live one did not finish, even after `machine add`.

**Cause.** A departing voter is demoted only if three remain, and the leader added no manager while any removal was in progress.

**Fix.** It now waits only for one failure timeout after each change of the target topology. It counts the managers and machines of that target, and adds the new manager to it too.

**Test.** `a_removal_that_needs_a_successor_for_its_voter_finishes_once_a_machine_is_added`.

**Cost.** None. Without a further machine the removal still waits, and `status` does not name it.
