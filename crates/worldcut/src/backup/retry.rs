//! Repeats S3 requests that fail after the status line of their response.
//!
//! `object_store` repeats a request only until it has a successful status. A truncated body, or an
//! error for one key of a deletion, would otherwise fail the whole command.

#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use object_store::Error;

use super::Backup;
use super::location::READ_TIMEOUT;

const MAX_ATTEMPT_COUNT: u32 = 4;
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Backup {
    /// Runs an idempotent `request` until it succeeds, or [`Self::wait_for_retry`] returns false.
    pub(super) async fn retry_request<T, F: Future<Output = Result<T, Error>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, Error> {
        let (start, mut attempt_count) = (Instant::now(), 1);
        loop {
            match request().await {
                Err(Error::Generic { .. }) if self.wait_for_retry(attempt_count, start).await => {}
                result => return result,
            }
            attempt_count += 1;
        }
    }

    /// Returns whether to repeat a failed request that began at `start`. A silent server has used
    /// up [`READ_TIMEOUT`], so it gets no further attempt.
    pub(super) async fn wait_for_retry(&self, attempt_count: u32, start: Instant) -> bool {
        let is_due = self.directory.is_none()
            && attempt_count < MAX_ATTEMPT_COUNT
            && start.elapsed() < READ_TIMEOUT;
        if is_due {
            tokio::time::sleep(RETRY_DELAY * attempt_count).await;
        }
        is_due
    }
}
