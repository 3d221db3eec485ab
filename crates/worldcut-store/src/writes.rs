//! The write path: accepts a server's blocks, and acknowledges or reports them once they are synced.

use worldcut_protocol::archive::{Block, LayerId};
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::bulk::Signal;
use worldcut_protocol::protocol::storage::{Write, Written};
use worldcut_protocol::timeouts::MAX_REPLICA_LAG;

use super::appender::{Commit, Waiter};
use super::authorization::is_authorized;
use super::file::FileKind;
use super::frame::{LayerKey, Record};
use super::reports::DeferredAcknowledgement;
use super::{Event, Store, StoreEvent, batching};

impl Store {
    pub(super) fn handle_write(
        &mut self,
        now: Time,
        node: NodeId,
        write: Write,
        effects: &mut Effects<StoreEvent>,
    ) {
        let is_bulk = write.is_bulk();
        let appender = if is_bulk { &self.bulk } else { &self.log };
        if write.generation < self.generation || appender.is_full() || self.is_fenced() {
            return;
        }
        // After a crash the store would void these blocks too, since `pins` has the old lineage.
        if !self.catalog.unsynced_markers.is_empty() {
            return;
        }
        // The durable copy lets a restarted store accept writes before it hears from the leader.
        let placement = self.catalog.copy.placement.as_ref();
        if !placement.is_some_and(|placement| is_authorized(placement, node, &write)) {
            return self.pending_writes.push_write(now, node, write);
        }
        if is_bulk && !self.has_space_for_base(&write.blocks) {
            return;
        }
        let Write { generation, write_id, mut blocks, .. } = write;
        let is_invalid = |b: &&Block| b.layer.from >= b.layer.to || b.verify().is_err();
        if let Some(block) = blocks.iter().find(is_invalid) {
            return tracing::warn!(%node, layer = ?block.layer, "ignoring a write: invalid block");
        }
        let ended_layers = blocks.iter().filter(|b| b.is_last).map(|b| b.layer).collect();
        blocks.retain(|block| !self.immutable_epochs.contains(generation, block.layer.to));
        let records = blocks.into_iter().map(|block| Record::new(block, LayerKey::SERVER_VARIANT));
        let records: Vec<_> = records
            .filter(|r| !self.index.find_block(&r.entry).is_some_and(|it| it.is_verified()))
            .collect();
        let is_reported = !is_bulk
            && batching::is_whole_part(&records)
            && self.requirements.as_ref().is_some_and(|it| it.placement.generation == generation);
        let delay = self.config.settings.failure.get_acknowledgement_delay();
        let due_time = is_reported.then_some(now + delay);
        let waiter = Waiter::Writer { node, generation, write_id, ended_layers, due_time };
        if records.is_empty() && self.unconfirmed.is_empty() {
            self.notify_waiter(waiter, effects);
        } else if is_bulk {
            records
                .iter()
                .for_each(|it| self.repairer.record_base_write(now, it.entry.key.id.shard));
            self.bulk.enqueue(records, Some(waiter));
        } else {
            let shard_count = self.requirements.as_ref().map_or(0, |it| it.assigned_shards.len());
            let may_wait = self.arrivals.count_write(&records, shard_count);
            let min_interval_ms = self.get_directive().map_or(0, |it| it.min_interval_ms);
            let delay = batching::compute_commit_delay(&self.config.settings, min_interval_ms);
            self.log.enqueue_until(if may_wait { now + delay } else { now }, records, Some(waiter));
        }
    }

    /// A base of a shard whose deltas already extend a chain is optional, so it leaves space for deltas.
    /// Its server repeats the write until there is space.
    fn has_space_for_base(&self, blocks: &[Block]) -> bool {
        let byte_count: usize = blocks.iter().map(|block| block.bytes.len()).sum();
        let graph = self.index.get_graph(blocks[0].layer.shard);
        let head = self.requirements.as_ref().and_then(|it| it.find_head(graph));
        head.is_none_or(|epoch| epoch == 0)
            || byte_count as u64 <= self.files.space.get_unreserved_bytes()
    }

    pub(super) fn handle_commit(
        &mut self,
        now: Time,
        commit: Commit,
        effects: &mut Effects<StoreEvent>,
    ) {
        let is_log = commit.file.kind == FileKind::Log;
        let appender = if is_log { &mut self.log } else { &mut self.bulk };
        let blocks = match commit.result {
            Ok(blocks) => blocks,
            Err(error) => {
                appender.handle_failure(now);
                if !is_log {
                    self.repairer.abort_repairs(now);
                } else if !self.unconfirmed.is_empty() {
                    appender.enqueue(self.unconfirmed.clone(), None);
                }
                return self.record_write_failure(now, &error, commit.byte_count);
            }
        };
        appender.handle_success(now, blocks, &mut self.index);
        let duration = appender.get_frame_duration(now);
        if is_log {
            self.was_log_overdue = duration > self.config.settings.failure.get_timeout();
            self.was_log_slow = duration > MAX_REPLICA_LAG;
        }
        self.record_write_success(now, commit.byte_count);
        if is_log {
            self.budget.record_delay(Signal::Log, duration);
            if self.log_cache.record_frame(now, duration) && now >= self.recovering_until {
                let file = commit.file.clone();
                effects.spawn(JobClass::Urgent, move || {
                    file.disk.release_cache(&file.name);
                    StoreEvent(Event::Finished)
                });
            }
            self.unconfirmed.retain(|record| self.log.is_pending(&record.entry));
            if self.unconfirmed.is_empty() {
                self.displaced_blocks.clear();
            }
            self.synced_watermark = (commit.watermark, Some(commit.file));
            self.report_sync(&commit.waiters, effects);
        }
        for waiter in commit.waiters {
            self.notify_waiter(waiter, effects);
        }
    }

    /// A disk that cannot read back its writes is no replica.
    fn may_acknowledge_writes(&self) -> bool {
        !self.is_fenced() && self.read_failure.is_none()
    }

    fn report_sync(&mut self, waiters: &[Waiter], effects: &mut Effects<StoreEvent>) {
        let (Some(requirements), Some((leader, _))) = (&self.requirements, self.leader) else {
            return;
        };
        if !self.may_acknowledge_writes() {
            return;
        }
        let layers = waiters.iter().flat_map(Waiter::list_ended_layers).copied();
        let report = self.reports.build_report(layers, requirements, |shard, epoch| {
            self.index.get_graph(shard).is_verified(epoch)
                || self.config.defects.contains(Defect::ReportBrokenChain)
        });
        effects.sends.extend(report.map(|report| (leader, Message::StoreReport(report))));
    }

    fn notify_waiter(&mut self, waiter: Waiter, effects: &mut Effects<StoreEvent>) {
        match waiter {
            Waiter::Writer { .. } if !self.may_acknowledge_writes() => {}
            Waiter::Writer {
                node,
                generation,
                write_id,
                ended_layers: mut incomplete,
                due_time,
            } => {
                let epoch = incomplete.iter().map(|layer| layer.to).max().unwrap_or(0);
                incomplete.retain(|layer| !self.is_replicated(*layer));
                let due_time = due_time.filter(|_| incomplete.is_empty());
                let written = Written { generation, write_id, incomplete };
                let Some(due_time) = due_time else {
                    return effects.send(node, Message::Written(written));
                };
                let deferred = DeferredAcknowledgement { due_time, epoch, server: node, written };
                self.reports.acknowledgements.push_back(deferred);
            }
            Waiter::Repair { fetch_id } => {
                self.repairer.finish_repair(fetch_id);
                self.is_repair_due = true;
            }
        }
    }

    fn is_replicated(&self, layer: LayerId) -> bool {
        let graph = self.index.get_graph(layer.shard);
        if layer.from != 0 {
            return graph.is_verified(layer.to)
                || self.config.defects.contains(Defect::CountBrokenChain);
        }
        // Compaction may have superseded the base, but only once its snapshot was complete.
        let is_superseded = self.requirements.as_ref().is_some_and(|requirements| {
            layer.to < requirements.complete
                && requirements
                    .find_head(graph)
                    .is_some_and(|head| head > layer.to && graph.is_verified(head))
        });
        graph.has_written_base(layer.to) && (graph.is_verified(layer.to) || is_superseded)
    }
}
