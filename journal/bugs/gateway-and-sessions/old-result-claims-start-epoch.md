# A result of an earlier release claimed to have started in its last epoch

**Found by** the checker's run that upgrades a world of the third release.

**How it showed.** 129 violations of holdings, and 66 in a repeat. All 66 were in snapshots of the old binary.

**Cause.** Those were false alarms. A result without `start_epoch` now means an action that started in `epoch`, and the checker applied that to a release that has no such field.
But the engine made the same assumption for a result that the old binary had saved. A client that got it after the upgrade would call the action revoked after a restore to a snapshot in which it was under way.
That was found by reading, and not seen in a run.

**Fix.** Such a result has the `start_epoch` 0, as an action has that was still running at the upgrade, so its outcome after an earlier snapshot's restore is unknown.
For an action that was sent before the upgrade and has no start epoch, the checker uses the third release's rule: no effect before the newest epoch that its client had seen. The same history then has no violation.

**Tests.** `a_result_of_an_earlier_format_claims_no_start_epoch`, `test_only_an_action_of_an_earlier_release_may_lack_its_start_epoch`,
`test_an_action_of_an_earlier_release_is_in_no_epoch_before_one_that_was_seen`.

**Cost.** Some of those actions are unknown that are in fact revoked. A result that the old binary itself delivered cannot be corrected.
