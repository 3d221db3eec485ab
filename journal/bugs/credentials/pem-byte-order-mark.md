# A PEM file with a byte order mark was refused with the wrong cause

**Found by** an independent model tester, as a lead.

**How it showed.** The error said that the key does not belong to the certificate.

**Cause.** The mark hid the first section, and an empty chain failed only in the comparison with the key.

**Fix.** The public ports' files are read without such marks, and one without a section is an error that names it.

The same mistake made `install-directory` say that a host whose `ca.pem` an editor had saved belongs to another cluster, and a mark before the key hid that in `identity.pem`.
The script now compares the certificates, not the files.

**Tests.** `a_byte_order_mark_is_ignored_and_a_file_without_a_certificate_is_named`, `credentials_with_byte_order_marks_and_carriage_returns_work_like_clean_ones`.

**Cost.** None.
