//! Carries each node's build, certificate and handler counters to the leader's status.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::Node;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::AdminReply;
use worldcut_protocol::protocol::telemetry::{
    GameMetric, HandlerCounters, HandlerUsage, Telemetry,
};

use super::Credentials;
use super::routing_majority::Routing;
use super::transport::read_sent_bytes;

/// A report may be lost, and a manager that restarts forgets it, so each one is complete.
pub(super) const REPORT_PERIOD: Duration = Duration::from_secs(2);

pub(super) struct TelemetryExchange {
    id: NodeId,
    /// The newest report of each node, with this one's.
    reports: BTreeMap<NodeId, Telemetry>,
    /// By tag. They do not fall when a server restarts.
    totals: BTreeMap<u32, HandlerUsage>,
    /// The same for the game's counters, by name.
    game_counters: BTreeMap<String, GameMetric>,
    /// By manager.
    next_report_times: BTreeMap<NodeId, Instant>,
}

impl TelemetryExchange {
    pub(super) fn new(id: NodeId, own_report: Telemetry) -> Self {
        let reports = [(id, own_report)].into();
        Self {
            id,
            reports,
            totals: BTreeMap::new(),
            game_counters: BTreeMap::new(),
            next_report_times: BTreeMap::new(),
        }
    }

    pub(super) fn set_disk_id(&mut self, disk_id: u64) {
        self.reports.entry(self.id).or_default().disk_id = Some(disk_id);
    }

    pub(super) fn set_routing(&mut self, routing: Routing) {
        self.reports.entry(self.id).or_default().routing = Some(routing);
    }

    fn record_credentials(&mut self, credentials: &Credentials) {
        let (state, report) = (credentials.get_state(), self.reports.entry(self.id).or_default());
        report.trust_hash = state.trust_hash;
        if report.certificate != state.certificate {
            report.certificate = state.certificate.clone();
        }
    }

    /// Returns the report, if one is due, to send ahead of another message for `to`.
    pub(super) fn take_report(
        &mut self,
        now: Instant,
        to: NodeId,
        node: &impl Node,
        credentials: &Credentials,
    ) -> Option<Message> {
        let is_due = to.role == Role::Manager
            && self.next_report_times.get(&to).is_none_or(|time| *time <= now);
        is_due.then(|| {
            self.next_report_times.insert(to, now + REPORT_PERIOD);
            self.record_credentials(credentials);
            Message::Telemetry(Box::new(Telemetry {
                handlers: node.list_handler_usage(),
                game_metrics: node.list_game_metrics(),
                sent_bytes: read_sent_bytes(),
                ..self.reports[&self.id].clone()
            }))
        })
    }

    pub(super) fn record_report(&mut self, node: NodeId, mut report: Telemetry) {
        let last = self.reports.get(&node).filter(|last| last.incarnation == report.incarnation);
        report.sent_bytes =
            last.map_or(report.sent_bytes, |it| it.sent_bytes.max(report.sent_bytes));
        for (index, usage) in report.handlers.iter_mut().enumerate() {
            let old = last.and_then(|last| last.handlers.get(index));
            let old = old.map_or_else(HandlerCounters::default, |usage| usage.counters);
            // The network may reorder reports.
            usage.counters = usage.counters.max(old);
            let total = self.totals.entry(usage.tag).or_insert_with(|| HandlerUsage {
                counters: HandlerCounters::default(),
                ..usage.clone()
            });
            total.name.clone_from(&usage.name);
            total.counters.run_count += usage.counters.run_count - old.run_count;
            total.counters.error_count += usage.counters.error_count - old.error_count;
            total.counters.busy_time += usage.counters.busy_time - old.busy_time;
        }
        for (index, metric) in
            report.game_metrics.iter_mut().enumerate().filter(|(_, it)| it.is_counter)
        {
            let old = last.and_then(|last| last.game_metrics.get(index)).map_or(0.0, |it| it.value);
            metric.value = metric.value.max(old);
            let total = self.game_counters.entry(metric.name.clone());
            total.or_insert_with(|| GameMetric { value: 0.0, ..metric.clone() }).value +=
                metric.value - old;
        }
        self.reports.insert(node, report);
    }

    /// Returns the totals of the game's counters, and the sums of the gauges of `live_nodes`.
    fn sum_game_metrics(&self, live_nodes: impl Iterator<Item = NodeId>) -> Vec<GameMetric> {
        let mut gauges = BTreeMap::new();
        let metrics =
            live_nodes.filter_map(|id| self.reports.get(&id)).flat_map(|it| &it.game_metrics);
        for gauge in metrics.filter(|metric| !metric.is_counter) {
            gauges
                .entry(&gauge.name)
                .or_insert_with(|| GameMetric { value: 0.0, ..gauge.clone() })
                .value += gauge.value;
        }
        // A patch can turn a counter into a gauge.
        let counters = self.game_counters.values().filter(|it| !gauges.contains_key(&it.name));
        counters.chain(gauges.values()).cloned().collect()
    }

    /// Adds the reports to `message`, if it is the leader's status for a tool.
    pub(super) fn complete_status(&mut self, message: &mut Message, credentials: &Credentials) {
        if let Message::AdminReply { reply: AdminReply::Status(status), .. } = message {
            self.record_credentials(credentials);
            status.handlers = self.totals.values().cloned().collect();
            let live_nodes = status.nodes.iter().filter(|(_, node)| node.is_up);
            status.game_metrics = self.sum_game_metrics(live_nodes.map(|(id, _)| *id));
            for (id, node) in &mut status.nodes {
                let Some(report) = self.reports.get(id) else { continue };
                (node.build, node.routing) = (Some(report.build), report.routing);
                node.disk_id = report.disk_id;
                node.sent_bytes =
                    Some(if *id == self.id { read_sent_bytes() } else { report.sent_bytes });
                node.public_expiry_unix_time_s = report.public_expiry_unix_time_s;
                match status.certificates.get_mut(&report.certificate) {
                    Some(nodes) => nodes.push(*id),
                    None => _ = status.certificates.insert(report.certificate.clone(), vec![*id]),
                }
            }
            let warnings = super::expiry::list_expiry_warnings(status);
            status.warnings.extend(warnings);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_game_counter_outlasts_its_server_and_a_gauge_does_not() {
        let mut exchange =
            TelemetryExchange::new(NodeId::new(Role::Manager, 0), Telemetry::default());
        for (index, incarnation, value) in [(0, 1, 5.0), (1, 1, 10.0), (0, 1, 3.0), (0, 2, 1.0)] {
            let build_metric = |is_counter: bool| GameMetric {
                name: is_counter.to_string(),
                help: String::new(),
                is_counter,
                value,
            };
            let report = Telemetry {
                incarnation,
                game_metrics: [true, false].map(build_metric).into(),
                ..Telemetry::default()
            };
            exchange.record_report(NodeId::new(Role::Server, index), report);
        }
        let metrics = exchange.sum_game_metrics([NodeId::new(Role::Server, 0)].into_iter());
        assert_eq!(Vec::from_iter(metrics.iter().map(|metric| metric.value)), [16.0, 1.0]);
    }

    #[test]
    fn totals_count_each_run_once_across_reordered_reports_and_restarts() {
        let mut exchange =
            TelemetryExchange::new(NodeId::new(Role::Manager, 0), Telemetry::default());
        let reports = [(0, 1, 5), (1, 1, 10), (0, 1, 3), (0, 1, 6), (0, 2, 1)];
        let totals = reports.map(|(index, incarnation, run_count)| {
            let counters = HandlerCounters { run_count, ..HandlerCounters::default() };
            let handlers = vec![HandlerUsage { tag: 7, name: "Pay".into(), counters }];
            let report = Telemetry { incarnation, handlers, ..Telemetry::default() };
            exchange.record_report(NodeId::new(Role::Server, index), report);
            exchange.totals[&7].counters.run_count
        });
        assert_eq!(totals, [5, 15, 15, 16, 17]);
    }
}
