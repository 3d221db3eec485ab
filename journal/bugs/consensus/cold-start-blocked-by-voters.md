# A cold start waited for a lost voter (partly open)

**Found by** the simulator's `--machine-losses` seeds 49 and 2200670, and shown on real processes by an independent model tester of clients' records.

The restart rule tolerates one stale disk, so of three voters it needs all. Three cases reached that state needlessly, and blocked until `manager recover`.

| How it showed | Cause | Fix |
|---|---|---|
| Right after `status` listed a fourth voter, the other three could not start. | Their logs still had the set of three, until a checkpoint. | A log drops the old set once it shows that a later proposal is committed. The leader makes two at once, and `status` lists the voter after the second. |
| Two of five managers were partitioned, and four could not start without one of the other three. | Both were demoted after `T`. | If two fall silent together, the fourth voter stays for 15 `T`, unless a standby can take its vote. |
| Two of three machines could not start, 10 s after the third was lost. | Three was the least number of voters. | After 3 `T` the third is demoted. Both others are then in every commit, so either one's disk may be stale. |

Never going below four was not built: three live machines would then block at any further loss. Using only the newest set of voters is unsafe, since the
old ones can elect until the change is settled. Starting from any majority lets a stale disk and a lagging one lose durable actions.

**What remains.** While exactly three managers vote, a restart needs all three: when one of three machines is lost less than 3 `T` before the stop, or when a lost
machine is one of three voters that are left after earlier faults. No fix exists. If the lost voter and one with a stale disk made the last commit, the two that
start have the same logs as after a clean loss. A commit on all three would help, but then no voter could fail.

**Tests.** `a_voter_that_status_lists_counts_at_a_cold_start`, `any_four_of_five_managers_start_cold_after_a_partition_of_two`,
`two_of_three_managers_start_cold_once_they_have_recorded_the_loss_of_the_third` and `a_stale_disk_and_a_demoted_voter_do_not_start_cold`. The two seeds are the simulator's
`a_cold_start_right_after_a_promotion_tolerates_a_lost_machine` and `a_cold_start_after_a_partition_of_two_voters_tolerates_a_lost_machine`.
`known_issue_a_cold_start_needs_each_of_three_voters` is expected to fail.

`--machine-losses` starts its random faults before each loss again, as it did before seed 49. A seed may block only in the remaining case: a restarted manager waits for
a set of at most three voters that has the lost one, and that the logs on disk had at the loss. The seed then runs `manager recover`, and must finish.
The first version of this exemption required neither; an independent model tester judged it too loose.

**Cost.** For 15 `T` after two of five voters fail together, a third failure blocks unless a standby has taken over. Once two vote, the third must be promoted again
before one of them may fail; that takes three commits after its return. A change of voters takes one more commit.

**Found by the tighter check.** In `--machine-losses` seeds 989 and 1310, four managers voted at the loss. Before it noticed that, the leader proposed to demote another, silent voter.
The log then has a set of three with the lost one, which a restart cannot rule out. The leader now has a quorum confirm its leadership before each demotion, and proposes at once after that, which costs one round trip.
A voter that is lost within that round trip is the remaining case above: it may have committed the demotion.
The test is `a_cold_start_needs_no_voter_that_was_lost_just_before_the_demotion_of_another`.
