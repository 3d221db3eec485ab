//! The latencies of parts of the load, which a percentile over all economic actions can hide.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::NodeId;

use super::latency::Latencies;

/// Durations are rounded up to this many bits, which adds less than 1.6%.
const SIGNIFICANT_BIT_COUNT: u32 = 7;

/// A set of actions. The latency is that to `durable` of the economic ones, unless the variant names another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cohort {
    /// This gateway sent their `durable`.
    Gateway(NodeId),
    /// Their target is a hot object.
    HotObjects,
    /// Their client was connected from their scheduled time until `durable`.
    ConnectedClients,
    /// `move` actions, with the latency to their result.
    Moves,
    /// Inputs, with the latency to the view that echoes them.
    Inputs,
    /// Chat lines and quotes, with the latency to each subscriber.
    ChatLines,
    Quotes,
}

/// For each cohort and window index, the count of each duration in microseconds. It is sparse
/// because every worker has thousands of these histograms.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CohortLatencies(BTreeMap<(Cohort, u32), BTreeMap<u32, u32>>);

impl CohortLatencies {
    pub fn record_latency(&mut self, cohort: Cohort, window_index: u32, duration_s: f64) {
        let duration_us = (duration_s * 1e6) as u32;
        let low_bits = u32::MAX.unbounded_shr(duration_us.leading_zeros() + SIGNIFICANT_BIT_COUNT);
        let counts = self.0.entry((cohort, window_index)).or_default();
        *counts.entry(duration_us | low_bits).or_default() += 1;
    }

    pub fn list_gateways(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().filter_map(|(cohort, _)| match cohort {
            Cohort::Gateway(gateway) => Some(*gateway),
            _ => None,
        })
    }

    pub fn merge_window(&self, cohort: Cohort, window_index: u32, merged: &mut Latencies) {
        for (duration_us, count) in self.0.get(&(cohort, window_index)).into_iter().flatten() {
            merged.record_count((*duration_us).into(), (*count).into());
        }
    }
}
