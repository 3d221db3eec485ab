# `manager recover` took running stores for down

**Found by** an independent model tester of backups and upgrades.

**How it showed.** The managers returned to disks from before the addition of two machines. `manager recover` refused, and said that both new stores were down, although they ran with their data.

**Cause.** The command first asks for a leader's status. Its client then adopted the outdated topology of that status, and had no address for the new stores.

**Fix.** It polls the stores with a second client, which has the directory's topology.

**Test.** `a_recovery_polls_the_stores_that_an_outdated_leader_does_not_know`.

**Cost.** None.
