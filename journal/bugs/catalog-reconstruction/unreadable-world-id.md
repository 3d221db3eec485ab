# An unreadable `world-id` kept a store or manager from starting

**Found by** a model that read the stores' code.

**How it showed.** By reading: the node exited at every start, whereas the same file with flipped bits needed no operator. A cold start with
three voters needs each of them.

**Cause.** The read error ended the process.

**Fix.** After five attempts in 4 s the file counts as damaged, and the node runs in the cluster's world. It does not overwrite a file that it
cannot read. It keeps reading it, and exits if the file names another world.

**Test.** `a_cold_start_needs_no_readable_world_id`. No test covers the exit.

**Cost.** Such a start takes 4 s longer. Another world's directory is not excluded while its `world-id` is unreadable, as with a damaged one.
