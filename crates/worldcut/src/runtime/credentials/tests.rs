use super::*;

#[test]
fn a_certificate_beside_its_authority_is_renewed() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let credentials = Credentials::generate(directory.path())?;
    let authority = Authority::load(directory.path())?.unwrap();
    let trust = Trust::default();
    authority.issue_certificate(directory.path(), FIRST_OPERATOR, Duration::ZERO, &trust)?;
    credentials.reload()?;
    credentials.shared.renew_certificate()?;
    credentials.reload()?;
    assert!(credentials.get_certificate().expiry_unix_time_s > get_unix_time().as_secs());
    Ok(())
}

fn build_revocation(holder: &str) -> Trust {
    Trust { revoked_serials: [(holder.into(), 1)].into(), ..Trust::default() }
}

#[test]
fn a_blank_trust_file_is_an_error() -> Result<()> {
    let directory = tempfile::tempdir()?;
    drop(Credentials::generate(directory.path())?);
    std::fs::write(directory.path().join(TRUST_FILE), "\n")?;
    let error = Credentials::load(directory.path()).err().unwrap();
    assert!(error.to_string().contains(TRUST_FILE), "{error}");
    Ok(())
}

#[test]
fn a_received_revocation_applies_despite_a_damaged_file() -> Result<()> {
    for name in [TRUST_FILE, AUTHORITY_FILE, files::IDENTITY_FILE] {
        let directory = tempfile::tempdir()?;
        let credentials = Credentials::generate(directory.path())?;
        std::fs::write(directory.path().join(name), "damaged")?;
        credentials.merge_trust(&build_revocation("alice"));
        assert!(credentials.reload().is_err(), "{name}");
        assert!(credentials.get_trust().revoked_serials.contains_key("alice"), "{name}");
    }
    Ok(())
}

#[test]
fn saving_trust_keeps_the_entries_of_other_processes() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let initial = Credentials::generate(directory.path())?.get_trust();
    let path = directory.path().join(files::TRUST_COPY_FILE);
    for holder in ["alice", "bob"] {
        let mut trust = build_revocation(holder);
        trust.merge(&initial);
        save_trust(&path, &trust)?;
    }
    assert_eq!(read_trust_copy(&path, &initial)?.revoked_serials.len(), 2);
    Ok(())
}

#[test]
fn a_revocation_covers_certificates_from_any_clock_and_none_issued_later() {
    use authority::{choose_revoked_serial, choose_serial};
    let times = [0, 60, 10_000].map(|years| Duration::from_hours(years * 365 * 24));
    for (issue_time, revocation_time) in times.iter().flat_map(|a| times.map(|b| (*a, b))) {
        let mut trust = Trust::default();
        for _ in 0..3 {
            let serial = choose_serial("alice", &trust, issue_time);
            assert!(trust.revoked_serials.get("alice") < Some(&serial));
            let revoked_serial = choose_revoked_serial("alice", &trust, revocation_time);
            assert!(revoked_serial >= serial, "{issue_time:?}, {revocation_time:?}");
            trust.revoked_serials.insert("alice".into(), revoked_serial);
        }
    }
}
