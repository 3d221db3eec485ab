//! Keeps the table of a shard that has left, until its new owner has every cold row.
//!
//! Snapshots complete meanwhile, so a retained copy is too old to run again. But the objects that the
//! new owner lacks have not changed since, so it can take them from here if the stores lose them.

use std::time::Duration;

use bytes::Bytes;
use worldcut_protocol::defect::Defect;
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::lineage::SnapshotRef;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::residency::{ObjectRows, RetainedRows};
use worldcut_protocol::rows::RowKey;

use super::cold_loading::ColdLoader;
use super::{Effects, Server, free_value};
use crate::world::Shard;

/// A reply ends with the object that takes it past this size, counting 64 bytes for each row.
const TARGET_REPLY_BYTES: usize = 512 << 10;
const ROW_COST: usize = 64;
/// A search asks this many servers in each period.
const SEARCH_WIDTH: usize = 8;
const SEARCH_PERIOD: Duration = Duration::from_millis(100);

pub(super) struct RetainedCopy {
    snapshot: SnapshotRef,
    shard: Shard,
}

/// The search of a shard's owner for a server that has retained it.
#[derive(Default)]
pub(super) struct CopySearch {
    /// The server that answered the last request, if any did.
    holder: Option<NodeId>,
    next_server_index: usize,
    next_request_time: Time,
    pub reply_time: Time,
}

impl Server {
    /// Retains `shard`, whose cold rows are those of `snapshot`, if its new owner may lack any.
    pub(super) fn retain_copy(
        &mut self,
        shard: Shard,
        snapshot: SnapshotRef,
        effects: &mut Effects,
    ) {
        // After a patch, the new owner has another game. A full server's table lacks rows in any case, and
        // its successor needs the memory.
        let is_needed = (self.game.allows_lazy_loading() || self.run.is_standby)
            && (self.get_resident_limit().is_none() || shard.residency.is_complete())
            && !self.config.defects.contains(Defect::FreeOldCopy);
        let copy = RetainedCopy { snapshot, shard };
        let unneeded = match is_needed {
            true => self.retained_copies.insert(copy.shard.id, copy),
            false => Some(copy),
        };
        unneeded.into_iter().for_each(|copy| free_copy(copy, effects));
        self.reporter.request_status();
    }

    pub(super) fn list_retained_shards(&self) -> Vec<(ShardId, Epoch)> {
        self.retained_copies.iter().map(|(shard, copy)| (*shard, copy.snapshot.epoch)).collect()
    }

    /// Frees the retained copies for whose shard and snapshot `is_released` holds.
    pub(super) fn release_retained_copies(
        &mut self,
        effects: &mut Effects,
        is_released: impl Fn(ShardId, Epoch) -> bool,
    ) {
        let copies = &mut self.retained_copies;
        for (_, copy) in copies.extract_if(.., |shard, it| is_released(*shard, it.snapshot.epoch)) {
            free_copy(copy, effects);
            self.reporter.request_status();
        }
    }

    /// Asks other servers for the rows that `loader` needs, and returns the time of the next call.
    pub(super) fn request_retained_rows(
        &mut self,
        now: Time,
        shard: ShardId,
        loader: &mut ColdLoader,
        effects: &mut Effects,
    ) -> Time {
        if now < loader.copy_search.next_request_time {
            return loader.copy_search.next_request_time;
        }
        let (Some(placement), Some((table, _))) =
            (self.placement.clone(), self.find_partial_table(shard))
        else {
            return Time::MAX;
        };
        let snapshot = placement.lineage.locate(table.residency.load_epoch);
        let (objects, hot_tags) = (loader.list_needed_objects(table), self.game.get_hot_tags());
        let request = RetainedRows::Request { shard, snapshot, objects, hot_tags };
        let search = &mut loader.copy_search;
        let recipients = search.holder.take().map(|holder| vec![holder]).unwrap_or_else(|| {
            let mut servers = Vec::from_iter(placement.topology.list_nodes(Role::Server));
            let first_index = search.next_server_index % servers.len().max(1);
            servers.rotate_left(first_index);
            servers.truncate(SEARCH_WIDTH);
            search.next_server_index = first_index + SEARCH_WIDTH;
            servers
        });
        search.next_request_time = now + SEARCH_PERIOD;
        for server in recipients {
            match server == self.config.id {
                true => {
                    let reply = self.read_retained_rows(&request);
                    let count = reply.map_or(0, |reply| self.install_retained_rows(reply));
                    loader.copy_search.record_reply(now, server, count);
                }
                false => effects.send(server, Message::RetainedRows(request.clone())),
            }
        }
        loader.copy_search.next_request_time
    }

    pub(super) fn handle_retained_rows(
        &mut self,
        now: Time,
        from: NodeId,
        message: RetainedRows,
        effects: &mut Effects,
    ) {
        if let Some(reply) = self.read_retained_rows(&message) {
            effects.send(from, Message::RetainedRows(reply));
        } else if let RetainedRows::Reply { shard, .. } = message {
            let object_count = self.install_retained_rows(message);
            if let Some(loader) = self.run.cold.loaders.get_mut(&shard) {
                loader.copy_search.record_reply(now, from, object_count);
            }
        }
    }

    /// Answers a request from a retained or a spare copy.
    fn read_retained_rows(&self, request: &RetainedRows) -> Option<RetainedRows> {
        let &RetainedRows::Request { shard, snapshot, ref objects, ref hot_tags } = request else {
            return None;
        };
        let retained = self.retained_copies.get(&shard).filter(|copy| copy.snapshot == snapshot);
        let table = (retained.map(|copy| &copy.shard))
            .or_else(|| self.loaders.get(&shard)?.get_spare_table(snapshot))?;
        let mut byte_count = 0;
        let resident = objects.iter().filter(|id| table.residency.is_resident(**id));
        let objects = resident.filter_map(|id| Some((*id, table.table.get_object(*id)?)));
        let objects = Vec::<ObjectRows>::from_iter(objects.map_while(|(id, object)| {
            (byte_count < TARGET_REPLY_BYTES).then(|| {
                let rows = object.list_rows(RowKey::META);
                let rows = rows.filter(|(key, _)| !hot_tags.is_hot(id, key.tag));
                let rows = rows.inspect(|(_, row)| byte_count += ROW_COST + row.len());
                (id, rows.map(|(key, row)| (key, Bytes::copy_from_slice(row))).collect())
            })
        }));
        (!objects.is_empty()).then_some(RetainedRows::Reply { shard, snapshot, objects })
    }

    /// Returns the number of objects that `reply` has made resident.
    fn install_retained_rows(&mut self, reply: RetainedRows) -> usize {
        let RetainedRows::Reply { shard, snapshot, objects } = reply else { return 0 };
        let (Some(placement), Some((table, _))) =
            (self.placement.clone(), self.find_partial_table(shard))
        else {
            return 0;
        };
        if placement.lineage.locate(table.residency.load_epoch) != snapshot {
            return 0;
        }
        let old_count = table.residency.count_nonresident();
        for (object, rows) in objects {
            let rows = rows.into_iter().map(|(key, row)| (key, row[..].into()));
            if let Err(error) = table.install_cold_rows(object, rows.collect(), snapshot.epoch) {
                tracing::error!(%shard, %error, "cannot load cold rows from a retained copy");
            }
        }
        let object_count = old_count - table.residency.count_nonresident();
        self.run.cold.has_installed = true;
        object_count
    }
}

impl CopySearch {
    fn record_reply(&mut self, now: Time, from: NodeId, object_count: usize) {
        if object_count > 0 {
            (self.holder, self.reply_time, self.next_request_time) = (Some(from), now, now);
        }
    }
}

fn free_copy(copy: RetainedCopy, effects: &mut Effects) {
    let byte_count = copy.shard.table.get_byte_count();
    free_value(copy, byte_count, effects);
}
