# `manager recover` refused because of a store's error that was about to end

**Found by** the simulator: seed 193000556 with `--faults marker-loss,file-loss,disk-corruption,disk-errors,cluster-restart,snapshot,restore,power-loss`.

**How it showed.** Two of three stores lost a file and repaired it. The managers were lost a second later. The recovery refused, and suggested `--accept-data-loss`.

**Cause.** A store reports a lost file until its next sweep, up to a quarter of `store.segment_age_ms` (5 s in that seed) after the repair. The command kept each store's first status.
The simulator's model of it asked again, but for 3 s instead of the command's 10 s.

**Fix.** Within its 10 s, the command asks again each store that reports an error. The model waits as long while a store has a `read_error`.
Stores clear the error no sooner, since that could only make a recovery trust more.

**Tests.** `a_recovery_waits_for_a_store_whose_read_error_ends` on real processes, and the scenario `a_recovery_waits_for_the_sweeps_of_two_stores_that_have_just_repaired_lost_files`.

**Cost.** A refusal for lasting damage takes 10 s, as one for a stopped store does.
