//! What the server tells the leader, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::control::{PartReport, ServerStatus};
use worldcut_protocol::protocol::residency::ResidencyStatus;
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::router::compute_cut_interval;
use worldcut_protocol::settings::{HEARTBEAT_PERIOD, HEARTBEAT_SLACK, Settings};
use worldcut_protocol::timeouts::CONTACT_TIMEOUT;
use worldcut_protocol::topology::Topology;

use super::{Effects, Server};

const LOAD_PERIOD: Duration = Duration::from_millis(500);

/// See [`ServerStatus::has_large_backlog`].
const LARGE_BACKLOG_BYTES: usize = 8 << 20;
/// Late parts are a large backlog above `server.max_journal_bytes` divided by this.
const LATE_BYTES_DIVISOR: usize = 256;

/// A late heartbeat loses about two thirds of its weight in the mean within this time.
const DELAY_DECAY_TIME: Duration = Duration::from_secs(1);

/// A server counts as idle after this many whole ticks without a change.
const IDLE_TICKS: u64 = 2;

/// Decides when the next status is due.
#[derive(Default)]
pub(super) struct Reporter {
    sequence: u64,
    last_sent: Option<Time>,
    mean_delay: Duration,
    pub last_directive: Time,
    /// The first directive since the last gap of [`CONTACT_TIMEOUT`].
    contact_start: Time,
    /// Directives have arrived throughout the last failure timeout.
    pub has_leader: bool,
    due: Time,
    core_count: Option<usize>,
    host_interval: Duration,
    /// The host has under two cores for each server, so their ticks must not run at the same time.
    pub is_host_crowded: bool,
    /// The last status had `has_changes`, `needs_cut` or `has_large_backlog`.
    has_reported: (bool, bool, bool),
    /// As of the server's last status as a member.
    failed_stores: BTreeMap<NodeId, Lane>,
}

impl Reporter {
    pub(super) fn record_directive(&mut self, now: Time) {
        if now > std::mem::replace(&mut self.last_directive, now) + CONTACT_TIMEOUT {
            self.contact_start = now;
        }
    }

    pub(super) fn update_leader_contact(&mut self, now: Time, failure_timeout: Duration) {
        self.has_leader = now <= self.last_directive + CONTACT_TIMEOUT
            && now >= self.contact_start + failure_timeout;
    }

    pub(super) fn request_status(&mut self) {
        self.due = Time::ZERO;
    }

    pub(super) fn set_topology(&mut self, id: NodeId, topology: &Topology, settings: &Settings) {
        if let Some(core_count) = self.core_count {
            self.host_interval = compute_cut_interval(id, core_count, topology, settings);
            let servers = topology.list_host_nodes(id).filter(|node| node.role == Role::Server);
            self.is_host_crowded = core_count < 2 * servers.count();
        }
    }

    /// Weights each status by the time since the last, so that a burst does not hide a stall.
    fn update_mean_delay(&mut self, now: Time, max_period: Duration) {
        let elapsed = now - self.last_sent.replace(now).unwrap_or(now);
        let weight = elapsed.div_duration_f64(elapsed + DELAY_DECAY_TIME);
        let delay = elapsed.saturating_sub(max_period);
        self.mean_delay = self.mean_delay.mul_f64(1.0 - weight) + delay.mul_f64(weight);
    }
}

impl Server {
    /// Sets the number of the host's cores. Without it, this host does not limit the rate of cuts.
    pub fn set_core_count(&mut self, core_count: usize) {
        self.reporter.core_count = Some(core_count);
    }

    pub(super) fn report_status(&mut self, now: Time, effects: &mut Effects) -> Time {
        let Some((leader, directive)) = self.directive else { return now + HEARTBEAT_PERIOD };
        let (has_reported_changes, has_reported_need, has_reported_backlog) =
            self.reporter.has_reported;
        if directive.is_idle && !has_reported_changes && self.has_changes()
            || !has_reported_need && self.needs_cut()
            || has_reported_backlog != self.has_large_backlog(now)
        {
            self.reporter.request_status();
        }
        let period = self.config.settings.failure.get_heartbeat_period();
        let slack = HEARTBEAT_SLACK.min(period / 2);
        if now >= self.reporter.due {
            self.reporter.update_mean_delay(now, period + slack);
            let status = self.build_status(now, directive.term);
            self.reporter.has_reported =
                (status.has_changes, status.needs_cut, status.has_large_backlog);
            self.reporter.due = now + period;
            self.run.scheduler.unreported_time = Duration::ZERO;
            effects.send(leader, Message::ServerStatus(Box::new(status)));
        }
        self.reporter.due + slack
    }

    pub(super) fn has_changes(&self) -> bool {
        self.run.cuts.has_sent_messages
            || !self.run.inbox.is_empty()
            || self.shards.values().any(|owned| owned.shard.table.get_journal_bytes() > 0)
    }

    fn find_unchanged_since(&self) -> Option<Epoch> {
        let (epoch, tick) = self.run.cuts.last_change;
        (self.executor.tick > tick + IDLE_TICKS && !self.has_changes()).then_some(epoch)
    }

    fn needs_cut(&self) -> bool {
        let limit = self.config.settings.server.max_journal_bytes / 4;
        let journals = self.shards.values().map(|owned| owned.shard.table.get_journal_bytes());
        self.run.cuts.needs_first_delta
            || self.run.rewrite.needs_cut()
            || self.run.ticker.journal_bytes > limit && journals.sum::<usize>() > limit
    }

    fn has_large_backlog(&self, now: Time) -> bool {
        let max_late_bytes = self.config.settings.server.max_journal_bytes / LATE_BYTES_DIVISOR;
        self.run.channels.get_unacknowledged_bytes().max(self.run.inbox.get_byte_count())
            > LARGE_BACKLOG_BYTES
            || self.run.uploader.sum_late_bytes(now) > max_late_bytes as u64
    }

    fn list_unreachable(&self, now: Time) -> Vec<NodeId> {
        let timeout = self.config.settings.failure.get_timeout();
        let mut nodes = self.run.channels.list_unreachable();
        nodes.extend(self.run.uploader.list_unreachable(now, timeout));
        let leader = self.directive.map(|(leader, _)| leader);
        nodes.extend(leader.filter(|_| now > self.reporter.last_directive + timeout));
        nodes
    }

    fn update_failed_stores(&mut self, missing_shards: &[ShardId], unreachable: &[NodeId]) {
        let Some(placement) = self.get_placement() else { return };
        let unread = missing_shards.iter().flat_map(|shard| &placement.get_group(*shard).stores);
        let unwritten = unreachable.iter().filter(|node| node.role == Role::Store);
        let unwritten = unwritten.map(|store| (*store, Lane::Archive));
        self.reporter.failed_stores =
            unwritten.chain(unread.map(|store| (*store, Lane::Bulk))).collect();
    }

    fn take_part_reports(&mut self, now: Time, term: u64) -> Vec<PartReport> {
        let period = self.config.settings.failure.get_heartbeat_period();
        let mut reports = self.run.uploader.take_due_reports(now, term, period);
        for report in &mut reports {
            report.age = now - self.run.cuts.counter.find_cut_time(report.epoch).unwrap_or(now);
        }
        reports
    }

    fn build_status(&mut self, now: Time, term: u64) -> ServerStatus {
        self.reporter.sequence += 1;
        let is_load_due = now >= self.meter.get_last_report() + LOAD_PERIOD;
        let load = is_load_due.then(|| self.measure_load(now));

        let missing = self
            .loaders
            .iter()
            .filter(|(id, loader)| self.executor.owns_shard(**id) && loader.is_missing());
        let missing = missing.map(|(shard, _)| *shard);
        let missing_shards = Vec::from_iter(missing.chain(self.list_unsupplied_shards(now)));
        let unreachable = self.list_unreachable(now);
        self.update_failed_stores(&missing_shards, &unreachable);
        let directive_age = (now - self.reporter.last_directive).min(2 * HEARTBEAT_PERIOD);
        let build = self.game.get_build();
        let is_superseded = self.follower.is_superseded(self.placement.as_deref());
        let placement = self.placement.as_deref().filter(|_| !is_superseded);
        let preloaded = self.loaders.iter().filter(|(_, loader)| loader.is_ready());
        let following = self.loaders.iter().filter(|it| self.run.is_standby && it.1.is_following());
        ServerStatus {
            incarnation: self.config.incarnation,
            sequence: self.reporter.sequence,
            term,
            history: self.follower.history,
            generation: placement.map_or(0, |placement| placement.generation),
            placement_version: placement.map_or(0, |placement| placement.version),
            epoch: placement.map_or(0, |_| self.executor.epoch),
            tick: self.executor.tick,
            is_loaded: self.run.is_member && self.is_loaded(),
            is_preloaded: self.run.is_member
                && self.loaders.values().all(|loader| loader.is_ready()),
            preloaded_shards: preloaded.map(|(shard, _)| *shard).collect(),
            following_shards: following.map(|(shard, _)| *shard).collect(),
            missing_shards,
            spare_shards: self.list_spare_shards(),
            residency: ResidencyStatus {
                partial_shards: self.list_partial_shards(),
                retained_shards: self.list_retained_shards(),
                has_lost_new_rows: self.has_lost_new_rows(),
            },
            load_error: self.loaders.values().find_map(|loader| loader.blockage.clone()),
            executable_hash: self.game.executable_hash,
            program_hash: build.map(|build| build.program_hash),
            type_hash: build.map(|build| build.type_hash),
            has_changes: self.has_changes(),
            unchanged_since: self.find_unchanged_since(),
            finished_tick: self.get_finished_tick(),
            needs_cut: self.needs_cut(),
            has_new_results: self.run.cuts.has_new_results,
            is_budget_low: self.executor.low_budget_epoch == Some(self.executor.epoch),
            has_large_backlog: self.has_large_backlog(now),
            broken_groups: placement
                .map(|it| self.run.uploader.list_broken_groups(it))
                .unwrap_or_default(),
            needs_repair_cut: self.run.rewrite.needs_repair_cut,
            host_interval: self.reporter.host_interval,
            aligned_tick_end: self.tick_phase.aligned_tick_end,
            batch_counts: self.run.cuts.counter.list_unanswered(
                now,
                term,
                self.run.cuts.sealed_everywhere,
            ),
            sealed: self.run.cuts.counter.get_sealed(),
            parts: self.take_part_reports(now, term),
            finished_rewrite_id: self.run.rewrite.finished_id,
            echo_time: self.directive.map(|(_, directive)| directive.send_time + directive_age),
            heartbeat_delay_ms: self.reporter.mean_delay.as_millis() as u32,
            is_transport_congested: self.is_transport_congested(),
            unreachable,
            failed_stores: self.reporter.failed_stores.clone(),
            fault: self.run.fault.clone(),
            fatal_handler: self.fatal_handler,
            has_new_build: self.run.has_new_build,
            load,
        }
    }
}
