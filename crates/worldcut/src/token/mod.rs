//! Client tokens: JSON Web Tokens with one of three signatures.
//!
//! | Header | Signer | Principals |
//! |---|---|---|
//! | `EdDSA` | A [`TokenKey`] whose public key is in the cluster's trust | Player, service |
//! | `EdDSA` with `x5c` | The operator's certificate in `x5c` | Any |
//! | `HS256` | `token.secret`, if the cluster has one | Player, service |
//!
//! The header selects a row, and each row has its own keys and a single algorithm. A public key is
//! therefore never used as an HMAC key.

mod key;
mod secret;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};
use serde_json::Number;
use worldcut_core::gateway::Identity;
use worldcut_protocol::ids::ObjectId;
pub use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole, TokenKeys};

pub use self::key::TokenKey;
pub(crate) use self::key::{KEY_FILE, format_key_name, read_public_key};
pub(crate) use self::secret::{SECRET_FILE, read_secret};
use crate::runtime::Credentials;
use crate::runtime::credentials::signature::CertifiedSignature;

#[derive(Serialize, Deserialize)]
struct Claims {
    sub: ObjectId,
    principal: Principal,
    /// Seconds since the Unix epoch. RFC 7519 allows a fraction.
    exp: Number,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbf: Option<f64>,
    /// Only in an operator's token from an earlier release, whose own signature is HS256.
    #[serde(skip_serializing_if = "Option::is_none")]
    operator_signature: Option<CertifiedSignature>,
}

impl Claims {
    fn new(sub: ObjectId, principal: Principal, lifetime: Duration) -> Self {
        let exp = get_unix_time(SystemTime::now()).saturating_add(lifetime).as_secs().into();
        Self { sub, principal, exp, nbf: None, operator_signature: None }
    }

    /// Returns the text that `operator_signature` signs.
    fn format_signed_text(&self) -> String {
        format!("worldcut operator token for {} until {}", self.sub, self.exp)
    }

    fn check_validity_period(&self, now: SystemTime) -> Result<()> {
        let Self { exp, nbf, .. } = self;
        let (now, start) = (get_unix_time(now).as_secs_f64(), nbf.unwrap_or(0.0));
        ensure!(Some(now) < exp.as_f64(), "the token expired at Unix time {exp}");
        ensure!(now >= start, "the token is not valid before Unix time {start}");
        Ok(())
    }
}

/// Issues and verifies tokens with the credentials of one directory.
#[derive(Clone)]
pub(crate) struct Keyring {
    directory: PathBuf,
    /// Has the certificate and the public keys, and follows their changes.
    credentials: Credentials,
    secret: Option<Vec<u8>>,
}

impl Keyring {
    /// `credentials` are those in `directory`.
    pub(crate) fn load(directory: &Path, credentials: Credentials) -> Result<Self> {
        let secret = secret::load_secret(directory)?;
        Ok(Self { directory: directory.to_owned(), credentials, secret })
    }

    /// Returns whether this directory has a `token.secret` that is not retired.
    pub(crate) fn has_active_secret(&self) -> bool {
        self.get_secret(&self.credentials.get_token_keys()).is_ok()
    }

    /// Signs with the first of `token.key`, `token.secret` and an operator's certificate that
    /// gateways accept for `principal`.
    pub(crate) fn issue_token(
        &self,
        actor: ObjectId,
        principal: Principal,
        lifetime: Duration,
    ) -> Result<String> {
        let claims = Claims::new(actor, principal, lifetime);
        if principal != Principal::Operator {
            let keys = self.credentials.get_token_keys();
            if let Some(key) = TokenKey::load(&self.directory)?
                && list_active_keys(&keys).any(|it| it == key.get_public_key())
            {
                return Ok(key.encode_claims(&claims));
            }
            if let Ok(secret) = self.get_secret(&keys) {
                let key = EncodingKey::from_secret(secret)?;
                return Ok(jsonwebtoken::encode(&Header::new(Algorithm::HS256), &claims, &key)?);
            }
        }
        let CertificateInfo { holder, role, .. } = self.credentials.get_certificate();
        ensure!(
            role == CertificateRole::Operator,
            "`token` needs an operator's certificate or {KEY_FILE}, and this directory has only \
             the certificate of {holder}"
        );
        self.sign_with_certificate(&claims)
    }

    fn sign_with_certificate(&self, claims: &Claims) -> Result<String> {
        let (certificate, private_key) = self.credentials.get_certified_key()?;
        let header = Header { x5c: Some(vec![certificate]), ..Header::new(Algorithm::EdDSA) };
        let key = EncodingKey::from_ed_der(private_key.secret_der());
        Ok(jsonwebtoken::encode(&header, claims, &key)?)
    }

    /// Returns the identity in `token` if that is valid at `now`, and the operator's certificate
    /// that signed it, if any.
    pub(crate) fn authenticate_client(
        &self,
        token: &str,
        now: SystemTime,
    ) -> Result<(Identity, Option<CertificateInfo>)> {
        let (claims, mut certificate) =
            self.verify_signature(token, now).context("the token is invalid")?;
        claims.check_validity_period(now)?;
        if claims.principal == Principal::Operator && certificate.is_none() {
            let signature = claims.operator_signature.as_ref().context(
                "an operator's token needs the signature of an operator's certificate; get it \
                 from `token --operator`",
            )?;
            let text = claims.format_signed_text();
            let signer = self.credentials.verify_operator_signature(&text, signature, now);
            certificate = Some(signer.context("the operator's token is invalid")?);
        }
        Ok((Identity { actor: claims.sub, principal: claims.principal }, certificate))
    }

    fn verify_signature(
        &self,
        token: &str,
        now: SystemTime,
    ) -> Result<(Claims, Option<CertificateInfo>)> {
        let Header { alg, kid, x5c, .. } = jsonwebtoken::decode_header(token)?;
        let keys = self.credentials.get_token_keys();
        match (alg, x5c.as_deref()) {
            (Algorithm::EdDSA, Some([encoded, ..])) => {
                let (certificate, public_key) =
                    self.credentials.verify_operator_certificate(encoded, now)?;
                let key = DecodingKey::from_ed_der(&public_key);
                Ok((decode_claims(token, &key, Algorithm::EdDSA)?, Some(certificate)))
            }
            (Algorithm::EdDSA, _) => Ok((decode_with_public_keys(token, kid, &keys)?, None)),
            (Algorithm::HS256, _) => {
                let key = DecodingKey::from_secret(self.get_secret(&keys)?)?;
                Ok((decode_claims(token, &key, Algorithm::HS256)?, None))
            }
            _ => bail!("its algorithm is {alg:?}; expected EdDSA"),
        }
    }

    fn get_secret(&self, keys: &TokenKeys) -> Result<&[u8]> {
        ensure!(!keys.retired.contains(SECRET_FILE), "{SECRET_FILE} is retired; sign with EdDSA");
        self.secret.as_deref().with_context(|| {
            format!("this gateway has no {SECRET_FILE} for HS256; sign with EdDSA")
        })
    }
}

fn list_active_keys(keys: &TokenKeys) -> impl Iterator<Item = &String> {
    keys.owners.keys().filter(|public_key| !keys.retired.contains(&format_key_name(public_key)))
}

/// Tries each key that is not retired, since a login service need not set `kid` to a key's name.
fn decode_with_public_keys(token: &str, kid: Option<String>, keys: &TokenKeys) -> Result<Claims> {
    for public_key in list_active_keys(keys) {
        let key = DecodingKey::from_ed_components(public_key)?;
        match decode_claims(token, &key, Algorithm::EdDSA) {
            Err(error) if *error.kind() == ErrorKind::InvalidSignature => {}
            result => return Ok(result?),
        }
    }
    match kid.filter(|name| keys.retired.contains(name)) {
        Some(name) => bail!("its key {name} is retired"),
        None => bail!("InvalidSignature: no active key of `credentials token-key list` signed it"),
    }
}

fn decode_claims(
    token: &str,
    key: &DecodingKey,
    algorithm: Algorithm,
) -> jsonwebtoken::errors::Result<Claims> {
    let mut validation = Validation::new(algorithm);
    // `check_validity_period` checks `exp` and `nbf`, against its caller's clock and without leeway.
    validation.validate_exp = false;
    Ok(jsonwebtoken::decode(token, key, &validation)?.claims)
}

fn get_unix_time(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
