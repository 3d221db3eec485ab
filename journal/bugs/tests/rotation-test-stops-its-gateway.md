# A test of token keys stopped its own player's gateway

**Found by** a failure of `a_rotation_reaches_every_gateway_and_outlasts_an_outdated_directory` in CI, without a message. It failed in 3 of 24 repeats: the player's payment had no result.

**Cause.** The player logged in with the old key, at a random one of five gateways. The test then stopped gateway-4 and retired that key.
A player on gateway-4 had to reconnect, and was rightly refused. So was one who left a gateway after 2 s of silence.

**Wrong guesses.** That the tokens' actor 0 was the player's, and displaced it. Actor 0 is a zone.
That `status` had listed the gateways in another order. It does list unresponsive ones last, so the test now reads each URL by name.

**Fix.** The player connects to gateway-0 only, and keeps that connection. It cannot reconnect, so its payment proves that open connections stay.
Only a refusal now counts as a refused token; an unreachable gateway used to count too. 24 of 24 repeats pass.
