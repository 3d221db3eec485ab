# A restore of the old cluster's copy told clients the opposite of the truth

**Found by** an independent model tester of the operator's tools. The first symptom was a regression of the fix that tells clients of a restored backup.

**How it showed.** A backup was restored as cluster B, the old cluster A pushed once more, and B took over. After a restore of A's last copy, a payment that the world had
was reported as revoked. If A's ids had passed B's, a payment on B stayed durable although the world lacked it, even if B had never pushed.

**Cause.** The new cluster got only the newest manifest's lineage, which lacked either A's last history or B's. A client of an unknown history was compared with the first restore
after its generation, whichever branch that was on.

**Fix.** The lineage now merges that of the restored manifest, and one history for each claim in `origins/` whose epochs are below the restored snapshot. A client of an unknown
history is attributed by its generation, and only a restore that the world descends from sets what survives.

**Tests.** `a_restore_of_a_copy_from_before_a_take_over_revokes_only_what_it_lacks` and `a_restore_revokes_the_actions_of_a_restored_cluster_that_never_pushed`.

**Cost.** A restore reads those claims.

**Later.** [The client's ancestors](../catalog-reconstruction/restore-misplaces-unknown-history.md) replaced the claims and the attribution by generation.
`clients_of_both_clusters_get_true_outcomes_after_a_take_over_is_undone` runs the case on real processes.
