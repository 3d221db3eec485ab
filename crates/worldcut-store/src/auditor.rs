//! Computes the audits of stored layers, for a leader that completes an epoch without its servers.

use std::sync::Arc;

use worldcut_protocol::audit::Audit;
use worldcut_protocol::ids::{NodeId, Tick};
use worldcut_protocol::node::{Effects, JobClass};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::stored_audit::{AuditRequest, ShardAudit};

use super::archive::Archive;
use super::file::{ReadError, StoredBlock};
use super::index::Index;
use super::merge::{MergeError, read_tail};
use super::prefetch::Prefetch;
use super::{Event, StoreEvent};

/// The result of the job that serves one [`AuditRequest`].
pub(super) struct AuditResults {
    leader: NodeId,
    audits: Vec<Result<ShardAudit, ReadError>>,
}

#[derive(Default)]
pub(super) struct Auditor {
    is_busy: bool,
}

impl Auditor {
    pub(super) fn handle_request(
        &mut self,
        leader: NodeId,
        AuditRequest { request_id, epoch, shards }: AuditRequest,
        index: &Index,
        effects: &mut Effects<StoreEvent>,
    ) {
        if std::mem::replace(&mut self.is_busy, true) {
            return;
        }
        let paths = Vec::from_iter(shards.into_iter().filter_map(|shard| {
            let path = index.get_graph(shard).find_kept_paths().build_path(epoch);
            let blocks = Vec::from_iter(path.iter().flat_map(|step| &step.layer.blocks).cloned());
            (!blocks.is_empty()).then_some((shard, blocks))
        }));
        effects.spawn(JobClass::Urgent, move || {
            let audits = paths.into_iter().map(|(shard, blocks)| {
                let result = audit_path(&blocks)?;
                let tick = result.as_ref().map_or(0, |(_, tick)| *tick);
                Ok(ShardAudit { request_id, shard, tick, audit: result.map(|(audit, _)| audit) })
            });
            StoreEvent(Event::Audited(AuditResults { leader, audits: audits.collect() }))
        });
    }

    /// Sends the audits, and returns whether a read has failed.
    pub(super) fn handle_results(
        &mut self,
        AuditResults { leader, audits }: AuditResults,
        archive: &mut Archive,
        effects: &mut Effects<StoreEvent>,
    ) -> bool {
        self.is_busy = false;
        let has_read_error = audits.iter().any(Result::is_err);
        for result in audits {
            match result {
                Ok(audit) => effects.send(leader, Message::ShardAudit(Box::new(audit))),
                Err(error) => archive.handle_read_error(error),
            }
        }
        has_read_error
    }
}

/// Audits the tail of the path that consists of `blocks`. The inner error says why intact blocks
/// cannot be decoded.
fn audit_path(blocks: &[Arc<StoredBlock>]) -> Result<Result<(Audit, Tick), String>, ReadError> {
    let tail = match read_tail(blocks, &Prefetch::default()) {
        Ok(tail) => tail.fields,
        Err(MergeError::Read(error)) => return Err(error),
        Err(error) => return Ok(Err(error.to_string())),
    };
    let mut audit = Audit::default();
    let result = tail.add_to_audit(&mut audit).map_err(|error| error.to_string());
    Ok(result.map(|()| (audit, tail.summary.tick)))
}
