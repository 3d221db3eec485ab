//! A store's durable copy of the newest placement, from which `manager recover` continues.

use std::io;
use std::sync::Arc;

use super::{Event, StoreEvent};
use crate::disk::{Disk, RecordFile, decode_record};
use crate::inventory::CatalogCopy;
use crate::lineage::HistoryId;
use crate::node::{Effects, JobClass};
use crate::placement::Placement;

/// Format 1 has only the pins.
const FILE: RecordFile = RecordFile { name: "pins", temporary_name: "pins.new", version: 2 };

pub(super) struct CatalogFile {
    disk: Arc<dyn Disk>,
    /// The newest that the store has seen, even before a restart.
    pub copy: CatalogCopy,
    /// The size of the file.
    pub byte_count: u64,
    /// Why the file that the store found at its start could not be read.
    pub read_error: Option<String>,
    is_dirty: bool,
    /// The generations of the copy that is being written, and of the durable one.
    writing_generation: Option<GenerationKey>,
    synced_generation: GenerationKey,
}

type GenerationKey = Option<(HistoryId, crate::ids::Generation)>;

fn get_generation(copy: &CatalogCopy) -> GenerationKey {
    copy.placement.as_ref().map(|it| (it.lineage.get_current().id, it.generation))
}

fn read_copy(disk: &dyn Disk) -> io::Result<Option<CatalogCopy>> {
    let Some((version, records)) = FILE.read(disk)? else { return Ok(None) };
    let records = &mut records.as_slice();
    match version {
        1 => Ok(decode_record(records)?.map(|pins| CatalogCopy { pins, placement: None })),
        _ => decode_record(records),
    }
}

impl CatalogFile {
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (copy, read_error) = match read_copy(&*disk) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            // The next placement replaces a file that cannot be read.
            Err(error) => (None, Some(format!("cannot read {}: {error}", FILE.name))),
            Ok(copy) => (copy, None),
        };
        let byte_count = copy.as_ref().map_or(0, |copy| FILE.encode(copy).len() as u64);
        // A file that an earlier process renamed may not be durable yet.
        let (is_dirty, copy) = (copy.is_some(), copy.unwrap_or_default());
        Ok(Self {
            disk,
            copy,
            byte_count,
            read_error,
            is_dirty,
            writing_generation: None,
            synced_generation: None,
        })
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
            });
        self.copy = copy;
    }

    /// Starts a write if the file is out of date and none is running.
    pub(super) fn poll(&mut self, effects: &mut Effects<StoreEvent>) {
        if self.is_dirty && self.writing_generation.is_none() {
            (self.is_dirty, self.writing_generation) = (false, Some(get_generation(&self.copy)));
            let (disk, copy) = (self.disk.clone(), self.copy.clone());
            effects.spawn(JobClass::Urgent, move || {
                let bytes = FILE.encode(&copy);
                let result = FILE.replace(&*disk, &bytes).map(|()| bytes.len() as u64);
                StoreEvent(Event::CatalogWritten(result))
            });
        }
    }

    /// `result` has the new size of the file. The log's own writes report a failing disk.
    pub(super) fn handle_write(
        &mut self,
        result: io::Result<u64>,
        effects: &mut Effects<StoreEvent>,
    ) {
        let generation = self.writing_generation.take().flatten();
        match result {
            Ok(byte_count) => {
                (self.byte_count, self.synced_generation) = (byte_count, generation);
                self.read_error = None;
                self.poll(effects);
            }
            Err(error) => {
                tracing::debug!(%error, "cannot write the copy of the catalog");
                self.is_dirty = true;
            }
        }
    }
}
