//! Issues and parses certificates. The common name is the holder, and the unit is its role.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use worldcut_protocol::protocol::trust::{CertificateInfo, CertificateRole, Trust};
use x509_parser::x509::AttributeTypeAndValue;

use super::MEMBER_NAME;
use super::files::{AUTHORITY_KEY_FILE, IDENTITY_FILE, read_optional_file};
use crate::runtime::write_durably;

pub(crate) const DEFAULT_CERTIFICATE_LIFETIME: Duration = Duration::from_hours(365 * 24);

/// The holder of the one certificate, without a role, that an earlier release gave all hosts.
pub(crate) const SHARED_HOLDER: &str = "shared";

/// The highest serial that comes from a clock: a time in the year 2112, in microseconds.
const MAX_CLOCK_SERIAL: u64 = 1 << 52;

/// The key that signs a cluster's certificates.
pub(crate) struct Authority(KeyPair);

impl Authority {
    pub(crate) fn generate() -> Result<Self> {
        Ok(Self(KeyPair::generate_for(&rcgen::PKCS_ED25519)?))
    }

    /// Returns `None` if `directory` does not have the key.
    pub(crate) fn load(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(AUTHORITY_KEY_FILE);
        let key = read_optional_file(&path)?.map(|pem| KeyPair::from_pem(&pem)).transpose();
        Ok(key.with_context(|| format!("invalid {}", path.display()))?.map(Self))
    }

    pub(crate) fn save(&self, directory: &Path) -> Result<()> {
        write_durably(&directory.join(AUTHORITY_KEY_FILE), &self.0.serialize_pem())
    }

    pub(crate) fn get_name(&self) -> String {
        format!("worldcut-{:016x}", xxhash_rust::xxh3::xxh3_64(self.0.public_key_raw()))
    }

    /// Returns the authority's own certificate, in PEM.
    pub(crate) fn build_certificate(&self) -> Result<String> {
        Ok(self.build_parameters().self_signed(&self.0)?.pem())
    }

    fn build_parameters(&self) -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.distinguished_name.push(DnType::CommonName, self.get_name());
        parameters
    }

    /// Writes to `directory` a new key, and a certificate that no revocation in `trust` covers. Its
    /// validity starts in the distant past, so that a host with a slow clock accepts it.
    pub(crate) fn issue_certificate(
        &self,
        directory: &Path,
        (holder, role): (&str, CertificateRole),
        lifetime: Duration,
        trust: &Trust,
    ) -> Result<()> {
        let mut parameters = CertificateParams::new([MEMBER_NAME.to_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, holder);
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, role.get_name());
        parameters.serial_number = Some(choose_serial(holder, trust, get_unix_time()).into());
        parameters.not_after = (SystemTime::now() + lifetime).into();
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519)?;
        let certificate =
            parameters.signed_by(&key, &Issuer::new(self.build_parameters(), &self.0))?;
        write_durably(&directory.join(IDENTITY_FILE), &(certificate.pem() + &key.serialize_pem()))
    }
}

/// Returns a serial above the revoked ones of `holder`.
pub(super) fn choose_serial(holder: &str, trust: &Trust, unix_time: Duration) -> u64 {
    let lowest = trust.revoked_serials.get(holder).map_or(0, |serial| serial.saturating_add(1));
    lowest.max(unix_time.as_micros().min(MAX_CLOCK_SERIAL.into()) as u64)
}

/// Returns a serial that is at least any result of [`choose_serial`] for `trust`, at any time.
/// Adding `unix_time` also covers those that followed an earlier revocation which `trust` lacks.
pub(crate) fn choose_revoked_serial(holder: &str, trust: &Trust, unix_time: Duration) -> u64 {
    choose_serial(holder, trust, Duration::MAX).max(MAX_CLOCK_SERIAL + unix_time.as_millis() as u64)
}

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Reads the fields of a certificate in DER, and verifies nothing.
pub(crate) fn parse_certificate(der: &[u8]) -> Result<CertificateInfo> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der)?;
    let get_text = |attribute: Option<&AttributeTypeAndValue>| {
        attribute.and_then(|it| it.as_str().ok()).unwrap_or_default().to_owned()
    };
    let subject = certificate.subject();
    let (holder, role, serial) = match subject.iter_organizational_unit().next() {
        None => (SHARED_HOLDER.to_owned(), CertificateRole::Operator, 0),
        unit => {
            let role = CertificateRole::ALL.into_iter().find(|it| it.get_name() == get_text(unit));
            let serial = u64::try_from(&certificate.serial).unwrap_or(0);
            (get_text(subject.iter_common_name().next()), role.unwrap_or_default(), serial)
        }
    };
    let authority = get_text(certificate.issuer().iter_common_name().next());
    let expiry_unix_time_s = certificate.validity().not_after.timestamp().max(0) as u64;
    Ok(CertificateInfo { holder, role, authority, serial, expiry_unix_time_s })
}
