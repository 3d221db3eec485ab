//! Reads a store's disk directly, without a running store.

use std::io;
use std::sync::Arc;

use worldcut_protocol::archive::Block;
use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{Epoch, Generation, ShardId};

use super::catalog_copy::read_copy;
use super::index::Index;
use super::startup_scan::StartupScan;

/// What a store would find on a disk if it started now. It never writes.
pub struct ArchiveReader {
    disk: Arc<dyn Disk>,
    index: Index,
    complete: Epoch,
}

impl ArchiveReader {
    /// Reads the frame directories of `disk`. It fails as [`super::Store::open`] does.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let StartupScan { index, watermark, .. } = StartupScan::read(disk.clone())?;
        Ok(Self { disk, index, complete: watermark.complete })
    }

    /// Returns the newest snapshot that the store knows to be complete.
    pub fn get_complete_epoch(&self) -> Epoch {
        self.complete
    }

    /// Returns whether the store has a readable record of a finished restore of snapshot `id`.
    pub fn has_finished_restore(&self, id: Epoch) -> bool {
        let placement = read_copy(&*self.disk).ok().and_then(|copy| copy?.placement);
        placement.and_then(|it| it.lineage.is_restore_finished(id, self.complete)) == Some(true)
    }

    /// Returns whether the store has a readable record that pins snapshot `id`.
    pub fn is_pinned(&self, id: Epoch) -> bool {
        read_copy(&*self.disk)
            .is_ok_and(|copy| copy.is_some_and(|it| it.pins.snapshots.contains(&id)))
    }

    /// Returns the [source](worldcut_protocol::placement::Pins::source) of the store's pins, if they are readable.
    pub fn read_pin_source(&self) -> Option<(Generation, u64)> {
        Some(read_copy(&*self.disk).ok()??.pins.source)
    }

    /// Lists each shard, and the newest epoch to which the disk has a path.
    pub fn list_newest_epochs(&self) -> impl Iterator<Item = (ShardId, Epoch)> {
        let graphs = self.index.graphs.iter();
        graphs.filter_map(|(shard, graph)| Some((*shard, graph.list_reachable(Epoch::MAX).next()?)))
    }

    /// Returns the verified blocks that lead `shard` from epoch `from` to epoch `to`, in the order
    /// in which they apply, or `None` if the disk has no intact path.
    pub fn read_path(&mut self, shard: ShardId, from: Epoch, to: Epoch) -> Option<Vec<Block>> {
        let graph = self.index.graphs.get_mut(&shard)?;
        loop {
            let steps = graph.find_paths(&[from], |layer| layer.byte_count.into()).build_path(to);
            let blocks = steps.iter().flat_map(|step| {
                step.layer.blocks.iter().map(|stored| stored.read().map(|b| b.with_from(step.from)))
            });
            match blocks.collect::<Result<Vec<_>, _>>() {
                Ok(blocks) => return (!blocks.is_empty()).then_some(blocks),
                Err(error) => graph.remove_block(&error.block.entry),
            }
        }
    }
}
