//! Adds, rotates and retires the keys of client tokens while the cluster runs. The public keys are
//! part of the trust, so they reach every gateway as revocations do.

use anyhow::{Result, ensure};
use serde::Serialize;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::names::join_names;

use super::{CREDENTIALS_DIRECTORY, Certificates};
use crate::token::{SECRET_FILE, TokenKey, format_key_name};

/// A public key of client tokens, or `token.secret`.
#[derive(Serialize)]
pub(crate) struct TokenKeyReport {
    pub name: String,
    pub algorithm: &'static str,
    pub is_retired: bool,
    /// Whether this directory has the private key or the secret.
    pub is_local: bool,
    /// The operators who added the key.
    pub owners: Vec<String>,
}

impl Certificates<'_> {
    /// Returns the keys that this directory knows.
    pub(crate) fn list_token_keys(&self) -> Result<Vec<TokenKeyReport>> {
        let directory = self.cluster.directory.join(CREDENTIALS_DIRECTORY);
        let (keys, local_key) =
            (self.cluster.credentials.get_token_keys(), TokenKey::load(&directory)?);
        let mut reports = Vec::from_iter(keys.owners.into_iter().map(|(public_key, owners)| {
            let name = format_key_name(&public_key);
            TokenKeyReport {
                algorithm: "EdDSA",
                is_retired: keys.retired.contains(&name),
                is_local: local_key.as_ref().is_some_and(|it| it.get_public_key() == public_key),
                owners: owners.into_iter().collect(),
                name,
            }
        }));
        let is_retired = keys.retired.contains(SECRET_FILE);
        let is_local = directory.join(SECRET_FILE).try_exists()?;
        if is_retired || is_local {
            let (name, owners) = (SECRET_FILE.into(), Vec::new());
            reports.push(TokenKeyReport { name, algorithm: "HS256", is_retired, is_local, owners });
        }
        Ok(reports)
    }

    /// Makes gateways accept the tokens of `public_key`. Returns the nodes that have not confirmed
    /// it, which are all nodes before the first start.
    pub(crate) async fn add_token_key(&self, public_key: &str) -> Result<Vec<NodeId>> {
        self.check_operator("credentials token-key add")?;
        self.fetch_trust_or_rejection().await?;
        self.check_key_not_retired(public_key)?;
        self.cluster.credentials.add_token_key(public_key)?;
        let unconfirmed = self.publish_trust(&self.cluster.credentials.get_trust()).await?;
        // Managers that were too slow for the first request may have answered this one.
        self.check_key_not_retired(public_key).map(|()| unconfirmed)
    }

    fn check_key_not_retired(&self, public_key: &str) -> Result<()> {
        let name = format_key_name(public_key);
        ensure!(
            !self.cluster.credentials.get_token_keys().retired.contains(&name),
            "{name} is retired, and cannot be added again"
        );
        Ok(())
    }

    /// Adds a new key, and then replaces this directory's `token.key` by it. Returns its name.
    pub(crate) async fn rotate_token_key(&self) -> Result<String> {
        let command = "credentials token-key rotate";
        self.check_operator(command)?;
        self.fetch_current_trust("the new key", command).await?;
        let key = TokenKey::generate()?;
        self.cluster.credentials.add_token_key(key.get_public_key())?;
        self.publish_change(&self.cluster.credentials.get_trust(), "the new key", command).await?;
        key.save(&self.cluster.directory.join(CREDENTIALS_DIRECTORY))?;
        Ok(format_key_name(key.get_public_key()))
    }

    /// Makes gateways refuse the tokens of the key `name` for good. Open connections stay.
    pub(crate) async fn retire_token_key(&self, name: &str) -> Result<()> {
        self.check_operator("credentials token-key retire")?;
        let command = format!("credentials token-key retire {name}");
        self.fetch_current_trust("the revocation", &command).await?;
        let mut trust = self.cluster.credentials.get_trust();
        let mut names =
            Vec::from_iter(trust.token_keys.owners.keys().map(|it| format_key_name(it)));
        // Hosts may have the secret even if this directory does not.
        names.push(SECRET_FILE.into());
        ensure!(
            names.iter().any(|it| it == name),
            "there is no token key {name}; expected one of {}",
            join_names(&names)
        );
        trust.token_keys.retired.insert(name.into());
        self.publish_revocation(&trust, &command).await
    }

    /// Returns a warning for each key with which `holder` may sign tokens despite a revocation.
    pub(crate) fn describe_exposed_token_keys(&self, holder: &str) -> Result<Vec<String>> {
        let mut keys = self.list_token_keys()?;
        keys.retain(|key| {
            !key.is_retired && (key.name == SECRET_FILE || key.owners.iter().any(|it| it == holder))
        });
        let describe_key = |TokenKeyReport { name, .. }| {
            format!(
                "{holder} may still sign client tokens with {name}; give the login service a key \
                 from `credentials token-key rotate`, and run `credentials token-key retire {name}`"
            )
        };
        Ok(keys.into_iter().map(describe_key).collect())
    }
}
