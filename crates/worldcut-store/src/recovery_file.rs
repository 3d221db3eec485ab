//! What a store saves for `manager recover` beside its placement: a fence, and a [`Checkpoint`].
//!
//! A reconstruction continues from the inventories that stores report to it. If the old leader still ran
//! and completed a snapshot afterwards, that would be lost. So a store saves the term of a leader
//! that asks for its inventory before it answers, and then acknowledges no write of the same history
//! until a leader of at least that term directs it.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use worldcut_protocol::disk::{Disk, RecordFile};
use worldcut_protocol::inventory::{Checkpoint, CheckpointVersion};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::node::{Effects, JobClass};
use worldcut_protocol::protocol::control::Directive;

use super::cluster_view::ClusterView;
use super::migration::decode_recovery;
use super::{Event, StoreEvent};

const FILE: RecordFile =
    RecordFile { name: "recovery", temporary_name: "recovery.new", version: 3 };

#[derive(Clone, Default, Serialize, Deserialize)]
struct Contents {
    /// The fenced history, and the lowest term that may continue it.
    fence: Option<(HistoryId, u64)>,
    checkpoint: Arc<Checkpoint>,
}

pub(super) struct RecoveryFile {
    disk: Arc<dyn Disk>,
    contents: Contents,
    is_dirty: bool,
    is_writing: bool,
    /// The checkpoint's version in the last write that has started, and in the last that has succeeded.
    writing_version: CheckpointVersion,
    pub synced_version: CheckpointVersion,
    /// The last write failed. The next heartbeat repeats it.
    has_failed: bool,
    /// Reads of the file have failed, so it may hold a fence and the newest checkpoint.
    pub is_unread: bool,
}

/// The contents of the file, if it exists.
pub(super) struct RecoveryFileRead(io::Result<Option<Contents>>);

fn read_contents(disk: &dyn Disk) -> io::Result<Option<Contents>> {
    let Some((version, records)) = FILE.read(disk)? else {
        // The file is replaced atomically, so invalid bytes are no torn write, and may be misread.
        let is_listed = disk.list_files()?.iter().any(|(name, _)| name == FILE.name);
        return if is_listed { Err(io::Error::other("it fails its checksum")) } else { Ok(None) };
    };
    decode_recovery(version, &records)
}

impl RecoveryFile {
    /// A file that cannot be read does not keep the store from starting.
    pub(super) fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let (contents, is_unread) = match read_contents(&*disk) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            Err(error) => {
                tracing::warn!(%error, "cannot read {}", FILE.name);
                (Contents::default(), true)
            }
            Ok(contents) => (contents.unwrap_or_default(), false),
        };
        Ok(Self {
            disk,
            contents,
            is_dirty: false,
            is_writing: false,
            writing_version: CheckpointVersion::default(),
            synced_version: CheckpointVersion::default(),
            has_failed: false,
            is_unread,
        })
    }

    /// Returns the work of a job that reads the file again, if its last read failed.
    pub(super) fn prepare_read(&self) -> Option<impl FnOnce() -> RecoveryFileRead + use<>> {
        let disk = self.disk.clone();
        self.is_unread.then_some(move || RecoveryFileRead(read_contents(&*disk)))
    }

    pub(super) fn handle_read(&mut self, RecoveryFileRead(read): RecoveryFileRead) {
        let Ok(saved) = read.map(Option::unwrap_or_default) else { return };
        self.is_unread = false;
        let fences = saved.fence.into_iter().chain(self.contents.fence);
        self.contents.fence = fences.max_by_key(|(_, term)| *term);
        self.contents.checkpoint = saved.checkpoint;
    }

    pub(super) fn get_checkpoint(&self) -> &Arc<Checkpoint> {
        &self.contents.checkpoint
    }

    /// Adopts `checkpoint`, which is of the store's history, unless the saved one includes it. It
    /// replaces an unread file only if that `may_lose_fence`.
    pub(super) fn follow_checkpoint(&mut self, checkpoint: Arc<Checkpoint>, may_lose_fence: bool) {
        self.is_unread &= !may_lose_fence;
        if !self.is_unread && !self.contents.checkpoint.version.includes(checkpoint.version) {
            self.contents.checkpoint = checkpoint;
        }
        // A file that an earlier process renamed may not be durable yet, so it is written again too.
        self.is_dirty |= self.writing_version != self.contents.checkpoint.version;
    }

    fn get_fence_term(&self, history: Option<HistoryId>) -> Option<u64> {
        self.contents.fence.filter(|(fenced, _)| Some(*fenced) == history).map(|(_, term)| term)
    }

    /// Sets or lifts the fence of `history`, which is the store's own.
    pub(super) fn follow_directive(&mut self, history: HistoryId, directive: &Directive) {
        let fence_term = self.get_fence_term(Some(history));
        if directive.generation == 0 && fence_term < Some(directive.term) {
            (self.contents.fence, self.is_dirty) = (Some((history, directive.term)), true);
        } else if directive.generation > 0
            && directive.history == history
            && fence_term.is_some_and(|term| term <= directive.term)
        {
            (self.contents.fence, self.is_dirty) = (None, true);
        }
    }

    /// Starts a write if the file is out of date and none is running.
    pub(super) fn poll(&mut self, is_heartbeat: bool, effects: &mut Effects<StoreEvent>) {
        if self.is_dirty
            && !self.is_writing
            && !self.is_unread
            && (is_heartbeat || !self.has_failed)
        {
            (self.is_dirty, self.is_writing) = (false, true);
            self.writing_version = self.contents.checkpoint.version;
            let (disk, bytes) = (self.disk.clone(), FILE.encode_tagged(&self.contents));
            effects.spawn(JobClass::Urgent, move || {
                StoreEvent(Event::RecoveryFileWritten(FILE.replace(&*disk, &bytes)))
            });
        }
    }

    /// The log's own writes report a failing disk.
    pub(super) fn handle_write(&mut self, result: io::Result<()>) {
        (self.is_writing, self.has_failed) = (false, result.is_err());
        self.is_dirty |= self.has_failed;
        if !self.has_failed {
            self.synced_version = self.writing_version;
        }
    }
}

impl ClusterView {
    /// Returns whether the store must acknowledge no write.
    pub(super) fn is_fenced(&self) -> bool {
        let file = &self.recovery_file;
        file.is_unread || file.get_fence_term(self.catalog.get_history()).is_some()
    }

    /// Returns whether the status must wait for the fence's write. A store whose writes fail reports
    /// all the same, since a recovery may need its data.
    pub(super) fn is_fence_unsaved(&self) -> bool {
        let file = &self.recovery_file;
        self.is_fenced()
            && (file.is_dirty || file.is_writing)
            && !file.has_failed
            && !file.is_unread
    }

    /// Describes a fence against the current leader, which should then replace this store.
    pub(super) fn describe_fence(&self) -> Option<String> {
        if self.recovery_file.is_unread {
            return Some(format!("cannot read {}", FILE.name));
        }
        let directive = self.get_directive().filter(|_| self.is_fenced())?;
        Some(format!("a `manager recover` has fenced the leader of term {}", directive.term))
    }
}
