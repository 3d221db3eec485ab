//! Where a backup is, and the credentials for it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use object_store::aws::{AmazonS3Builder, AwsCredential, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, RetryConfig, StaticCredentialProvider};
use serde::{Deserialize, Serialize};

use super::{Backup, Directory};

/// How long an S3 server may be silent. A request that is safe to repeat gets two attempts.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// The file that `--s3-credentials` names. Nothing is taken from the environment or the host.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct S3Credentials {
    endpoint: String,
    region: String,
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl S3Credentials {
    pub(crate) fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path);
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        // The error's own display would quote a line, which may hold the secret.
        toml::from_str(&text)
            .map_err(|error| anyhow!("invalid {}: {}", path.display(), error.message()))
    }
}

/// A bucket cannot be named without credentials.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Location {
    Directory(PathBuf),
    S3 {
        bucket: String,
        prefix: String,
        credentials: S3Credentials,
        /// Otherwise the keys have `prefix` percent-encoded, as earlier releases wrote them.
        #[serde(default)]
        is_prefix_literal: bool,
    },
}

impl Location {
    /// Parses `s3://BUCKET[/PREFIX]`, or the path of an existing directory.
    pub(crate) fn parse(text: &str, credentials: Option<S3Credentials>) -> Result<Self> {
        match (text.strip_prefix("s3://"), credentials) {
            (Some(path), Some(credentials)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                ensure!(!bucket.is_empty(), "{text} names no bucket");
                Ok(Self::S3 {
                    bucket: bucket.into(),
                    prefix: prefix.into(),
                    credentials,
                    is_prefix_literal: false,
                })
            }
            (Some(_), None) => bail!("{text} needs --s3-credentials FILE"),
            (None, Some(_)) => bail!("--s3-credentials needs s3://BUCKET/PREFIX, not {text}"),
            // Creating the directory would hide that a remote file system is not mounted.
            (None, None) => {
                Ok(Self::Directory(Path::new(text).canonicalize().with_context(|| {
                    format!("{text} is neither an existing directory nor s3://BUCKET/PREFIX")
                })?))
            }
        }
    }

    /// Takes the prefix as it was typed, unless only its percent-encoded form has a backup.
    pub(crate) async fn resolve_prefix(self) -> Result<Self> {
        let mut literal = self.clone();
        let Self::S3 { prefix, is_prefix_literal, .. } = &mut literal else { return Ok(self) };
        if !Key::parse(&prefix).is_ok_and(|key| key != Key::from(prefix.as_str())) {
            return Ok(self);
        }
        *is_prefix_literal = true;
        for location in [&literal, &self] {
            if !location.open_backup()?.list_manifest_ids().await?.is_empty() {
                return Ok(location.clone());
            }
        }
        Ok(literal)
    }

    /// Loads the credentials from `path` again, and returns whether they have changed. A pipe can be
    /// read only once.
    pub(crate) fn reload_credentials(&mut self, path: &Path) -> Result<bool> {
        match self {
            Self::S3 { credentials, .. } if path.is_file() => {
                let old_credentials = std::mem::replace(credentials, S3Credentials::load(path)?);
                Ok(old_credentials != *credentials)
            }
            _ => Ok(false),
        }
    }

    pub(crate) fn open_backup(&self) -> Result<Backup> {
        self.open_with_timeout(READ_TIMEOUT)
    }

    fn open_with_timeout(&self, read_timeout: Duration) -> Result<Backup> {
        let (bucket, prefix, credentials) = match self.clone() {
            Self::Directory(path) => {
                let directory = Directory::open(path)?;
                let store = LocalFileSystem::new_with_prefix(&directory.path)?.with_fsync(true);
                return Ok(Backup::new(store, Some(directory)));
            }
            Self::S3 { bucket, prefix, credentials, is_prefix_literal: true } => {
                (bucket, Key::parse(prefix)?, credentials)
            }
            Self::S3 { bucket, prefix, credentials, .. } => (bucket, prefix.into(), credentials),
        };
        let S3Credentials { endpoint, region, access_key_id, secret_access_key, session_token } =
            credentials;
        let is_plain_http = endpoint.starts_with("http://");
        ensure!(
            is_plain_http || endpoint.starts_with("https://"),
            "endpoint {endpoint:?} does not start with https:// or http://"
        );
        let credential = AwsCredential {
            key_id: access_key_id,
            secret_key: secret_access_key,
            token: session_token,
        };
        let options = ClientOptions::new()
            .with_allow_http(is_plain_http)
            .with_timeout_disabled()
            .with_read_timeout(read_timeout);
        let retry = RetryConfig { retry_timeout: 2 * read_timeout, ..RetryConfig::default() };
        // Without a provider, the builder would ask the host's instance metadata service.
        let store = AmazonS3Builder::new()
            .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
            .with_client_options(options)
            .with_retry(retry)
            // Several S3-compatible servers lack DeleteObjects.
            .with_disable_bulk_delete(true)
            // A bucket with Object Lock refuses an upload without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_endpoint(endpoint)
            .with_region(region)
            .with_bucket_name(bucket)
            .build()?;
        Ok(Backup::new(PrefixStore::new(store, prefix), None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::objects::catch_damage;

    #[tokio::test]
    async fn a_silent_server_fails_each_request_and_is_not_taken_for_damage() {
        // The kernel accepts connections, as it does for a paused process.
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let credentials = S3Credentials {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            region: "region".into(),
            access_key_id: "id".into(),
            secret_access_key: "secret".into(),
            session_token: None,
        };
        let location = Location::parse("s3://bucket/world", Some(credentials)).unwrap();
        let backup = location.open_with_timeout(Duration::from_millis(50)).unwrap();
        let path = "layer".into();
        assert!(backup.list_copies().await.is_err());
        assert!(backup.write_object(&path, "contents".into()).await.is_err());
        assert!(catch_damage(backup.read_object(&path, Ok).await).is_err());
    }

    #[test]
    fn credentials_are_reloaded_from_a_file_and_kept_if_it_is_invalid() -> Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        let write_secret = |secret: &str| {
            let fields = "endpoint = 'http://127.0.0.1:1'\nregion = 'r'\naccess_key_id = 'id'";
            std::fs::write(&file, format!("{fields}\nsecret_access_key = {secret}"))
        };
        write_secret("'old'")?;
        let mut location = Location::parse("s3://b", Some(S3Credentials::load(file.path())?))?;
        assert!(!location.reload_credentials(file.path())?);
        write_secret("'new'")?;
        assert!(location.reload_credentials(file.path())?);
        write_secret("'truncated")?;
        assert!(location.reload_credentials(file.path()).is_err());
        assert!(!location.reload_credentials(Path::new("/dev/null"))?);
        assert!(serde_json::to_string(&location)?.contains(r#""secret_access_key":"new""#));
        Ok(())
    }

    #[tokio::test]
    async fn a_missing_root_is_no_empty_backup_and_is_not_created_again() -> Result<()> {
        let root = tempfile::tempdir()?;
        let backup = Location::Directory(root.path().into()).open_backup()?;
        std::fs::remove_dir(&root)?;
        assert!(backup.list_copies().await.is_err());
        assert!(backup.write_object(&"packs/1".into(), "".into()).await.is_err());
        assert!(backup.create_object(&"snapshots/1.json".into(), "".into()).await.is_err());
        assert!(!root.path().exists());
        Ok(())
    }

    #[test]
    fn a_bucket_needs_every_credential_and_errors_omit_the_secret() {
        let error = Location::parse("s3://bucket/world", None).err().unwrap();
        assert!(error.to_string().contains("--s3-credentials"), "{error}");

        let file = tempfile::NamedTempFile::new().unwrap();
        for (text, expected) in [
            ("endpoint = 'http://127.0.0.1:1'\nregion = 'r'", "access_key_id"),
            ("secret_access_key = hunter2", "invalid"),
        ] {
            std::fs::write(&file, text).unwrap();
            let error = format!("{:#}", S3Credentials::load(file.path()).err().unwrap());
            assert!(error.contains(expected) && !error.contains("hunter2"), "{error}");
        }
    }
}
