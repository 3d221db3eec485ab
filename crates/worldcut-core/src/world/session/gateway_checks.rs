//! Decides when a gateway that answers no checks is gone.
//!
//! A server counts the unanswered checks of each gateway. An actor may leave every server before
//! that count is reached, so it takes a count of its own along.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{NodeId, ObjectId, Tick};
use worldcut_protocol::rows::RowKey;

use crate::world::{Dispatcher, Value};

pub(super) const CHECK_PERIOD_TICKS: Tick = 100;
/// A gateway that leaves the checks of this many periods unanswered has no connections any more.
const MAX_UNANSWERED_COUNT: u32 = 3;
/// The last check of a migrating actor can be a period late.
const MAX_MIGRATED_COUNT: u32 = MAX_UNANSWERED_COUNT - 1;

/// It is part of the archive format.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct CheckCount {
    /// The whole periods without an answer.
    period_count: u32,
    period_start_tick: Tick,
}

impl CheckCount {
    fn new(tick: Tick) -> Self {
        Self { period_count: 0, period_start_tick: tick }
    }

    fn add_check(self, tick: Tick) -> Self {
        let period_end_tick = self.period_start_tick + CHECK_PERIOD_TICKS;
        if tick > period_end_tick + CHECK_PERIOD_TICKS {
            // Nothing has checked the gateway meanwhile, and it may have returned.
            Self::new(tick)
        } else if tick >= period_end_tick {
            Self { period_count: self.period_count + 1, period_start_tick: period_end_tick }
        } else {
            self
        }
    }
}

#[derive(Default)]
pub(crate) struct UnansweredChecks {
    counts: BTreeMap<NodeId, CheckCount>,
    last_answer_ticks: BTreeMap<NodeId, Tick>,
}

impl UnansweredChecks {
    pub(crate) fn record_answer(&mut self, gateway: NodeId, tick: Tick) {
        self.counts.remove(&gateway);
        self.last_answer_ticks.insert(gateway, tick);
    }
}

impl Dispatcher<'_> {
    /// Counts a check of the connection of `actor`, and returns whether its `gateway` is gone.
    pub(super) fn record_check(&mut self, actor: ObjectId, gateway: NodeId) -> bool {
        let tick = self.executor.tick;
        let migrated = self.take_check_count(actor, gateway).map(|count| count.add_check(tick));
        self.store_check_count(actor, migrated);
        let counts = &mut self.executor.unanswered_checks.counts;
        let count = counts.entry(gateway).or_insert(CheckCount::new(tick));
        *count = count.add_check(tick);
        count.period_count >= MAX_UNANSWERED_COUNT
            || migrated.is_some_and(|count| count.period_count >= MAX_MIGRATED_COUNT)
    }

    /// Gives an `actor` that is about to migrate the count of its `gateway`, if there is one.
    pub(super) fn export_check_count(&mut self, actor: ObjectId, gateway: NodeId) {
        let server_count = self.executor.unanswered_checks.counts.get(&gateway).copied();
        let count = self.take_check_count(actor, gateway).or(server_count);
        self.store_check_count(actor, count);
    }

    /// Removes the count of `actor`, and returns it unless `gateway` has answered since.
    fn take_check_count(&mut self, actor: ObjectId, gateway: NodeId) -> Option<CheckCount> {
        let row = self.shard.table.get_row(actor, RowKey::CHECK_COUNT)?;
        let count: CheckCount = codec::decode(row).expect("only the engine writes check counts");
        self.shard.table.write_row(actor, RowKey::CHECK_COUNT, None);
        let answer_tick = self.executor.unanswered_checks.last_answer_ticks.get(&gateway);
        answer_tick.is_none_or(|tick| *tick < count.period_start_tick).then_some(count)
    }

    fn store_check_count(&mut self, actor: ObjectId, count: Option<CheckCount>) {
        if let Some(count) = count {
            let row = Value::encode(&count, &mut self.executor.scratch);
            self.shard.table.write_row(actor, RowKey::CHECK_COUNT, Some(row));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_count_keeps_its_stored_form() {
        let count = CheckCount { period_count: 3, period_start_tick: 300 };
        assert_eq!(codec::encode(&count), [3, 172, 2]);
    }
}
