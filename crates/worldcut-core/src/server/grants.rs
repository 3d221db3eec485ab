//! The server's side of the bulk budget ([`worldcut_protocol::bulk`]): it reports delays to the store of its
//! machine, and rewrites at the lowest rate that this store and the receiving ones grant.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::bulk::{CONTROL_PERIOD, DelaySamples, GRANT_TIMEOUT, MIB, TokenBucket};
use worldcut_protocol::ids::{Epoch, NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::bulk::{BulkGrant, BulkReport, Signal};
use worldcut_protocol::protocol::tick_gap::ThreadUsage;

use super::{Effects, Server};

const MIN_BYTES_PER_S: f64 = MIB / 2.0;

#[derive(Default)]
pub(super) struct Grants {
    samples: DelaySamples,
    pub bucket: TokenBucket,
    /// Each store's grant in bytes per second, and when it expires.
    rates: BTreeMap<NodeId, (f64, Time)>,
    /// The rate for which a step has waited since the last report, unless the setting caused that.
    limiting_rate: Option<f64>,
    next_report: Time,
    last_cut: Epoch,
    /// The snapshot that is being timed, and when it was cut.
    timed_snapshot: Option<(Epoch, Time)>,
}

impl Grants {
    /// Records a tick that started `tick_delay` after it was due.
    pub(super) fn record_tick(&mut self, tick_delay: Duration, transport_delay: Duration) {
        self.samples.record_delay(Signal::Tick, tick_delay);
        self.samples.record_delay(Signal::Link, transport_delay);
    }

    pub(super) fn record_thread_usage(&mut self, usage: ThreadUsage) {
        self.samples.record_delay(Signal::RunQueue, usage.run_queue_time);
    }

    pub(super) fn handle_grant(&mut self, now: Time, store: NodeId, grant: BulkGrant) {
        self.rates.insert(store, (grant.bytes_per_s, now + GRANT_TIMEOUT));
    }

    /// Returns when the next step may start, in a rewrite whose deadline needs `required_rate` bytes per second.
    pub(super) fn request_step(
        &mut self,
        now: Time,
        required_rate: f64,
        max_mib_per_s: u64,
    ) -> Time {
        let granted_rate = self.rates.values().map(|(rate, _)| *rate).reduce(f64::min);
        let min_rate = MIN_BYTES_PER_S.max(required_rate);
        let max_rate = max_mib_per_s.max(1) as f64 * MIB;
        let rate = granted_rate.unwrap_or_default().max(min_rate).min(max_rate);
        let start_time = self.bucket.refill_tokens(now, rate);
        if start_time > now && rate < max_rate {
            self.limiting_rate = Some(rate);
        }
        start_time
    }

    /// Returns whether the grant of `store` limits the rewrite, or is close to the one that does.
    fn is_limited_by(&self, store: NodeId) -> bool {
        let rates = self.rates.get(&store).zip(self.limiting_rate);
        rates.is_some_and(|((granted_rate, _), rate)| *granted_rate < 2.0 * rate)
    }

    /// Times one snapshot after another, given the newest `cut` and `complete` epochs.
    fn record_epochs(&mut self, now: Time, cut: Epoch, complete: Epoch) {
        if let Some((_, start)) = self.timed_snapshot.take_if(|(epoch, _)| *epoch <= complete) {
            self.samples.record_delay(Signal::Snapshot, now - start);
        }
        if std::mem::replace(&mut self.last_cut, cut) < cut && complete < cut {
            self.timed_snapshot.get_or_insert((cut, now));
        }
    }

    fn take_delays(&mut self, now: Time) -> BTreeMap<Signal, Duration> {
        // Without this sample, a stalled snapshot would look like a period without delay.
        let age = self.timed_snapshot.map(|(_, start)| now - start);
        if let Some(age) = age.filter(|age| *age > CONTROL_PERIOD) {
            self.samples.record_delay(Signal::Snapshot, age);
        }
        self.samples.take_means()
    }
}

impl Server {
    /// Sends the reports that are due. Ticks cause calls often enough, so it needs no timer.
    pub(super) fn report_delays(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) {
        let grants = &mut self.run.grants;
        grants.record_epochs(now, self.executor.epoch.saturating_sub(1), self.executor.complete);
        if !self.run.is_running || now < grants.next_report {
            return;
        }
        grants.next_report = (grants.next_report + CONTROL_PERIOD).max(now + CONTROL_PERIOD / 2);
        grants.rates.retain(|_, (_, expiry)| now < *expiry);

        let topology = &placement.topology;
        let machine = topology.get_machine(self.config.id);
        let local_store =
            topology.list_nodes(Role::Store).find(|store| topology.get_machine(*store) == machine);
        let shard = self.run.rewrite.get_current_shard();
        let receivers = shard.iter().flat_map(|shard| &placement.get_group(*shard).stores);
        let mut delays = grants.take_delays(now);
        for store in BTreeSet::from_iter(receivers.copied().chain(local_store)) {
            let is_local = Some(store) == local_store;
            let report = BulkReport {
                delays: if is_local { std::mem::take(&mut delays) } else { BTreeMap::new() },
                is_rewriting: shard.is_some(),
                is_limited: grants.is_limited_by(store),
            };
            effects.send(store, Message::BulkReport(report));
        }
        grants.limiting_rate = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server::rewrite_progress::RewriteProgress;

    /// Returns the seconds that a rewrite of 2 GB takes, given each store's grant in MiB/s.
    fn measure_duration(rates: &[f64], max_mib_per_s: u64) -> u64 {
        const TOTAL_BYTES: usize = 2_000_000_000;
        let mut grants = Grants::default();
        for (index, rate) in (0..).zip(rates) {
            let grant = BulkGrant { bytes_per_s: rate * MIB };
            grants.handle_grant(Time::ZERO, NodeId::new(Role::Store, index), grant);
        }
        grants.bucket.charge_bytes(TOTAL_BYTES as u64);
        let rate = RewriteProgress::default().update_required_rate(Time::ZERO, TOTAL_BYTES, 8);
        grants.request_step(Time::ZERO, rate, max_mib_per_s).as_secs()
    }

    #[test]
    fn a_rewrite_follows_the_lowest_grant_within_its_deadline_and_the_setting() {
        assert_eq!(measure_duration(&[500.0, 20.0, 40.0], 64), 95);
        assert_eq!(measure_duration(&[500.0], 64), 29);
        assert_eq!(measure_duration(&[500.0, 0.1], 64), 240);
        assert_eq!(measure_duration(&[], 64), 240);
        assert_eq!(measure_duration(&[500.0], 1), 1_907);
    }
}
