# A removed machine could sign an operator's token

**Found by** the design of the credentials, which left it open.

**How it showed.** Every host has `token.secret`. With it a removed machine, or a revoked operator, could connect as an operator and mint gold.

**Cause.** One shared secret both signed and verified every kind of token.

**Fix.** An operator's token also carries an operator's certificate, and its signature of the actor and the expiry. The gateway checks that certificate as it checks a
peer's, and closes the connection when it is revoked. A second secret was rejected: every gateway would need it. So was a separate key pair: it would need its own distribution and revocation.

**Tests.** `only_a_valid_operators_certificate_gives_an_operators_token`, `an_operators_token_needs_the_signature_of_an_operators_certificate`.

**Cost.** Operators' tokens must be issued anew, from an operator's directory, also after `credentials retire`. `bench --attach` needs such a directory.
Players' and services' tokens are unchanged, so a removed host can sign those until the secret is replaced
(`known_issue_a_removed_host_cannot_sign_a_players_token`). A revoked operator keeps the admin token in the same way
(`known_issue_a_revoked_operator_cannot_restore_the_world_with_the_admin_token`).
