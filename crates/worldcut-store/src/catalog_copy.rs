//! A store's durable copy of the newest placement, from which `manager recover` continues.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::disk::{Disk, RecordFile};
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::inventory::CatalogCopy;
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::node::{Effects, JobClass, Time};
use worldcut_protocol::placement::Placement;

use super::migration::decode_pins;
use super::{Event, StoreEvent};

const FILE: RecordFile = RecordFile { name: "pins", temporary_name: "pins.new", version: 3 };

pub(super) struct CatalogFile {
    disk: Arc<dyn Disk>,
    /// The newest that the store has seen, even before a restart.
    pub copy: CatalogCopy,
    /// The size of the file.
    pub byte_count: u64,
    /// The store has adopted another history than that of the file that it found at its start.
    pub has_changed_history: bool,
    /// The same, and the earlier history was known.
    pub has_left_history: bool,
    /// The names of the `VoidEpochs` markers that must be durable before the file has `copy`.
    pub unsynced_markers: Vec<String>,
    loss: Option<Loss>,
    /// The error of the last write, if it failed.
    pub write_error: Option<String>,
    write_start_time: Option<Time>,
    is_dirty: bool,
    /// The generations of the copy that is being written, and of the durable one.
    writing_generation: Option<GenerationKey>,
    synced_generation: GenerationKey,
    /// The highest pins of the same two copies, or 0.
    highest_writing_pin: Epoch,
    pub highest_synced_pin: Epoch,
}

type GenerationKey = Option<(HistoryId, worldcut_protocol::ids::Generation)>;

fn get_generation(copy: &CatalogCopy) -> GenerationKey {
    copy.placement.as_ref().map(|it| (it.lineage.get_current().id, it.generation))
}

/// The contents of the file, if it exists and is intact.
pub(super) type CatalogRead = io::Result<Option<CatalogCopy>>;

/// Why the store does not know the contents of the file that it had before its start.
enum Loss {
    Unread(io::Error),
    Damaged,
}

pub(super) fn read_copy(disk: &dyn Disk) -> CatalogRead {
    let Some((version, records)) = FILE.read(disk)? else { return Ok(None) };
    decode_pins(version, &records)
}

/// Creates the empty files `markers`, replaces the file, and returns its size.
fn write_copy(disk: &dyn Disk, copy: &CatalogCopy, markers: &[String]) -> io::Result<u64> {
    if !markers.is_empty() {
        markers.iter().try_for_each(|name| disk.append(name, &[]))?;
        disk.sync_directory()?;
    }
    let bytes = FILE.encode_tagged(copy);
    FILE.replace(disk, &bytes).map(|()| bytes.len() as u64)
}

impl CatalogFile {
    /// `has_archive` says whether other files prove that the store has had a placement.
    pub(super) fn open(disk: Arc<dyn Disk>, has_archive: bool) -> io::Result<Self> {
        let read = match read_copy(&*disk) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            read => read,
        };
        let is_expected = has_archive || disk.list_files()?.iter().any(|it| it.0 == FILE.name);
        let mut file = Self {
            disk,
            copy: CatalogCopy::default(),
            byte_count: 0,
            has_changed_history: false,
            has_left_history: false,
            unsynced_markers: Vec::new(),
            loss: None,
            write_error: None,
            write_start_time: None,
            is_dirty: false,
            writing_generation: None,
            synced_generation: None,
            highest_writing_pin: 0,
            highest_synced_pin: 0,
        };
        if is_expected {
            file.handle_read(read);
        }
        Ok(file)
    }

    /// Returns the work of a job that reads the file again, if its last read failed or found damage.
    pub(super) fn prepare_read(&self) -> Option<impl FnOnce() -> CatalogRead + use<>> {
        let disk = self.disk.clone();
        self.loss.is_some().then_some(move || read_copy(&*disk))
    }

    pub(super) fn handle_read(&mut self, read: CatalogRead) {
        match read {
            _ if self.copy.placement.is_some() => {}
            Ok(Some(copy)) => {
                self.byte_count = FILE.encode_tagged(&copy).len() as u64;
                // A file that an earlier process renamed may not be durable yet.
                (self.copy, self.loss, self.is_dirty) = (copy, None, true);
            }
            Ok(None) => self.loss = Some(Loss::Damaged),
            Err(error) => self.loss = Some(Loss::Unread(error)),
        }
    }

    pub(super) fn is_unread(&self) -> bool {
        matches!(self.loss, Some(Loss::Unread(_)))
    }

    /// Describes why the history of the store's layers is unknown, if it is.
    pub(super) fn describe_loss(&self) -> Option<String> {
        self.loss.as_ref().map(|loss| match loss {
            Loss::Unread(error) => format!("cannot read {}: {error}", FILE.name),
            Loss::Damaged => format!("{} is damaged or missing", FILE.name),
        })
    }

    /// Returns for how long heartbeats have seen the current write running.
    pub(super) fn measure_write_duration(&mut self, now: Time) -> Option<Duration> {
        self.writing_generation.map(|_| now - *self.write_start_time.get_or_insert(now))
    }

    pub(super) fn get_history(&self) -> Option<HistoryId> {
        get_generation(&self.copy).map(|(history, _)| history)
    }

    /// Returns whether the file has the copy's generation. Until then, a watermark of that
    /// generation must not reach the disk, where it would be taken for one of the older history.
    pub(super) fn is_generation_synced(&self) -> bool {
        self.synced_generation == get_generation(&self.copy)
    }

    pub(super) fn get_synced_generation(&self) -> GenerationKey {
        self.synced_generation
    }

    /// Adopts `placement`, unless it is an older one of the same history.
    pub(super) fn follow_placement(&mut self, placement: &Arc<Placement>) {
        let copy = CatalogCopy { pins: placement.get_pins(), placement: Some(placement.clone()) };
        let is_same_history = self.get_history() == Some(placement.lineage.get_current().id);
        if is_same_history && copy.pins.source <= self.copy.pins.source {
            return;
        }
        self.is_dirty |= get_generation(&copy) != get_generation(&self.copy)
            || self.copy.placement.as_ref().is_some_and(|old| {
                (&old.pinned, &old.groups, &old.topology, old.world)
                    != (&placement.pinned, &placement.groups, &placement.topology, placement.world)
                    || old.quarantined != placement.quarantined
            });
        self.has_changed_history |= !is_same_history;
        self.has_left_history |= !is_same_history && self.get_history().is_some();
        (self.copy, self.loss) = (copy, None);
    }

    /// Starts a write if the file is out of date and none is running.
    pub(super) fn poll(&mut self, effects: &mut Effects<StoreEvent>) {
        if self.is_dirty && self.writing_generation.is_none() {
            (self.is_dirty, self.writing_generation) = (false, Some(get_generation(&self.copy)));
            let (disk, copy) = (self.disk.clone(), self.copy.clone());
            let markers = self.unsynced_markers.clone();
            self.highest_writing_pin = copy.pins.snapshots.last().copied().unwrap_or(0);
            effects.spawn(JobClass::Urgent, move || {
                StoreEvent(Event::CatalogWritten(write_copy(&*disk, &copy, &markers)))
            });
        }
    }

    /// `result` has the new size of the file.
    pub(super) fn handle_write(
        &mut self,
        result: io::Result<u64>,
        effects: &mut Effects<StoreEvent>,
    ) {
        let generation = self.writing_generation.take().flatten();
        self.write_start_time = None;
        match result {
            Ok(byte_count) => {
                (self.byte_count, self.synced_generation) = (byte_count, generation);
                (self.highest_synced_pin, self.write_error) = (self.highest_writing_pin, None);
                if self.is_generation_synced() {
                    self.unsynced_markers.clear();
                }
                self.poll(effects);
            }
            Err(error) => {
                self.write_error = Some(format!("cannot write {}: {error}", FILE.name));
                self.is_dirty = true;
            }
        }
    }
}
