# A paused `backup push` undid another cluster's take-over

**Found by** a model's review of the backup commands, and then shown on real processes.

**How it showed.** The old cluster's push was stopped just before it created its manifest. A copy of that cluster, with lower ids, took over and exited with 0. The push continued and exited with 0 too.
The newest copy was then the old cluster's, and the new cluster's pushes were refused.

**Cause.** A push lists the manifests and then creates its own. Nothing tied the second request to the first.

**Fix.** Such a push has a marker in `pending/`. A take-over writes `fences/ID.json` for each marker above its own ids, and checks the location again. Every listing omits a fenced manifest,
and the push that wrote it deletes it and fails. A push also starts over if the newest manifest that it knows has been displaced.

A check after the write would not suffice alone, since the push may be killed before it.

**Tests.** `a_manifest_that_a_paused_push_writes_after_a_take_over_does_not_undo_it`, `a_push_commits_nothing_after_a_take_over_has_displaced_its_newest_copy`.

**Cost.** One more request for each listing of the manifests, and for each commit. Earlier binaries ignore fences.
