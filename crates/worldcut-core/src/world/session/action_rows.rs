//! The rows that keep an action's state, and its result until the client acknowledges it.
//!
//! They migrate with their object. A client that pipelines border crossings acknowledges none, so
//! each crossing would move and journal one row for every earlier one. A migration therefore packs
//! runs of results into compressed pages.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use worldcut_protocol::codec::{self, DecodeError, Slice};
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::protocol::session::{ResultKind, SavedResult};
use worldcut_protocol::rows::{RowKey, tag};

use crate::api::{Context, Result};
use crate::world::Value;

/// The number of results in a page.
const PAGE_LENGTH: usize = 64;
/// Larger rows are not packed, which bounds the time that reading one result of a page takes.
const MAX_PACKED_ROW_BYTES: usize = 1 << 10;
/// One migration compresses about this much at most, and leaves the other results to later ones.
const MAX_PACKED_BYTES: usize = 1 << 20;

/// The value of a [`tag::ACTION`] row. It is part of the archive format.
#[derive(Serialize, Deserialize)]
pub(super) enum ActionRow<'a> {
    /// This variant and the next are those of formats 1 and 2, which lack the start epoch.
    Started,
    Finished {
        epoch: Epoch,
        is_ok: bool,
        #[serde(borrow)]
        json: Slice<'a>,
    },
    /// `row_count` finished rows with consecutive keys, concatenated and compressed. The page has
    /// the last of those keys, so it is removed when that result is acknowledged.
    Page {
        row_count: u64,
        #[serde(borrow)]
        rows: Slice<'a>,
    },
    Running {
        start_epoch: Epoch,
    },
    Result {
        epoch: Epoch,
        /// The distance from the start epoch to `epoch`.
        epoch_count: u64,
        kind: ResultKind,
        #[serde(borrow)]
        json: Slice<'a>,
    },
}

impl ActionRow<'_> {
    fn copy_result(self) -> Option<SavedResult> {
        let (epoch, epoch_count, kind, json) = match self {
            Self::Result { epoch, epoch_count, kind, json } => (epoch, epoch_count, kind, json),
            // It may have started in any earlier epoch, so no restore is known to revoke it.
            Self::Finished { epoch, is_ok: true, json } => (epoch, epoch, ResultKind::Value, json),
            Self::Finished { epoch, is_ok: false, json } => (epoch, epoch, ResultKind::Error, json),
            Self::Started | Self::Running { .. } | Self::Page { .. } => return None,
        };
        let json = Bytes::copy_from_slice(json.0);
        Some(SavedResult { start_epoch: epoch - epoch_count, epoch, kind, json })
    }
}

/// Replaces each run of [`PAGE_LENGTH`] small results in `rows`, which are sorted, by a page,
/// up to [`MAX_PACKED_BYTES`].
pub(crate) fn pack_results(rows: Vec<(RowKey, Value)>) -> Vec<(RowKey, Value)> {
    if rows.iter().filter(|(key, _)| key.tag == tag::ACTION).count() < PAGE_LENGTH {
        return rows;
    }
    let mut packed: Vec<(RowKey, Value)> = Vec::with_capacity(rows.len());
    let (mut run_start, mut packed_bytes) = (0, 0);
    for (key, row) in rows {
        let is_packable = key.tag == tag::ACTION
            && packed_bytes < MAX_PACKED_BYTES
            && row.len() <= MAX_PACKED_ROW_BYTES
            && matches!(
                codec::decode(&row),
                Ok(ActionRow::Result { .. } | ActionRow::Finished { .. })
            );
        if !is_packable {
            run_start = packed.len() + 1;
        } else if packed[run_start..].last().is_some_and(|(last, _)| last.key + 1 != key.key) {
            run_start = packed.len();
        }
        packed.push((key, row));
        if packed.len() - run_start == PAGE_LENGTH {
            let mut bytes = Vec::new();
            packed.drain(run_start..).for_each(|(_, row)| bytes.extend_from_slice(&row));
            packed_bytes += bytes.len();
            let compressed = lz4_flex::block::compress_prepend_size(&bytes);
            let page = ActionRow::Page { row_count: PAGE_LENGTH as u64, rows: Slice(&compressed) };
            packed.push((key, Value::encode(&page, &mut bytes)));
            run_start = packed.len();
        }
    }
    packed
}

impl Context<'_> {
    /// Returns the result under `key`, if the action has one.
    pub(super) fn read_result(&self, key: RowKey) -> Result<Option<SavedResult>> {
        let Some((row_key, row)) = self.read_next_row(tag::ACTION, key.key.checked_sub(1)) else {
            return Ok(None);
        };
        let distance = row_key - key.key;
        match codec::decode(row)? {
            ActionRow::Page { row_count, rows } if distance < row_count => {
                let bytes = lz4_flex::block::decompress_size_prepended(rows.0)
                    .map_err(DecodeError::new::<ActionRow>)?;
                let mut rest = &bytes[..];
                for _ in distance + 1..row_count {
                    codec::decode_next::<ActionRow>(&mut rest)?;
                }
                Ok(codec::decode_next::<ActionRow>(&mut rest)?.copy_result())
            }
            row if distance == 0 => Ok(row.copy_result()),
            _ => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_result_of_an_earlier_format_claims_no_start_epoch() {
        for is_ok in [true, false] {
            let result = ActionRow::Finished { epoch: 9, is_ok, json: Slice(b"1") }.copy_result();
            assert_eq!(result.map(|it| (it.start_epoch, it.epoch)), Some((0, 9)));
        }
    }

    #[test]
    fn each_migration_packs_a_bounded_part_of_many_results() {
        let result = ActionRow::Finished { epoch: 9, is_ok: true, json: Slice(&[b'1'; 1_000]) };
        let row = Value::encode(&result, &mut Vec::new());
        let mut rows =
            Vec::from_iter((0..10_000).map(|key| (RowKey::new(tag::ACTION, key), row.clone())));
        let page_count = MAX_PACKED_BYTES.div_ceil(PAGE_LENGTH * row.len());
        for migration_count in 1..4 {
            rows = pack_results(rows);
            assert_eq!(rows.len(), 10_000 - migration_count * page_count * (PAGE_LENGTH - 1));
        }
    }
}
