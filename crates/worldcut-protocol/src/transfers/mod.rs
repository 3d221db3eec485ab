//! The transfer log: a record of each change to what an object holds.
//!
//! A server encodes [`Record`]s into the delta of the epoch that has their effects, so a rollback
//! discards both. Stores extract those of complete epochs as [`Entry`]s, and describe what they have
//! by a [`Coverage`]. A [`Reader`] collects entries from several stores.

mod copies;
mod coverage;
mod disputes;
mod reader;
mod record;
mod record_keys;
mod trace;

pub use self::copies::Copies;
pub use self::coverage::{Coverage, Span, list_complete_spans, list_possible_spans};
pub use self::disputes::EpochRange;
pub use self::reader::Reader;
pub use self::record::{Batch, Entry, Key, Movement, Record, RecordId, SectionHeader};
pub use self::record_keys::RecordKeys;
pub use self::trace::{Carrier, Cause, Trace, Transfer};
