# `down` stopped almost nothing if its own directory could not create a file

**Found by** an independent model tester of the operator's tools.

**How it showed.** With no free inode, `down` killed the local managers and exited with 1. The supervisor restarted them, and every other node of every host ran on.

**Cause.** The error of the first stop marker ended the command. [The earlier fix](down-on-full-disk.md) covered only a node that receives `Stop`.

**Fix.** If `down` cannot write a marker, it ends the supervisors of those nodes before it kills them, and continues. `node stop` still fails there, since the machine's other nodes need their supervisor.

**Test.** `down_stops_every_process_although_its_own_directory_cannot_create_a_file`.

**Cost.** Where one supervisor has several simulated machines, `down --machine` on a full disk leaves the others unsupervised, and logs that it ends it.

**Open.** `known_issue_down_of_one_machine_on_a_full_disk_keeps_a_shared_supervisor` shows that cost. A supervisor learns of a stop only from the markers, and a second channel without files was not attempted.

**Fixed later.** Only the supervisor stops nodes now, and needs no file for it. The test is `local_stops_create_no_file_and_keep_a_shared_supervisor_until_the_last`.
