# A gateway listened on only one address of its name

**Found by** an independent model tester, with network namespaces.

**How it showed.** Each host's name had an IPv4 and an IPv6 address. The gateways' URLs refused every player without IPv6, and `status` had no warning.

**Cause.** A node bound the first address that its name resolved to. Other nodes try every address, but a client may have a route to only one.

**Fix.** The WebSocket and HTTP ports bind each address of the name. A failure for any but the first is a warning, since a name can also list other hosts. All sockets share one limit on connections.

**Test.** `every_local_address_accepts_clients_and_an_unusable_one_is_skipped`.

**Cost.** One descriptor for each address. A name whose further address is public now exposes the dashboard there too; `manager.listen_host` restricts it.
