# A drill's clone advertised production's gateways

**Found by.** An independent model tester.

**How it showed.** The clone's `status` and hints had production's `gateway.public_url`, so a client of the drill paid durably in production.

**Cause.** A restore copied every setting.

**Fix.** `backup restore --clone` omits that key unless `--set` gives it. A restore after a loss keeps it, since the names may move to the new hosts, and warns.
The other keys of a site, such as listen addresses and certificate paths, send no client anywhere, and fail at `up` if they do not fit.

**Test.** `a_clone_does_not_advertise_the_originals_gateways`.

**Cost.** None.
