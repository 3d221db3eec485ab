//! Writes a node's log on a thread of its own, so that a hung disk or a full pipe stops no other.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::Duration;

/// Further lines are dropped while this many bytes wait.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static LOG_WRITER: OnceLock<Arc<LogWriter>> = OnceLock::new();

/// Returns the writer of this process to standard error.
pub(crate) fn start_log_writer() -> io::Result<Arc<LogWriter>> {
    let writer = LogWriter::start(io::stderr())?;
    Ok(LOG_WRITER.get_or_init(|| writer).clone())
}

/// Waits a short time for the queued lines to be written, before the process ends.
pub(crate) fn flush_log() {
    wait_for_log(FLUSH_TIMEOUT);
}

/// Returns whether every queued line is written within `timeout`.
pub(super) fn wait_for_log(timeout: Duration) -> bool {
    let Some(LogWriter { queue, changed }) = LOG_WRITER.get().map(Arc::as_ref) else { return true };
    let is_busy = |queue: &mut Queue| queue.is_writing || !queue.bytes.is_empty();
    !changed.wait_timeout_while(queue.lock().unwrap(), timeout, is_busy).unwrap().1.timed_out()
}

#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    dropped_count: u64,
    is_writing: bool,
}

/// Takes one whole line in each call of [`Write::write`], and never waits for its output.
#[derive(Default)]
pub(crate) struct LogWriter {
    queue: Mutex<Queue>,
    changed: Condvar,
}

impl LogWriter {
    fn start(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let writer = Arc::new(Self::default());
        let shared = writer.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || shared.copy_lines(output))?;
        Ok(writer)
    }

    fn copy_lines(&self, mut output: impl Write) {
        loop {
            let queue = self.queue.lock().unwrap();
            let mut queue = self.changed.wait_while(queue, |it| it.bytes.is_empty()).unwrap();
            let Queue { mut bytes, dropped_count, .. } =
                std::mem::replace(&mut *queue, Queue { is_writing: true, ..Queue::default() });
            drop(queue);
            if dropped_count > 0 {
                _ = writeln!(bytes, "{dropped_count} lines were dropped while the log was blocked");
            }
            _ = output.write_all(&bytes);
            self.queue.lock().unwrap().is_writing = false;
            self.changed.notify_all();
        }
    }
}

impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = self.queue.lock().unwrap();
        match queue.bytes.len() < MAX_QUEUED_BYTES {
            true => queue.bytes.extend_from_slice(line),
            false => queue.dropped_count += 1,
        }
        self.changed.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_blocked_output_delays_no_caller_and_each_line_is_written_or_counted() {
        const LINE_COUNT: usize = 20_000;
        let (reader, output) = io::pipe().unwrap();
        let writer = LogWriter::start(output).unwrap();
        for index in 0..LINE_COUNT {
            (&*writer).write_all(format!("{index:0999}\n").as_bytes()).unwrap();
        }
        let (mut lines, mut total_count) = (BufReader::new(reader).lines(), 0);
        while total_count < LINE_COUNT {
            let line = lines.next().unwrap().unwrap();
            total_count += match line.split_once(" lines were dropped") {
                Some((count, _)) => count.parse().unwrap(),
                None => usize::from(line.parse() == Ok(total_count)),
            };
        }
        assert_eq!(total_count, LINE_COUNT);
    }
}
