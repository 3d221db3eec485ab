# A lost snapshot stopped every push, and a push during a restore omitted snapshots

**Found by.** Independent model testers of recovery and of the backup tools.

**How it showed.** After two lost disks each push failed at the first lost periodic snapshot, and copied nothing later. During a
blocked restore of the newest copy, a push exited with 0 without the later retained snapshots.

**Cause.** A push had no way past a snapshot that it could not read. And it copied up to the newest complete snapshot, which
during a restore is the old one.

**Fix.** A push passes over the snapshots that the stores report as unavailable, copies the rest, and then exits with 1 and names
them. It does not skip on a mere timeout, which a short outage also causes. Its upper bound now includes every retained snapshot,
so it waits for the restore.

**Test.** `backup::omissions`.

**Cost.** A snapshot whose disk returns after it was passed over is not copied, since a push only appends.
