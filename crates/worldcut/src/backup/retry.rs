//! Repeats the failed S3 requests that `object_store` does not repeat: those with a truncated
//! response body, and conditional writes whose connection is reset.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, GetOptions};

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

    /// Reads `range` of an object, or all of it. A download of any duration is repeated if it was
    /// receiving bytes.
    pub(super) async fn download_object(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<Bytes, Error> {
        let mut attempt_count = 1;
        loop {
            let mut progress_time = Instant::now();
            let download = async {
                let options = GetOptions::new().with_range(range.clone());
                let response = self.store.get_opts(path, options).await?;
                if self.directory.is_some() {
                    return response.bytes().await;
                }
                let (mut chunks, mut contents) = (response.into_stream(), Vec::new());
                while let Some(chunk) = chunks.try_next().await? {
                    contents.extend_from_slice(&chunk);
                    progress_time = Instant::now();
                }
                Ok(contents.into())
            };
            match download.await {
                Err(Error::Generic { .. })
                    if self.wait_for_retry(attempt_count, progress_time).await => {}
                result => return result,
            }
            attempt_count += 1;
        }
    }

    /// Returns whether to repeat a failed request without progress since `start`. A silent server has
    /// used up [`READ_TIMEOUT`], so it gets no further attempt.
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
