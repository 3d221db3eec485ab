//! The stored form of a tail, which repeats little of its parent's and does not grow with its messages.
//!
//! A delta's tail can have only what has changed since its parent. Like a row's change, it holds final
//! values, so a merged layer's tail also applies to the epochs that the layer covers.
//!
//! A tail in a block that is not its layer's last has only messages. They precede those of the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;

use super::{Block, LayerWriter, MessageLog, Summary, Tail};
use crate::audit::{Ledger, Totals};
use crate::codec::{self, DecodeError};

/// A part ends with the message that takes it past this size.
const TARGET_PART_BYTES: usize = 1 << 20;
/// A changed tail with up to this many entries is stored whole, since that takes little more space.
const MAX_SMALL_ENTRY_COUNT: usize = 32;
/// A small tail and a large one are stored whole at least once in this many epochs. That bounds the
/// layers that a store reads for one tail.
const WHOLE_TAIL_PERIODS: [u64; 2] = [256, 4096];

/// Which fields of a [`TailPart`] are stored. The others are as in the parent. The number is the first
/// byte of a block's body, where 0 means no tail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TailScope {
    #[default]
    Whole = 1,
    /// Every field, but only the changed entries of the ledger and the totals. A total of 0 removes its entry.
    Changes = 2,
    /// The tick and the messages.
    Tick = 3,
}

/// What one block or one layer stores of a tail.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TailPart {
    pub scope: TailScope,
    pub fields: Tail,
}

impl From<Tail> for TailPart {
    fn from(fields: Tail) -> Self {
        Self { scope: TailScope::Whole, fields }
    }
}

/// Returns the entries of `new` that `old` lacks, and a default value for each key that only `old` has.
fn find_changed_entries<K: Copy + Ord, V: Copy + Default + PartialEq>(
    old: &BTreeMap<K, V>,
    new: &BTreeMap<K, V>,
) -> BTreeMap<K, V> {
    let (mut changes, mut old) = (BTreeMap::new(), old.iter().peekable());
    for (key, value) in new {
        while let Some((removed, _)) = old.next_if(|(other, _)| *other < key) {
            changes.insert(*removed, V::default());
        }
        if old.next_if(|(other, _)| *other == key).is_none_or(|(_, other)| other != value) {
            changes.insert(*key, *value);
        }
    }
    changes.extend(old.map(|(removed, _)| (*removed, V::default())));
    changes
}

impl Totals {
    fn find_changes(&self, parent: &Self) -> Self {
        Self { currencies: find_changed_entries(&parent.currencies, &self.currencies), ..*self }
    }

    /// Totals that are themselves changes keep the entries of removed currencies.
    fn apply_changes(&mut self, changes: &Self, is_whole: bool) {
        (self.items, self.objects) = (changes.items, changes.objects);
        for (&currency, &amount) in &changes.currencies {
            match amount == 0 && is_whole {
                true => self.currencies.remove(&currency),
                false => self.currencies.insert(currency, amount),
            };
        }
    }
}

impl Tail {
    pub fn count_entries(&self) -> usize {
        let Ledger { flows, net, .. } = &*self.summary.ledger;
        flows.len() + net.currencies.len() + self.held.currencies.len()
    }

    /// Returns the scope in which the layer that leads from `parent` to this tail stores it. `phase` must
    /// increase by one with each layer of the shard.
    fn choose_scope(&self, parent: &Self, phase: u64) -> TailScope {
        let is_small = self.count_entries() <= MAX_SMALL_ENTRY_COUNT;
        let summary = Summary { tick: parent.summary.tick, ..self.summary.clone() };
        if phase.is_multiple_of(WHOLE_TAIL_PERIODS[usize::from(!is_small)]) {
            TailScope::Whole
        } else if summary == parent.summary && self.held == parent.held {
            TailScope::Tick
        } else if is_small {
            TailScope::Whole
        } else {
            TailScope::Changes
        }
    }

    /// Returns the fields of [`TailScope::Changes`].
    fn find_changes(&self, parent: &Self) -> Self {
        let (new, old) = (&self.summary.ledger, &parent.summary.ledger);
        let flows = find_changed_entries(&old.flows, &new.flows);
        let ledger = Ledger { flows, objects: new.objects, net: new.net.find_changes(&old.net) };
        Self {
            summary: Summary { ledger: Arc::new(ledger), ..self.summary },
            held: self.held.find_changes(&parent.held),
            in_flight: self.in_flight.clone(),
        }
    }

    /// Calls `visit` with each part and its scope, and with whether it is the last.
    pub(super) fn visit_parts(
        &self,
        scope: TailScope,
        mut visit: impl FnMut((TailScope, &Self), bool),
    ) {
        if self.in_flight.get_byte_count() <= TARGET_PART_BYTES {
            return visit((scope, self), true);
        }
        let mut part = Self::default();
        for message in &self.in_flight {
            part.in_flight.push_message(message);
            if part.in_flight.get_byte_count() > TARGET_PART_BYTES {
                visit((TailScope::Whole, &std::mem::take(&mut part)), false);
            }
        }
        let last = Self { summary: self.summary.clone(), held: self.held.clone(), ..part };
        visit((scope, &last), true);
    }
}

pub(super) fn encode_tail(tail: Option<(TailScope, &Tail)>, buffer: &mut Vec<u8>) {
    let Some((scope, tail)) = tail else { return buffer.push(0) };
    buffer.push(scope as u8);
    match scope {
        TailScope::Tick => codec::encode_into(&(tail.summary.tick, &tail.in_flight), buffer),
        _ => codec::encode_into(tail, buffer),
    }
}

/// Decodes the scope with which a block's body starts, and advances `bytes` past it.
pub(super) fn decode_scope(bytes: &mut &[u8]) -> Result<Option<TailScope>, DecodeError> {
    match codec::decode_next::<u8>(bytes)? {
        0 => Ok(None),
        1 => Ok(Some(TailScope::Whole)),
        2 => Ok(Some(TailScope::Changes)),
        3 => Ok(Some(TailScope::Tick)),
        scope => Err(DecodeError::new::<Tail>(format!("scope {scope} is unknown"))),
    }
}

impl TailPart {
    /// Decodes the tail with which a block's body starts, and advances `bytes` past it. Its messages
    /// are decoded as an `M`, which `convert` turns into those of the result.
    pub(super) fn decode_next<'a, M: Deserialize<'a>>(
        bytes: &mut &'a [u8],
        convert: fn(M) -> MessageLog,
    ) -> Result<Option<Self>, DecodeError> {
        let Some(scope) = decode_scope(bytes)? else { return Ok(None) };
        let (summary, held) = match scope {
            TailScope::Tick => {
                let summary = Summary { tick: codec::decode_next(bytes)?, ..Summary::default() };
                (summary, Totals::default())
            }
            _ => codec::decode_next(bytes)?,
        };
        let in_flight = convert(codec::decode_next(bytes)?);
        Ok(Some(Self { scope, fields: Tail { summary, held, in_flight } }))
    }

    /// Turns `tail`, which is that of an epoch to which the part's layer applies, into the layer's.
    pub fn apply_to(self, tail: &mut Tail) {
        self.apply_to_fields(tail, true);
    }

    /// Turns the tail of a layer into that of its merge with the `next` one.
    pub fn merge_next(&mut self, next: Self) {
        let is_whole = self.scope == TailScope::Whole;
        self.scope = self.scope.min(next.scope);
        next.apply_to_fields(&mut self.fields, is_whole);
    }

    fn apply_to_fields(self, tail: &mut Tail, is_whole: bool) {
        let Tail { summary, held, in_flight } = self.fields;
        tail.in_flight = in_flight;
        match self.scope {
            TailScope::Whole => (tail.summary, tail.held) = (summary, held),
            TailScope::Tick => tail.summary.tick = summary.tick,
            TailScope::Changes => {
                let changes = summary.ledger;
                let ledger = Arc::make_mut(&mut tail.summary.ledger);
                ledger.flows.extend(&changes.flows);
                ledger.objects = changes.objects;
                ledger.net.apply_changes(&changes.net, is_whole);
                tail.held.apply_changes(&held, is_whole);
                tail.summary = Summary { ledger: tail.summary.ledger.clone(), ..summary };
            }
        }
    }
}

impl LayerWriter {
    /// Appends the layer's remaining blocks to `blocks`, with all of `tail`.
    pub fn finish_in_parts(&mut self, tail: &Tail, blocks: &mut Vec<Block>) {
        self.finish_in_scope(TailScope::Whole, tail, blocks);
    }

    /// Like [`Self::finish_in_parts`], but it may leave out what `tail` shares with `parent`, the tail
    /// of the layer's `from`.
    pub fn finish_delta(&mut self, tail: &Tail, parent: &Tail, blocks: &mut Vec<Block>) {
        // Shards have different phases, so that no part has all their whole tails.
        let phase = self.layer.to.wrapping_add(self.layer.shard.0.into());
        match tail.choose_scope(parent, phase) {
            TailScope::Changes => {
                self.finish_in_scope(TailScope::Changes, &tail.find_changes(parent), blocks);
            }
            scope => self.finish_in_scope(scope, tail, blocks),
        }
    }

    fn finish_in_scope(&mut self, scope: TailScope, tail: &Tail, blocks: &mut Vec<Block>) {
        tail.visit_parts(scope, |part, is_last| match is_last {
            true => blocks.push(self.build_last_block(part)),
            false => blocks.push(self.build_block(&[], Some(part), false)),
        });
    }
}

/// Joins the parts of each layer's tail.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TailParts(MessageLog);

impl TailParts {
    /// Takes the tail of the next block that has one. Returns the layer's if that block `is_last`.
    pub fn add_part(&mut self, mut part: TailPart, is_last: bool) -> Option<TailPart> {
        if is_last && self.0.get_byte_count() == 0 {
            return Some(part);
        }
        part.fields.in_flight.iter().for_each(|message| self.0.push_message(message));
        is_last.then(|| {
            part.fields.in_flight = std::mem::take(&mut self.0);
            part
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;
    use crate::archive::LayerId;
    use crate::ids::{Currency, ShardId};
    use crate::rows::Holding;

    /// Returns the tail after `parent`. Each currency has a total of 0 or 1, so totals come and go.
    fn build_next_tail(random: &mut Pcg64Mcg, parent: &Tail) -> Tail {
        let mut tail = parent.clone();
        tail.summary.tick += 1;
        tail.in_flight = std::iter::repeat_n([7; 3], random.random_range(0..3)).collect();
        for _ in 0..random.random_range(0..3) {
            let currency = Currency(random.random_range(0..30));
            let (ledger, holding) =
                (Arc::make_mut(&mut tail.summary.ledger), Holding::Amount(currency, 1));
            match ledger.net.get_amount(currency) {
                0 => ledger.record_mint(holding, 0),
                _ => ledger.record_destruction(holding, 0),
            }
            (tail.held, tail.summary.counters.others) = (ledger.net.clone(), random.random());
        }
        tail
    }

    #[test]
    fn a_merged_tail_applies_to_every_epoch_that_it_covers() {
        let (mut random, mut tails, mut parts) =
            (Pcg64Mcg::seed_from_u64(1), vec![Tail::default()], Vec::new());
        for from in 0..300 {
            let (parent, mut blocks) = (&tails[from as usize], Vec::new());
            let tail = build_next_tail(&mut random, parent);
            let mut writer = LayerWriter::new(LayerId { shard: ShardId(0), from, to: from + 1 });
            writer.finish_delta(&tail, parent, &mut blocks);
            assert_eq!(blocks[0].open_changes().unwrap().list_changes().count(), 0);
            parts.extend(blocks[0].open().unwrap().tail);
            tails.push(tail);
        }
        for scope in [TailScope::Whole, TailScope::Changes, TailScope::Tick] {
            assert!(parts.iter().filter(|part| part.scope == scope).count() > 10, "{scope:?}");
        }
        for start in 0..280 {
            let mut merged = parts[start].clone();
            for end in start + 1..start + 20 {
                for mut tail in tails[start..end].iter().cloned() {
                    merged.clone().apply_to(&mut tail);
                    assert_eq!(tail, tails[end], "start = {start}, end = {end}");
                }
                merged.merge_next(parts[end].clone());
            }
        }
    }
}
