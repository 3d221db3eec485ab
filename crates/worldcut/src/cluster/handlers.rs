//! The game's handlers, as `status`, `handler list` and the metrics show them.

use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::ToSchema;
use worldcut_protocol::protocol::admin::ClusterStatus;
use worldcut_protocol::protocol::telemetry::HandlerUsage;
use worldcut_protocol::quarantine::HandlerId;

/// One handler, with the totals of all servers.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct HandlerSummary {
    /// The tag that identifies the handler.
    pub tag: u32,
    /// The tag, until a server has reported the name.
    pub name: String,
    /// How often it has run.
    pub run_count: u64,
    /// How many of those runs failed.
    pub error_count: u64,
    /// The total duration of those runs.
    pub busy_seconds: f64,
    /// The objects on which it hung or ended a server.
    pub quarantined_objects: Vec<String>,
    /// Whether it may run on no object.
    pub quarantined_everywhere: bool,
    /// Whether an operator ordered that.
    pub quarantined_by_operator: bool,
}

impl HandlerSummary {
    pub(crate) fn list_from_status(status: &ClusterStatus) -> Vec<Self> {
        let mut summaries = BTreeMap::new();
        for HandlerUsage { tag, name, counters } in status.handlers.iter().cloned() {
            let (run_count, error_count) = (counters.run_count, counters.error_count);
            let busy_seconds = counters.busy_time.as_secs_f64();
            summaries.insert(
                tag,
                Self { tag, name, run_count, error_count, busy_seconds, ..Self::default() },
            );
        }
        for &HandlerId { object, tag } in status.placement.iter().flat_map(|it| &it.quarantined) {
            let unreported = || Self { tag, name: tag.to_string(), ..Self::default() };
            let summary = summaries.entry(tag).or_insert_with(unreported);
            summary.quarantined_by_operator |= object == HandlerId::ALL_OBJECTS_BY_OPERATOR;
            match object {
                HandlerId::ALL_OBJECTS | HandlerId::ALL_OBJECTS_BY_OPERATOR => {
                    summary.quarantined_everywhere = true
                }
                _ => summary.quarantined_objects.push(object.to_string()),
            }
        }
        summaries.into_values().collect()
    }

    /// Returns whether it is quarantined on any object.
    pub fn is_quarantined(&self) -> bool {
        self.quarantined_everywhere || !self.quarantined_objects.is_empty()
    }
}
