# A prune deleted a copy that had been named during its scrub

**Found by.** An independent model tester of the fixes to backups and patches, as a lead from reading the code.

**How it showed.** In a unit test, a copy that was named after the prune's listing was deleted.

**Cause.** A prune chose what to delete before its scrub, which now [reads the whole newest copy](backup-partial-scrub.md).
Meanwhile a push [can name a copy](backup-late-name.md).

**Fix.** After the scrub the prune lists the copies again, and deletes only those that both listings select.

That left a name that arrives between the second listing and the deletion. S3 has no conditional deletion that every server supports, and a lock would let a paused prune
stop all pushes. So a push that names a copy first writes the manifest to `pending/ID.json`, and each prune writes such a manifest back after its deletions.
The file also protects the layers, so the next prune completes a killed one's work.

**Tests.** `a_copy_that_is_named_during_the_scrub_is_kept` and `a_copy_that_is_named_after_the_last_listing_is_kept`.

**Cost.** A prune that deletes a snapshot reads every manifest twice. The second manifest stays for 7 days, and has to be deleted with the first to remove such a copy by hand.
