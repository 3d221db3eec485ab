//! Finds a gateway that answers, however many others are silent.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

pub use crate::timeouts::Timeouts;

/// The default of [`crate::ClientOptions::silence_timeout`].
pub const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// The cyclic order in which one client tries the gateways. It is random, because a list usually has
/// the gateways of one zone together.
#[derive(Clone, Debug)]
pub struct GatewayOrder(VecDeque<u32>);

impl GatewayOrder {
    /// Orders the indices below `gateway_count`, which must be at least 1.
    pub fn new(gateway_count: usize, generator: &mut impl Rng) -> Self {
        let mut indices = Vec::from_iter(0..gateway_count as u32);
        indices.shuffle(generator);
        Self(indices.into())
    }

    /// Makes the gateway at `index` the last one to try.
    pub fn advance_past(&mut self, index: usize) {
        let position = self.0.iter().position(|it| *it as usize == index);
        self.0.rotate_left(position.map_or(0, |position| position + 1));
    }

    /// Calls `open_socket` with the next gateway's index, and with a further one after each
    /// handshake interval in which no handshake has succeeded. Returns the first success with its
    /// index, or the last failure once no handshake is pending. It drops the other handshakes.
    pub async fn race_handshakes<S, F: Future<Output = io::Result<S>>>(
        &self,
        timeouts: &mut Timeouts,
        mut open_socket: impl FnMut(usize) -> F,
    ) -> (usize, io::Result<S>) {
        let (mut indices, mut pending) = (self.0.iter(), FuturesUnordered::new());
        loop {
            if let Some(index) = indices.next().map(|index| *index as usize) {
                let handshake = timeout(timeouts.get_handshake_timeout(), open_socket(index));
                pending.push(async move { (index, async { handshake.await? }.await) });
            }
            let mut interval = std::pin::pin!(sleep(timeouts.get_handshake_interval()));
            loop {
                let (index, result) = tokio::select! {
                    biased;
                    Some(finished) = pending.next() => finished,
                    () = &mut interval => break,
                };
                match &result {
                    Ok(_) => timeouts.record_handshake(),
                    Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                        timeouts.record_handshake_timeout()
                    }
                    Err(_) => {}
                }
                if result.is_ok() || pending.is_empty() {
                    return (index, result);
                }
            }
        }
    }
}
