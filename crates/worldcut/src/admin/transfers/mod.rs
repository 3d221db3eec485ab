//! Reads the transfer log from the stores.

mod feed;
mod order;
mod record;
mod search;
mod window;

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, timeout_at};
use worldcut_protocol::transfers::{Batch, Reader};

pub(crate) use self::feed::{FeedCursor, FeedLine, TransferFeed};
pub(super) use self::record::RecordKind;
pub(crate) use self::record::{TransferGap, TransferRecord};
pub(crate) use self::search::{TooManyRecords, TransferQuery, TransferReport, parse_since};
use super::connection::{Connection, Incoming, Mailbox};

/// A reader continues without a store that is silent for this long.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs `reader`, whose id is that of `mailbox`, until it has finished or `consume` returns false.
async fn run_reader(
    connection: &Connection,
    mailbox: &mut Mailbox,
    reader: &mut Reader,
    mut consume: impl FnMut(Batch) -> Result<bool>,
) -> Result<()> {
    let (start, mut sends) = (Instant::now(), Vec::new());
    while let Some(next_poll) = reader.poll(start.elapsed(), &mut sends) {
        sends.drain(..).for_each(|(store, message)| connection.send(store, message));
        match timeout_at(start + next_poll, mailbox.receive()).await {
            Ok(Incoming::Transfers(store, reply)) => {
                let Some(batch) = reader.handle_reply(store, *reply) else { continue };
                if !consume(batch)? {
                    break;
                }
            }
            Ok(Incoming::Refusal(store)) => reader.handle_refusal(store),
            _ => {}
        }
    }
    Ok(())
}
