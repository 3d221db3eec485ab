//! Tracks the game code that has read a durable outcome, and may not have recorded it yet.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

/// The minimum wait of 1 s is counted in steps, so that a pause of the process does not use it up.
const STEP_DURATION: Duration = Duration::from_millis(10);
const MIN_STEP_COUNT: usize = 100;

/// A waker whose clones show which polls are still running.
#[derive(Default)]
struct PollMarker;

impl Wake for PollMarker {
    fn wake(self: Arc<Self>) {}
}

#[derive(Default)]
pub(crate) struct Readers {
    /// The highest epoch of the results that have been read.
    max_epoch: Option<u64>,
    marker: Arc<PollMarker>,
}

impl Readers {
    /// Records that the calling task has read a durable result of `epoch`.
    pub(crate) fn add_reader(&mut self, epoch: u64) {
        self.max_epoch = self.max_epoch.max(Some(epoch));
        // Tokio keeps the waker of a yield until the current task's poll has returned.
        let waker = Waker::from(self.marker.clone());
        _ = pin!(tokio::task::yield_now()).poll(&mut Context::from_waker(&waker));
    }

    /// Returns a wait for the readers so far, if one has a result from after snapshot `restored`.
    /// It ends once each Tokio task has yielded. Other threads give no such signal, and get 1 s.
    pub(crate) fn start_wait(
        &mut self,
        restored: Option<u64>,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let marker = (self.max_epoch > restored).then(|| std::mem::take(&mut self.marker))?;
        Some(async move {
            let mut step_count = 0;
            while step_count < MIN_STEP_COUNT || Arc::strong_count(&marker) > 1 {
                tokio::time::sleep(STEP_DURATION).await;
                step_count += 1;
            }
        })
    }
}
