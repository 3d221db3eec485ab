# Concurrent additions all succeeded, and added one machine

**Found by** an independent model tester of the managers. A model's review of the journal found that the retry after a standby's addition had no test.

**How it showed.** Three `machine add --host` commands each printed "Added machine-4".

**Cause.** The leader took an equal topology for a repeat of the request, and after a failure the tool took equal node names for its own success.

**Fix.** The leader recognizes a repeat by its key. So "the topology has changed" now proves that the request had no effect, and the tool applies its edit again only after that answer.

**Tests.** `only_one_of_two_equal_additions_succeeds_and_its_repeat_does_after_a_later_change`, and `each_of_several_concurrent_additions_adds_its_own_machine` for the retry.

**Cost.** None.
