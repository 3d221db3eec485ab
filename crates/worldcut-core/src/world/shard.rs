//! A shard's whole state, and the two ways to obtain it: world creation and the archive.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::sync::Arc;

use worldcut_protocol::archive::{MessageLog, Summary, Tail, TailPart};
use worldcut_protocol::audit::{Ledger, Totals};
use worldcut_protocol::codec::DecodeError;
use worldcut_protocol::columns::Column;
use worldcut_protocol::envelope::list_messages;
use worldcut_protocol::ids::{Currency, Epoch, Generation, ObjectId, ShardId, Tick};
use worldcut_protocol::rows::{Holding, Meta, RowKey, visit_row_holdings};
use worldcut_protocol::topology::{Area, Position, WorldMap};

use super::decoded_block::{DecodedBlock, OwnedOperation};
use super::dispatch::Dispatcher;
use super::feeds::Feeds;
use super::residency::Residency;
use super::suspension::SuspendedMessage;
use super::table::Table;
use super::{Executor, Mirrors, Value, Views};
use crate::api::{Game, GaugeValues, IndexBuilds, PushState, ZONE_KIND};
use crate::compatibility::record_layouts;

pub(crate) struct Shard {
    pub id: ShardId,
    pub table: Table,
    /// Its ledger is that of the last [`Self::set_summary`]. Snapshots share it, and a change would
    /// copy all of it on the tick thread.
    pub summary: Summary,
    /// What was minted and destroyed since the last cut.
    pub ledger_changes: Ledger,
    /// The net of the changes between the ledger in `summary` and the last cut.
    net_changes: Totals,
    pub residency: Residency,
    /// The objects whose tick handler has waited for their cold rows, and may not have caught up.
    pub load_backlogs: BTreeSet<ObjectId>,
    pub mirrors: Mirrors,
    pub views: Views,
    pub feeds: Feeds,
    /// The current tick makes up for a missed one, so it follows the last without a pause.
    pub is_catching_up: bool,
    /// How many ticks were skipped right before the current one.
    pub skipped_tick_count: u64,
    /// The server's tick at the last round of views or mirrors.
    pub last_round_tick: Tick,
    /// The tick and the generation of the last [`Dispatcher::check_connections`].
    pub last_check_tick: Tick,
    pub checked_generation: Generation,
    /// That of the one before. If it is current, every connection has had time to attach again.
    pub min_connection_generation: Generation,
    pub missed_detaches: super::session::MissedDetaches,
    /// The revision of the game's [`crate::compatibility::Sampler`] whose samples the shard has recorded.
    pub sampler_revision: u32,
    /// Objects that another shard should hold, as of the last search. Each is checked again.
    pub misplaced: Vec<ObjectId>,
    /// The last suspended message that a tick has examined, if it left others.
    pub suspension_cursor: Option<SuspendedMessage>,
    pub index_builds: IndexBuilds,
    pub push_state: PushState,
    pub game_gauges: GaugeValues,
    /// The last epoch in which an id was requested, and the number of ids before that epoch.
    epoch_id_count: Cell<(Epoch, u64)>,
    zone_area: OnceCell<Area>,
}

impl Shard {
    pub(crate) fn new(id: ShardId) -> Self {
        Self {
            id,
            table: Table::default(),
            summary: Summary::default(),
            ledger_changes: Ledger::default(),
            net_changes: Totals::default(),
            residency: Residency::default(),
            load_backlogs: BTreeSet::new(),
            mirrors: Mirrors::default(),
            views: Views::default(),
            feeds: Feeds::default(),
            is_catching_up: false,
            skipped_tick_count: 0,
            last_round_tick: 0,
            last_check_tick: 0,
            checked_generation: 0,
            min_connection_generation: 0,
            missed_detaches: Default::default(),
            sampler_revision: 0,
            misplaced: Vec::new(),
            suspension_cursor: None,
            index_builds: IndexBuilds::default(),
            push_state: PushState::default(),
            game_gauges: GaugeValues::new(),
            epoch_id_count: Cell::default(),
            zone_area: OnceCell::new(),
        }
    }

    /// Runs the game's world creation for one shard. What it sends is in flight in the tail.
    pub(crate) fn create(id: ShardId, game: &Game, mut executor: Executor) -> (Self, Tail) {
        let mut shard = Self::new(id);
        let zone_object = ObjectId::from_zone(id);
        let meta = Value::encode(&Meta { kind: ZONE_KIND, migration_count: 0 }, &mut Vec::new());
        shard.table.write_row(zone_object, RowKey::META, Some(meta));
        shard.ledger_changes.record_mint(Holding::Object(zone_object), 0);
        if let Some(genesis) = &game.genesis {
            genesis(
                &mut Dispatcher { game, shard: &mut shard, executor: &mut executor }.get_zone(),
            );
        }
        let mut in_flight = MessageLog::default();
        executor.outbox.drain_batches(|_, batch| {
            list_messages(batch).for_each(|message| in_flight.push_message(message));
        });
        let held = shard.count_holdings().expect("only the engine writes asset rows");
        shard.merge_ledger_changes();
        let tail = Tail { summary: shard.summary.clone(), held, in_flight };
        (shard, tail)
    }

    /// Returns to the `summary` of a snapshot.
    pub(crate) fn set_summary(&mut self, summary: Summary) {
        self.summary = summary;
        self.last_round_tick = 0;
        (self.feeds, self.table.indexes.changed_rows) = Default::default();
        (self.ledger_changes, self.net_changes, self.sampler_revision) = Default::default();
    }

    /// Returns the amount of `currency` that this shard has ever minted, minus what it has destroyed.
    pub(crate) fn get_supply(&self, currency: Currency) -> i128 {
        let terms = [&self.summary.ledger.net, &self.net_changes, &self.ledger_changes.net];
        terms.into_iter().map(|totals| totals.get_amount(currency)).sum()
    }

    /// Returns the changes of the epoch that a cut ends, for the snapshot to add to its parent's ledger.
    pub(crate) fn take_ledger_changes(&mut self) -> Ledger {
        self.net_changes.add_totals(&self.ledger_changes.net);
        std::mem::take(&mut self.ledger_changes)
    }

    /// Makes the ledger in `summary` current, for a shard that no server cuts.
    pub(crate) fn merge_ledger_changes(&mut self) {
        let changes = std::mem::take(&mut self.ledger_changes);
        Arc::make_mut(&mut self.summary.ledger).add_ledger(&changes);
    }

    /// Applies the next block of a path through the archive, and returns its tail, if it has one.
    pub(crate) fn apply_block(&mut self, block: DecodedBlock) -> Option<TailPart> {
        let (mut object, mut rows) = (ObjectId(0), Vec::new());
        for (next_object, key, operation) in block.changes {
            if next_object != object || matches!(operation, OwnedOperation::Patch { .. }) {
                self.load_rows(std::mem::replace(&mut object, next_object), &mut rows);
            }
            let value = match operation {
                OwnedOperation::Write(value) => value,
                OwnedOperation::Patch { offset, bytes } => {
                    self.table.patch_row(object, key, offset, &bytes);
                    continue;
                }
            };
            match Column::from_key(key) {
                // It must not count towards the size of the object's list of rows.
                Some(_) => self.table.write_row(object, key, value),
                None => rows.push((key, value)),
            }
        }
        self.load_rows(object, &mut rows);
        block.tail
    }

    /// Drains consecutive changes to one object into one write, which allocates a new object's
    /// rows at their exact size.
    fn load_rows(&mut self, object: ObjectId, rows: &mut Vec<(RowKey, Option<Value>)>) {
        if !rows.is_empty() {
            self.table.write_rows(object, rows.drain(..));
        }
    }

    /// Returns the [`RowKey::BUILD`] row for `game`, unless the shard already has it.
    pub(crate) fn find_new_build(&self, game: &Game) -> Option<Value> {
        let row = Value::encode(&game.get_build()?, &mut Vec::new());
        let stored = self.table.get_row(ObjectId::from_zone(self.id), RowKey::BUILD);
        stored.is_none_or(|stored| stored[..] != row[..]).then_some(row)
    }

    /// Records that `game` runs this shard, in the same epoch as anything that it writes.
    /// Returns whether that is a change.
    pub(crate) fn record_build(&mut self, game: &Game) -> bool {
        let Some(row) = self.find_new_build(game) else { return false };
        self.table.write_row(ObjectId::from_zone(self.id), RowKey::BUILD, Some(row));
        record_layouts(self, game);
        self.start_idle_spaces(game);
        true
    }

    /// Returns the number of unique ids from before the current `epoch`. It must be called before
    /// each one is generated.
    pub(crate) fn count_ids_before(&self, epoch: Epoch) -> u64 {
        if self.epoch_id_count.get().0 != epoch {
            self.epoch_id_count.set((epoch, self.summary.counters.count_unique_ids()));
        }
        self.epoch_id_count.get().1
    }

    #[inline]
    pub(crate) fn is_in_own_zone(&self, map: WorldMap, Position { x, y }: Position) -> bool {
        let Area { min, max } = self.zone_area.get_or_init(|| map.get_zone_area(self.id));
        (min.x..max.x).contains(&x) && (min.y..max.y).contains(&y)
    }

    /// Counts the objects and assets in every row.
    pub(crate) fn count_holdings(&self) -> Result<Totals, DecodeError> {
        let mut totals = Totals::default();
        for (object, key, value) in self.table.list_rows() {
            visit_row_holdings(object, key, value, &mut |holding| totals.add_holding(holding))?;
        }
        let balances = self.table.get_objects().iter().map(|(_, it)| it.get_word(Column::Gold).0);
        totals.add_amount(Currency::GOLD, balances.map(i128::from).sum());
        Ok(totals)
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::archive::{Change, LayerId, LayerWriter, Operation};
    use worldcut_protocol::codec::Slice;

    use super::*;

    #[test]
    fn gold_that_leaves_and_returns_within_one_layer_is_loaded() {
        let mut writer = LayerWriter::new(LayerId { shard: ShardId(0), from: 1, to: 2 });
        for balance in [5, 0, 7].map(worldcut_protocol::columns::Word) {
            assert_eq!(writer.push_word(Column::Gold, ObjectId(1), balance), None);
        }
        let mut shard = Shard::new(ShardId(0));
        shard.apply_block(DecodedBlock::decode(&writer.finish(&Tail::default()), true).unwrap());
        assert_eq!(shard.count_holdings().unwrap().get_amount(Currency::GOLD), 7);
    }

    #[test]
    fn changes_to_one_object_load_in_their_order() {
        let patch = Operation::Patch { offset: 1, bytes: Slice(b"X") };
        let changes = [
            (1, 9, Operation::Put(Slice(b"old"))),
            (1, 2, Operation::Put(Slice(b"removed"))),
            (1, 9, Operation::Put(Slice(b"new"))),
            (1, 9, patch),
            (1, 5, Operation::Remove),
            (1, 2, Operation::Remove),
            (1, 5, Operation::Put(Slice(b"kept"))),
            (2, 1, Operation::Remove),
        ];
        let mut writer = LayerWriter::new(LayerId { shard: ShardId(0), from: 0, to: 1 });
        for (object, key, operation) in changes {
            let (object, key) = (ObjectId(object), RowKey::new(20, key));
            assert_eq!(writer.push_change(&Change { object, key, operation }), None);
        }
        let mut shard = Shard::new(ShardId(0));
        shard.apply_block(DecodedBlock::decode(&writer.finish(&Tail::default()), true).unwrap());
        let rows = shard.table.list_rows().map(|(object, key, row)| (object.0, key.key, &row[..]));
        assert_eq!(Vec::from_iter(rows), [(1, 5, &b"kept"[..]), (1, 9, b"nXw")]);
        assert_eq!(shard.table.get_slot_count(), 1);
    }
}
