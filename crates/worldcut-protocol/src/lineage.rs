//! The tree of a world's histories.
//!
//! An epoch number names a state only within one history. Rollbacks stay inside a history, because
//! one catalog orders them. A cold start, a restore and a recovery each begin a new one, with a
//! random id and a random first epoch, since the same base may have been continued before.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use rand::{Rng, RngExt};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::codec;
use crate::ids::{Epoch, Generation, impl_id_serde};

mod ancestors;
mod overlaps;
#[cfg(test)]
mod tests;

pub use self::ancestors::MAX_ANCESTOR_COUNT;
pub use self::overlaps::MAX_EPOCH_LAG;

/// Every history but the first begins at least this many epochs after the earlier ones.
pub const MIN_SKIPPED_EPOCH_COUNT: Epoch = 1 << 30;

/// Declares a random 64-bit id, which is 16 hexadecimal digits in text and JSON.
macro_rules! define_random_id {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let id = u64::from_str_radix(text, 16);
                id.map(Self).map_err(|_| format!("{text:?} is not an id of 16 hexadecimal digits"))
            }
        }

        impl_id_serde!($name);
    };
}

define_random_id! {
    /// Identifies a world, independently of its certificates.
    WorldId
}
define_random_id! {
    /// Identifies a history. The first history of a world of format 1 has id 0.
    HistoryId
}

/// Why a history began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Creation,
    ColdStart,
    /// `manager recover`, with enough stores to prove that nothing was lost.
    Recovery,
    /// `snapshot restore` or `backup restore`.
    Restore,
    /// A recovery in which an operator gave up another branch.
    Fork,
}

impl Cause {
    /// Returns whether the history may lack actions that were durable.
    pub fn is_revoking(self) -> bool {
        matches!(self, Self::Restore | Self::Fork)
    }

    /// Returns how many epochs a history skips. The first epoch also seeds the id counters, whose
    /// 50 bits last for about 30,000 cold starts or 2,000 recoveries.
    fn get_skip_range(self) -> Range<Epoch> {
        match self {
            Self::Creation => 0..1,
            Self::ColdStart | Self::Restore => MIN_SKIPPED_EPOCH_COUNT..1 << 36,
            Self::Recovery | Self::Fork => 1 << 32..1 << 40,
        }
    }

    /// Draws the first epoch of a history, given the lowest that is not known to have been used.
    pub fn draw_first_epoch(self, unused_epoch: Epoch, rng: &mut impl Rng) -> Epoch {
        unused_epoch + rng.random_range(self.get_skip_range())
    }
}

/// Names a snapshot across histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRef {
    pub history: HistoryId,
    pub epoch: Epoch,
}

/// A sequence of generations that one catalog ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub id: HistoryId,
    pub cause: Cause,
    /// The snapshot that it continues, in its parent. Epoch 0 is the empty world.
    pub base: SnapshotRef,
    pub first_generation: Generation,
    pub first_epoch: Epoch,
    /// The Raft term of the leader that began it.
    pub first_term: u64,
    /// Its last generation, and the highest epoch that had completed when it ended. `None` if it
    /// is current, or if an operator gave up whatever it had reached.
    pub end: Option<(Generation, Epoch)>,
}

/// A restore without the ids of its histories, as format 1 recorded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub snapshot: Epoch,
    pub generation: Generation,
    pub first_epoch: Epoch,
}

/// What became of the actions that a client performed in an earlier generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// Every durable action is in the world.
    Intact,
    /// The actions that became durable after this snapshot are not.
    Restored(Epoch),
    /// The lineage has no record of that generation.
    Unknown,
}

/// Every known history of a world, by first epoch. The last is the current one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<History>")]
pub struct Lineage(Vec<History>);

impl TryFrom<Vec<History>> for Lineage {
    type Error = &'static str;

    fn try_from(histories: Vec<History>) -> Result<Self, Self::Error> {
        let is_valid = !histories.is_empty()
            && histories.is_sorted_by_key(|history| history.first_epoch)
            && histories.iter().all(|history| history.base.epoch < history.first_epoch);
        is_valid.then_some(Self(histories)).ok_or("the lineage is empty or out of order")
    }
}

impl Default for Lineage {
    fn default() -> Self {
        Self::new(HistoryId::default())
    }
}

impl Lineage {
    /// Returns the lineage of a new world.
    pub fn new(id: HistoryId) -> Self {
        Self(vec![History {
            id,
            cause: Cause::Creation,
            base: SnapshotRef::default(),
            first_generation: 1,
            first_epoch: 1,
            first_term: 0,
            end: None,
        }])
    }

    /// Converts the restores of format 1. Every copy of one world derives the same ids.
    pub fn from_restores(restores: &[Restore]) -> Self {
        let mut lineage = Self::default();
        for restore in restores {
            lineage.add_restore(HistoryId(xxh3_64(&codec::encode(restore))), *restore);
        }
        lineage
    }

    /// Adds the history that `restore` begins, and leaves the end of the last one unknown.
    pub fn add_restore(&mut self, id: HistoryId, restore: Restore) {
        self.0.push(History {
            id,
            cause: Cause::Restore,
            base: self.locate(restore.snapshot),
            first_generation: restore.generation,
            first_epoch: restore.first_epoch,
            first_term: 0,
            end: None,
        });
    }

    /// Makes `history` the current one. Its first epoch is above that of every other.
    pub fn add_history(&mut self, history: History) {
        assert!(history.first_epoch > self.get_current().first_epoch);
        self.0.push(history);
    }

    /// Sets [`History::end`] of history `id`.
    pub fn set_end(&mut self, id: HistoryId, end: Option<(Generation, Epoch)>) {
        self.0.iter_mut().filter(|history| history.id == id).for_each(|history| history.end = end);
    }

    /// Adds the histories that only `other` has, and the later end of those that ended in both.
    pub fn merge(&mut self, other: &Self) {
        for history in self.0.iter_mut().filter(|history| history.end.is_some()) {
            history.end = history.end.max(other.find_history(history.id).and_then(|it| it.end));
        }
        let missing = other.0.iter().filter(|history| self.find_history(history.id).is_none());
        let missing: Vec<_> = missing.copied().collect();
        self.0.extend(missing);
        self.0.sort_by_key(|history| history.first_epoch);
    }

    /// Forgets the other histories that would [locate](Self::locate) `snapshot` as theirs.
    pub fn remove_overlapping(&mut self, snapshot: SnapshotRef) {
        let Some(&History { id, first_epoch, .. }) = self.find_history(snapshot.history) else {
            return;
        };
        self.0
            .retain(|it| it.id == id || !(first_epoch..=snapshot.epoch).contains(&it.first_epoch));
    }

    /// Makes the history of snapshot `epoch` the current one, and forgets the later ones.
    pub fn truncate_after(&mut self, epoch: Epoch) {
        self.0.retain(|history| history.first_epoch <= epoch.max(1));
        self.set_end(self.get_current().id, None);
    }

    pub fn list_histories(&self) -> &[History] {
        &self.0
    }

    pub fn get_current(&self) -> &History {
        self.0.last().expect("a lineage has a history")
    }

    pub fn find_history(&self, id: HistoryId) -> Option<&History> {
        self.0.iter().rfind(|history| history.id == id)
    }

    /// Returns the history of a generation that format 1 recorded without one.
    pub fn locate_generation(&self, generation: Generation) -> &History {
        self.0.iter().rfind(|history| history.first_generation <= generation).unwrap_or(&self.0[0])
    }

    /// Returns the newest history that may lack durable actions. Earlier sessions are void.
    pub fn find_last_restore(&self) -> Option<&History> {
        self.0.iter().rfind(|history| history.cause.is_revoking())
    }

    /// Returns whether a restore of snapshot `id` has finished, or `None` if none has and none is
    /// under way. `highest_epoch` is the newest complete snapshot.
    pub fn is_restore_finished(&self, id: Epoch, highest_epoch: Epoch) -> Option<bool> {
        let mut is_restoring = false;
        for history in &self.0 {
            // A cold start continues an unfinished restore in a history with the same base.
            is_restoring =
                history.base.epoch == id && (is_restoring || history.cause == Cause::Restore);
            let last_epoch = match history.id == self.get_current().id {
                true => highest_epoch,
                false => history.end.map_or(Epoch::MAX, |(_, epoch)| epoch),
            };
            if is_restoring && last_epoch >= history.first_epoch {
                return Some(true);
            }
        }
        is_restoring.then_some(false)
    }

    /// Returns whether a recovery adopted snapshot `epoch`, which may then be on only one store.
    pub fn is_recovered(&self, epoch: Epoch) -> bool {
        let mut later = self.0.iter().rev().take_while(|history| history.first_epoch > epoch);
        later.any(|it| matches!(it.cause, Cause::Recovery | Cause::Fork) && it.base.epoch == epoch)
    }

    /// Returns whether an operator has chosen between branches since `generation`.
    pub fn has_fork_after(&self, generation: Generation) -> bool {
        self.0.iter().any(|it| it.cause == Cause::Fork && it.first_generation > generation)
    }

    /// Names snapshot `epoch`, which must be one of this lineage.
    pub fn locate(&self, epoch: Epoch) -> SnapshotRef {
        let count = self.0.partition_point(|history| history.first_epoch <= epoch);
        SnapshotRef { history: self.0[count.saturating_sub(1)].id, epoch }
    }

    /// Returns whether the lineage accounts for a complete `snapshot`. If not, that proves a fork.
    pub fn contains(&self, snapshot: SnapshotRef) -> bool {
        let history = self.find_history(snapshot.history);
        snapshot.epoch == 0
            || history.is_some_and(|it| it.end.is_none_or(|(_, end)| snapshot.epoch <= end))
    }

    /// Lists `snapshot`, and then its last ancestor in each earlier history.
    fn list_ancestry(&self, snapshot: SnapshotRef) -> impl Iterator<Item = SnapshotRef> {
        let ancestry = std::iter::successors(Some(snapshot), |child| {
            Some(self.find_history(child.history)?.base).filter(|base| base.epoch != 0)
        });
        ancestry.take(self.0.len())
    }

    /// Returns whether `descendant` is `ancestor`, or results from it by play alone.
    pub fn is_ancestor(&self, ancestor: SnapshotRef, descendant: SnapshotRef) -> bool {
        let mut ancestry = self.list_ancestry(descendant);
        ancestry.any(|last| last.history == ancestor.history && last.epoch >= ancestor.epoch)
    }

    /// Compares the current history with what a client saw up to `generation` of history `id`.
    pub fn check_continuity(&self, id: HistoryId, generation: Generation) -> Continuity {
        let Some(history) = self.find_history(id) else { return Continuity::Unknown };
        let last = SnapshotRef { history: id, epoch: history.end.map_or(Epoch::MAX, |it| it.1) };
        match self.find_last_restore().filter(|it| it.first_epoch > history.first_epoch) {
            Some(restore) => Continuity::Restored(self.find_surviving_epoch(last, restore)),
            None if history.end.is_some_and(|(last, _)| last < generation) => Continuity::Unknown,
            None => Continuity::Intact,
        }
    }

    /// Returns an epoch that separates the ancestors of `snapshot` that survive `restore` from
    /// those that do not. That is the restored snapshot itself where possible.
    fn find_surviving_epoch(&self, snapshot: SnapshotRef, restore: &History) -> Epoch {
        let mut first_revoked = Epoch::MAX;
        for last in self.list_ancestry(snapshot) {
            let shared = self.list_ancestry(restore.base).find(|it| it.history == last.history);
            match shared {
                Some(shared) if shared.epoch < last.epoch => return shared.epoch,
                Some(_) if restore.base.epoch < first_revoked => return restore.base.epoch,
                Some(_) => return last.epoch,
                None => {
                    first_revoked = self.find_history(last.history).map_or(0, |it| it.first_epoch);
                }
            }
        }
        0
    }
}
