//! Audits epochs that the stores hold, and that no catalog knows to be complete.
//!
//! A layer ends with the totals that its server reported, so the sum of the stores' replies equals
//! the audit of an ordinary round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::audit::Audit;
use worldcut_protocol::ids::{Currency, NodeId, ShardId, Tick};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::node::Effects;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::protocol::stored_audit::{AuditRequest, ShardAudit};

use super::generations::StartError;

/// The delay after which a shard's audit is requested from its next holder.
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct EpochAudit {
    request_id: u64,
    snapshot: SnapshotRef,
    shard_count: usize,
    missing_shards: BTreeSet<ShardId>,
    attempt_count: usize,
    /// On the clock of [`super::health::Health`], like `start_time`.
    retry_time: Duration,
    pub start_time: Duration,
    pub total: Audit,
    tick: Tick,
    is_failed: bool,
}

impl EpochAudit {
    /// Describes the audited epoch as a snapshot of the generation of `placement`.
    pub(super) fn build_info(&self, placement: &Placement, unix_time_ms: u64) -> SnapshotInfo {
        let (id, generation) = (self.snapshot.epoch, placement.generation);
        let info = SnapshotInfo { id, generation, unix_time_ms, ..SnapshotInfo::default() };
        add_totals(SnapshotInfo { tick: self.tick, ..info }, &self.total)
    }
}

/// Returns `info` with the totals of a whole world's `audit`.
pub(super) fn add_totals(info: SnapshotInfo, audit: &Audit) -> SnapshotInfo {
    SnapshotInfo {
        in_flight_count: audit.in_flight.count as u64,
        object_count: audit.actual.objects.count as u64,
        gold_supply: audit.actual.get_amount(Currency::GOLD).try_into().unwrap_or(u64::MAX),
        ..info
    }
}

#[derive(Default)]
pub(super) struct StoredAudits {
    audits: Vec<EpochAudit>,
    due_requests: Vec<(NodeId, AuditRequest)>,
}

impl StoredAudits {
    /// Lists the epochs that have failed their audit.
    pub(super) fn list_failed(&self) -> Vec<SnapshotRef> {
        self.audits.iter().filter(|it| it.is_failed).map(|it| it.snapshot).collect()
    }

    /// Starts or continues the audit of `snapshot`, and returns it once it has passed. `list_holders`
    /// lists the running stores that have a shard's layer of that epoch.
    pub(super) fn poll_audit(
        &mut self,
        clock: Duration,
        snapshot: SnapshotRef,
        placement: &Placement,
        list_holders: impl Fn(ShardId) -> Vec<NodeId>,
    ) -> Result<&EpochAudit, StartError> {
        let index =
            self.audits.iter().position(|it| it.snapshot == snapshot).unwrap_or_else(|| {
                self.audits.push(EpochAudit {
                    // A reply to an earlier leader with this id is about the same snapshot.
                    request_id: snapshot.history.0.wrapping_add(snapshot.epoch),
                    snapshot,
                    shard_count: placement.shards.len(),
                    missing_shards: placement.topology.map.list_shards().collect(),
                    attempt_count: 0,
                    retry_time: clock,
                    start_time: clock,
                    total: Audit::default(),
                    tick: 0,
                    is_failed: false,
                });
                self.audits.len() - 1
            });
        let (audit, epoch) = (&mut self.audits[index], snapshot.epoch);
        if audit.missing_shards.is_empty() && !audit.is_failed {
            return Ok(audit);
        }
        if clock >= audit.retry_time {
            let mut shards_by_store = BTreeMap::<_, Vec<_>>::new();
            for shard in &audit.missing_shards {
                let holders = list_holders(*shard);
                let index = (shard.to_index() + audit.attempt_count) % holders.len().max(1);
                if let Some(store) = holders.get(index) {
                    shards_by_store.entry(*store).or_default().push(*shard);
                }
            }
            let request_id = audit.request_id;
            let build_request = |shards| AuditRequest { request_id, epoch, shards };
            let requests = shards_by_store.into_iter().map(|(to, it)| (to, build_request(it)));
            self.due_requests.extend(requests);
            (audit.attempt_count, audit.retry_time) =
                (audit.attempt_count + 1, clock + RETRY_DELAY);
        }
        Err(StartError::Waiting(format!("auditing epoch {epoch}, which the stores hold")))
    }

    pub(super) fn send_requests<E>(&mut self, effects: &mut Effects<E>) {
        for (store, request) in self.due_requests.drain(..) {
            effects.send(store, Message::AuditRequest(request));
        }
    }

    /// Returns whether `reply` has finished an audit.
    pub(super) fn handle_reply(&mut self, reply: ShardAudit) -> bool {
        let Some(audit) = self.audits.iter_mut().find(|it| it.request_id == reply.request_id)
        else {
            return false;
        };
        if !audit.missing_shards.remove(&reply.shard) {
            return false;
        }
        audit.tick = audit.tick.max(reply.tick);
        let result = reply.audit.and_then(|shard_audit| {
            audit.total.add_audit(&shard_audit);
            match audit.missing_shards.is_empty() {
                true => audit.total.check(audit.shard_count),
                false => Ok(()),
            }
        });
        if let Err(violation) = result {
            tracing::error!("discarding stored epoch {}: {violation}", audit.snapshot.epoch);
            audit.is_failed = true;
            audit.missing_shards.clear();
        }
        audit.missing_shards.is_empty()
    }
}
