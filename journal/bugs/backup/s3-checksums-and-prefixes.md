# S3: no checksums, encoded prefixes, and a copy missing from a report

**Found by.** An independent model tester.

**How it showed.** A bucket with Object Lock refused every upload. The prefix `prod~eu` became `prod%7Eeu`, so a backup that another client had copied there was not found. After a 500 on a write that had taken effect, a push omitted that copy from its report.

**Cause.** No checksum was configured. `Path::from` percent-encodes. The repeat of a conditional write took its own manifest for a concurrent push's.

**Fix.** Each upload has a SHA-256 checksum. A prefix is used as typed, unless only its encoded form has a backup, so existing ones continue. A refused conditional write compares the existing object with its own, as a restore's claim already did.

**Tests.** `every_upload_has_a_checksum`, `a_prefix_is_literal_unless_its_encoded_form_has_a_backup`, `a_repeated_creation_finds_its_own_object_and_no_other`. Amazon S3 itself was not tested.

**Cost.** The server must accept or ignore `x-amz-checksum-sha256`. An unusual prefix costs up to four listings at the start of a command, and a new one must be allowed to list the encoded form.
`origin-source.json` has an optional field.
