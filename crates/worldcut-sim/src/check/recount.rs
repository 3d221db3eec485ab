//! P2 and P3: recounts a snapshot from its stored rows and messages, without the engine's audit.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use serde::Deserialize;
use worldcut_core::api::{Blob, RepairRecord, Stored};
use worldcut_protocol::archive::ShardImage;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Currency, Epoch, Generation, ItemId, ObjectId, ShardId};
use worldcut_protocol::rows::{Body, Envelope, Meta, RowKey, tag, unpack_balance_key};
use worldcut_protocol::split::Split;

use super::splits::check_splits;
use super::{Check, Violation, ensure};
use crate::game::{
    self, ActionIndex, Canvas, CanvasDigest, Change, Effect, LastInput, Receipt, ReceiptCount,
    Stage, Visit,
};
use crate::plan::Plan;

const RECEIPT_TAG: u32 = tag::FIRST_COMPONENT + Receipt::TAG;
const RECEIPT_COUNT_TAG: u32 = tag::FIRST_COMPONENT + ReceiptCount::TAG;
const CANVAS_TAG: u32 = tag::FIRST_COMPONENT + Canvas::TAG;
const CANVAS_DIGEST_TAG: u32 = tag::FIRST_COMPONENT + CanvasDigest::TAG;
const LAST_INPUT_TAG: u32 = tag::FIRST_COMPONENT + LastInput::TAG;

/// Where a snapshot has an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    Shard(ShardId),
    InFlight,
}

/// The steps of one action that a snapshot holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct Trace {
    /// A bit for each step that has run, and for each whose request is in flight or parked.
    applied_steps: u32,
    pending_steps: u32,
    pub effect: Option<Effect>,
}

impl Trace {
    /// Returns whether this trace can follow `earlier`.
    pub fn extends(&self, earlier: &Self) -> bool {
        earlier.applied_steps & !self.applied_steps == 0
            && (earlier.effect.is_none() || earlier.effect == self.effect)
    }

    /// Each step follows the one before it, and a result follows the steps that it reports.
    fn is_causal(&self) -> bool {
        let step_count = (self.applied_steps & !(1 << game::FINAL_STEP)).count_ones();
        let has_no_gap = step_count > 0 && self.applied_steps.trailing_ones() == step_count;
        has_no_gap
            && self.pending_steps & !(1 << step_count) == 0
            && self.effect.as_ref().is_none_or(|effect| u32::from(effect.last_step) < step_count)
    }
}

/// What a complete snapshot holds.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub epoch: Epoch,
    pub generation: Generation,
    pub objects: BTreeMap<ObjectId, Location>,
    /// The gold and the items in objects' pockets.
    pub gold: BTreeMap<ObjectId, i64>,
    pub balances: BTreeMap<(ObjectId, Currency), i128>,
    pub item_owners: BTreeMap<ItemId, ObjectId>,
    /// The amount of each currency, in objects and in flight.
    pub supplies: BTreeMap<Currency, i128>,
    /// The sum of the shards' ticks.
    pub tick_sum: u64,
    pub in_flight_count: u64,
    pub parked_count: u64,
    /// The messages that wait in their objects for the end of a quarantine.
    pub suspended_count: u64,
    /// Shard 0's copy of the split of each zone that was ever split.
    pub splits: BTreeMap<ShardId, Split>,
    /// The objects that another shard than that of their zone holds.
    pub offloaded_count: u64,
    /// Messages, calls, timers, chests and changes of splits: everything that must be gone in the
    /// end.
    pub unfinished_count: u64,
    pub features: super::FeatureCounts,
    pub(crate) actions: BTreeMap<ActionIndex, Trace>,
    pub(crate) receipt_keys: BTreeSet<(ObjectId, u64)>,
    pub(crate) input_numbers: BTreeMap<ObjectId, u64>,
    /// The [`compute_digest`] of each shard.
    pub(crate) digests: Vec<u64>,
}

impl Snapshot {
    pub fn has_started(&self, action: ActionIndex) -> bool {
        self.actions.contains_key(&action)
    }

    /// Returns the action's result, if it has finished and succeeded.
    pub fn get_effect(&self, action: ActionIndex) -> Option<&Effect> {
        self.actions.get(&action)?.effect.as_ref()
    }

    /// Returns the number of the last input of `player` that has run, or 0.
    pub fn get_input_number(&self, player: ObjectId) -> u64 {
        self.input_numbers.get(&player).copied().unwrap_or(0)
    }

    pub fn count_migrating_objects(&self) -> u64 {
        self.objects.values().filter(|location| **location == Location::InFlight).count() as u64
    }
}

pub(super) fn compute_digest(image: &ShardImage) -> u64 {
    FixedState::default().hash_one((&image.rows, &image.tail.in_flight))
}

#[derive(Default)]
struct Recount {
    snapshot: Snapshot,
    currencies: BTreeMap<Currency, i128>,
    items: BTreeSet<ItemId>,
    /// The hash of the canvas row that was counted last. Its digest row follows it.
    canvas_digest: u64,
    /// For each object, the number of its receipts minus its [`ReceiptCount`].
    uncounted_receipts: BTreeMap<ObjectId, i64>,
    canvas_count: usize,
    /// The steps whose effects a step in the snapshot has read from a replica.
    seen_stages: Vec<Stage>,
    /// What the applied repairs have minted and destroyed. A scenario states that as the JSON in
    /// each repair's description, so its record serves as a receipt.
    repair_issuance: Vec<Change>,
}

pub(super) fn recount_snapshot<'a>(
    plan: &Plan,
    epoch: Epoch,
    generation: Generation,
    images: impl Iterator<Item = &'a ShardImage> + Clone,
) -> Result<Snapshot, Violation> {
    let tick_sum = images.clone().map(|image| image.tail.summary.tick).sum();
    let snapshot = Snapshot { epoch, generation, tick_sum, ..Snapshot::default() };
    let mut recount = Recount { snapshot, ..Recount::default() };
    let result = recount.count_shards(images.clone());
    let result = result.and_then(|()| recount.check_objects(plan));
    let result = result.and_then(|()| recount.check_actions(plan));
    let result = result.and_then(|()| recount.check_replica_reads());
    let result = result.and_then(|()| recount.check_components(plan));
    let result =
        result.and_then(|()| check_splits(plan.get_map(), images.clone(), &mut recount.snapshot));
    let result = result.and_then(|()| match plan.uses_features {
        true => super::features::check_features(images.clone(), &mut recount.snapshot),
        false => Ok(()),
    });
    match result.and_then(|()| recount.check_ledgers(images)) {
        Ok(()) => Ok(Snapshot { supplies: recount.currencies, ..recount.snapshot }),
        Err(Violation { check, detail }) => Err(check.fail(format!("snapshot {epoch}: {detail}"))),
    }
}

pub(super) fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Violation> {
    codec::decode(bytes).map_err(|error| Check::ReplicaContents.fail(error))
}

fn decode_component<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Violation> {
    decode_value(bytes).map(|(_version, component): (u16, T)| component)
}

impl Recount {
    fn count_shards<'a>(
        &mut self,
        images: impl Iterator<Item = &'a ShardImage>,
    ) -> Result<(), Violation> {
        for (shard, image) in (0..).map(ShardId).zip(images) {
            for ((object, key), value) in &image.rows {
                self.count_row(Location::Shard(shard), *object, *key, value)?;
            }
            for message in &image.tail.in_flight {
                self.snapshot.in_flight_count += 1;
                self.count_message(message)?;
            }
            self.snapshot.digests.push(compute_digest(image));
        }
        Ok(())
    }

    /// An object's rows arrive in key order, so its meta row is first.
    fn count_row(
        &mut self,
        location: Location,
        object: ObjectId,
        key: RowKey,
        value: &[u8],
    ) -> Result<(), Violation> {
        if key.tag == tag::META {
            let other = self.snapshot.objects.insert(object, location);
            ensure!(
                other.is_none(),
                ObjectCount,
                "object {object} is in {other:?} and {location:?}"
            );
            let is_chest = decode_value::<Meta>(value)?.kind == game::CHEST_KIND;
            self.snapshot.unfinished_count += u64::from(is_chest);
        }
        ensure!(
            matches!(key.tag, tag::LEGACY | tag::PARKED | tag::OBJECT_KEY)
                || self.snapshot.objects.get(&object) == Some(&location),
            ObjectCount,
            "{location:?} has row {key:?} of object {object}, but not the object"
        );
        match key.tag {
            tag::BALANCE => {
                let (currency, amount) =
                    (unpack_balance_key(key.key).1, decode_value::<u64>(value)?);
                *self.currencies.entry(currency).or_default() += i128::from(amount);
                *self.snapshot.balances.entry((object, currency)).or_default() +=
                    i128::from(amount);
                if currency == Currency::GOLD {
                    *self.snapshot.gold.entry(object).or_default() += amount as i64;
                }
            }
            tag::ITEM => {
                self.count_item(ItemId(key.key))?;
                self.snapshot.item_owners.insert(ItemId(key.key), object);
            }
            tag::TIMER | tag::CALL | tag::FIRST_MESSAGE => self.snapshot.unfinished_count += 1,
            tag::PARKED => {
                self.snapshot.parked_count += 1;
                self.count_message(value)?;
            }
            tag::SUSPENDED => {
                self.snapshot.suspended_count += 1;
                self.count_message(value)?;
            }
            tag::APPLIED_REPAIR => {
                let description = decode_value::<RepairRecord>(value)?.description;
                let changes = serde_json::from_str::<Vec<Change>>(&description);
                self.repair_issuance.extend(changes.map_err(|it| Check::ReplicaContents.fail(it))?);
            }
            RECEIPT_TAG => {
                let Receipt { run_count, effect, seen_stages } = decode_component(value)?;
                self.seen_stages.extend(seen_stages);
                *self.uncounted_receipts.entry(object).or_default() += 1;
                self.snapshot.receipt_keys.insert((object, key.key));
                let stage = Stage::from_key(key.key);
                ensure!(run_count == 1, ConsistentCut, "{stage:?} ran {run_count} times");
                let trace = self.find_trace_without(stage)?;
                trace.applied_steps |= 1 << stage.step;
                trace.effect = trace.effect.take().or(effect);
            }
            RECEIPT_COUNT_TAG => {
                let ReceiptCount(count) = decode_component(value)?;
                *self.uncounted_receipts.entry(object).or_default() -= i64::from(count);
            }
            LAST_INPUT_TAG => {
                let LastInput { number, has_regressed } = decode_component(value)?;
                ensure!(!has_regressed, ConsistentCut, "{object} has run inputs out of order");
                self.snapshot.input_numbers.insert(object, number);
            }
            CANVAS_TAG => self.canvas_digest = game::hash_canvas(&value[1..]),
            CANVAS_DIGEST_TAG => {
                let is_intact = decode_component::<CanvasDigest>(value)?.0 == self.canvas_digest;
                ensure!(is_intact, ConsistentCut, "the canvas of {object} differs from its digest");
                self.canvas_count += 1;
            }
            _ => {}
        }
        Ok(())
    }

    fn count_message(&mut self, bytes: &[u8]) -> Result<(), Violation> {
        let Envelope { to, attached, body, .. } = decode_value(bytes)?;
        self.snapshot.unfinished_count += 1;
        for (currency, amount) in attached.amounts {
            *self.currencies.entry(currency).or_default() += i128::from(amount);
        }
        attached.items.iter().try_for_each(|(item, _)| self.count_item(*item))?;
        match body {
            Body::Migration { rows } => {
                for (key, value) in rows {
                    self.count_row(Location::InFlight, to, key, value.0)?;
                }
            }
            Body::Request { message, .. } if message.tag == Visit::TAG => {
                let stage = decode_value::<Visit>(message.bytes.0)?.stage;
                self.find_trace_without(stage)?.pending_steps |= 1 << stage.step;
            }
            _ => {}
        }
        Ok(())
    }

    fn count_item(&mut self, item: ItemId) -> Result<(), Violation> {
        ensure!(self.items.insert(item), Conservation, "item {item} appears twice");
        Ok(())
    }

    /// Returns the trace of the stage's action, and fails if it already has that step.
    fn find_trace_without(&mut self, stage: Stage) -> Result<&mut Trace, Violation> {
        let trace = self.snapshot.actions.entry(stage.action).or_default();
        let is_new = (trace.applied_steps | trace.pending_steps) & 1 << stage.step == 0;
        ensure!(is_new, ConsistentCut, "{stage:?} appears twice");
        Ok(trace)
    }

    fn check_objects(&self, plan: &Plan) -> Result<(), Violation> {
        for object in
            plan.get_map().list_shards().map(ObjectId::from_zone).chain(plan.list_player_objects())
        {
            ensure!(
                self.snapshot.objects.contains_key(&object),
                ObjectCount,
                "{object} is missing"
            );
        }
        Ok(())
    }

    /// The engine's audit counts no components, so only this finds an object that has lost some.
    fn check_components(&self, plan: &Plan) -> Result<(), Violation> {
        let statue_count = plan.get_statue_count() * plan.get_map().get_shard_count();
        let (found, expected) = (self.canvas_count, plan.count_player_objects() + statue_count);
        ensure!(found == expected, ConsistentCut, "{found} of {expected} objects have a canvas");
        for (object, count) in &self.uncounted_receipts {
            ensure!(
                *count == 0,
                ConsistentCut,
                "{object} has {count} more receipts than it counted"
            );
        }
        Ok(())
    }

    /// A replica is a causal channel: a snapshot that holds a read holds what was read.
    fn check_replica_reads(&self) -> Result<(), Violation> {
        for stage in &self.seen_stages {
            let trace = self.snapshot.actions.get(&stage.action);
            let has_run = trace.is_some_and(|trace| trace.applied_steps & 1 << stage.step != 0);
            ensure!(has_run, ConsistentCut, "a replica showed {stage:?}, which has not run");
        }
        Ok(())
    }

    /// Derives the supply of gold and items from the game's own receipts.
    fn check_actions(&self, plan: &Plan) -> Result<(), Violation> {
        let mut gold = game::INITIAL_GOLD * plan.count_player_objects() as i64;
        let mut item_counts = BTreeMap::<ItemId, i64>::new();
        for (action, trace) in &self.snapshot.actions {
            ensure!(trace.is_causal(), ConsistentCut, "action {action} has a gap: {trace:?}");
        }
        let effects = self.snapshot.actions.values().flat_map(|trace| &trace.effect);
        let issuance = effects.filter(|effect| effect.is_issuance).flat_map(|it| &it.changes);
        for change in issuance.chain(&self.repair_issuance) {
            match *change {
                Change::Gold(_, amount) => gold += amount,
                Change::Item(_, item, count) => *item_counts.entry(item).or_default() += count,
            }
        }
        let found = self.currencies.get(&Currency::GOLD).copied().unwrap_or(0);
        ensure!(found == gold.into(), Conservation, "expected {gold} gold, found {found}");
        item_counts.retain(|_, count| *count != 0);
        ensure!(
            item_counts.iter().eq(self.items.iter().map(|item| (item, &1))),
            Conservation,
            "expected items {item_counts:?}, found {:?}",
            self.items
        );
        Ok(())
    }

    /// Compares the counts with what the engine recorded as minted, created and sent.
    fn check_ledgers<'a>(
        &self,
        images: impl Iterator<Item = &'a ShardImage>,
    ) -> Result<(), Violation> {
        let mut supplies = BTreeMap::<Option<Currency>, i128>::new();
        let (mut object_count, mut message_count) = (0, 0);
        for summary in images.map(|image| &image.tail.summary) {
            for (key, flow) in &summary.ledger.flows {
                *supplies.entry(key.currency).or_default() +=
                    flow.minted as i128 - flow.destroyed as i128;
            }
            object_count += summary.ledger.objects.minted as i64;
            object_count -= summary.ledger.objects.destroyed as i64;
            message_count += summary.outstanding.count;
        }
        let Snapshot { objects, in_flight_count, .. } = &self.snapshot;
        let item_count = supplies.remove(&None).unwrap_or(0);
        let found = self.currencies.iter().map(|(currency, amount)| (Some(*currency), *amount));
        let found: BTreeMap<_, _> = found.collect();
        ensure!(supplies == found, Conservation, "the ledgers have {supplies:?}, not {found:?}");
        ensure!(
            item_count == self.items.len() as i128,
            Conservation,
            "the ledgers have {item_count} items"
        );
        ensure!(
            object_count == objects.len() as i64,
            ObjectCount,
            "the ledgers have {object_count} objects"
        );
        ensure!(
            message_count == *in_flight_count as i64,
            Conservation,
            "{message_count} messages were sent and not applied, but {in_flight_count} are in flight"
        );
        Ok(())
    }
}
