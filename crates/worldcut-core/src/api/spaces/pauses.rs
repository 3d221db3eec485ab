//! A space ticks while it has members, unless the game has paused it. A continent's systems run in its
//! cells, so those get a copy of that state.

use serde::{Deserialize, Serialize};
use worldcut_protocol::rows::RowKey;

use crate::api::{Context, Game, MAX_TAG, Message};
use crate::world::{Shard, Value};

/// The value of a [`RowKey::SPACE_PAUSE`] row, and the message from a continent to each cell.
#[derive(Clone, Copy, Default, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 234, crate = crate::api)]
pub(super) struct Pause {
    /// Orders the messages.
    revision: u64,
    is_paused: bool,
}

pub(super) fn register_messages(game: &mut Game) {
    game.add_engine_handler(|cx, pause: Pause| {
        cx.executor.staging.is_exempt_from_limits = true;
        if cx.is_cell() && cx.read_pause().revision < pause.revision {
            cx.store_pause(pause);
        }
        cx.reply(())
    });
}

impl Context<'_> {
    /// Records that this space is paused or runs, and tells its cells of a change.
    pub(in crate::api) fn record_pause(&mut self, is_paused: bool) {
        let previous = self.read_pause();
        if previous.is_paused != is_paused {
            let pause = Pause { revision: previous.revision + 1, is_paused };
            self.store_pause(pause);
            for (_, cell) in self.read_continent_row().map(|row| row.cells).unwrap_or_default() {
                self.send_engine_message(cell, &pause);
            }
        }
    }

    /// A cell ticks even without members of its own, since those of other cells may be in it.
    pub(in crate::api) fn is_empty_space(&self) -> bool {
        self.read_row(RowKey::SPACE).is_some()
            && !self.is_cell()
            && self.read_space_row().is_ok_and(|row| row.member_count == 0)
    }

    pub(super) fn read_pause(&self) -> Pause {
        let row = self.decode_row(RowKey::SPACE_PAUSE);
        row.expect("only the engine writes pause rows").unwrap_or_default()
    }

    pub(super) fn store_pause(&mut self, pause: Pause) {
        self.write_ticking(!pause.is_paused);
        if pause.revision > 0 {
            self.write_row(RowKey::SPACE_PAUSE, &pause);
        }
    }
}

impl Shard {
    /// Starts the ticks of the occupied spaces for whose kind `game` has nothing to run. An earlier
    /// version of the engine stored those as it did paused ones, and without a pause row.
    pub(crate) fn start_idle_spaces(&mut self, game: &Game) {
        let (table, spaces) = (&self.table, &self.table.indexes.spaces);
        let occupied = spaces.list_occupied().chain(spaces.list_cells().map(|(id, _)| id));
        let mut idle = Vec::from_iter(occupied.filter(|id| {
            let slot = table.find_object(*id);
            slot.map(|slot| table.get_slot(slot).1).is_some_and(|space| {
                let tag = table.get_tick_tag(space);
                space.get_row(RowKey::TICKING).is_none()
                    && space.get_row(RowKey::SPACE_PAUSE).is_none()
                    && !game.tick_handlers.contains_key(&tag)
                    && !game.space_systems.contains_key(&tag)
            })
        }));
        idle.sort_unstable();
        for id in idle {
            self.table.write_row(id, RowKey::TICKING, Some(Value::encode(&(), &mut Vec::new())));
        }
    }
}
