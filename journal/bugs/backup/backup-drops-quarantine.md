# `backup restore` ended an operator's quarantine

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A quarantined exploit worked again from the restored cluster's first tick.

**Cause.** Quarantines are in the placement, which a backup does not hold.

**Fix.** The newest manifest lists the tags that an operator has quarantined, and each push brings it up to date. A restore of any
copy starts with those. Automatic quarantines are not copied, since the new cluster may have a corrected build.

**Test.** `a_restored_cluster_keeps_an_operators_quarantine`.

**Cost.** An optional field in the manifest and in `origin.json`.
