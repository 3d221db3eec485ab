//! Lets concurrent callers share the replies to a request that each would otherwise send.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use tokio::sync::Mutex;

pub(super) struct SharedRequest<T> {
    started_count: AtomicU64,
    /// The newest reply, with the index of its request. The lock is held during a request.
    newest: Mutex<Option<(u64, T)>>,
}

impl<T: Clone> SharedRequest<T> {
    pub(super) fn new() -> Self {
        Self { started_count: AtomicU64::new(0), newest: Mutex::new(None) }
    }

    /// Returns the reply to a request that started after this call. It runs `request` only if no other
    /// caller gets such a reply first.
    pub(super) async fn get_reply(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let first_index = self.started_count.load(Ordering::SeqCst);
        let mut newest = self.newest.lock().await;
        if let Some((_, reply)) = newest.as_ref().filter(|(index, _)| *index >= first_index) {
            return Ok(reply.clone());
        }
        let index = self.started_count.fetch_add(1, Ordering::SeqCst);
        Ok(newest.insert((index, request.await?)).1.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn callers_share_only_a_successful_request_that_started_after_their_calls() {
        let (shared, request_count) = (SharedRequest::new(), Cell::new(0));
        let get_reply = || {
            shared.get_reply(async {
                let index = request_count.replace(request_count.get() + 1);
                tokio::task::yield_now().await;
                anyhow::ensure!(index != 1, "request 1 fails");
                Ok(index)
            })
        };
        let replies = join_all([(); 5].map(|()| get_reply())).await;
        let replies = Vec::from_iter(replies.into_iter().map(Result::ok));
        assert_eq!(replies, [Some(0), None, Some(2), Some(2), Some(2)]);
        assert_eq!(get_reply().await.unwrap(), 3);
    }
}
