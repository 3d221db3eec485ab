# A server that missed a patch of code rejoined with the old code

**Found by** an independent model tester, with network namespaces.

**How it showed.** One host was cut off while the others took a patch that changed no type. It returned, joined, and got shards. Two builds then ran one world.

**Cause.** An activation skips lost servers, and the leader admitted a server by the hash of its types alone.

**Fix.** The activation records every other program that the leader knows as replaced, and a server with such a program is no member. That also covers a machine that was stopped, and a reboot
with the old binary, after which `up` restarts the servers from the patch's executable. A later patch or `machine restart` admits the program that it installs. After `down`, so does a
majority of the live servers.

An independent model tester found two holes in that. The program hash includes the game's parameters, so any later change of those readmitted the old executable; the list now has both hashes.
A `machine restart` that failed early had already admitted its build; it now does so when it replaces the servers. `machine restart` also waited for a refused server to join before it would replace it.

**Rejected.** Admitting only the patch's program would refuse a rolling update of code by SIGTERM and `up`, which needs no patch.

**Test.** `a_server_that_has_missed_a_patch_of_code_gets_no_shard_until_its_program_is_allowed`, `only_a_restart_that_replaces_a_server_admits_a_replaced_build`, `machine_restart_updates_a_server_that_the_leader_refuses`.

**Cost.** The catalog has a new field, which earlier catalogs read as empty. After a patch of code and a power failure, a start with the old binary that cannot find the patch's executable blocks, where it used to
run the old code.

**A later hole.** A machine that was down since before an earlier `machine restart` had a program that the activating leader had never seen, and was admitted. The catalog now
records the hashes of every build that a server reports, at one entry for each new build, and a patch replaces all of those. That includes the build of an aborted patch. The test is
`a_patch_replaces_a_build_that_only_an_earlier_leader_has_seen`. It also showed that `patch activate` demanded a standby for such a machine's server for a second after the last standby's start.
