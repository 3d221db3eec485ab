//! The messages for one shard that were in flight at a cut.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::Slice;
use crate::envelope::{push_message, split_message};

/// Encoded [`crate::rows::Envelope`]s in one allocation. It is stored as a list of byte strings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MessageLog {
    message_count: usize,
    batch: Vec<u8>,
}

impl MessageLog {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { message_count: 0, batch: Vec::with_capacity(byte_count) }
    }

    #[inline]
    pub fn push_message(&mut self, message: &[u8]) {
        self.message_count += 1;
        push_message(&mut self.batch, message);
    }

    pub fn get_byte_count(&self) -> usize {
        self.batch.len()
    }

    pub fn iter(&self) -> Messages<'_> {
        Messages(&self.batch)
    }
}

/// The iterator of a [`MessageLog`].
pub struct Messages<'a>(&'a [u8]);

impl<'a> Iterator for Messages<'a> {
    type Item = &'a [u8];

    #[inline]
    fn next(&mut self) -> Option<&'a [u8]> {
        split_message(&mut self.0)
    }
}

impl<'a> IntoIterator for &'a MessageLog {
    type Item = &'a [u8];
    type IntoIter = Messages<'a>;

    fn into_iter(self) -> Messages<'a> {
        self.iter()
    }
}

impl<T: AsRef<[u8]>> FromIterator<T> for MessageLog {
    fn from_iter<I: IntoIterator<Item = T>>(messages: I) -> Self {
        let mut log = Self::default();
        messages.into_iter().for_each(|message| log.push_message(message.as_ref()));
        log
    }
}

impl Serialize for MessageLog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.message_count))?;
        self.iter().try_for_each(|message| sequence.serialize_element(&Slice(message)))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for MessageLog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<&[u8]>::deserialize(deserializer).map(Self::from_iter)
    }
}
