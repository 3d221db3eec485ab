# The first `up` of an unoptimized game failed

**Found by** following [the first guide](../../../docs/guides/first-game.md) literally, on a busy machine.

**How it showed.** `cargo run -- up --detach` failed with `the cluster is blocked: the managers have no leader`. The world started a few seconds later.

**Cause.** Every node hashed its executable before it listened. In a new crate's default profile that file has 600 MB, and the hash function is not optimized either,
so each of the twelve nodes took 4.5 s of CPU time. `up` gives up after 15 s. The engine's own tests never saw this, because their profile optimizes dependencies and has no debug information.

Three alternating runs of that command, on 32 cores with a load average of about 200:

| Option | `up` | CPU time of the nodes | Verdict |
|---|---|---|---|
| Before | Fails after 23 / 23 / 23 s | 54 / 59 / 55 s | |
| SHA-256, which is in assembly in every profile | 8.8 / 8.1 / 9.1 s | 14 / 14 / 16 s | Rejected: it hashes about 1 GB/s, so every process of an optimized build would start later. |
| A process passes its hash to those that it starts | 10.0 / 10.3 / 9.9 s | 4.9 / 4.8 / 5.4 s | Built. `up` still hashes once, before its timeout starts. |
| Skip the debug sections | | | Not built: it needs an ELF parser, and a quarter of the file remains. |

**Fix.** `WORLDCUT_EXECUTABLE_HASH` has the hash with the file's device, inode, length and change time. A process whose executable differs in any of those, such as a patch's standby, computes its own.
The first attempt set the variable before the supervisor replaced the node's environment, and had no effect.

**Tests.** `a_node_inherits_the_hash_of_its_executable`, `an_inherited_hash_applies_only_to_the_same_version_of_the_same_file`.
