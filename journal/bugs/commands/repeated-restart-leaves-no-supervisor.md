# The repeat of an interrupted `machine restart` started a stopped machine without a supervisor

**Found by** an independent model tester of the cluster commands.

**How it showed.** `down --machine` interrupted a restart. The repeat started all nodes and exited with 0. A store that was then killed stayed down.

**Cause.** A repeat starts the nodes that the interrupted command may have left stopped. It did not notice that `down` had stopped all of them, and ended the supervisor.

**Fix.** `machine restart` refuses a machine whose nodes all have stop markers, and names `up --machine`.

A second tester showed the same after a reboot, which writes no marker, and after `node start`, which removes one. A restart now records that its machine has a supervisor,
and a repeat starts no node while that is missing.

**Tests.** `a_repeated_restart_does_not_start_a_machine_that_down_has_stopped`, `a_repeated_restart_starts_no_node_of_a_machine_that_has_lost_its_supervisor`.

**Cost.** None.
