# A cold start ignored a later generation that a store had saved

**Symptom.** A sweep with `--disasters lagging-catalog` failed `Catalog` in 1 of 600 seeds. A cold start had completed its first snapshot. After
a power loss, every manager and two of three stores had disks from before that generation. The leader started the same generation again, from the
older snapshot, although the third store had reported.

**Cause.** That store had the generation's placement and the snapshot's layers, but its watermark was still that of the previous generation.
The leader compared a store's saved placement with the catalog only within the catalog's own history, and each cold start begins a new one.

**Fix.** It also compares the saved placement of a history that continues the catalog's. The cluster then blocks, and `manager recover` continues that snapshot.
