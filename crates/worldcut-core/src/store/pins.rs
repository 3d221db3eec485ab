//! A store's copy of the pinned snapshots, from which `manager recover` retains them again.

use std::io;
use std::sync::Arc;

use super::{Event, StoreEvent};
use crate::disk::{Disk, RecordFile, decode_record};
use crate::node::{Effects, JobClass};
use crate::placement::{Pins, Placement};

const FILE: RecordFile = RecordFile { name: "pins", temporary_name: "pins.new", version: 1 };

pub(super) struct PinFile {
    disk: Arc<dyn Disk>,
    /// The newest that the store has seen, even before a restart.
    pub pins: Pins,
    /// The size of the file.
    pub byte_count: u64,
    is_dirty: bool,
    is_writing: bool,
}

impl PinFile {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let pins = match FILE.read(&*disk) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            // The next placement replaces a file that cannot be read.
            result => result
                .ok()
                .flatten()
                .and_then(|(_, it)| decode_record::<Pins>(&mut &it[..]).ok()?),
        };
        let byte_count = pins.as_ref().map_or(0, |pins| FILE.encode(pins).len() as u64);
        // A file that an earlier process renamed may not be durable yet.
        let is_dirty = pins.is_some();
        Ok(Self { disk, pins: pins.unwrap_or_default(), byte_count, is_dirty, is_writing: false })
    }

    /// Adopts the pins of `placement`, unless it comes from a catalog that is behind.
    pub fn follow_placement(&mut self, placement: &Placement) {
        let pins = placement.get_pins();
        if pins.source > self.pins.source {
            self.is_dirty |= pins.snapshots != self.pins.snapshots;
            self.pins = pins;
        }
    }

    /// Starts a write if the file is out of date and none is running.
    pub fn poll(&mut self, effects: &mut Effects<StoreEvent>) {
        if self.is_dirty && !self.is_writing {
            (self.is_dirty, self.is_writing) = (false, true);
            let (disk, bytes) = (self.disk.clone(), FILE.encode(&self.pins));
            effects.spawn(JobClass::Background, move || {
                let result = FILE.replace(&*disk, &bytes).map(|()| bytes.len() as u64);
                StoreEvent(Event::PinsWritten(result))
            });
        }
    }

    /// `result` has the new size of the file. The log's own writes report a failing disk.
    pub fn handle_write(&mut self, result: io::Result<u64>) {
        self.is_writing = false;
        match result {
            Ok(byte_count) => self.byte_count = byte_count,
            Err(error) => {
                tracing::debug!(%error, "cannot write the pinned snapshots");
                self.is_dirty = true;
            }
        }
    }
}
