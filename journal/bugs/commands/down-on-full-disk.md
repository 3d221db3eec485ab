# `down` exited with 0 while a machine with a full disk kept running

**Found by** an independent model tester of the operator's tools.

**How it showed.** A remote machine could not create a file. Five seconds after `down`, all of its nodes ran.

**Cause.** A node that could not write its stop marker exited all the same, and its supervisor restarted it. `down` took the refused connection in between for a stop.

**Fix.** Such a node ends its supervisor before it exits, which needs no disk.

**Test.** `down_stops_a_remote_machine_that_cannot_create_a_file`.

**Cost.** If one supervisor serves several machines of that directory, the others lose it too, until the next `up`.
