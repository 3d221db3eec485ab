# A prune during a paused push could leave a listed copy damaged

**Found by.** The model that wrote the backups, by reasoning; it was not seen in a run.

**How it showed.** A push pauses just before it writes a manifest. Another push commits a newer one, and a prune starts. The first
push then writes its manifest and finds its layers intact, and the prune deletes them. Separately, a crash could bring back a
deleted manifest whose layers were gone.

**Cause.** Nothing told the prune of the manifest to come. `object_store` does not sync a deletion.

**Fix.** A push writes a marker before its last listing. A prune lists the markers and then the manifests again, so it sees one of
the two. A marker expires after 7 days, and a push that finds its own gone checks its copy as before. A prune syncs `snapshots/`
before it deletes a layer. Letting the prune remove broken manifests at its end was rejected, because it can be killed first.

**Test.** `a_prune_keeps_the_layers_of_a_push_that_is_paused_before_it_writes_its_manifest`, which builds the paused state from
files, and `no_layer_is_deleted_until_the_deletion_of_its_manifest_is_synced`.

**Cost.** Three more requests for each copied snapshot, and a new prefix, `pending/`, which earlier builds ignore.
