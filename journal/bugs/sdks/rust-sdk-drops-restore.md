# The Rust SDK dropped the notice of a restore

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** A game read its events 20 s late, and got only updates. It kept a revoked payment as durable.

**Cause.** Syncs and updates shared a ring of 256 events.

**Fix.** A full queue drops its oldest event that is no notice of a restore or of a lost history. The other SDKs drop no
sync.

**Test.** `updates_do_not_displace_the_notice_of_a_restore`.

**Cost.** None.
