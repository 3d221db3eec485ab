# Client tokens have Ed25519 signatures, and their public keys are part of the trust

## Problem

Tokens were signed with HS256, so every gateway had the signing key. A test removed a machine and then logged in with a token from that
machine's directory. The remedy was a new secret, a renewal of every host and a restart of every gateway, which refused all players' tokens at once.

## Options

None was timed against another; they differ in what a revocation ends.

| Where the public keys are | Verdict |
|---|---|
| A file that `install-directory` copies | A rotation needs two renewals of 250 hosts, and an outdated directory reinstalls a retired key. The secret and the admin token both had that bug. |
| The catalog | `manager recover` may adopt an older catalog, and so revive a key. |
| **The trust** | It only grows, merges in any order, and already reaches every node. A rotation is one command. |

| Who has a private key | Verdict |
|---|---|
| Every operator has the same one | Each revocation of an operator forces a rotation in the login service. |
| Nobody: certificates sign all tokens | The login service would need an operator's rights, and no token would survive `backup restore`, which creates a new authority. |
| **The first directory and the login service have keys; other operators sign with their certificates** | Revoking an operator ends that operator's tokens and nobody else's. |

## Details

- A new cluster has no `token.secret`. Keeping one in the first directory alone would let an HS256 login service pass on a laptop and fail on issued hosts.
- `retire token.secret` is an entry in the trust, not a deletion, so it also holds on hosts that still have the file.
- `revoke` does not retire the keys that an operator added: one of them may be the login service's, and no player could log in.
- Each key has a set of owners. With one owner, two operators who add the same key would leave two trusts that never become equal.
- `kid` only improves the error message. Gateways try each active key, since libraries and key services choose their own `kid`.
- `token.key` is PKCS #8 version 1. Version 2 includes the public key, and OpenSSL 3.0 does not read it.
- Backups hold no public keys. A restore would otherwise revive a key that was retired after the last push, and a staging clone would accept production's tokens.

## Cost

`scripts/time-operations` with 4,000 logins at once on 4 gateways, alternately, with a development build at a load average of about 50: the last
login took 0.40, 0.35 and 0.31 s with Ed25519, and 0.32, 0.32 and 0.23 s with HS256. A token may cost one verification for each active key.
