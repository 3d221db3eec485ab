# Saving stopped once the cuts for a rewrite were used up

**Found by** an earlier model developer, who recorded it as a limit, and then by independent model testers of clients' records and of recovery.

**Symptom.** After two lost disks, four failed bases, or five servers that learned of the loss in turn, left 16 snapshots open. None could complete.

**Cause.** Each base needs a new cut, and a generation has at most 16 open snapshots, so that the next one can choose an unused epoch.

**Fix.** When a server has waited two failure timeouts for such a cut, the leader starts a generation with all members, which has 16 again. See
[bug-lost-disks-during-handoff](lost-disks-during-handoff.md).

**Test.** `saving_resumes_after_servers_have_used_up_the_cuts_one_after_another`.

**Cost.** One rollback each time that the cuts run out. Bases that were finished or under way are written again.
