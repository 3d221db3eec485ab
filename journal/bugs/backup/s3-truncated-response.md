# One truncated S3 response failed a push or a prune

**Found by** an independent model tester of the operator's tools, with a mock server that failed 4% of the requests. No copy was damaged.

**How it showed.** 150 commands failed on a truncated body, and others on an error for one key of a deletion. A new test of multipart uploads showed two more cases:
a truncated response to the start or the completion, and the repeat of a completion that had taken effect. A restore that repeated its claim took it for a concurrent restore's.

**Cause.** `object_store` repeats a request only until it has a successful status.

**Fix.** Reads, listings and deletions get four attempts. An upload starts again if its completion fails. No attempt follows one that took the read timeout, so a silent server
still fails a command after about a minute. A restore accepts a claim that equals its own.

**Tests.** `backup/retry/tests.rs`, on a mock server.

**Cost.** A permanent error is reported up to 0.6 s and three attempts later. A failed completion uploads the layer again.
