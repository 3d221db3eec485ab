//! The sender-side log: a part holds its server's unacknowledged batches, and which batches it had
//! received. A batch is in flight if its sender logged it and its receiver had not received it.
//!
//! Both records are stored among the in-flight messages of the server's lowest shard, and are
//! addressed to the receiver's lowest shard, where a restore compares them.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, Slice};
use crate::ids::{ObjectId, ShardId};
use crate::world::{list_messages, peek_destination};

/// The addressee of every record. No object has this id.
const MARKER: ObjectId = ObjectId(u64::MAX);

#[derive(Serialize, Deserialize)]
pub enum Record<'a> {
    Received(Received),
    /// The sequence number and messages of each unacknowledged batch for one receiver.
    Sent {
        sender: u32,
        #[serde(borrow)]
        batches: Vec<(u64, Slice<'a>)>,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Received {
    /// For each sender, the sequence number below which every batch had arrived.
    pub below: Vec<u64>,
    pub early: Vec<(u32, u64)>,
}

impl Received {
    /// Lists the messages of those `batches` that had not arrived.
    pub fn list_missing<'a>(
        &self,
        sender: u32,
        batches: &[(u64, Slice<'a>)],
    ) -> impl Iterator<Item = &'a [u8]> {
        let below = self.below.get(sender as usize).copied().unwrap_or(0);
        let is_missing =
            move |sequence| sequence >= below && !self.early.contains(&(sender, sequence));
        let missing = batches.iter().filter(move |(sequence, _)| is_missing(*sequence));
        missing.flat_map(|(_, batch)| list_messages(batch.0))
    }
}

impl<'a> Record<'a> {
    pub fn encode(&self, shard: ShardId) -> Vec<u8> {
        codec::encode(&(shard, MARKER, self))
    }

    /// Returns `None` for an ordinary message.
    pub fn decode(message: &'a [u8]) -> Option<(ShardId, Self)> {
        is_record(message).then(|| {
            let (shard, _, record): (_, ObjectId, _) =
                codec::decode(message).expect("only the engine writes records");
            (shard, record)
        })
    }
}

pub fn is_record(message: &[u8]) -> bool {
    peek_destination(message).1 == MARKER
}

pub fn is_sent_record(message: &[u8]) -> bool {
    // The variant's index follows the address.
    let header = codec::decode_next::<(ShardId, ObjectId, u32)>(&mut &message[..]);
    header.is_ok_and(|(_, object, variant)| object == MARKER && variant == 1)
}

/// Returns the messages that are in flight in a snapshot, from the logs of all its shards.
pub fn resolve_in_flight<'a>(logs: impl Iterator<Item = &'a Bytes> + Clone) -> Vec<&'a [u8]> {
    let mut received = BTreeMap::new();
    for (shard, record) in logs.clone().filter_map(|message| Record::decode(message)) {
        if let Record::Received(state) = record {
            received.insert(shard, state);
        }
    }
    let mut messages = Vec::new();
    for message in logs {
        match Record::decode(message) {
            None => messages.push(&message[..]),
            Some((shard, Record::Sent { sender, batches })) => {
                messages.extend(received[&shard].list_missing(sender, &batches));
            }
            Some((_, Record::Received(_))) => {}
        }
    }
    messages
}
