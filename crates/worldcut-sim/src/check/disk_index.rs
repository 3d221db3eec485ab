//! A second reader of a store's files. It shares no code with the store's index, and reads only
//! bytes that a power loss cannot take.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::Deserialize;
use worldcut_core::archive::{Block, LayerId, ShardImage};
use worldcut_core::codec;
use worldcut_core::disk::MemoryDisk;
use worldcut_core::ids::{Epoch, Generation, ShardId};

use super::{Check, Violation};

/// A frame starts with a checksum, a magic number with the version, and the directory's length.
const FRAME_HEADER_BYTES: usize = 12;

/// A shard as of a snapshot.
pub(super) type Vertex = (ShardId, Epoch);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Corruption {
    Kept,
    Undone,
}

#[derive(Deserialize)]
struct FrameDirectory {
    _watermark: (Generation, Epoch, u64),
    entries: Vec<FrameEntry>,
}

#[derive(Deserialize)]
struct FrameEntry {
    layer: LayerId,
    variant: u64,
    index: u32,
    is_last: bool,
    length: u32,
    covers: Vec<RangeInclusive<Epoch>>,
}

#[derive(Default)]
struct Layer {
    blocks: BTreeMap<u32, Block>,
    /// The epochs, beside its `from`, to which a merged layer applies.
    covers: Vec<RangeInclusive<Epoch>>,
}

impl Layer {
    fn is_whole(&self) -> bool {
        let last = self.blocks.values().next_back();
        last.is_some_and(|last| last.is_last && last.index as usize + 1 == self.blocks.len())
    }
}

/// The durable and intact layers of one disk.
#[derive(Default)]
pub(super) struct DiskIndex {
    /// The end of the last frame that was read from each inode.
    offsets: BTreeMap<u64, usize>,
    /// By the vertex to which a layer leads, its `from` epoch and its variant.
    layers: BTreeMap<(Vertex, Epoch, u64), Layer>,
    /// Vertices that are known to have a path from epoch 0.
    reachable: BTreeSet<Vertex>,
}

impl DiskIndex {
    /// Reads the new frames of each file, or all frames if a file is gone.
    pub fn read_disk(&mut self, disk: &MemoryDisk) {
        let files = disk.list_durable_files();
        if self.offsets.keys().any(|inode| !files.contains_key(inode)) {
            *self = Self::default();
        }
        self.add_frames(disk, Corruption::Kept);
    }

    /// Reads the new frames of each file, and keeps those of the files that are gone.
    pub fn add_frames(&mut self, disk: &MemoryDisk, corruption: Corruption) {
        for (inode, length) in disk.list_durable_files() {
            let start = *self.offsets.entry(inode).or_default();
            if start == length {
                continue;
            }
            let mut bytes = disk.read_durable_bytes(inode, start);
            if corruption == Corruption::Undone {
                for offset in disk.list_corrupted_offsets(inode) {
                    let byte = offset.checked_sub(start).and_then(|index| bytes.get_mut(index));
                    byte.into_iter().for_each(|byte| *byte ^= 1);
                }
            }
            let mut rest = Bytes::from(bytes);
            while let Some(frame_length) = self.read_frame(&rest) {
                rest = rest.slice(frame_length..);
            }
            self.offsets.insert(inode, length - rest.len());
        }
    }

    /// Adds the intact blocks of the frame that starts `bytes`, and returns its length.
    fn read_frame(&mut self, bytes: &Bytes) -> Option<usize> {
        let (words, _) = bytes.get(..FRAME_HEADER_BYTES)?.as_chunks();
        let mut end = FRAME_HEADER_BYTES + u32::from_le_bytes(words[2]) as usize;
        if u32::from_le_bytes(words[0]) != crc32c::crc32c(bytes.get(4..end)?) {
            return None;
        }
        let directory: FrameDirectory = codec::decode(&bytes[FRAME_HEADER_BYTES..end])
            .expect("the store's frame format is the one that this reader knows");
        for FrameEntry { layer, variant, index, is_last, length, covers } in directory.entries {
            let bytes = bytes.slice_ref(bytes.get(end..end + length as usize)?);
            end += bytes.len();
            let block = Block { layer, index, is_last, bytes };
            if block.verify().is_ok() {
                let key = ((layer.shard, layer.to), layer.from, variant);
                let layer = self.layers.entry(key).or_default();
                layer.blocks.insert(index, block);
                layer.covers.extend(covers);
            }
        }
        Some(end)
    }

    /// Returns the first epoch and the layers of a path to `vertex` from 0, or from an epoch that
    /// `is_origin` accepts. `visited` collects the epochs that were tried.
    fn find_path(
        &self,
        vertex @ (shard, epoch): Vertex,
        is_origin: &impl Fn(Epoch) -> bool,
        visited: &mut BTreeSet<Epoch>,
    ) -> Option<(Epoch, Vec<&Layer>)> {
        if epoch == 0 || is_origin(epoch) {
            return Some((epoch, Vec::new()));
        }
        if !visited.insert(epoch) {
            return None;
        }
        let layers = self.layers.range((vertex, 0, 0)..(vertex, epoch, 0));
        layers.filter(|(_, layer)| layer.is_whole()).find_map(|((_, from, _), layer)| {
            let mut origins = [*from].into_iter().chain(layer.covers.iter().cloned().flatten());
            let (origin, mut path) =
                origins.find_map(|from| self.find_path((shard, from), is_origin, visited))?;
            path.push(layer);
            Some((origin, path))
        })
    }

    pub fn has_chain(&mut self, vertex: Vertex) -> bool {
        let is_reachable = |epoch| self.reachable.contains(&(vertex.0, epoch));
        let has_chain = self.find_path(vertex, &is_reachable, &mut BTreeSet::new()).is_some();
        self.reachable.extend(has_chain.then_some(vertex));
        has_chain
    }

    /// Brings `image` from `image_epoch` to `vertex`. Returns false if there is no path.
    pub fn advance_image(
        &self,
        image: &mut ShardImage,
        image_epoch: Epoch,
        vertex: Vertex,
    ) -> Result<bool, Violation> {
        let path = self.find_path(vertex, &|epoch| epoch == image_epoch, &mut BTreeSet::new());
        let Some((origin, layers)) = path else { return Ok(false) };
        if origin == 0 {
            *image = ShardImage::default();
        }
        for block in layers.iter().flat_map(|layer| layer.blocks.values()) {
            image.apply_block(block).map_err(|error| {
                Check::ReplicaContents.fail(format!("{:?} does not apply: {error}", block.layer))
            })?;
        }
        Ok(true)
    }
}
