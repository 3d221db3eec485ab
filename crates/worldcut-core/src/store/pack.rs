//! Runs a compaction plan, and writes its bases to one file and its deltas to another.
//!
//! A base outlives the deltas that are written with it. In one file, it would be copied when they
//! become garbage.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::file::{File, FileKind, FileTable, ReadError, StoredBlock};
use super::frame::{self, BULK_FRAME_BYTES, Record, Watermark};
use super::merge::Merger;
use super::policy::{Merge, Plan};
use super::prefetch::Prefetch;
use crate::archive::{Block, ImageError, LayerId};
use crate::defect::Defects;
use crate::ids::ShardId;

/// The outcome of a plan. A merge that fails leaves its inputs in place.
#[derive(Default)]
pub(super) struct Outcome {
    pub blocks: Vec<Arc<StoredBlock>>,
    pub read_errors: Vec<ReadError>,
    pub write_error: Option<io::Error>,
    pub invalid_shards: Vec<ShardId>,
    /// The size of the merged deltas among `blocks`.
    pub merged_bytes: u64,
}

enum MergeError {
    Read(ReadError),
    Invalid(ImageError),
    Write(io::Error),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum LayerKind {
    Base,
    Delta,
}

fn classify_layer(layer: LayerId) -> LayerKind {
    if layer.from == 0 { LayerKind::Base } else { LayerKind::Delta }
}

/// One output file.
struct Pack {
    file: Arc<File>,
    watermark: Watermark,
    /// The next frame.
    records: Vec<Record>,
    record_bytes: usize,
}

impl Pack {
    fn flush_frame(&mut self) -> io::Result<Vec<Arc<StoredBlock>>> {
        self.record_bytes = 0;
        let records = std::mem::take(&mut self.records);
        frame::write_frame(&self.file, self.watermark, records, Defects::default())
    }
}

pub(super) struct PackWriter {
    /// Has an entry for each kind of layer that the plan writes.
    packs: BTreeMap<LayerKind, Pack>,
    variant: u64,
    outcome: Outcome,
}

impl PackWriter {
    /// Names the files that `plan` needs. Merged layers get the key `variant`.
    pub fn new(plan: &Plan, files: &mut FileTable, watermark: Watermark, variant: u64) -> Self {
        let mut packs = BTreeMap::new();
        let moved_layers = plan.moves.iter().map(|block| block.entry.key.id);
        for layer in plan.merges.iter().map(|merge| merge.output).chain(moved_layers) {
            packs.entry(classify_layer(layer)).or_insert_with(|| {
                let file = files.create_file(FileKind::Pack);
                Pack { file, watermark, records: Vec::new(), record_bytes: 0 }
            });
        }
        Self { packs, variant, outcome: Outcome::default() }
    }

    /// Runs the `plan` that was passed to [`Self::new`]. This blocks.
    pub fn run_plan(mut self, plan: Plan) -> Outcome {
        match self.write_plan(plan) {
            Ok(()) => self.packs.values().for_each(|pack| frame::write_trailer(&pack.file)),
            Err(error) => {
                // Keeping partial output would hold space on a disk that may be full.
                self.outcome.blocks.clear();
                self.outcome.write_error = Some(error);
            }
        }
        self.packs.values().for_each(|pack| pack.file.is_open.store(false, Relaxed));
        self.outcome
    }

    fn write_plan(&mut self, plan: Plan) -> io::Result<()> {
        let inputs = plan.merges.iter().flat_map(|merge| &merge.blocks);
        let prefetch = Prefetch::read_ranges(inputs.chain(&plan.moves));
        for merge in plan.merges {
            match self.write_merge(&merge, &prefetch) {
                Ok(()) => {}
                Err(MergeError::Write(error)) => return Err(error),
                Err(MergeError::Read(error)) => self.outcome.read_errors.push(error),
                Err(MergeError::Invalid(error)) => {
                    tracing::error!(layer = ?merge.output, %error, "cannot merge layers");
                    self.outcome.invalid_shards.push(merge.output.shard);
                }
            }
        }
        for stored in plan.moves {
            match prefetch.read_block(&stored) {
                Ok(Block { bytes, .. }) => {
                    self.push_record(Record { entry: stored.entry.clone(), bytes })?
                }
                Err(error) => self.outcome.read_errors.push(error),
            }
        }
        for pack in self.packs.values_mut() {
            self.outcome.blocks.extend(pack.flush_frame()?);
        }
        Ok(())
    }

    fn write_merge(&mut self, merge: &Merge, prefetch: &Prefetch) -> Result<(), MergeError> {
        let (mut merger, mut output) = (Merger::new(merge.output), Vec::new());
        for stored in merge.blocks.iter().rev() {
            let block = prefetch.read_block(stored).map_err(MergeError::Read)?;
            merger.add_older_block(&block, &mut output).map_err(MergeError::Invalid)?;
            self.push_blocks(merge, &mut output).map_err(MergeError::Write)?;
        }
        merger.finish(&mut output).map_err(MergeError::Invalid)?;
        self.push_blocks(merge, &mut output).map_err(MergeError::Write)
    }

    fn push_blocks(&mut self, merge: &Merge, blocks: &mut Vec<Block>) -> io::Result<()> {
        for block in blocks.drain(..) {
            if merge.output.from != 0 {
                self.outcome.merged_bytes += block.bytes.len() as u64;
            }
            let mut record = Record::new(block, self.variant);
            if record.entry.is_last {
                record.entry.covers.clone_from(&merge.covers);
            }
            self.push_record(record)?;
        }
        Ok(())
    }

    fn push_record(&mut self, record: Record) -> io::Result<()> {
        let pack = self.packs.get_mut(&classify_layer(record.entry.key.id));
        let pack = pack.expect("`new` has named a file for every layer of the plan");
        if pack.record_bytes >= BULK_FRAME_BYTES {
            self.outcome.blocks.extend(pack.flush_frame()?);
        }
        pack.record_bytes += record.bytes.len();
        pack.records.push(record);
        Ok(())
    }
}
