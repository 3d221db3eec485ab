# Errors in the cluster directory counted as absent files

**Found by** a model's design review.

**How it showed.** By reading: `credentials issue` could omit `world-created` or `origin.json`, a stop could skip a node, a repeated `machine restart` could leave servers drained, a node
could restart with another executable, and a creation could delete credentials.

**Cause.** `Path::exists` is false for every error.

**Fix.** `is_present` returns the error. Where a signature has none, an unknown file counts as present, so that its use reports the error.

**Tests.** `a_file_that_cannot_be_examined_does_not_count_as_absent` covers the issue and the stop.

**Cost.** None.
