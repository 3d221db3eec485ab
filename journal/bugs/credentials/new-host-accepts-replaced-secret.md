# A new host accepts a `token.secret` that was replaced before it was issued

**Found by** an independent model tester of the operator's tools, by reading, and then shown with `install-directory`.

**How it showed.** A host got its directory after a replacement. A renewal from an output with the old secret succeeded there.

**Cause.** Only a host that installs a replacement records the old secret, in `credentials/replaced-secrets`. This host records the current secret instead.

**Fix.** A directory records the hash of each secret that it issues, in `credentials/issued-secrets`. An operator's directory inherits that list, and a machine's gets the earlier ones as its `replaced-secrets`.
The installer merges them with the host's. Another independent model tester found that the first version also listed the current secret, since it matched a newline that the reader had trimmed.

**Test.** `a_new_host_refuses_a_token_secret_that_was_replaced_before_it`.

**Cost.** One more file. A secret that was replaced before this release's first `credentials issue` is in no list.
