//! The single actions of operators' commands. They need neither a connection nor a session, so they
//! disturb no client of the zone object that runs them.
//!
//! Each has an [`ActionRow`] under a key that no session reaches, and a repeat finds that row.

use worldcut_protocol::codec;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::protocol::session::{EventKind, Refusal};
use worldcut_protocol::rows::{RowKey, tag};

use super::{ActionRow, Caller};
use crate::api::{Context, Origin, Result};

/// A new command evicts the oldest results above either limit.
const MAX_COMMAND_COUNT: usize = 256;
const MAX_COMMAND_BYTES: usize = 1 << 20;

impl Context<'_> {
    /// Returns where the result of command `id` goes, if it starts now. Otherwise it sends that
    /// result, if there is one yet.
    pub(super) fn start_command(
        &mut self,
        caller: Caller,
        id: u64,
        earlier_epoch: Epoch,
    ) -> Result<Option<Origin>> {
        let key = RowKey::new(tag::ACTION, RowKey::COMMAND_EVICTION.key | id.max(1));
        if self.read_row(key).is_some() {
            if let Some(result) = self.read_result(key)? {
                self.answer_caller(caller, EventKind::Result { seq: 1, result });
            }
            return Ok(None);
        }
        let evicted_epoch =
            match self.read_row(RowKey::COMMAND_EVICTION).map(codec::decode).transpose()? {
                Some(ActionRow::Running { start_epoch }) => start_epoch,
                _ => 0,
            };
        if evicted_epoch > earlier_epoch {
            self.answer_caller(caller, EventKind::Refused(Refusal::SessionExpired));
            return Ok(None);
        }
        self.evict_commands(evicted_epoch)?;
        self.write_row(key, &ActionRow::Running { start_epoch: self.executor.epoch });
        Ok(Some(Origin::Action { key: key.key }))
    }

    fn evict_commands(&mut self, evicted_epoch: Epoch) -> Result<()> {
        let (mut results, mut last_key) = (Vec::new(), RowKey::COMMAND_EVICTION.key);
        while let Some((key, row)) = self.read_next_row(tag::ACTION, Some(last_key)) {
            if let ActionRow::Result { epoch, .. } = codec::decode(row)? {
                results.push((epoch, key, row.len()));
            }
            last_key = key;
        }
        results.sort_unstable();
        let (mut byte_count, mut start_epoch) = (0, evicted_epoch);
        for (index, (epoch, key, row_bytes)) in results.into_iter().rev().enumerate() {
            byte_count += row_bytes;
            if index + 1 >= MAX_COMMAND_COUNT || byte_count > MAX_COMMAND_BYTES {
                self.remove_row(RowKey::new(tag::ACTION, key));
                start_epoch = start_epoch.max(epoch);
            }
        }
        if start_epoch > evicted_epoch {
            self.write_row(RowKey::COMMAND_EVICTION, &ActionRow::Running { start_epoch });
        }
        Ok(())
    }
}
