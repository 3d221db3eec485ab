//! Saves the rest of the tick that a cut interrupts, for whichever server resumes from that snapshot.
//!
//! Only a cut writes the rows, and they become part of the epoch that the cut ends.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use worldcut_protocol::codec;
use worldcut_protocol::ids::{ObjectId, Tick};
use worldcut_protocol::rows::RowKey;

use super::system_names::{find_remaining_systems, list_separated_names};
use super::{Phase, TickProgress, TickTask};
use crate::api::Game;
use crate::world::{Shard, Value};

/// The rows that a cut writes. They are no change of the world.
pub(crate) const CUT_ROW_KEYS: [RowKey; 3] =
    [RowKey::UNFINISHED_TICK, RowKey::SKIPPED_TICKS, RowKey::SYSTEM_NAMES];

/// The tick handlers that a server has taken out of a shard's tick.
#[derive(Default)]
pub(crate) struct DeferredHandlers {
    /// Those that have yet to run, in any order.
    pub tasks: Vec<TickTask>,
    /// The objects whose handler has run in the shard's current tick.
    pub handled_objects: Vec<ObjectId>,
}

/// The stored form of a [`TickProgress`] and its [`DeferredHandlers`].
#[derive(Serialize, Deserialize)]
struct UnfinishedTick {
    tick: Tick,
    phase: Phase,
    tasks: Vec<TickTask>,
    ticking_objects: Vec<ObjectId>,
    deferred_tasks: Vec<TickTask>,
    handled_objects: Vec<ObjectId>,
}

impl TickProgress {
    pub(crate) fn is_in_tick(&self) -> bool {
        self.phase != Phase::Finished
    }

    /// Returns whether the tick has run some of the systems that share a name, and not all.
    pub(crate) fn is_between_namesakes(&self, game: &Game) -> bool {
        list_separated_names(&list_name_hashes(game), &list_systems(&self.tasks)).next().is_some()
    }

    /// Returns the next system, if the tick has run some of them and not all.
    pub(crate) fn take_remaining_system(&mut self) -> Option<TickTask> {
        self.tasks.pop_if(|task| matches!(task, TickTask::System(_)))
    }
}

impl Shard {
    /// Writes what remains of the current tick, or removes the row if nothing does.
    pub(crate) fn save_unfinished_tick(
        &mut self,
        game: &Game,
        progress: &TickProgress,
        DeferredHandlers { tasks: deferred_tasks, mut handled_objects }: DeferredHandlers,
    ) {
        let id = ObjectId::from_zone(self.id);
        let has_ended = progress.phase == Phase::Systems && progress.tasks.is_empty();
        let count =
            progress.next_skipped_count + if has_ended { 0 } else { self.skipped_tick_count };
        if count != self.read_skipped_tick_count() {
            let row = (count > 0).then(|| Value::encode(&count, &mut Vec::new()));
            self.table.write_row(id, RowKey::SKIPPED_TICKS, row);
        }
        let has_systems = matches!(progress.tasks.first(), Some(TickTask::System(_)));
        if has_systems || self.table.get_row(id, RowKey::SYSTEM_NAMES).is_some() {
            let names = has_systems.then(|| (self.summary.tick, list_name_hashes(game)));
            let row = names.map(|names| Value::encode(&names, &mut Vec::new()));
            self.table.write_row(id, RowKey::SYSTEM_NAMES, row);
        }
        let is_before_systems = matches!(progress.phase, Phase::Timers | Phase::TickHandlers);
        if !is_before_systems && progress.tasks.is_empty() && deferred_tasks.is_empty() {
            if self.table.get_row(id, RowKey::UNFINISHED_TICK).is_some() {
                self.table.write_row(id, RowKey::UNFINISHED_TICK, None);
            }
            return;
        }
        handled_objects.retain(|_| is_before_systems);
        handled_objects.extend(&progress.excluded_objects);
        let row = UnfinishedTick {
            tick: self.summary.tick,
            phase: if is_before_systems { progress.phase } else { Phase::Systems },
            tasks: progress.tasks.clone(),
            ticking_objects: progress.ticking_objects.iter().map(|(id, _)| *id).collect(),
            deferred_tasks,
            handled_objects,
        };
        self.table.write_row(
            id,
            RowKey::UNFINISHED_TICK,
            Some(Value::encode(&row, &mut Vec::new())),
        );
    }

    fn read_skipped_tick_count(&self) -> u64 {
        let row = self.table.get_row(ObjectId::from_zone(self.id), RowKey::SKIPPED_TICKS);
        row.map_or(0, |row| codec::decode(row).expect("only the engine writes skipped ticks"))
    }

    /// Returns the progress at the cut of the snapshot that the shard is at.
    pub(crate) fn load_unfinished_tick(&mut self, game: &Game) -> TickProgress {
        self.skipped_tick_count = self.read_skipped_tick_count();
        let row = self.table.get_row(ObjectId::from_zone(self.id), RowKey::UNFINISHED_TICK);
        let row = row.map(|row| {
            codec::decode::<UnfinishedTick>(row).expect("only the engine writes unfinished ticks")
        });
        let row = row.filter(|row| row.tick == self.summary.tick);
        let progress = row.map(|row| self.build_progress(row, game)).unwrap_or_default();
        let pending = progress.tasks.iter().filter_map(TickTask::get_ticking_object);
        let pending = pending.chain(progress.ticking_objects.iter().map(|(id, _)| *id));
        let pending = BTreeSet::from_iter(pending);
        self.reset_tick_stamps(|id| {
            pending.contains(&id)
                || progress.phase == Phase::Timers && !progress.excluded_objects.contains(&id)
        });
        progress
    }

    /// Returns [`list_name_hashes`] of the build that saved the current tick, unless that stored none.
    fn read_name_hashes(&self) -> Option<Vec<u64>> {
        let row = self.table.get_row(ObjectId::from_zone(self.id), RowKey::SYSTEM_NAMES)?;
        let (tick, hashes): (Tick, _) =
            codec::decode(row).expect("only the engine writes system names");
        (tick == self.summary.tick).then_some(hashes)
    }

    fn build_progress(&mut self, row: UnfinishedTick, game: &Game) -> TickProgress {
        let UnfinishedTick { phase, mut tasks, mut deferred_tasks, .. } = row;
        // The systems of this tick have all run, so a count is of the ticks before the next one.
        let has_run_systems =
            phase == Phase::Systems && !matches!(tasks.first(), Some(TickTask::System(_)));
        let next_skipped_count =
            if has_run_systems { std::mem::take(&mut self.skipped_tick_count) } else { 0 };
        if let Some(&TickTask::System(last_index)) = tasks.first() {
            let (remaining, new_hashes) = (list_systems(&tasks), list_name_hashes(game));
            let indexes = match self.read_name_hashes() {
                Some(old_hashes) => find_remaining_systems(&old_hashes, &remaining, &new_hashes),
                // An early format has no names. Its indexes are void if their number has changed.
                None => (last_index + 1 == new_hashes.len()).then_some(remaining),
            };
            tasks.retain(|task| !matches!(task, TickTask::System(_)));
            tasks.splice(..0, indexes.into_iter().flatten().rev().map(TickTask::System));
        }
        let deferred_objects = deferred_tasks.iter().filter_map(TickTask::get_ticking_object);
        let mut excluded_objects = BTreeSet::from_iter(deferred_objects.chain(row.handled_objects));
        tasks.append(&mut deferred_tasks);
        // Tasks run last first. A missed tick that is listed twice runs once.
        tasks.extend(self.list_missed_ticks().into_iter().rev());
        let ids = row.ticking_objects.into_iter().filter(|id| !excluded_objects.contains(id));
        let ticking_objects =
            ids.filter_map(|id| Some((id, self.table.find_object(id)?))).collect();
        if phase != Phase::Timers {
            excluded_objects.clear();
        }
        TickProgress {
            phase,
            tasks,
            ticking_objects,
            excluded_objects,
            timer_cursor: None,
            next_skipped_count,
        }
    }
}

/// Returns whether `game` can tell which of its systems have yet to run, given a shard's rows
/// [`RowKey::UNFINISHED_TICK`] and [`RowKey::SYSTEM_NAMES`].
///
/// Only its index identifies a system among its namesakes, and another build can have another order.
/// So a tick that has run only some of them needs `is_same_build`, or a build that has none of them.
pub(crate) fn can_resume_systems(
    game: &Game,
    [tick_row, names_row]: [&[u8]; 2],
    is_same_build: bool,
) -> Result<bool, codec::DecodeError> {
    let UnfinishedTick { tick, tasks, .. } = codec::decode(tick_row)?;
    let (names_tick, old_hashes): (Tick, Vec<u64>) = codec::decode(names_row)?;
    let (remaining, new_hashes) = (list_systems(&tasks), list_name_hashes(game));
    let mut separated_names = list_separated_names(&old_hashes, &remaining);
    let is_ambiguous = !is_same_build && separated_names.any(|hash| new_hashes.contains(&hash))
        || find_remaining_systems(&old_hashes, &remaining, &new_hashes).is_none();
    Ok(tick != names_tick || !is_ambiguous)
}

fn list_systems(tasks: &[TickTask]) -> Vec<usize> {
    Vec::from_iter(tasks.iter().filter_map(|task| match task {
        TickTask::System(index) => Some(*index),
        _ => None,
    }))
}

fn list_name_hashes(game: &Game) -> Vec<u64> {
    game.systems.iter().map(|system| system.name_hash).collect()
}

impl TickTask {
    pub(crate) fn get_ticking_object(&self) -> Option<ObjectId> {
        self.get_object().filter(|_| matches!(self, Self::TickHandler(_)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfinished_tick_keeps_its_stored_form() {
        for (phase, index) in [(Phase::Timers, 1), (Phase::TickHandlers, 2), (Phase::Systems, 3)] {
            let row = UnfinishedTick {
                tick: 30,
                phase,
                tasks: vec![
                    TickTask::Timer(ObjectId(10), 5),
                    TickTask::MissedTick(ObjectId(11), 29),
                    TickTask::System(6),
                ],
                ticking_objects: vec![ObjectId(12)],
                deferred_tasks: vec![TickTask::TickHandler(ObjectId(13))],
                handled_objects: vec![ObjectId(14)],
            };
            let expected = [30, index, 3, 0, 10, 5, 2, 11, 29, 3, 6, 1, 12, 1, 1, 13, 1, 14];
            assert_eq!(codec::encode(&row), expected);
        }
    }
}
