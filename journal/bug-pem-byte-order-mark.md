# A PEM file with a byte order mark was refused with the wrong cause

**Found by** an independent model tester, as a lead.

**How it showed.** The error said that the key does not belong to the certificate.

**Cause.** The mark hid the first section, and an empty chain failed only in the comparison with the key.

**Fix.** The public ports' files are read without such marks, and one without a section is an error that names it.

**Tests.** `a_byte_order_mark_is_ignored_and_a_file_without_a_certificate_is_named`.

**Cost.** None.
