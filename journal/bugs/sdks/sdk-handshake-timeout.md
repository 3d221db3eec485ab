# The SDKs' handshake timeout never grew

**Found by** an independent model tester of the SDKs and gateways, and one of the clients and the game API.

**How it showed.** Chromium needed up to 22 s to reconnect after an outage. On a link whose handshake takes 2.5 s, no
SDK connected.

**Cause.** The manual says that the timeout doubles, but only that of an open connection did. Chromium delays each
handshake by up to 5 s after many failures.

**Fix.** It doubles after each handshake that times out, up to four times. The factor of 32 would let one dead gateway
hold a client for a minute, and a gateway ends a handshake after 10 s anyway.

**Test.** `test_a_handshake_may_take_longer_than_the_timeout`, for all four SDKs.

**Cost.** After an outage, a gateway that stays silent can hold a client for 8 s instead of 2.
