//! The workload's `[live]` table: what players send and receive beside actions and views.

use anyhow::Result;
use serde::Deserialize;

use super::{check_fraction, check_range};

/// It has no phases. `workloads/format.toml` documents each key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Live {
    /// For each player.
    pub inputs_per_s: f64,
    pub chat_lines_per_s: f64,
    pub quotes_per_s: f64,
    pub asset_subscriber_fraction: f64,
    pub chat_subscriber_fraction: f64,
    pub quote_subscriber_fraction: f64,
}

impl Live {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("live.inputs_per_s", self.inputs_per_s, 0.0, 1_000.0)?;
        check_range("live.chat_lines_per_s", self.chat_lines_per_s, 0.0, 1_000.0)?;
        check_range("live.quotes_per_s", self.quotes_per_s, 0.0, 1_000.0)?;
        check_fraction("live.asset_subscriber_fraction", self.asset_subscriber_fraction)?;
        check_fraction("live.chat_subscriber_fraction", self.chat_subscriber_fraction)?;
        check_fraction("live.quote_subscriber_fraction", self.quote_subscriber_fraction)
    }

    /// Estimates the frames that one player sends and receives. A server merges the quotes of one tick.
    pub fn estimate_frames_per_s(&self) -> f64 {
        self.inputs_per_s
            + self.chat_lines_per_s * self.chat_subscriber_fraction
            + self.quotes_per_s.min(20.0) * self.quote_subscriber_fraction
    }
}
