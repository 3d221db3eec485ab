use std::fs;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::*;
use crate::runtime::credentials::authority::Authority;
use crate::runtime::credentials::files::AUTHORITY_FILE;

const LIFETIME: Duration = Duration::from_secs(600);
const ACTOR: ObjectId = ObjectId(7);
const SECRET: &str = "0123456789abcdef0123456789abcdef";

struct Directory {
    directory: TempDir,
    keyring: Keyring,
}

impl Directory {
    /// Returns an operator's directory with a `token.key`.
    fn create() -> Self {
        let (directory, key) = (tempfile::tempdir().unwrap(), TokenKey::generate().unwrap());
        let credentials = Credentials::generate(directory.path()).unwrap();
        key.save(directory.path()).unwrap();
        credentials.add_token_key(key.get_public_key()).unwrap();
        Self { keyring: Keyring::load(directory.path(), credentials).unwrap(), directory }
    }

    fn issue_directory(&self, role: CertificateRole) -> Self {
        let (source, directory) = (self.directory.path(), tempfile::tempdir().unwrap());
        let (target, trust) = (directory.path(), self.keyring.credentials.get_trust());
        let authority = Authority::load(source).unwrap().unwrap();
        authority.issue_certificate(target, ("holder", role), LIFETIME, &trust).unwrap();
        fs::copy(source.join(AUTHORITY_FILE), target.join(AUTHORITY_FILE)).unwrap();
        self.keyring.credentials.complete_directory(target, role).unwrap();
        let keyring = Keyring::load(target, Credentials::load(target).unwrap()).unwrap();
        Self { directory, keyring }
    }

    fn write_secret(&mut self, text: &str) -> Result<()> {
        fs::write(self.directory.path().join(SECRET_FILE), text)?;
        self.keyring = Keyring::load(self.directory.path(), self.keyring.credentials.clone())?;
        Ok(())
    }

    fn load_key(&self) -> TokenKey {
        TokenKey::load(self.directory.path()).unwrap().unwrap()
    }

    fn retire_key(&self, name: &str) {
        let mut trust = self.keyring.credentials.get_trust();
        trust.token_keys.retired.insert(name.into());
        self.keyring.credentials.merge_trust(&trust);
        self.keyring.credentials.reload().unwrap();
    }

    fn issue_token(&self, principal: Principal) -> String {
        self.keyring.issue_token(ACTOR, principal, LIFETIME).unwrap()
    }

    #[track_caller]
    fn verify_token(&self, token: &str) -> Principal {
        self.keyring.authenticate_client(token, SystemTime::now()).unwrap().0.principal
    }

    #[track_caller]
    fn expect_refusal(&self, token: &str, expected: &str) {
        let error = self.keyring.authenticate_client(token, SystemTime::now()).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

fn build_claims(principal: Principal) -> Claims {
    Claims::new(ACTOR, principal, LIFETIME)
}

fn sign_with_secret(header: &Header, claims: &impl Serialize, secret: &[u8]) -> String {
    jsonwebtoken::encode(header, claims, &EncodingKey::from_secret(secret).unwrap()).unwrap()
}

fn replace_part(token: &str, index: usize, value: Value) -> String {
    let mut parts = Vec::from_iter(token.split('.').map(String::from));
    parts[index] = BASE64_URL_SAFE_NO_PAD.encode(value.to_string());
    parts.join(".")
}

#[test]
fn a_token_names_its_identity_until_it_expires() {
    let operator = Directory::create();
    let gateway = operator.issue_directory(CertificateRole::Machine).keyring;
    let identity = Identity { actor: ObjectId(u64::MAX), principal: Principal::Service(3) };
    let token = operator.keyring.issue_token(identity.actor, identity.principal, LIFETIME).unwrap();
    assert_eq!(gateway.authenticate_client(&token, SystemTime::now()).unwrap(), (identity, None));
    let error = gateway.authenticate_client(&token, SystemTime::now() + LIFETIME).unwrap_err();
    assert!(error.to_string().contains("expired"), "{error}");
}

#[test]
fn a_byte_order_mark_and_a_line_ending_are_not_part_of_the_secret() {
    let mut gateway = Directory::create();
    gateway.write_secret(&format!("\u{feff}{SECRET}\r\n")).unwrap();
    let claims = build_claims(Principal::Player);
    gateway.verify_token(&sign_with_secret(&Header::default(), &claims, SECRET.as_bytes()));
}

#[test]
fn another_issuers_token_is_valid_from_nbf_until_a_fractional_exp() {
    let mut gateway = Directory::create();
    gateway.write_secret(SECRET).unwrap();
    let claims = json!({"sub": "7", "principal": "player", "nbf": 100, "exp": 200.5});
    let token = sign_with_secret(&Header::default(), &claims, SECRET.as_bytes());
    let is_valid = [99, 100, 200, 201].map(|seconds| {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        gateway.keyring.authenticate_client(&token, now).is_ok()
    });
    assert_eq!(is_valid, [false, true, true, false]);
}

#[test]
fn foreign_altered_and_unsigned_tokens_are_invalid() {
    let operator = Directory::create();
    let service_claims = json!(build_claims(Principal::Service(1)));
    let mut tokens = vec![Directory::create().issue_token(Principal::Player), String::new()];
    for valid in [Principal::Player, Principal::Operator].map(|it| operator.issue_token(it)) {
        let unsigned = replace_part(&valid, 0, json!({"alg": "none"}));
        tokens.push(replace_part(&valid, 1, service_claims.clone()));
        tokens.push(format!("{}.", unsigned.rsplit_once('.').unwrap().0));
        tokens.push(format!("{}.", valid.rsplit_once('.').unwrap().0));
    }
    tokens.iter().for_each(|token| operator.expect_refusal(token, "the token is invalid"));
}

#[test]
fn a_public_key_is_never_an_hmac_key() {
    let mut operator = Directory::create();
    let public_key = operator.load_key().get_public_key().to_owned();
    let raw_key = BASE64_URL_SAFE_NO_PAD.decode(&public_key).unwrap();
    let certified = jsonwebtoken::decode_header(operator.issue_token(Principal::Operator)).unwrap();
    let certificate = &certified.x5c.as_ref().unwrap()[0];
    let (_, certified_key) = (operator.keyring.credentials)
        .verify_operator_certificate(certificate, SystemTime::now())
        .unwrap();
    let named = Header { kid: Some(format_key_name(&public_key)), ..Header::default() };
    let mut tokens = Vec::new();
    for (header, secret) in
        [(&named, public_key.as_bytes()), (&named, &raw_key), (&certified, &certified_key)]
    {
        for alg in [Algorithm::HS256, Algorithm::HS512] {
            let header = Header { alg, ..header.clone() };
            tokens.push(sign_with_secret(&header, &build_claims(Principal::Player), secret));
        }
    }
    tokens.iter().for_each(|token| operator.expect_refusal(token, "EdDSA"));
    operator.write_secret(SECRET).unwrap();
    tokens.iter().for_each(|token| operator.expect_refusal(token, "the token is invalid"));

    let error = operator.write_secret(&format!("-----BEGIN PUBLIC KEY-----\n{public_key}"));
    assert!(error.unwrap_err().to_string().contains("is a public key"));
}

#[test]
fn only_an_operators_certificate_signs_tokens() {
    let operator = Directory::create();
    let machine = operator.issue_directory(CertificateRole::Manager);
    let alice = operator.issue_directory(CertificateRole::Operator);
    for principal in [Principal::Player, Principal::Service(1), Principal::Operator] {
        assert_eq!(machine.verify_token(&alice.issue_token(principal)), principal);
        assert!(machine.keyring.issue_token(ACTOR, principal, LIFETIME).is_err());
        let sign_claims =
            |it: &Directory| it.keyring.sign_with_certificate(&build_claims(principal)).unwrap();
        machine.expect_refusal(&sign_claims(&machine), "holder is not an operator");
        machine.expect_refusal(&sign_claims(&Directory::create()), "UnknownIssuer");

        // Any gateway has seen an operator's certificate.
        let header = jsonwebtoken::decode_header(sign_claims(&alice)).unwrap();
        let (_, own_key) = machine.keyring.credentials.get_certified_key().unwrap();
        let own_key = EncodingKey::from_ed_der(own_key.secret_der());
        let token = jsonwebtoken::encode(&header, &build_claims(principal), &own_key).unwrap();
        machine.expect_refusal(&token, "InvalidSignature");
    }
    let token = operator.load_key().issue_token(ACTOR, Principal::Operator, LIFETIME);
    machine.expect_refusal(&token, "token --operator");
}

#[test]
fn an_operators_token_of_an_earlier_release_needs_an_operators_signature() {
    let operator = Directory::create();
    let mut machine = operator.issue_directory(CertificateRole::Manager);
    machine.write_secret(SECRET).unwrap();
    let sign_claims = |signer: &Directory| {
        let mut claims = build_claims(Principal::Operator);
        let signature = signer.keyring.credentials.sign_message(&claims.format_signed_text());
        claims.operator_signature = Some(signature.unwrap());
        claims
    };
    let encode = |claims: &Claims| sign_with_secret(&Header::default(), claims, SECRET.as_bytes());
    assert_eq!(machine.verify_token(&encode(&sign_claims(&operator))), Principal::Operator);
    for (claims, expected) in [
        (build_claims(Principal::Operator), "token --operator"),
        (sign_claims(&machine), "holder is not an operator"),
        (sign_claims(&Directory::create()), "UnknownIssuer"),
        (Claims { exp: u32::MAX.into(), ..sign_claims(&operator) }, "the signature is not by"),
    ] {
        machine.expect_refusal(&encode(&claims), expected);
    }
}

#[test]
fn a_directory_signs_with_its_first_key_that_is_not_retired() {
    let mut operator = Directory::create();
    operator.write_secret(SECRET).unwrap();
    for name in [&format_key_name(operator.load_key().get_public_key()), SECRET_FILE] {
        let token = operator.issue_token(Principal::Player);
        operator.verify_token(&token);
        operator.retire_key(name);
        operator.expect_refusal(&token, &format!("{name} is retired"));
    }
    operator.verify_token(&operator.issue_token(Principal::Player));
}

#[test]
fn either_file_of_an_ed25519_pair_gives_its_public_key() {
    let read_pem = |pem: String| {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, pem).unwrap();
        read_public_key(file.path()).map_err(|error| format!("{error:#}"))
    };
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let expected = BASE64_URL_SAFE_NO_PAD.encode(pair.public_key_raw());
    for pem in [pair.public_key_pem(), pair.serialize_pem()] {
        assert_eq!(read_pem(pem).unwrap(), expected);
    }
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    for pem in [pair.public_key_pem(), pair.serialize_pem(), SECRET.into()] {
        assert!(read_pem(pem).unwrap_err().contains("an Ed25519 key"));
    }
}
