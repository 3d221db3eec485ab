//! The Ed25519 keys of client tokens, and their files.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivatePkcs8KeyDer, SubjectPublicKeyInfoDer};
use worldcut_protocol::ids::ObjectId;
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};

use super::{Claims, Principal};
use crate::runtime::credentials::files::read_optional_file;
use crate::runtime::write_durably;

/// A private key in PKCS #8. `credentials issue` never copies it.
pub(crate) const KEY_FILE: &str = "token.key";

/// Signs players' and services' tokens.
pub struct TokenKey {
    private_key_der: Vec<u8>,
    public_key: String,
}

impl TokenKey {
    /// Returns a random key. Gateways refuse its tokens until its public key is added.
    pub fn generate() -> Result<Self> {
        // OpenSSL 3.0, and so many JWT libraries, cannot read version 2 of PKCS #8.
        Self::from_der(Ed25519KeyPair::generate()?.to_pkcs8v1()?.as_ref())
    }

    /// Returns `None` if the credentials in `directory` have no `token.key`.
    pub fn load(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(KEY_FILE);
        let key = read_optional_file(&path)?.map(|pem| Self::from_pem(&pem)).transpose();
        key.with_context(|| format!("invalid {}", path.display()))
    }

    fn from_pem(pem: &str) -> Result<Self> {
        let der = PrivatePkcs8KeyDer::from_pem_slice(pem.as_bytes());
        Self::from_der(der.ok().context("expected an Ed25519 key in PEM")?.secret_pkcs8_der())
    }

    fn from_der(der: &[u8]) -> Result<Self> {
        let pair = Ed25519KeyPair::from_pkcs8(der).ok().context("the key is not an Ed25519 key")?;
        let public_key = BASE64_URL_SAFE_NO_PAD.encode(pair.public_key());
        Ok(Self { private_key_der: der.to_vec(), public_key })
    }

    /// Saves a key from [`Self::generate`], whose Base64 fits on one line of a PEM file.
    pub(crate) fn save(&self, directory: &Path) -> Result<()> {
        let text = BASE64_STANDARD.encode(&self.private_key_der);
        let pem = format!("-----BEGIN PRIVATE KEY-----\n{text}\n-----END PRIVATE KEY-----\n");
        write_durably(&directory.join(KEY_FILE), &pem)
    }

    /// Returns the public key in Base64url.
    pub(crate) fn get_public_key(&self) -> &str {
        &self.public_key
    }

    /// Returns a token that opens connections for `actor` during `lifetime`. For an operator, use
    /// [`crate::cluster::Cluster::issue_token`].
    pub fn issue_token(&self, actor: ObjectId, principal: Principal, lifetime: Duration) -> String {
        self.encode_claims(&Claims::new(actor, principal, lifetime))
    }

    pub(super) fn encode_claims(&self, claims: &Claims) -> String {
        let kid = Some(format_key_name(&self.public_key));
        let header = Header { kid, ..Header::new(Algorithm::EdDSA) };
        jsonwebtoken::encode(&header, claims, &EncodingKey::from_ed_der(&self.private_key_der))
            .expect("`from_der` has validated the key")
    }
}

/// Returns the name by which commands and a token's `kid` refer to `public_key`.
pub(crate) fn format_key_name(public_key: &str) -> String {
    format!("token-{:016x}", xxhash_rust::xxh3::xxh3_64(public_key.as_bytes()))
}

/// Returns the public key, in Base64url, of the PEM file at `path`, which has either key of a pair.
pub(crate) fn read_public_key(path: &Path) -> Result<String> {
    let pem = read_optional_file(path)?;
    let pem = pem.with_context(|| format!("{} is missing or empty", path.display()))?;
    parse_public_key(&pem).with_context(|| format!("invalid {}", path.display()))
}

fn parse_public_key(pem: &str) -> Result<String> {
    for label in ["PUBLIC", "PRIVATE"] {
        let key_count = pem.matches(&format!("-----BEGIN {label} KEY-----")).count();
        ensure!(key_count <= 1, "the file has {key_count} keys; add each from a file of its own");
    }
    let Ok(der) = SubjectPublicKeyInfoDer::from_pem_slice(pem.as_bytes()) else {
        return Ok(TokenKey::from_pem(pem)?.public_key);
    };
    let Ok((_, info)) = SubjectPublicKeyInfo::from_der(&der) else {
        bail!("the public key is malformed");
    };
    let bytes = &info.subject_public_key.data;
    ensure!(
        info.algorithm.algorithm == OID_SIG_ED25519 && bytes.len() == 32,
        "the key is not an Ed25519 key"
    );
    Ok(BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_two_keys_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let generate_pem = || {
            TokenKey::generate().unwrap().save(directory.path()).unwrap();
            std::fs::read_to_string(directory.path().join(KEY_FILE)).unwrap()
        };
        assert!(parse_public_key(&generate_pem()).is_ok());
        let error = parse_public_key(&(generate_pem() + &generate_pem())).unwrap_err();
        assert!(error.to_string().contains("has 2 keys"), "{error}");
    }
}
