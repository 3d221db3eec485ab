# Commits of the idle tick starved every snapshot

**Found by** an independent model tester of the core under disk faults. It was a regression of [saving an idle world's time](idle-world-loses-time.md).

**How it showed.** In an idle world, each sync of two of three managers took 1.2 s more. `snapshot create` had not returned after 60 s, and `down` failed.

**Cause.** The leader proposed the idle tick before a completion. If a commit took over a second, the next idle tick was due when it ended.

**Fix.** The idle tick is proposed only if no snapshot is ready to complete.

**Test.** `slow_commits_of_the_idle_tick_do_not_starve_a_completion`.

**Cost.** None. The snapshot saves the tick too.
