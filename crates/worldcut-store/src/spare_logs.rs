//! Prepares the files of [prewritten](crate::prewritten) logs while the log is busy.
//!
//! A *spare* is an emptied log where there is one, which costs a read of that file and a table of a 128th of
//! its size. A log of large frames is appended until there is one, so it writes no byte twice. A log of small
//! frames gets files of filler meanwhile, since its appended logs lack the room for the padding.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::RngExt;
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::disk::SECTOR_BYTES;
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::settings::Settings;

use super::file::{File, FileKind, FileTable};
use super::frame::BULK_FRAME_BYTES;
use super::policy::count_draining_logs;
use super::prewritten::{FILLER, Layout, PAGE_BYTES, compute_sector_checksum};
use super::{Event, Store, StoreEvent};

pub(super) const EXTENSION: &str = ".spare";
/// The period over which the log's rates are measured.
const WINDOW: Duration = Duration::from_secs(2);
/// With fewer frames, their syncs cost too little to justify the spares' space.
const MIN_FRAMES_PER_S: f64 = 4.0;
/// With fewer in a log's lifetime, its preparation takes about as many syncs as it saves.
const MIN_FRAMES_PER_FILE: f64 = 32.0;
/// With more bytes, those take longer than the syncs, and the disk may have no bandwidth for filler.
const MAX_BYTES_PER_S: f64 = (16 << 20) as f64;
/// The least `store.segment_bytes` that allows spares, and the least filler that one job writes.
const MIN_FILE_BYTES: u64 = 128 << 10;
/// Up to this mean size, a frame's filler is less than what the file system's journal writes for an append.
const MAX_FILLED_FRAME_BYTES: u64 = 16 << 10;
/// One pass of compaction can empty two logs.
const MAX_EMPTIED_LOG_COUNT: usize = 2;
/// Filler is written at this multiple of the log's rate, so a spare takes a quarter of a log's lifetime.
const FILL_RATE_FACTOR: f64 = 4.0;
/// The bytes of an emptied log that one job reads.
const READ_STEP_BYTES: u64 = 8 << 20;

/// A file named `NUMBER.log.spare`, which is removed when this is dropped.
pub(super) struct Spare {
    file: Arc<File>,
    /// The emptied log whose file it takes over in its first step.
    source: Option<Arc<File>>,
    layout: Layout,
    /// The checksums of the sectors that are prepared. It is empty before the first step and after the last.
    table: Vec<u8>,
    is_ready: bool,
}

impl Spare {
    pub(super) fn get_layout(&self) -> Layout {
        self.layout
    }

    /// Makes this the temporary file of the new `log`. This blocks.
    pub(super) fn move_to(self, log: &File) -> io::Result<()> {
        log.disk.rename_file(&self.file.get_spare_name(), &log.get_temporary_name())?;
        log.length.store(self.file.length.swap(0, Relaxed), Relaxed);
        Ok(())
    }

    fn get_prepared_length(&self) -> u64 {
        self.table.len() as u64 / 4 * SECTOR_BYTES
    }

    fn get_old_length(&self) -> u64 {
        self.source.as_ref().unwrap_or(&self.file).length.load(Relaxed)
    }

    fn create_file(&mut self) -> io::Result<()> {
        let (disk, source) = (&self.file.disk, self.source.take());
        let old_name = source.as_ref().unwrap_or(&self.file).get_temporary_name();
        match &source {
            Some(source) => source.remove_names()?,
            None => disk.append(&old_name, &[])?,
        }
        disk.recycle_file(&old_name, &self.file.get_spare_name())?;
        self.file.length.store(source.map_or(0, |it| it.length.swap(0, Relaxed)), Relaxed);
        Ok(())
    }

    /// Writes up to `fill_bytes` of filler, or reads old contents. The last step appends the table. This blocks.
    fn run_step(&mut self, fill_bytes: u64) -> io::Result<()> {
        if self.table.is_empty() {
            self.create_file()?;
        }
        let (file, capacity) = (&self.file, self.layout.capacity);
        let (name, old_length) = (file.get_spare_name(), file.length.load(Relaxed));
        let start = self.get_prepared_length();
        let step_bytes = if start < old_length { READ_STEP_BYTES } else { fill_bytes };
        let end = (start + step_bytes).min(old_length.max(start + fill_bytes)).min(capacity);
        let end = end.next_multiple_of(PAGE_BYTES);
        for offset in (old_length..end).step_by(FILLER.len()) {
            file.append(&name, &[&FILLER[..FILLER.len().min((end - offset) as usize)]])?;
        }
        for offset in (start..end).step_by(FILLER.len()) {
            let length = FILLER.len().min((end - offset) as usize);
            for sector in file.disk.read_at(&name, offset, length)?.chunks(SECTOR_BYTES as usize) {
                if sector[1..] == sector[..sector.len() - 1] {
                    return Err(io::Error::other("a sector is uniform, as an erased one is"));
                }
                self.table.extend(compute_sector_checksum(sector));
            }
        }
        self.is_ready = end == capacity;
        if self.is_ready {
            file.append(&name, &[&std::mem::take(&mut self.table)])?;
        }
        if self.is_ready || end > old_length {
            file.disk.sync_file(&name)?;
        }
        if self.is_ready {
            // A frame would dirty the old contents' large folios, which the kernel counts whole as written.
            file.disk.release_cache(&name);
        }
        Ok(())
    }
}

/// The state of the rest of the store.
struct Conditions {
    is_healthy: bool,
    /// Compaction or the writing of bases is behind, and needs the disk's bandwidth.
    has_backlog: bool,
    /// The current log is not prewritten or is half used. Until then, an emptied log may spare the filler.
    is_needed_soon: bool,
}

pub(super) struct SpareLogs {
    random: Pcg64Mcg,
    is_enabled: bool,
    max_file_bytes: u64,
    max_file_age: Duration,
    heartbeat_period: Duration,
    /// The start of the current window, and the number and the padded size of its frames.
    window: (Time, u64, u64),
    /// The log's rate in the last window, unless that was outside the limits.
    bytes_per_s: Option<f64>,
    /// The frames of the last window were small enough for filler.
    may_write_filler: bool,
    /// The end of the last window that had a rate.
    last_busy_time: Time,
    spare: Option<Spare>,
    /// A job has taken `spare`.
    is_preparing: bool,
    /// The sources of the next spares.
    emptied_logs: VecDeque<Arc<File>>,
}

impl SpareLogs {
    pub(super) fn new(settings: &Settings, random: Pcg64Mcg) -> Self {
        Self {
            random,
            is_enabled: settings.store.prewrite_logs,
            max_file_bytes: settings.store.segment_bytes,
            max_file_age: Duration::from_millis(settings.store.segment_age_ms),
            heartbeat_period: settings.failure.get_heartbeat_period(),
            window: Default::default(),
            bytes_per_s: None,
            may_write_filler: false,
            last_busy_time: Time::ZERO,
            spare: None,
            is_preparing: false,
            emptied_logs: VecDeque::new(),
        }
    }

    pub(super) fn record_frame(&mut self, byte_count: u64) {
        self.window.1 += 1;
        self.window.2 += byte_count.next_multiple_of(PAGE_BYTES);
    }

    /// Returns whether the next log can be a spare that takes a first frame of `byte_count` bytes.
    fn has_spare(&self, byte_count: u64) -> bool {
        let is_usable = |spare: &Spare| spare.is_ready && spare.layout.has_room(0, byte_count);
        self.bytes_per_s.is_some() && self.spare.as_ref().is_some_and(is_usable)
    }

    /// Returns whether an appended log should end early, for a spare. It is otherwise the source of a later one.
    pub(super) fn should_replace_log(&self, byte_count: u64) -> bool {
        self.may_write_filler && self.has_spare(byte_count)
    }

    pub(super) fn take_spare(&mut self, byte_count: u64) -> Option<Spare> {
        self.has_spare(byte_count).then(|| self.spare.take())?
    }

    fn measure_rate(&mut self, now: Time) {
        let (start, frame_count, byte_count) = self.window;
        if now >= start + WINDOW {
            let [frames_per_s, bytes_per_s] =
                [frame_count, byte_count].map(|count| count as f64 / (now - start).as_secs_f64());
            let is_busy = frames_per_s >= MIN_FRAMES_PER_S
                && frames_per_s * self.max_file_age.as_secs_f64() >= MIN_FRAMES_PER_FILE
                && bytes_per_s <= MAX_BYTES_PER_S;
            (self.window, self.bytes_per_s) = ((now, 0, 0), is_busy.then_some(bytes_per_s));
            self.may_write_filler = byte_count <= frame_count * MAX_FILLED_FRAME_BYTES;
            if is_busy {
                self.last_busy_time = now;
            }
        }
    }

    /// Starts the next step of the spare, or drops it and the emptied logs if the disk fails or lacks space.
    fn run_heartbeat(
        &mut self,
        now: Time,
        Conditions { is_healthy, has_backlog, is_needed_soon }: Conditions,
        files: &mut FileTable,
        budget: &mut Budget,
        effects: &mut Effects<StoreEvent>,
    ) {
        self.measure_rate(now);
        let max_file_bytes = self.max_file_bytes.min(files.space.get_max_file_bytes());
        if !(self.is_enabled && is_healthy && files.space.has_surplus(2 * max_file_bytes))
            || max_file_bytes < MIN_FILE_BYTES
            || now > self.last_busy_time + WINDOW + self.max_file_age
        {
            self.spare = None;
            return self.emptied_logs.clear();
        }
        let Some(bytes_per_s) = self.bytes_per_s else { return };
        let lifetime_bytes = (bytes_per_s * self.max_file_age.as_secs_f64()) as u64;
        // Each reuse adds a table to a file, so a new one leaves room below `max_file_bytes`.
        let full_capacity = lifetime_bytes.min(max_file_bytes / 8 * 7);
        let min_length = if self.may_write_filler { 0 } else { full_capacity / 3 };
        self.keep_emptied_logs(files, min_length..=max_file_bytes.min(2 * full_capacity));
        if self.is_preparing || has_backlog {
            return;
        }
        if self.spare.is_none()
            && (is_needed_soon && self.may_write_filler || !self.emptied_logs.is_empty())
            && files.space.has_surplus(6 * max_file_bytes)
        {
            self.spare = Some(self.create_spare(files, full_capacity));
        }
        self.start_step(now, bytes_per_s, budget, effects);
    }

    /// Keeps the unused logs with one of the `lengths` from their removal.
    fn keep_emptied_logs(&mut self, files: &FileTable, lengths: RangeInclusive<u64>) {
        let has_length = |file: &Arc<File>| lengths.contains(&file.length.load(Relaxed));
        self.emptied_logs.retain(has_length);
        let unused = files.list_files().filter(|file| Arc::strong_count(file) == 1);
        let reusable = unused.filter(|file| file.is_reusable() && has_length(file));
        for file in reusable.take(MAX_EMPTIED_LOG_COUNT - self.emptied_logs.len()) {
            // From now on it has no frames for scrubbing to read, and compaction ignores it.
            file.synced_length.store(0, Relaxed);
            file.is_open.store(true, Relaxed);
            self.emptied_logs.push_back(file.clone());
        }
    }

    fn create_spare(&mut self, files: &mut FileTable, full_capacity: u64) -> Spare {
        let source = self.emptied_logs.pop_front();
        let old_length = source.as_ref().map_or(0, |file| file.length.load(Relaxed));
        // Replicas get the same writes, so random sizes keep them from compacting at once.
        let capacity = match self.may_write_filler && old_length < full_capacity / 2 {
            true => self.random.random_range(full_capacity / 2..=full_capacity),
            false => old_length,
        };
        let capacity = capacity.next_multiple_of(PAGE_BYTES);
        let layout = Layout { nonce: self.random.random(), capacity };
        let file = files.create_file(FileKind::Log);
        Spare { file, source, layout, table: Vec::new(), is_ready: false }
    }

    fn start_step(
        &mut self,
        now: Time,
        bytes_per_s: f64,
        budget: &mut Budget,
        effects: &mut Effects<StoreEvent>,
    ) {
        let Some(mut spare) = self.spare.take_if(|spare| !spare.is_ready) else { return };
        let is_filling = spare.get_old_length() <= spare.get_prepared_length();
        if is_filling && now < budget.request_step(now, Work::Compaction) {
            self.spare = Some(spare);
            return;
        }
        let fill_bytes = FILL_RATE_FACTOR * bytes_per_s * self.heartbeat_period.as_secs_f64();
        let fill_bytes = (fill_bytes as u64).clamp(MIN_FILE_BYTES, BULK_FRAME_BYTES as u64);
        budget.charge_bytes(Work::Compaction, if is_filling { fill_bytes } else { 0 });
        self.is_preparing = true;
        effects.spawn(JobClass::Background, move || {
            let result = spare.run_step(fill_bytes);
            StoreEvent(Event::SparePrepared(result.map(|()| spare)))
        });
    }

    /// The log's own writes report a failing disk, so an error only postpones the next spare.
    pub(super) fn finish_step(&mut self, result: io::Result<Spare>) {
        self.is_preparing = false;
        match result {
            Ok(spare) => self.spare = Some(spare),
            Err(error) => {
                tracing::debug!(%error, "cannot prepare a spare log");
                self.bytes_per_s = None;
            }
        }
    }
}

impl Store {
    /// Must precede the removal of unused files, since it may take one of them.
    pub(super) fn prepare_spare_log(&mut self, now: Time, effects: &mut Effects<StoreEvent>) {
        let Self { archive, view, writer, pacer, .. } = self;
        let draining_count =
            view.requirements.as_ref().map_or(0, |it| count_draining_logs(&archive.files, it));
        let conditions = Conditions {
            is_healthy: writer.health.error.is_none() && !archive.damage.has_read_fault(),
            has_backlog: draining_count > 1 || writer.bulk.has_backlog(),
            is_needed_soon: writer.log.needs_spare(now),
        };
        writer.log.spares.run_heartbeat(
            now,
            conditions,
            &mut archive.files,
            &mut pacer.budget,
            effects,
        );
    }
}
