# An early `retire` revoked the newest authority

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** Between `rotate` and the renewal of the hosts, another operator ran `retire`. It revoked the new authority, and after the renewal no directory reached the cluster.

**Cause.** Since `retire` fetches the authorities from the managers, it kept only that of its own certificate, even if no directory had that key any more.

**Fix.** `retire` requires the key of the authority that remains, so its directory can always issue valid certificates. A directory with the key of an older authority can still revoke a newer one: that is how an operator ends an authority that another has started.

**Cost.** `retire` fails in a directory from `credentials issue --operator`, unless that has run `rotate`.

**Test.** `a_directory_without_the_key_of_its_authority_retires_no_other`.
