# A misread record file counted as damaged, and was overwritten

**Found by** a developer, who looked for more cases of [a misread that deletes data](misread-deletes-intact-file.md). It was shown only in unit tests.

**Causes.** A `recovery` file that failed its checksum twice at the start counted as empty, so the store forgot its fence and then replaced the file.
`RecordFile::read` also trusted its second read alone. If `catalog.log` ended with a torn append, one misread therefore cut off intact records.

**Fix.** An invalid `recovery` counts as unread, and is read again. Two invalid reads that differ are a read error, after which every caller reads again.

**Tests.** `the_fence_outlasts_a_start_at_which_its_file_is_misread`, `a_misread_of_a_file_with_a_torn_append_is_an_error`.

**Cost.** A store whose `recovery` is really damaged acknowledges no write for 30 s after its start, as one that cannot read it does.

**Limit.** Two reads of `catalog.log` or `FILE.holes` that return the same wrong bytes still count as damage. The manager then has an older log, which a restart
tolerates on one disk, and the store verifies every block of that file.
