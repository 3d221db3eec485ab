# `credentials issue` failed for a restored cluster while the old one ran

**Found by** an independent model tester of the operator's tools.

**How it showed.** The error reported a missed rotation, and advised copying a host's `trust.json`. After that, the new cluster accepted the old one's certificates.

**Cause.** Every unknown authority counted as a missed rotation, and nothing checked the cluster of a `trust.json`.

**Fix.** An unknown authority counts only if the peer's TLS certificate request names this cluster's first authority. A `trust.json` without that authority is an error.

**Tests.** `another_cluster_at_the_same_addresses_is_not_a_missed_rotation`.

**Cost.** Each outgoing handshake clones the TLS configuration. That was not measured.
