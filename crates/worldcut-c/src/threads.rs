//! Runs Tokio inside a program whose threads and exit the library does not control.

use std::time::Duration;
use std::{io, thread};

use tokio::runtime::{Builder, Handle, Runtime};

/// How long a drop waits for the runtime's threads. Nothing can interrupt one in `getaddrinfo`.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(100);

/// A runtime with one worker thread, whose drop takes at most [`SHUTDOWN_TIMEOUT`].
pub(crate) struct ClientRuntime(Option<Runtime>);

impl ClientRuntime {
    pub(crate) fn start() -> io::Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(1).enable_all().build()?)))
    }

    pub(crate) fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.0.as_ref().expect("only the drop takes the runtime").block_on(future)
    }
}

impl Drop for ClientRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
        }
    }
}

/// Runs `call`, which waits on Tokio's types. That panics once the calling thread's thread-local
/// variables are destroyed, as in an exit handler, so `call` then runs on a new thread.
pub(crate) fn run_with_thread_locals<T: Send>(call: impl FnOnce() -> T + Send) -> T {
    match Handle::try_current().is_err_and(|error| error.is_thread_local_destroyed()) {
        true => thread::scope(|scope| scope.spawn(call).join().expect("`call` does not panic")),
        false => call(),
    }
}
