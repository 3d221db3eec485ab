//! Chooses the configuration of a restored cluster.
//!
//! A copy may hold a `worldcut.toml` with a typo, which the running cluster had ignored in favor of
//! the last valid version.

use anyhow::Result;

use super::objects::catch_unreadable;
use super::{Backup, Manifest};
use crate::cluster::Config;

impl Config {
    /// Removes `gateway.public_url`, which names the gateways of the cluster that wrote the backup.
    pub(crate) fn remove_public_url(&self) -> Result<Self> {
        let mut table: toml::Table = self.to_toml().parse()?;
        if let Some(toml::Value::Table(gateway)) = table.get_mut("gateway") {
            gateway.remove("public_url");
        }
        Self::parse(&table.to_string())
    }
}

impl Backup {
    /// Returns the first of these that `prepare` accepts: the configuration of the newest earlier
    /// copy from the same cluster, or that of `manifest` without its misspelled sections. Also
    /// returns a description of the choice.
    pub(crate) async fn find_fallback_config(
        &self,
        manifest: &Manifest,
        prepare: impl Fn(Config) -> Result<Config>,
    ) -> Result<Option<(Config, String)>> {
        let ids = self.list_manifest_ids().await?;
        let mut rejected_text = manifest.config.clone();
        for id in ids.into_iter().rev().filter(|id| *id < manifest.snapshot.id) {
            let Ok(earlier) = catch_unreadable(self.read_manifest(id).await)? else { continue };
            if earlier.cluster_id != manifest.cluster_id || earlier.config == rejected_text {
                continue;
            }
            match Config::parse(&earlier.config).and_then(&prepare) {
                Ok(config) => return Ok(Some((config, format!("that of snapshot {id}")))),
                Err(_) => rejected_text = earlier.config,
            }
        }
        let config = Config::parse(&manifest.config).and_then(Config::remove_misspelled_sections);
        let description = "it without the misspelled sections".to_owned();
        Ok(config.and_then(prepare).ok().map(|config| (config, description)))
    }
}
