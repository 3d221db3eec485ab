//! The objects of a shard, and the rules by which messages and actions change them.
//!
//! This module knows nothing of cuts, stores or other servers. It applies one message or handler
//! at a time, journals each changed row, and leaves what it sends in the [`Executor`].

mod action_log;
mod arrivals;
mod bucket;
mod cells;
mod continuation_retries;
mod decoded_block;
mod destructions;
mod directory;
mod dispatch;
mod executor;
mod feeds;
mod grid;
mod handler_meter;
mod id_map;
mod indexes;
mod initialization;
mod job_index;
mod journal;
mod keys;
mod mirroring;
mod mirrors;
mod missed_ticks;
mod nearby;
mod object;
mod outbox;
mod positions;
mod prefetch;
mod random_objects;
mod residency;
mod scan;
mod session;
mod shard;
mod sorted_list;
mod space_reader;
mod spaces;
mod staged_rows;
mod staging;
mod suspension;
mod table;
mod ticking;
mod transfers;
mod view;
mod watched_task;

pub(crate) use continuation_retries::ContinuationRetry;
pub(crate) use decoded_block::{ColdRows, DecodedBlock};
pub(crate) use dispatch::{Dispatcher, Invocation};
pub(crate) use executor::Executor;
pub(crate) use grid::Circle;
pub(crate) use journal::{ColumnEntry, Journal, JournalEntry};
pub(crate) use mirroring::{BorderSet, Mirrors};
pub(crate) use missed_ticks::MAX_MISSED_TICKS;
pub(crate) use nearby::Visible;
pub(crate) use object::Object;
pub(crate) use outbox::{DrainedBatch, MIN_LARGE_MESSAGE_BYTES};
pub(crate) use prefetch::{PREFETCH_COUNT, prefetch_value};
pub(crate) use residency::LoadPriority;
pub(crate) use scan::RowImage;
pub(crate) use shard::Shard;
#[cfg(test)]
pub(crate) use sorted_list::{MAX_LEAF_LENGTH, STEP_COUNT};
pub(crate) use space_reader::SpaceReader;
pub(crate) use spaces::SpaceMap;
pub(crate) use ticking::{
    CUT_ROW_KEYS, DeferredHandlers, TickProgress, TickTask, can_resume_systems,
};
pub(crate) use view::Views;

/// The bytes of a row, which the table, the journal and a background writer can all hold.
/// Balances and most items fit inline.
pub(crate) type Value = worldcut_protocol::small_bytes::SmallBytes<22>;
