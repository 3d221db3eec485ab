# One failed `stat` or `open` destroyed a copy, or chose the wrong one

**Found by.** Independent model testers of failing system calls and of recovery, and a model's design review.

**How it showed.** With one EIO, `backup prune` deleted a named copy's layers, `backup restore` loaded an older copy, and a
diverged clone took over the location.

**Cause.** `object_store` drops an entry from a listing if its `stat` fails, and we classed every local read error as damage,
after which the ownership check used an older manifest.

**Fix.** A directory is listed by our own code, in which only `NotFound` is absence. A read error on a manifest or an origin fails
a push or restore. `list` and `prune` warn and keep that copy, and an unreadable layer is written again, so that one bad sector
does not stop all backups. The same takeover was possible past a manifest that really was damaged, so its id must now be in the
cluster's lineage.

**Test.** `backup::read_errors`, where a symbolic link to itself makes both calls fail.

**Cost.** A newest manifest that stays unreadable stops pushes until an operator deletes it.
