//! Reads many small blocks with few system calls.
//!
//! A delta has about a kilobyte, and a system call for each is a large part of merging it. But the
//! deltas that one server sent for one snapshot are adjacent in the log.

use std::sync::Arc;

use bytes::Bytes;
use worldcut_protocol::archive::Block;

use super::file::{File, ReadError, StoredBlock};

/// A larger block is read when it is needed.
const MAX_BLOCK_BYTES: u32 = 16 << 10;
/// Blocks that are at most this far apart are read together.
const MAX_GAP_BYTES: u64 = 2 << 10;
/// Bounds the memory. The blocks beyond it are read when they are needed.
const MAX_TOTAL_BYTES: u64 = 32 << 20;

/// A file's number, and an offset in it.
type Position = (u64, u64);

/// Ranges of files, sorted by position.
#[derive(Default)]
pub(super) struct Prefetch(Vec<(Position, Bytes)>);

impl Prefetch {
    /// Reads the small unpaged ones of `blocks`. A range that cannot be read is left out.
    pub(super) fn read_ranges<'a>(blocks: impl Iterator<Item = &'a Arc<StoredBlock>>) -> Self {
        let small_blocks =
            blocks.filter(|it| it.entry.length <= MAX_BLOCK_BYTES && it.entry.pages.is_none());
        let mut extents: Vec<(Position, u64, &File)> = small_blocks
            .map(|block| {
                (get_position(block), block.offset + u64::from(block.entry.length), &*block.file)
            })
            .collect();
        extents.sort_unstable_by_key(|(position, ..)| *position);
        let runs = extents.chunk_by(|((file, _), end, _), ((next_file, next_start), ..)| {
            file == next_file && *next_start <= end + MAX_GAP_BYTES
        });
        let (mut ranges, mut total_bytes) = (Vec::new(), 0);
        for run in runs {
            let ((position, _, file), (_, end, _)) = (run[0], run[run.len() - 1]);
            let length = end - position.1;
            total_bytes += length;
            if total_bytes > MAX_TOTAL_BYTES {
                break;
            }
            if let Ok(bytes) = file.read_at(position.1, length as usize) {
                ranges.push((position, bytes.into()));
            }
        }
        Self(ranges)
    }

    /// Like [`StoredBlock::read_or_mark`], which it calls unless it holds an intact copy.
    pub(super) fn read_block(&self, stored: &Arc<StoredBlock>) -> Result<Block, ReadError> {
        let block = self.find_bytes(stored).map(|bytes| stored.entry.build_block(bytes));
        block.filter(|block| block.verify().is_ok()).map_or_else(|| stored.read_or_mark(), Ok)
    }

    fn find_bytes(&self, stored: &StoredBlock) -> Option<Bytes> {
        let end_index = self.0.partition_point(|(position, _)| *position <= get_position(stored));
        let ((file, offset), bytes) = self.0[..end_index].last()?;
        let start = (*file == stored.file.number).then(|| (stored.offset - offset) as usize)?;
        let end = start + stored.entry.length as usize;
        (end <= bytes.len()).then(|| bytes.slice(start..end))
    }
}

fn get_position(block: &StoredBlock) -> Position {
    (block.file.number, block.offset)
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::archive::{LayerId, LayerWriter, Tail};
    use worldcut_protocol::disk::MemoryDisk;
    use worldcut_protocol::ids::ShardId;

    use super::*;
    use crate::file::{FileKind, FileTable};
    use crate::frame::{Record, write_frame};

    /// Writes one frame with a delta of each of 200 shards. The last delta is corrupt.
    fn write_log(files: &mut FileTable, to: u64) -> Vec<Arc<StoredBlock>> {
        let layers = (0..200).map(|shard| LayerId { shard: ShardId(shard), from: 1, to });
        let blocks = layers.map(|layer| LayerWriter::new(layer).finish(&Tail::default()));
        let mut records: Vec<_> = blocks.map(|block| Record::new(block, 0)).collect();
        records[199].bytes = records[0].bytes.clone();
        let file = files.create_file(FileKind::Log);
        write_frame(&file, Default::default(), records, Default::default()).unwrap()
    }

    #[test]
    fn nearby_blocks_share_a_read_and_every_block_reads_as_it_does_alone() {
        let mut files = FileTable::new(Arc::new(MemoryDisk::new(0)));
        let (first_log, second_log) = (write_log(&mut files, 2), write_log(&mut files, 3));
        let inputs = [&second_log[0], &first_log[199], &first_log[3], &first_log[1]];
        let prefetch = Prefetch::read_ranges(inputs.into_iter());
        assert_eq!(prefetch.0.len(), 3);
        assert!(inputs.iter().all(|stored| prefetch.find_bytes(stored).is_some()));
        assert!(prefetch.read_block(&first_log[199]).is_err());
        for stored in first_log.iter().chain(&second_log) {
            assert_eq!(prefetch.read_block(stored).ok(), stored.read().ok());
        }
    }
}
