# A removed machine could sign an operator's token

**Found by** the design of the credentials, which left it open.

**How it showed.** Every host has `token.secret`. With it a removed machine, or a revoked operator, could connect as an operator and mint gold.

**Cause.** One shared secret both signed and verified every kind of token.

**Fix.** An operator's token also carries an operator's certificate, and its signature of the actor and the expiry. The gateway checks that certificate as it checks a
peer's, and closes the connection when it is revoked. A second secret was rejected: every gateway would need it. So was a separate key pair: it would need its own distribution and revocation.

**Tests.** `only_a_valid_operators_certificate_gives_an_operators_token`, `an_operators_token_needs_the_signature_of_an_operators_certificate`.

**Cost.** Operators' tokens must be issued anew, from an operator's directory, also after `credentials retire`. `bench --attach` needs such a directory.
The admin token has [its own entry](revoked-operator-keeps-admin-token.md).

**Open: players' and services' tokens.** A removed host or a revoked operator can sign those until the secret is replaced
(`known_issue_a_removed_host_cannot_sign_a_players_token`). No gateway can prevent that while the documented tokens keep working. An HS256 token is a function of its claims and the
secret, so the removed host's token and the login service's are the same bytes, and every existing host already has the secret.

| Option | Why not |
|---|---|
| Replace the secret at each removal | The login service's tokens fail until someone gives it the new one, so replacing a dead machine would lock out every player. |
| Accept the old secret for a while | The removed host keeps its rights for that time, and players are locked out after it. |
| Tokens with a public-key signature | It ends the bug, but only for a studio that changes its login service, and every cluster that accepts HS256 keeps it. |
| Only managers verify, or hosts keep only shares of the secret | Up to six machines all have a manager. A host that verifies has had the secret in memory, and existing ones have it on disk. |
| Give operators' directories no secret | `token` and `issue` need it there, and every existing operator has it. |

These were rejected by reasoning; none was built. The replacement itself [could be undone](renewal-reinstalls-token-secret.md), which is fixed.
