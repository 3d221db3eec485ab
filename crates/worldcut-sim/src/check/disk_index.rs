//! A second reader of a store's files. It shares no code with the store's index, and reads only
//! bytes that a power loss cannot take.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::Deserialize;
use worldcut_protocol::archive::{Block, LayerId, PageIndex, ShardImage};
use worldcut_protocol::codec;
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{Epoch, Generation, ShardId};

use super::{Check, Violation};

/// A frame starts with a checksum, a magic number with the version, and the directory's length.
const FRAME_HEADER_BYTES: usize = 12;
/// The frames of a prewritten log start at multiples of this.
const PAGE_BYTES: usize = 4096;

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
    extensions: Vec<FrameExtension>,
}

#[derive(Deserialize)]
enum FrameExtension {
    Pages { _entry_index: u32, _pages: PageIndex },
    Prewritten { nonce: u64, _capacity: u64, _is_closing: bool },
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

/// Orders the copies of a layer's blocks together, by index.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct BlockKey {
    vertex: Vertex,
    from: Epoch,
    variant: u64,
    index: u32,
    inode: u64,
}

#[derive(Clone)]
struct StoredBlock {
    block: Block,
    /// The epochs, beside its `from`, to which a merged layer applies.
    covers: Vec<RangeInclusive<Epoch>>,
}

/// The durable and intact blocks of one disk.
#[derive(Default)]
pub(super) struct DiskIndex {
    /// The end of the last frame that was read from each inode.
    offsets: BTreeMap<u64, usize>,
    /// The nonce of each inode's first frame. A later frame with another one is of an earlier file.
    nonces: BTreeMap<u64, Option<u64>>,
    blocks: BTreeMap<BlockKey, StoredBlock>,
    /// Vertices that are known to have a path from epoch 0.
    reachable: BTreeSet<Vertex>,
}

impl DiskIndex {
    /// Returns an index with the blocks of all `disks`, as repairs could join them.
    pub fn join_disks<'a>(disks: impl Iterator<Item = &'a Self>) -> Self {
        Self { blocks: disks.flat_map(|disk| disk.blocks.clone()).collect(), ..Self::default() }
    }

    /// Like [`Self::join_disks`], without the layers of which a disk has only some blocks. Repair copies
    /// no such layer.
    pub fn join_whole_layers<'a>(disks: impl Iterator<Item = &'a Self>) -> Self {
        let mut joined = Self::default();
        for disk in disks {
            for (key, _) in disk.blocks.iter().filter(|(_, stored)| stored.block.is_last) {
                let keys = BlockKey { index: 0, inode: 0, ..*key }..=*key;
                if (0..key.index).all(|index| disk.find_block(BlockKey { index, ..*key }).is_some())
                {
                    joined
                        .blocks
                        .extend(disk.blocks.range(keys).map(|(key, it)| (*key, it.clone())));
                }
            }
        }
        joined
    }

    pub fn has_lost_file(&self, disk: &MemoryDisk) -> bool {
        let files = disk.list_durable_files();
        self.offsets.keys().any(|inode| !files.contains_key(inode))
    }

    /// Reads the new frames of each file, and forgets the files that are gone.
    pub fn read_disk(&mut self, disk: &MemoryDisk) {
        let files = disk.list_durable_files();
        if self.offsets.extract_if(.., |inode, _| !files.contains_key(inode)).count() > 0 {
            self.blocks.retain(|key, _| files.contains_key(&key.inode));
            self.reachable.clear();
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
            let byte_count = self.read_frames(inode, bytes.into());
            self.offsets.insert(inode, start + byte_count);
        }
    }

    /// Adds the valid frames that start `bytes`, and returns their total length.
    pub fn read_frames(&mut self, inode: u64, bytes: Bytes) -> usize {
        let mut offset = 0;
        while let Some(frame_length) = self.read_frame(inode, &bytes.slice(offset..)) {
            offset += frame_length;
        }
        offset
    }

    /// Lists the ends of the layers that have a block here.
    pub fn list_vertices(&self) -> BTreeSet<Vertex> {
        self.blocks.keys().map(|key| key.vertex).collect()
    }

    /// Adds the new blocks of `shards` as they were written. Their frames still count as unread.
    pub fn add_shard_blocks(&mut self, disk: &MemoryDisk, shards: &BTreeSet<ShardId>) {
        let (offsets, nonces) = (self.offsets.clone(), self.nonces.clone());
        let mut unread = Self { offsets, nonces, ..Self::default() };
        unread.add_frames(disk, Corruption::Undone);
        unread.blocks.retain(|key, _| shards.contains(&key.vertex.0));
        self.blocks.extend(unread.blocks);
    }

    /// Adds the intact blocks of the frame that starts `bytes`, and returns its length.
    fn read_frame(&mut self, inode: u64, bytes: &Bytes) -> Option<usize> {
        let (words, _) = bytes.get(..FRAME_HEADER_BYTES)?.as_chunks();
        let mut end = FRAME_HEADER_BYTES + u32::from_le_bytes(words[2]) as usize;
        if u32::from_le_bytes(words[0]) != crc32c::crc32c(bytes.get(4..end)?) {
            return None;
        }
        let directory: FrameDirectory = codec::decode_next(&mut &bytes[FRAME_HEADER_BYTES..end])
            .expect("the store's frame format is the one that this reader knows");
        let nonce = directory.extensions.iter().find_map(|extension| match extension {
            FrameExtension::Prewritten { nonce, .. } => Some(*nonce),
            FrameExtension::Pages { .. } => None,
        });
        if *self.nonces.entry(inode).or_insert(nonce) != nonce {
            return None;
        }
        for FrameEntry { layer, variant, index, is_last, length, covers } in directory.entries {
            let bytes = bytes.slice_ref(bytes.get(end..end + length as usize)?);
            end += bytes.len();
            let block = Block { layer, index, is_last, bytes };
            if block.verify().is_ok() {
                let (vertex, from) = ((layer.shard, layer.to), layer.from);
                let key = BlockKey { vertex, from, variant, index, inode };
                self.blocks.insert(key, StoredBlock { block, covers });
            }
        }
        Some(if nonce.is_some() { end.next_multiple_of(PAGE_BYTES) } else { end })
            .filter(|end| *end <= bytes.len())
    }

    /// Lists each epoch from which a whole layer leads to `vertex`, with that layer's blocks.
    fn list_edges(&self, vertex: Vertex) -> impl Iterator<Item = (Epoch, Vec<&Block>)> {
        let candidates = self.blocks.range(BlockKey { vertex, ..BlockKey::default() }..);
        let candidates = candidates.take_while(move |(key, _)| key.vertex == vertex);
        let edges = candidates.filter_map(|(key, StoredBlock { block, covers })| {
            let indices = block.is_last.then_some(0..key.index)?;
            let blocks = indices.map(|index| self.find_block(BlockKey { index, ..*key }));
            let blocks: Vec<_> = blocks.chain([Some(block)]).collect::<Option<_>>()?;
            let origins = [key.from].into_iter().chain(covers.iter().cloned().flatten());
            Some(origins.map(move |from| (from, blocks.clone())))
        });
        edges.flatten()
    }

    /// Returns the first epoch and the blocks of a path to `vertex` from 0, or from an epoch that
    /// `is_origin` accepts. A path can have thousands of layers, so the search does not recurse.
    fn find_path(
        &self,
        vertex @ (shard, epoch): Vertex,
        is_origin: impl Fn(Epoch) -> bool,
    ) -> Option<(Epoch, Vec<&Block>)> {
        if epoch == 0 || is_origin(epoch) {
            return Some((epoch, Vec::new()));
        }
        // Each entry has the untried edges to one epoch, and the blocks that lead on from it.
        let (mut stack, mut visited) =
            (vec![(self.list_edges(vertex), Vec::new())], BTreeSet::new());
        while let Some((edges, _)) = stack.last_mut() {
            match edges.next() {
                None => drop(stack.pop()),
                Some((from, mut blocks)) if from == 0 || is_origin(from) => {
                    blocks.extend(stack.into_iter().rev().flat_map(|(_, blocks)| blocks));
                    return Some((from, blocks));
                }
                Some((from, blocks)) if visited.insert(from) => {
                    stack.push((self.list_edges((shard, from)), blocks));
                }
                Some(_) => {}
            }
        }
        None
    }

    /// Returns a copy of the block with `key`, from any file.
    fn find_block(&self, key: BlockKey) -> Option<&Block> {
        let copies = BlockKey { inode: 0, ..key }..=BlockKey { inode: u64::MAX, ..key };
        self.blocks.range(copies).next().map(|(_, stored)| &stored.block)
    }

    pub fn has_chain(&mut self, vertex: Vertex) -> bool {
        let is_reachable = |epoch| self.reachable.contains(&(vertex.0, epoch));
        let has_chain = self.find_path(vertex, is_reachable).is_some();
        self.reachable.extend(has_chain.then_some(vertex));
        has_chain
    }

    /// Returns the blocks that lead to `vertex` from an empty shard.
    pub fn read_chain(&self, vertex: Vertex) -> Option<Vec<Block>> {
        let (_, blocks) = self.find_path(vertex, |_| false)?;
        Some(blocks.into_iter().cloned().collect())
    }

    /// Brings `image` from `image_epoch` to `vertex`. Returns false if there is no path.
    pub fn advance_image(
        &self,
        image: &mut ShardImage,
        image_epoch: Epoch,
        vertex: Vertex,
    ) -> Result<bool, Violation> {
        let path = self.find_path(vertex, |epoch| epoch == image_epoch);
        let Some((origin, blocks)) = path else { return Ok(false) };
        if origin == 0 {
            *image = ShardImage::default();
        }
        for block in blocks {
            image.apply_block(block).map_err(|error| {
                Check::ReplicaContents.fail(format!("{:?} does not apply: {error}", block.layer))
            })?;
        }
        Ok(true)
    }
}
