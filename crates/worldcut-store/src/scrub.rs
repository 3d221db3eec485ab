//! Reads every file in the background, and takes damaged layers out of the index.

mod read_probe;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use worldcut_protocol::archive::LayerId;
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::settings::StoreSettings;

use self::read_probe::ReadProbe;
use super::file::{File, FileTable, ReadError, StoredBlock};
use super::frame::{Entry, Frame, FrameError};
use super::index::Index;
use super::recovery::ScannedDamage;
use super::{Event, StoreEvent};

/// One job reads frames until it has passed this size.
const STEP_BYTES: u64 = 2 << 20;
const RECHECK_PERIOD: Duration = Duration::from_secs(1);

/// A layer that was taken out of the index because of `bad_block`.
struct Suspect {
    bad_block: Arc<StoredBlock>,
    is_corrupt: bool,
    blocks: Vec<Arc<StoredBlock>>,
}

/// The outcome of reading part of a file.
pub(super) struct ScrubStep {
    file: Arc<File>,
    pub byte_count: u64,
    /// The offset at which to continue, or `None` at the end of the file.
    next_offset: Option<u64>,
    bad_blocks: Vec<(u64, Entry)>,
    frame_error: Option<FrameError>,
}

pub(super) struct Scrubber {
    period: Duration,
    /// The file number and offset of the next step.
    cursor: (u64, u64),
    /// The pass ends with this file. New files may appear faster than it can read them.
    last_number: u64,
    /// `None` while a step runs.
    next_step: Option<Time>,
    next_pass: Time,
    /// Damaged data stays on disk until repair has replaced it: it may be the last copy, and a
    /// read error may be transient.
    suspects: Vec<Suspect>,
    pub scanned_damage: ScannedDamage,
    /// When the running step began.
    pub read_start_time: Option<Time>,
    /// `None` while a recheck runs.
    next_recheck: Option<Time>,
    pub corrupt_block_count: u64,
    pub probe: ReadProbe,
}

impl ScrubStep {
    fn run(file: Arc<File>, start: u64) -> Self {
        let limit = file.synced_length.load(Relaxed);
        let (mut offset, mut bad_blocks, mut frame_error) = (start, Vec::new(), None);
        while offset < limit.min(start + STEP_BYTES) && frame_error.is_none() {
            match verify_frame(&file, offset, limit, &mut bad_blocks) {
                Ok(end) => offset = end,
                Err(error) => frame_error = Some(error),
            }
        }
        if !bad_blocks.is_empty() {
            file.write_damage_marker();
        }
        let next_offset = (offset < limit && frame_error.is_none()).then_some(offset);
        Self { file, byte_count: offset - start, next_offset, bad_blocks, frame_error }
    }
}

/// Adds the frame's bad blocks to `bad_blocks`, and returns the offset of the next frame.
fn verify_frame(
    file: &File,
    offset: u64,
    limit: u64,
    bad_blocks: &mut Vec<(u64, Entry)>,
) -> Result<u64, FrameError> {
    let frame = Frame::read(file, offset, limit)?;
    let start = frame.entries.first().map_or(frame.end, |(offset, _)| *offset);
    let payload =
        Bytes::from(file.disk.read_at(&file.name, start, (frame.end - start) as usize)?);
    bad_blocks.extend(frame.entries.into_iter().filter(|(offset, entry)| {
        let index = (offset - start) as usize;
        let (length, is_intact) =
            (entry.length as usize, |bytes| entry.build_block(bytes).verify().is_ok());
        !is_intact(payload.slice(index..index + length))
            && !file.garbage.is_released(*offset)
            && !file.disk.read_at(&file.name, *offset, length).is_ok_and(|it| is_intact(it.into()))
    }));
    Ok(frame.end)
}

impl Scrubber {
    pub(super) fn new(settings: &StoreSettings, scanned_damage: ScannedDamage) -> Self {
        Self {
            period: Duration::from_millis(settings.scrub_period_ms),
            cursor: (0, 0),
            last_number: 0,
            next_step: Some(Time::ZERO),
            next_pass: Time::ZERO,
            suspects: Vec::new(),
            scanned_damage,
            read_start_time: None,
            next_recheck: Some(Time::ZERO),
            corrupt_block_count: 0,
            probe: ReadProbe::default(),
        }
    }

    pub(super) fn poll(
        &mut self,
        now: Time,
        budget: &mut Budget,
        files: &FileTable,
        effects: &mut Effects<StoreEvent>,
    ) {
        if self.next_step.is_some_and(|time| now >= time)
            && now >= budget.request_step(now, Work::Scrub)
        {
            self.start_step(now, files, effects);
        }
        if !self.suspects.is_empty() && self.next_recheck.take_if(|time| now >= *time).is_some() {
            let mut blocks: Vec<_> = self.suspects.iter().map(|s| s.bad_block.clone()).collect();
            effects.spawn(JobClass::Background, move || {
                blocks.retain(|block| block.read().is_ok());
                StoreEvent(Event::Rechecked(blocks))
            });
        }
    }

    fn start_step(&mut self, now: Time, files: &FileTable, effects: &mut Effects<StoreEvent>) {
        if self.cursor == (0, 0) {
            (self.next_pass, self.last_number) = (now + self.period, files.get_last_number());
        }
        let next_file = files.find_file(self.cursor.0);
        let Some((number, file)) = next_file.filter(|(number, _)| *number <= self.last_number)
        else {
            (self.cursor, self.next_step) = ((0, 0), Some(self.next_pass));
            return;
        };
        if number != self.cursor.0 {
            self.cursor = (number, 0);
        }
        (self.next_step, self.read_start_time) = (None, Some(now));
        let (file, offset) = (file.clone(), self.cursor.1);
        effects.spawn(JobClass::Background, move || {
            StoreEvent(Event::Scrubbed(ScrubStep::run(file, offset)))
        });
    }

    pub(super) fn handle_step(&mut self, now: Time, step: ScrubStep, index: &mut Index) {
        (self.next_step, self.read_start_time) = (Some(now), None);
        let (number, file) = (self.cursor.0, step.file);
        self.cursor = step.next_offset.map_or((number + 1, 0), |offset| (number, offset));
        // The index still locates the blocks, so moving them out of the file repairs a frame.
        let has_damage = step.frame_error.is_some() || !step.bad_blocks.is_empty();
        if has_damage && !file.is_damaged.swap(true, Relaxed) {
            tracing::warn!(file = file.name, error = ?step.frame_error, "a file is damaged");
            self.corrupt_block_count += u64::from(step.frame_error.is_some());
        }
        for (offset, entry) in step.bad_blocks {
            let is_same = |b: &&Arc<StoredBlock>| Arc::ptr_eq(&b.file, &file) && b.offset == offset;
            if let Some(block) = index.find_block(&entry).filter(is_same).cloned() {
                let cause = "the block fails its checksum".to_owned();
                self.handle_read_error(ReadError { block, cause, is_corrupt: true }, index);
            }
        }
    }

    /// Takes the layer of a bad block out of the index, which starts a repair if it is needed.
    pub(super) fn handle_read_error(
        &mut self,
        ReadError { block, cause, is_corrupt }: ReadError,
        index: &mut Index,
    ) {
        block.file.is_damaged.store(true, Relaxed);
        let key = block.entry.key;
        let is_indexed = index.find_block(&block.entry).is_some_and(|b| Arc::ptr_eq(b, &block));
        let Some(graph) = index.graphs.get_mut(&key.id.shard).filter(|_| is_indexed) else {
            return;
        };
        tracing::warn!(file = block.file.name, layer = ?key.id, cause, "dropping a damaged layer");
        self.corrupt_block_count += 1;
        let blocks = graph.remove_damaged_layer(key);
        self.suspects.push(Suspect { bad_block: block, is_corrupt, blocks });
    }

    /// Returns to the index the layers whose bad blocks have become readable.
    pub(super) fn handle_recheck(
        &mut self,
        now: Time,
        readable: &[Arc<StoredBlock>],
        index: &mut Index,
    ) {
        self.next_recheck = Some(now + RECHECK_PERIOD);
        let is_readable = |s: &mut Suspect| readable.iter().any(|b| Arc::ptr_eq(b, &s.bad_block));
        for suspect in self.suspects.extract_if(.., is_readable) {
            index.insert_blocks(now, suspect.blocks);
        }
    }

    /// Lists the layers that were taken out of the index, and whether each is known to be corrupt.
    pub(super) fn list_suspects(&self) -> impl Iterator<Item = (LayerId, bool)> {
        self.suspects.iter().map(|suspect| (suspect.bad_block.entry.key.id, suspect.is_corrupt))
    }

    /// Releases the damaged layers for which `is_replaced` holds.
    pub(super) fn release_suspects(&mut self, is_replaced: impl Fn(LayerId) -> bool) {
        self.suspects.retain(|suspect| !is_replaced(suspect.bad_block.entry.key.id));
    }
}
