# `machine restart` waited for a voter that no leader would promote

**Found by** an independent model tester of the recovery fixes.

**How it showed.** In a healthy cluster of four machines, with four managers on three of them, `machine restart` failed with "only 3 managers vote", and `status` kept a warning.

**Cause.** The fix for [concentrated voters](concentrated-voters.md) made the leader count the machines that have a manager. The command and the warning still counted all machines.

**Fix.** Both use `Topology::count_manager_machines`.

**Test.** `status_expects_no_second_voter_on_a_machine` covers the shared count through the warning. The command was checked on real processes.

**Cost.** `status` no longer warns of too few voters merely because some machines may not run a manager.
