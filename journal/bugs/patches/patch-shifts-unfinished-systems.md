# A patch made systems run twice in a tick, or not at all

**Found by** an independent model tester of the game API, in the fix for [a truncated tick](../ticks-and-game-api/cut-truncates-tick.md).

**How it showed.** A patch registered a system before three others. Eight restarts of 12 zones repeated 4 to 7 runs and omitted 9 to 15.

**Cause.** A cut stored the remaining systems by their index of registration, and another build has other systems at those indexes.

**Fix.** A system is a closure, with no name that lasts across builds. So a cut first runs the remaining systems of the one zone that has started them.
It starts none after 75 ms, since the server serves no network meanwhile. The rest is stored as before, and a build with another number of systems omits it.
The same restarts now repeat and omit none.

**Second fix.** A cut that leaves systems also stores a hash of each one's `type_name`, in a row that older builds ignore. The next build finds them by that, and a renamed one by its index.
Named functions therefore survive any addition, removal or reordering (`a_patch_resumes_the_systems_that_were_too_slow_for_the_cut_by_their_names`).

**Still open:** the closures of one function share a name. If the remaining ones take over 75 ms, a patch that changes their number omits them once, and one that reorders them can run the wrong ones.
So can a patch that both renames and moves a system. A source line is no identity, since patches shift lines.
Running all systems at the cut could exceed the failure timeout, and explicit names would change the API of every game.
That also holds for the last cut of a `down`, which a rollback would make fail.

**Tests.** `a_patch_that_adds_a_system_makes_no_other_miss_or_repeat_a_tick` and `a_patch_repeats_no_system_that_was_too_slow_for_the_cut` fail without the fix.
`known_issue_a_patch_omits_no_system_that_was_too_slow_for_the_cut` shows the open case.

**Cost.** A cut that falls between two systems waits for the rest of that zone's.

**Fixed later.** Systems can have names, and another build refuses a snapshot between two that share one. The test is `a_patch_omits_no_system_that_was_too_slow_for_the_cut`.
