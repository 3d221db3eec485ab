# `backup push --take-over` could fail for good

**Found by.** An independent model tester of the operator's tools.

**How it showed.** The old cluster was revived and pushed after `backup restore`, with ids that had jumped past the new cluster's.

**Cause.** Copies are ordered by id, and the option applied only if the newest had a lower id than the new cluster's first.

**Fix.** It also applies if the newest copy has a lower generation, which a cluster that was restored later never has. The
manifests above the new cluster's first id move to `displaced/`, where they stay restorable. Making the new cluster jump instead
would take a restore, which revokes its sessions.

**Test.** `a_take_over_displaces_the_copies_whose_ids_have_passed_the_new_clusters`.

**Cost.** A new prefix, which earlier builds ignore; their prune does not protect its layers.
