//! Relates rollbacks to the events that caused them, and derives when the world was disturbed.

use std::collections::BTreeSet;

use serde::Serialize;
use worldcut_protocol::ids::{Generation, NodeId, Role};
use worldcut_protocol::patch::PATCH_ACTIVATED;
use worldcut_protocol::protocol::admin::RollbackInfo;
use worldcut_protocol::settings::{HEARTBEAT_PERIOD, Settings};

use super::Violations;
use crate::bench::recording::{
    ClientSummary, ClusterSummary, Disruption, EventRecord, Impact, Interval, Recovery,
    ServerSample,
};

/// Rates are not checked for this long after a fault has ended and play has resumed.
const SETTLE_S: f64 = 1.0;

/// A server's last heartbeat precedes its silence, and its first one follows it, so the managers
/// can see a silence as this much longer than it was.
const SILENCE_MARGIN_S: f64 = 3.0 * HEARTBEAT_PERIOD.as_secs_f64();

/// What an event cost the players.
#[derive(Clone, Debug, Serialize)]
pub struct EventReport {
    pub kind: String,
    pub target: String,
    pub resume_ms: Option<f64>,
    pub durable_resume_ms: Option<f64>,
    pub median_resume_ms: Option<f64>,
    pub sync_ms: Option<f64>,
    pub median_sync_ms: Option<f64>,
    pub durable_pause_ms: Option<f64>,
    pub closed_connections: usize,
    pub lost_play_ms: f64,
    pub at_s: f64,
    pub rollbacks: usize,
}

pub struct Timeline<'a> {
    cluster: &'a ClusterSummary,
    clients: &'a [ClientSummary],
    settings: &'a Settings,
    server_count: u32,
    /// Each rollback, and the index of the event that caused it.
    causes: Vec<(&'a RollbackInfo, Option<usize>)>,
}

impl<'a> Timeline<'a> {
    pub fn new(
        cluster: &'a ClusterSummary,
        clients: &'a [ClientSummary],
        settings: &'a Settings,
        server_count: u32,
    ) -> Self {
        let mut timeline = Self { cluster, clients, settings, server_count, causes: Vec::new() };
        let mut used = BTreeSet::new();
        for (rollback, seen_s) in cluster.observations.rollbacks.values() {
            let cause = timeline.find_cause(rollback, *seen_s, &mut used);
            timeline.causes.push((rollback, cause));
        }
        timeline
    }

    /// Returns the event that explains `rollback`. An event explains one loss of each of its
    /// servers, and one rollback without a lost server if it restarts the whole world. `used` has
    /// the explanations that earlier rollbacks took.
    fn find_cause(
        &self,
        rollback: &RollbackInfo,
        seen_s: f64,
        used: &mut BTreeSet<(usize, Option<NodeId>)>,
    ) -> Option<usize> {
        let is_restore = self.cluster.snapshots.restores.contains_key(&rollback.generation);
        let mut take_event = |server: Option<NodeId>| {
            let can_explain = |event: &EventRecord| match server {
                None if rollback.cause == PATCH_ACTIVATED => event.impact == Impact::Patches,
                None if is_restore => event.impact == Impact::Restores,
                None => self.count_lost_servers(event) >= self.server_count,
                Some(server) => self.can_lose_servers(event) && event.nodes.contains(&server),
            };
            let mut events = self.cluster.events.iter().enumerate();
            let (index, _) = events.find(|(index, event)| {
                let has_started = event.is_external || event.interval.start_s <= seen_s;
                has_started && can_explain(event) && used.insert((*index, server))
            })?;
            Some(index)
        };
        if is_restore || rollback.lost_servers.is_empty() {
            return take_event(None);
        }
        let causes = rollback.lost_servers.iter().map(|server| take_event(Some(*server)));
        causes.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    fn can_lose_servers(&self, event: &EventRecord) -> bool {
        let outlasts_timeout =
            event.interval.get_length_s() + SILENCE_MARGIN_S >= self.get_timeout_s();
        event.impact == Impact::Terminates || event.impact == Impact::Silences && outlasts_timeout
    }

    fn count_lost_servers(&self, event: &EventRecord) -> u32 {
        let servers = event.nodes.iter().filter(|node| node.role == Role::Server);
        if self.can_lose_servers(event) { servers.count() as u32 } else { 0 }
    }

    fn get_timeout_s(&self) -> f64 {
        self.settings.failure.get_timeout().as_secs_f64()
    }

    /// Checks that each rollback had a cause, and kept every snapshot that clients were told of.
    pub fn check_rollbacks(&self, violations: &mut Violations) {
        for (rollback, cause) in &self.causes {
            let RollbackInfo { generation, base, .. } = **rollback;
            if cause.is_none() {
                let example = format_args!(
                    "no event explains generation {generation} ({}; lost servers {:?})",
                    rollback.cause, rollback.lost_servers
                );
                violations.add_violation("rollback_without_cause", example);
            }
            let mut recoveries = self.list_recoveries(Disruption::Rollback(generation));
            if rollback.cause == PATCH_ACTIVATED && recoveries.any(|it| it.undone.is_some()) {
                let example = format_args!("generation {generation} has undone a result");
                violations.add_violation("patch_undid_result", example);
            }
            // A restore replaces all earlier promises with the restored snapshot.
            let restore = self.cluster.snapshots.restores.range(..=generation).next_back();
            let (first, restored) = restore.map_or((0, 0), |(first, it)| (*first, it.epoch));
            let notices =
                self.clients.iter().flat_map(|it| it.newest_durable.range(first..generation));
            let durable = notices.map(|(_, snapshot)| *snapshot).fold(restored, u64::max);
            if base < durable {
                let example = format_args!(
                    "generation {generation} has base {base}, but snapshot {durable} was durable"
                );
                violations.add_violation("stale_base", example);
            }
        }
        for disruption in self.clients.iter().flat_map(|clients| clients.recoveries.keys()) {
            if let Disruption::Rollback(generation) = disruption
                && !self.cluster.observations.rollbacks.contains_key(generation)
            {
                let example = format_args!("only the clients saw generation {generation}");
                violations.add_violation("unreported_rollback", example);
            }
        }
    }

    fn list_recoveries(&self, disruption: Disruption) -> impl Iterator<Item = &'a Recovery> {
        self.clients.iter().filter_map(move |clients| clients.recoveries.get(&disruption))
    }

    fn list_generations(&self, event_index: usize) -> Vec<Generation> {
        let causes = self.causes.iter().filter(|(_, cause)| *cause == Some(event_index));
        causes.map(|(rollback, _)| rollback.generation).collect()
    }

    /// Returns when the players first heard of the last durable snapshot before `generation`.
    fn find_last_notice_time_s(&self, generation: Generation) -> Option<f64> {
        let last =
            self.clients.iter().map(|it| it.newest_durable_times_s.range(..generation).next_back());
        last.flatten().map(|(_, time_s)| *time_s).reduce(f64::min)
    }

    pub fn report_events(&self) -> Vec<EventReport> {
        (0..self.cluster.events.len()).map(|index| self.report_event(index)).collect()
    }

    fn report_event(&self, index: usize) -> EventReport {
        let event = &self.cluster.events[index];
        let rollbacks = self.list_generations(index).into_iter().map(Disruption::Rollback);
        let rollbacks: Vec<_> = rollbacks.collect();
        let first = rollbacks.first().copied().unwrap_or(Disruption::Event(index));
        let last = rollbacks.last().copied().unwrap_or(first);
        // Even if the players of the lost servers are the slowest, 99% of them have resumed once
        // this share of all players has.
        let lost_fraction =
            f64::from(self.count_lost_servers(event)) / f64::from(self.server_count);
        let quantile = 1.0 - 0.01 * if lost_fraction > 0.0 { lost_fraction.min(1.0) } else { 1.0 };
        // A worker with no player on the lost servers notices an outside fault late.
        let stall_s = self.list_recoveries(first).map(|recovery| recovery.start_s).reduce(f64::min);
        let fault_s = stall_s.filter(|_| event.is_external).unwrap_or(event.interval.start_s);
        let measure_ms = |quantile, get_times: fn(&Recovery) -> &[f64]| {
            let mut durations_s = Vec::new();
            for ClientSummary { recoveries, .. } in self.clients {
                if let (Some(_), Some(last)) = (recoveries.get(&first), recoveries.get(&last)) {
                    durations_s.extend(get_times(last).iter().map(|time_s| time_s - fault_s));
                }
            }
            get_quantile(durations_s, quantile).map(|duration_s| duration_s * 1e3)
        };
        let recoveries = rollbacks.iter().flat_map(|rollback| self.list_recoveries(*rollback));
        let undone = recoveries.filter_map(|recovery| recovery.undone).reduce(Interval::cover);
        let durable_resume_ms = measure_ms(quantile, |recovery| &recovery.durable_times_s);
        let durable_pause_ms = (self.list_generations(index).first())
            .filter(|_| !event.is_external)
            .and_then(|generation| self.find_last_notice_time_s(*generation))
            .zip(durable_resume_ms)
            .map(|(time_s, resume_ms)| (event.interval.start_s - time_s) * 1e3 + resume_ms);
        let Interval { start_s, end_s } = event.interval;
        let close_times_s = self.clients.iter().flat_map(|clients| &clients.close_times_s);
        EventReport {
            durable_pause_ms,
            closed_connections: close_times_s
                .filter(|it| (start_s..end_s + SETTLE_S).contains(it))
                .count(),
            kind: event.kind.clone(),
            target: event.target.clone(),
            resume_ms: measure_ms(quantile, |recovery| &recovery.result_times_s),
            durable_resume_ms,
            median_resume_ms: measure_ms(0.5, |recovery| &recovery.result_times_s),
            sync_ms: measure_ms(quantile, |recovery| &recovery.sync_times_s),
            median_sync_ms: measure_ms(0.5, |recovery| &recovery.sync_times_s),
            lost_play_ms: undone.map_or(0.0, |undone| undone.get_length_s() * 1e3),
            at_s: event.interval.start_s,
            rollbacks: rollbacks.len(),
        }
    }

    /// Returns each rollback's outage: from the first unanswered action until 99% of the players
    /// have had a result, and a `durable` notice but for the wait that the snapshot interval sets.
    pub fn list_outages(&self) -> Vec<Interval> {
        let get_outage = |(rollback, cause): &(&RollbackInfo, Option<usize>)| {
            let disruption = Disruption::Rollback(rollback.generation);
            let recoveries: Vec<_> = self.list_recoveries(disruption).collect();
            let get_end_s = |get_times: fn(&Recovery) -> &[f64]| {
                let times_s = recoveries.iter().flat_map(|recovery| get_times(recovery));
                get_quantile(times_s.copied().collect(), 0.99).unwrap_or(f64::NEG_INFINITY)
            };
            let seen_s = self.cluster.observations.rollbacks[&rollback.generation].1;
            let stall_s = recoveries.iter().map(|recovery| recovery.start_s).fold(seen_s, f64::min);
            let event = cause.map(|index| &self.cluster.events[index]);
            let start_s = match event.filter(|event| !event.is_external) {
                Some(event) => stall_s.max(event.interval.start_s),
                None => stall_s,
            };
            let interval_s = self.settings.snapshot.interval_ms as f64 / 1e3;
            let durable_s = get_end_s(|recovery| &recovery.durable_times_s) - interval_s;
            let result_s = get_end_s(|recovery| &recovery.result_times_s);
            Interval::new(start_s, result_s.max(durable_s).max(start_s))
        };
        self.causes.iter().map(get_outage).collect()
    }

    /// Returns the times at which the workload's rates are not promised.
    pub fn list_disturbances(&self) -> Vec<Interval> {
        let mut disturbances = self.list_outages();
        for (event, report) in self.cluster.events.iter().zip(self.report_events()) {
            let Interval { start_s, end_s } = event.interval;
            let end_s = match event.impact {
                Impact::None => continue,
                // The cluster must adapt to a node that is gone for good.
                Impact::Silences | Impact::Terminates if end_s.is_infinite() => {
                    start_s + self.get_timeout_s()
                }
                _ => end_s,
            };
            let resume_s = start_s + report.resume_ms.unwrap_or(0.0) / 1e3;
            disturbances.push(Interval::new(start_s, end_s.max(resume_s)));
        }
        disturbances.iter().map(|it| Interval::new(it.start_s, it.end_s + SETTLE_S)).collect()
    }

    /// Returns whether `sample` spans a fault that stopped or isolated its server.
    pub fn spans_own_fault(&self, sample: &ServerSample) -> bool {
        self.cluster.events.iter().any(|event| {
            let Interval { start_s, end_s } = event.interval;
            // A sample's interval can be late by the time that its report took to arrive.
            matches!(event.impact, Impact::Silences | Impact::Throttles)
                && Interval::new(start_s, end_s + SILENCE_MARGIN_S).overlaps(sample.interval)
                && event.nodes.contains(&sample.server)
        })
    }
}

/// Returns the smallest of `values` that at least the share `quantile` of them do not exceed.
fn get_quantile(mut values: Vec<f64>, quantile: f64) -> Option<f64> {
    values.sort_unstable_by(f64::total_cmp);
    let rank = (values.len() as f64 * quantile).ceil() as usize;
    values.get(rank.checked_sub(1)?).copied()
}

#[cfg(test)]
mod tests;
