# No renewal repaired a damaged `trust.json`

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** On a host without `trust-copy.json`, `up` failed with "invalid trust-copy.json" after every renewal.

**Cause.** `install-directory` saved the damaged file as the copy, which nodes require to be valid.

**Fix.** The script cannot validate JSON, so it saves the file as `credentials/trust-previous.json`, which is merged only if it is valid.

**Cost.** A revocation that only the damaged file had is lost until the host gets it from the leader.

**Test.** `a_renewal_repairs_a_damaged_trust_file`.
