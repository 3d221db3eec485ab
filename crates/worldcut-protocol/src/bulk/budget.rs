//! Divides the controller's rate among the kinds of bulk work that are under way.

use std::collections::BTreeMap;
use std::time::Duration;

use super::controller::Controller;
use super::{CONTROL_PERIOD, GRANT_TIMEOUT, MIB, TokenBucket};
use crate::ids::NodeId;
use crate::node::Time;
use crate::protocol::bulk::{BulkGrant, BulkReport, Signal};
use crate::settings::StoreSettings;

/// A tool's read writes and syncs nothing, and an operator waits for it. It also visits each store
/// too briefly to raise the rate, so this many of its bytes count as one.
const TOOL_READ_DISCOUNT: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// Copying from other stores.
    Repair,
    /// Reading for another store's repair.
    RepairRead,
    /// Reading for the target of a handoff.
    Preload,
    /// Reading the cold rows of a shard that runs without them. Until that ends, misses delay players,
    /// and after a crash no server has a copy.
    ColdRead,
    /// Reading for a backup or an export.
    ToolRead,
    /// The bases that this machine's servers send, and those that its store receives.
    Rewrite,
    Compaction,
    Scrub,
}

impl Work {
    fn get_weight(self) -> f64 {
        match self {
            Self::Repair | Self::RepairRead | Self::ColdRead => 8.0,
            Self::Preload => 4.0,
            Self::ToolRead | Self::Rewrite | Self::Compaction => 2.0,
            Self::Scrub => 1.0,
        }
    }

    /// Returns the [urgency](Budget::set_urgency) at which the work gets at least `bytes_per_s`.
    pub fn compute_urgency(self, bytes_per_s: u64) -> f64 {
        (bytes_per_s as f64 / self.get_min_rate()).max(1.0)
    }

    /// Returns the bytes per second that the work gets whatever the delays are.
    fn get_min_rate(self) -> f64 {
        match self {
            Self::ColdRead => 32.0 * MIB,
            Self::Preload | Self::ToolRead => 8.0 * MIB,
            Self::Repair | Self::RepairRead | Self::Compaction => 4.0 * MIB,
            Self::Rewrite | Self::Scrub => MIB,
        }
    }
}

#[derive(Default)]
struct Account {
    bucket: TokenBucket,
    /// The work has a share of the rate until this time.
    active_until: Time,
    /// See [`Budget::set_urgency`].
    urgency: Option<f64>,
}

pub struct Budget {
    controller: Controller,
    accounts: BTreeMap<Work, Account>,
    /// The settings' limits, in bytes per second.
    max_rates: BTreeMap<Work, f64>,
    /// The servers that share [`Work::Rewrite`], and when each one's request expires.
    rewriters: BTreeMap<NodeId, Time>,
    /// In this period, some work has waited that a higher rate would have admitted sooner.
    is_limiting: bool,
    period_end: Time,
}

impl Budget {
    pub fn new(settings: &StoreSettings) -> Self {
        let limits = [
            (Work::Repair, settings.repair_bytes_per_s),
            (Work::Scrub, settings.scrub_bytes_per_s),
        ];
        Self {
            controller: Controller::new(),
            accounts: BTreeMap::new(),
            max_rates: limits.map(|(work, limit)| (work, limit.max(1) as f64)).into(),
            rewriters: BTreeMap::new(),
            is_limiting: false,
            period_end: Time::ZERO,
        }
    }

    pub fn record_delay(&mut self, signal: Signal, delay: Duration) {
        self.controller.samples.record_delay(signal, delay);
    }

    /// Without clients, bulk work may add longer delays.
    pub fn set_has_clients(&mut self, has_clients: bool) {
        self.controller.has_clients = has_clients;
    }

    /// Returns to the minimum rate, because a recovery needs the machine.
    pub fn reset_rate(&mut self) {
        self.controller.reset_rate();
    }

    /// Multiplies the minimum rate of `work` by `urgency`. Infinity also lifts a setting's limit.
    pub fn set_urgency(&mut self, work: Work, urgency: f64) {
        self.accounts.entry(work).or_default().urgency = Some(urgency);
    }

    /// Adjusts the rate if a period has ended.
    pub fn advance_time(&mut self, now: Time) {
        if now >= self.period_end {
            self.period_end = now + CONTROL_PERIOD;
            self.controller.adjust_rate(std::mem::take(&mut self.is_limiting));
            self.rewriters.retain(|_, expiry| now < *expiry);
        }
    }

    /// Returns when a step of `work` that is ready may start, which is `now` or later.
    pub fn request_step(&mut self, now: Time, work: Work) -> Time {
        let share = self.claim_share(now, work);
        let max_rate = self.max_rates.get(&work).filter(|_| share.is_finite());
        let max_rate = max_rate.copied().unwrap_or(f64::INFINITY);
        let bucket = &mut self.accounts.entry(work).or_default().bucket;
        let start_time = bucket.refill_tokens(now, share.min(max_rate));
        self.is_limiting |= start_time > now && share < max_rate;
        start_time
    }

    pub fn charge_bytes(&mut self, work: Work, byte_count: u64) {
        let byte_count = byte_count / if work == Work::ToolRead { TOOL_READ_DISCOUNT } else { 1 };
        self.accounts.entry(work).or_default().bucket.charge_bytes(byte_count);
    }

    /// Records the delays of `server`, and returns its grant if it asks for one.
    pub fn handle_report(
        &mut self,
        now: Time,
        server: NodeId,
        report: BulkReport,
    ) -> Option<BulkGrant> {
        report.delays.into_iter().for_each(|(signal, delay)| self.record_delay(signal, delay));
        report.is_rewriting.then(|| {
            self.is_limiting |= report.is_limited;
            self.rewriters.insert(server, now + GRANT_TIMEOUT);
            let share = self.claim_share(now, Work::Rewrite);
            BulkGrant { bytes_per_s: share / self.rewriters.len() as f64 }
        })
    }

    /// Marks `work` as active, and returns its bytes per second.
    fn claim_share(&mut self, now: Time, work: Work) -> f64 {
        let account = self.accounts.entry(work).or_default();
        account.active_until = now + GRANT_TIMEOUT;
        let min_rate = work.get_min_rate() * account.urgency.unwrap_or(1.0);
        let active = self.accounts.iter().filter(|(_, account)| now < account.active_until);
        let total_weight: f64 = active.map(|(work, _)| work.get_weight()).sum();
        min_rate.max(self.controller.get_rate() * work.get_weight() / total_weight)
    }
}
