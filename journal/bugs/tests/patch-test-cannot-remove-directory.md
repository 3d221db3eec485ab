# A patch test could not remove its cluster directory

**How it showed.** On a busy machine, `a_patch_is_checked_and_loses_nothing` failed with `is not a cluster directory`. That was the error of its cleanup, which hid `Directory not empty`.

**Cause.** The test kept a `Cluster` open while it removed the directory. That value's thread rewrites a missing `trust-copy.json` every second, so a removal that took a second failed: in three of three runs under `strace`.

**Fix.** The test drops the `Cluster` first, and reports its own error before that of its cleanup.

**A wrong guess.** The first suspect was `ETXTBSY`. The test copied its executable and ran the copy while other threads forked, and a child holds the copy's descriptor until its `exec`.
That race is real: a program with eight such threads failed in 101 of 320 tries, and in none when `cp` wrote the file. So a child process now writes it, here and in the gateway's test of idle connections.
