//! Which layers a store accepts from a server.
//!
//! Loads and garbage collection prefer the cheapest path, so a new layer can displace those that
//! lead to its epoch. Only a shard's owner may add one, and only for a recent epoch.

use std::collections::VecDeque;
use std::time::Duration;

use worldcut_protocol::archive::{Block, LayerId};
use worldcut_protocol::ids::{Epoch, Generation, NodeId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::storage::Write;
use worldcut_protocol::timeouts::MAX_WRITE_TIMEOUT;

use super::frame::Watermark;

const MAX_PENDING_BYTES: usize = 64 << 20;

/// A base arrives after its snapshot has completed. It gets this long, and at most twice as long.
/// Its server learns that a later one is incomplete, and writes it again from a new cut.
pub(super) const BASE_TIMEOUT: Duration = Duration::from_mins(30);

/// Returns whether `server` owns the shard of each block in the epoch at which its layer ends.
pub(super) fn is_authorized(placement: &Placement, server: NodeId, write: &Write) -> bool {
    (write.history, write.generation) == (placement.lineage.get_current().id, placement.generation)
        && write.blocks.iter().all(|block| {
            let LayerId { shard, to, .. } = block.layer;
            shard.to_index() < placement.shards.len()
                && to >= placement.first_epoch
                && placement.get_owner(shard, to) == server
        })
}

struct PendingWrite {
    expiry_time: Time,
    server: NodeId,
    write: Write,
}

impl PendingWrite {
    fn count_bytes(&self) -> usize {
        let sizes = self.write.blocks.iter().map(|block| size_of::<Block>() + block.bytes.len());
        size_of::<Self>() + sizes.sum::<usize>()
    }
}

/// Unauthorized writes, oldest first. After a rollback, a handoff or the store's restart, a write
/// can arrive before the placement that authorizes it. It waits here until it has been repeated.
#[derive(Default)]
pub(super) struct PendingWrites {
    writes: VecDeque<PendingWrite>,
    byte_count: usize,
}

impl PendingWrites {
    pub(super) fn push_write(&mut self, now: Time, server: NodeId, write: Write) {
        if self.byte_count < MAX_PENDING_BYTES {
            let pending = PendingWrite { expiry_time: now + MAX_WRITE_TIMEOUT, server, write };
            self.byte_count += pending.count_bytes();
            self.writes.push_back(pending);
        }
    }

    pub(super) fn expire_writes(&mut self, now: Time) {
        while let Some(pending) = self.writes.pop_front_if(|it| it.expiry_time <= now) {
            self.byte_count -= pending.count_bytes();
            let layer = pending.write.blocks.first().map(|block| block.layer);
            tracing::debug!(node = %pending.server, ?layer, "dropping an unauthorized write");
        }
    }

    /// Removes the writes that `placement` authorizes, and returns them with their senders.
    pub(super) fn take_authorized(&mut self, placement: &Placement) -> Vec<(NodeId, Write)> {
        let authorized: VecDeque<_>;
        (authorized, self.writes) =
            self.writes.drain(..).partition(|it| is_authorized(placement, it.server, &it.write));
        self.byte_count = self.writes.iter().map(PendingWrite::count_bytes).sum();
        authorized.into_iter().map(|pending| (pending.server, pending.write)).collect()
    }
}

/// Trails the store's watermark by [`BASE_TIMEOUT`]. No server adds a layer up to that epoch.
pub(super) struct ImmutableEpochs {
    limit: Watermark,
    /// The next limit, and when it takes effect.
    next_limit: (Watermark, Time),
}

impl ImmutableEpochs {
    /// The age of the `watermark` on disk is unknown, so it applies at once.
    pub(super) fn new(watermark: Watermark) -> Self {
        Self { limit: watermark, next_limit: (watermark, Time::ZERO) }
    }

    pub(super) fn advance_time(&mut self, now: Time, watermark: Watermark) {
        if now >= self.next_limit.1 {
            self.limit = self.next_limit.0;
            self.next_limit = (watermark, now + BASE_TIMEOUT);
        }
    }

    pub(super) fn contains(&self, generation: Generation, epoch: Epoch) -> bool {
        generation == self.limit.generation && epoch <= self.limit.complete
    }
}
