//! Adds up the nodes' counts of the bytes that they have sent.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::protocol::telemetry::SentBytes;

/// The README of this crate defines each field.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NetworkRates {
    pub between_machines: f64,
    pub between_racks: f64,
    pub to_clients: f64,
}

/// Each node's last counts.
#[derive(Default)]
pub struct NetworkMeter(HashMap<NodeId, SentBytes>);

impl NetworkMeter {
    /// Returns the bytes that were sent since the last call.
    pub fn take_increase(&mut self, status: &ClusterStatus) -> SentBytes {
        let mut total = SentBytes::default();
        for (node, counts) in status.nodes.iter().filter_map(|(id, it)| Some((*id, it.sent_bytes?)))
        {
            // Counts that have decreased are those of a new process.
            let subtract = |old: SentBytes| {
                Some(SentBytes {
                    same_rack: counts.same_rack.checked_sub(old.same_rack)?,
                    other_racks: counts.other_racks.checked_sub(old.other_racks)?,
                    clients: counts.clients.checked_sub(old.clients)?,
                })
            };
            let increase =
                subtract(self.0.insert(node, counts).unwrap_or(counts)).unwrap_or(counts);
            total.same_rack += increase.same_rack;
            total.other_racks += increase.other_racks;
            total.clients += increase.clients;
        }
        total
    }
}

impl NetworkRates {
    pub fn add_bytes(&mut self, bytes: SentBytes, duration_s: f64) {
        self.between_machines += (bytes.same_rack + bytes.other_racks) as f64 / duration_s;
        self.between_racks += bytes.other_racks as f64 / duration_s;
        self.to_clients += bytes.clients as f64 / duration_s;
    }
}
