# Repeated `snapshot create` delayed a restore

**Found by** a model's review of [the earlier fix](restore-shares-created-snapshot.md).

**How it showed.** In a test of the manager, a restore did not start while named snapshots were requested faster than they completed.

**Cause.** The restore waits, for up to 20 s, for a snapshot that no operator has retained. Each new request took the next one.

**Fix.** A later request for a retained snapshot waits while a restore does.

**Test.** `repeated_requests_for_snapshots_do_not_delay_a_restore`.

**Cost.** Such a snapshot can be of the restored world, which is the order of the requests.
