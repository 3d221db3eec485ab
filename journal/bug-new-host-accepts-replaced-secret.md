# A new host accepts a `token.secret` that was replaced before it was issued

**Found by** an independent model tester of the operator's tools, by reading, and then shown with `install-directory`.

**How it showed.** A host got its directory after a replacement. A renewal from an output with the old secret succeeded there.

**Cause.** Only a host that installs a replacement records the old secret, in `credentials/replaced-secrets`. This host records the current secret instead.

**Open.** No fix has been built. The issuing directory could record each secret that it has issued, and pass on the replaced ones.

**Test.** `known_issue_a_new_host_refuses_a_token_secret_that_was_replaced_before_it`.
