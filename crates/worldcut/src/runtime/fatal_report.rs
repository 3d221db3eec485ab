//! Takes a fatal handler's id from a signal handler to the managers, or else to the next process.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::quarantine::HandlerId;

/// The object id and the tag, each as a little-endian `u64`.
type Record = [[u8; 8]; 2];

pub(super) struct FatalReporter {
    /// Holds the record until the managers have it.
    file: File,
    /// A thread reads the record from the other end, and closes that when it has finished.
    socket: UnixStream,
}

impl FatalReporter {
    /// Empties the file at `path`, and starts the thread that would call `quarantine_handler`.
    pub(super) fn start(
        path: &Path,
        timeout: Duration,
        quarantine_handler: impl FnOnce(HandlerId) -> Result<()> + Send + 'static,
    ) -> Result<Arc<Self>> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let (socket, thread_socket) = UnixStream::pair()?;
        // The thread may find no leader, or wait for a lock that the fatal handler holds.
        socket.set_read_timeout(Some(timeout))?;
        let reporter = Arc::new(Self { file, socket });
        let thread_reporter = reporter.clone();
        std::thread::Builder::new().name("fatal-report".into()).spawn(move || {
            let Some(handler) = read_record(&thread_socket) else { return };
            let result = quarantine_handler(handler);
            if result.is_ok() {
                // A patched build would otherwise report the handler again.
                _ = thread_reporter.file.set_len(0);
            }
            let report_error = result.err().map(|error| format!("{error:#}"));
            tracing::error!(report_error, "exiting, because {handler} hung or aborted");
        })?;
        Ok(reporter)
    }

    /// Blocks until `handler` is quarantined, or for the timeout. It is async-signal-safe, and must
    /// stay shallow: after an overflow, about 1 KB of the alternate signal stack is left.
    pub(super) fn report_handler(&self, handler: HandlerId) {
        let record: Record = [handler.object.0, handler.tag.into()].map(u64::to_le_bytes);
        // The process is ending, so there is no one to report a failure to.
        _ = self.file.write_at(record.as_flattened(), 0);
        _ = (&self.socket).write_all(record.as_flattened());
        _ = (&self.socket).read_exact(&mut [0]);
    }
}

pub(super) fn read_saved_handler(path: &Path) -> Option<HandlerId> {
    read_record(File::open(path).ok()?)
}

fn read_record(mut reader: impl Read) -> Option<HandlerId> {
    let mut record = Record::default();
    reader.read_exact(record.as_flattened_mut()).ok()?;
    let [object, tag] = record.map(u64::from_le_bytes);
    Some(HandlerId { object: ObjectId(object), tag: tag as u32 })
}
