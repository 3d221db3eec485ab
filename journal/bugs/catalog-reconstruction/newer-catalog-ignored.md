# A stale catalog blocked the world although a manager with the newer one had returned

**Found by** an independent model tester of the core under faults.

**How it showed.** Three of four managers started from old disks, and `status` asked for a manager with the newer catalog. The fourth started, and the world stayed blocked.

**Cause.** The stale quorum had elected a leader in a new term. The restart rule prefers the log with the higher term, so the returning manager overwrote its own.

| Option | Verdict |
|---|---|
| Let the newer log win an election | Unsound. The stale quorum has committed other entries under the same terms and indexes. |
| The stale leader recovers from the stores by itself | Not built. It would give up the drains and removals that only the newer catalog has. |
| Continue the newer catalog as after a cold start | Unsound. That log may lack the last commit, which no store's watermark shows. |
| The manager offers the log from which it started, and forces a quorum if a stale leader accepts | **Chosen.** It is `manager recover` without options, with the stores' proof and fence. |

**Tests.** `a_blocked_world_resumes_when_managers_with_the_newer_catalog_return`, `the_newer_catalog_counts_although_its_manager_joined_before_the_stores_started`.

**Cost.** Two new messages between managers, and a second copy of the log in memory until a leader has a catalog as new. That copy is not on disk:
a manager that joins before any store has started, and then restarts, has lost it, and the world needs `manager recover`.

**A follow-up.** An independent model tester of the fix paused or restarted the manager just after it had forced its quorum. Its log then counted as an empty disk, and the
stale quorum overwrote it. The manager now offers that log again. If the interruption leaves no stale leader, the world still needs `manager recover`.
The test is `a_manager_that_is_interrupted_while_it_replaces_the_leader_offers_its_catalog_again`.

All three tests were later seen to fail when no leader accepts an offer, and the last one alone without the repeated offer.
