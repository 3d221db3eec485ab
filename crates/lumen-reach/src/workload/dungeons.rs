//! The `[dungeons]` table: instances that the zones open for their online players.

use anyhow::Result;
use serde::Deserialize;

use super::check_range;

/// It has no phases. `workloads/format.toml` documents each key.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Dungeons {
    pub opened_per_s: f64,
    pub lifetime_s: f64,
    pub party_size: u32,
    pub monsters: u32,
}

impl Default for Dungeons {
    fn default() -> Self {
        Self { opened_per_s: 0.0, lifetime_s: 20.0, party_size: 5, monsters: 12 }
    }
}

impl Dungeons {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("dungeons.opened_per_s", self.opened_per_s, 0.0, 10_000.0)?;
        check_range("dungeons.lifetime_s", self.lifetime_s, 0.0, 86_400.0)?;
        check_range("dungeons.party_size", self.party_size.into(), 0.0, 1_000.0)?;
        check_range("dungeons.monsters", self.monsters.into(), 0.0, 1_000.0)
    }
}
