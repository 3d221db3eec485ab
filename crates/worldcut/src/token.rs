//! Client tokens: JSON Web Tokens, signed with HS256 under the cluster's secret. Every host has
//! that secret, so an operator's token is also signed by an operator's certificate.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};
use serde_json::Number;
use worldcut_core::gateway::Identity;
use worldcut_protocol::ids::ObjectId;
pub use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::protocol::trust::CertificateInfo;

use crate::runtime::Credentials;
use crate::runtime::credentials::signature::CertifiedSignature;

pub(crate) const SECRET_FILE: &str = "token.secret";
/// RFC 7518 requires an HS256 key of at least 256 bits.
const MIN_SECRET_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
struct Claims {
    sub: ObjectId,
    principal: Principal,
    /// Seconds since the Unix epoch. RFC 7519 allows a fraction.
    exp: Number,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbf: Option<f64>,
    /// Signs [`Claims::format_signed_text`].
    #[serde(skip_serializing_if = "Option::is_none")]
    operator_signature: Option<CertifiedSignature>,
}

impl Claims {
    fn new(sub: ObjectId, principal: Principal, lifetime: Duration) -> Self {
        let exp = get_unix_time(SystemTime::now()).saturating_add(lifetime).as_secs().into();
        Self { sub, principal, exp, nbf: None, operator_signature: None }
    }

    fn format_signed_text(&self) -> String {
        format!("worldcut operator token for {} until {}", self.sub, self.exp)
    }
}

/// Returns the key in the file at `path`, without a byte order mark or surrounding whitespace.
pub(crate) fn read_secret(path: &Path) -> Result<Vec<u8>> {
    let secret = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let secret = secret.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&secret).trim_ascii();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        "{} has fewer than {MIN_SECRET_BYTES} bytes",
        path.display()
    );
    Ok(secret.to_vec())
}

/// Signs and verifies tokens. The secret is the text of the file `token.secret`, so a studio's
/// login service can sign tokens with any JWT library.
#[derive(Clone)]
pub struct TokenKey {
    encoding: EncodingKey,
    decoding: DecodingKey,
    validation: Validation,
}

impl TokenKey {
    /// Creates a random secret in `directory`. Fails if it already has one.
    pub fn generate(directory: &Path) -> Result<Self> {
        let path = directory.join(SECRET_FILE);
        let secret = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(secret.as_bytes()).and_then(|()| file.sync_all()))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Self::load(directory)
    }

    /// Reads the file that [`TokenKey::generate`] wrote.
    pub fn load(directory: &Path) -> Result<Self> {
        let secret = &read_secret(&directory.join(SECRET_FILE))?;
        let mut validation = Validation::new(Algorithm::HS256);
        // `verify_claims` checks `exp` and `nbf`, against its caller's clock and without leeway.
        validation.validate_exp = false;
        let (encoding, decoding) =
            (EncodingKey::from_secret(secret)?, DecodingKey::from_secret(secret)?);
        Ok(Self { encoding, decoding, validation })
    }

    /// Returns a token that opens connections for `actor` during `lifetime`. For an operator, use
    /// [`crate::cluster::Cluster::issue_token`].
    pub fn issue_token(&self, actor: ObjectId, principal: Principal, lifetime: Duration) -> String {
        self.encode_claims(&Claims::new(actor, principal, lifetime))
    }

    /// Returns an operator's token, which is valid only while the certificate of `credentials` is.
    pub(crate) fn issue_operator_token(
        &self,
        actor: ObjectId,
        lifetime: Duration,
        credentials: &Credentials,
    ) -> Result<String> {
        let mut claims = Claims::new(actor, Principal::Operator, lifetime);
        claims.operator_signature = Some(credentials.sign_message(&claims.format_signed_text())?);
        Ok(self.encode_claims(&claims))
    }

    fn encode_claims(&self, claims: &Claims) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::HS256), claims, &self.encoding)
            .expect("the key is an HS256 key")
    }

    /// Returns the identity in `token` if that is valid at `now`, and an operator's certificate.
    pub(crate) fn authenticate_client(
        &self,
        token: &str,
        now: SystemTime,
        credentials: &Credentials,
    ) -> Result<(Identity, Option<CertificateInfo>)> {
        let claims = self.verify_claims(token, now)?;
        let identity = Identity { actor: claims.sub, principal: claims.principal };
        if identity.principal != Principal::Operator {
            return Ok((identity, None));
        }
        let signature = claims.operator_signature.as_ref().context(
            "an operator's token needs the signature of an operator's certificate; get it from \
             `token --operator`",
        )?;
        let certificate = credentials
            .verify_operator_signature(&claims.format_signed_text(), signature, now)
            .context("the operator's token is invalid")?;
        Ok((identity, Some(certificate)))
    }

    /// Returns the identity in `token`, if it has this key's signature and is valid at `now`. That
    /// does not prove that an operator issued it.
    pub fn verify_token(&self, token: &str, now: SystemTime) -> Result<Identity> {
        let Claims { sub, principal, .. } = self.verify_claims(token, now)?;
        Ok(Identity { actor: sub, principal })
    }

    fn verify_claims(&self, token: &str, now: SystemTime) -> Result<Claims> {
        let token = jsonwebtoken::decode::<Claims>(token, &self.decoding, &self.validation);
        let claims = token.context("the token is invalid")?.claims;
        let Claims { exp, nbf, .. } = &claims;
        let (now, start) = (get_unix_time(now).as_secs_f64(), nbf.unwrap_or(0.0));
        ensure!(Some(now) < exp.as_f64(), "the token expired at Unix time {exp}");
        ensure!(now >= start, "the token is not valid before Unix time {start}");
        Ok(claims)
    }
}

fn get_unix_time(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::protocol::trust::CertificateRole;

    use super::*;
    use crate::runtime::credentials::authority::Authority;
    use crate::runtime::credentials::files::AUTHORITY_FILE;

    const LIFETIME: Duration = Duration::from_secs(600);

    fn generate_key() -> TokenKey {
        TokenKey::generate(tempfile::tempdir().unwrap().path()).unwrap()
    }

    #[test]
    fn a_token_names_its_identity_until_it_expires() {
        let key = generate_key();
        let identity = Identity { actor: ObjectId(u64::MAX), principal: Principal::Service(3) };
        let token = key.issue_token(identity.actor, identity.principal, LIFETIME);
        assert_eq!(key.verify_token(&token, SystemTime::now()).unwrap(), identity);
        let error = key.verify_token(&token, SystemTime::now() + LIFETIME).unwrap_err();
        assert!(error.to_string().contains("expired"), "{error}");
    }

    #[test]
    fn a_byte_order_mark_and_a_line_ending_are_not_part_of_the_secret() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (key, path) =
            (TokenKey::generate(directory.path())?, directory.path().join(SECRET_FILE));
        let token = key.issue_token(ObjectId(7), Principal::Player, LIFETIME);
        fs::write(&path, format!("\u{feff}{}\r\n", fs::read_to_string(&path)?))?;
        assert!(TokenKey::load(directory.path())?.verify_token(&token, SystemTime::now()).is_ok());
        Ok(())
    }

    #[test]
    fn another_issuers_token_is_valid_from_nbf_until_a_fractional_exp() {
        let key = generate_key();
        let claims =
            serde_json::json!({"sub": "7", "principal": "player", "nbf": 100, "exp": 200.5});
        let token =
            jsonwebtoken::encode(&Header::new(Algorithm::HS256), &claims, &key.encoding).unwrap();
        let is_valid = [99, 100, 200, 201].map(|seconds| {
            key.verify_token(&token, SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)).is_ok()
        });
        assert_eq!(is_valid, [false, true, true, false]);
    }

    #[test]
    fn foreign_altered_and_unsigned_tokens_are_invalid() {
        let key = generate_key();
        let issue_parts = |principal| -> Vec<String> {
            key.issue_token(ObjectId(7), principal, LIFETIME).split('.').map(Into::into).collect()
        };
        let (player, operator) = (issue_parts(Principal::Player), issue_parts(Principal::Operator));
        // The header `{"alg":"none"}`.
        let unsigned_header = "eyJhbGciOiJub25lIn0";
        for token in [
            generate_key().issue_token(ObjectId(7), Principal::Player, LIFETIME),
            format!("{}.{}.{}", player[0], operator[1], player[2]),
            format!("{unsigned_header}.{}.", operator[1]),
            String::new(),
        ] {
            assert!(key.verify_token(&token, SystemTime::now()).is_err(), "{token}");
        }
    }

    #[test]
    fn an_operators_token_needs_the_signature_of_an_operators_certificate() -> Result<()> {
        let [own, foreign, machine] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (key, operator) = (generate_key(), Credentials::generate(own.path())?);
        let holder = ("machine-0", CertificateRole::Manager);
        let authority = Authority::load(own.path())?.unwrap();
        authority.issue_certificate(machine.path(), holder, LIFETIME, &operator.get_trust())?;
        fs::copy(own.path().join(AUTHORITY_FILE), machine.path().join(AUTHORITY_FILE))?;
        let (machine, now) = (Credentials::load(machine.path())?, SystemTime::now());
        let issue_token = |signer| key.issue_operator_token(ObjectId(7), LIFETIME, signer);

        let valid = issue_token(&operator)?;
        assert_eq!(
            key.authenticate_client(&valid, now, &machine)?.0.principal,
            Principal::Operator
        );
        let mut extended = key.verify_claims(&valid, now)?;
        extended.exp = u32::MAX.into();
        for (token, expected) in [
            (key.issue_token(ObjectId(7), Principal::Operator, LIFETIME), "token --operator"),
            (issue_token(&machine)?, "machine-0 is not an operator"),
            (issue_token(&Credentials::generate(foreign.path())?)?, "UnknownIssuer"),
            (key.encode_claims(&extended), "the signature is not by"),
        ] {
            let error = key.authenticate_client(&token, now, &machine).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
        Ok(())
    }
}
