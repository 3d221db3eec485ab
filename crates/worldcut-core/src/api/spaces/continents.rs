//! Continents: spaces whose members are spread over several shards (`journal/decisions/continents.md`).
//!
//! Each of those shards has a *cell object*, which stores the layout, runs the continent's systems, and
//! records the members that are created there. The continent records each cell as it would a member. A
//! closing cell ends that admission once it records nobody, so a continent without records has no member
//! in any cell.

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::rows::RowKey;
use worldcut_protocol::split::Line;
use worldcut_protocol::topology::Position;

use super::membership::FinishClosing;
use super::{CellLayout, MemberLeft, Membership, SpaceRow};
use crate::api::{Context, Error, Game, MAX_TAG, Message, Outcome, Result, Stored};
use crate::world::Dispatcher;

/// The kind of the engine's object in each cell of a continent.
pub const CELL_KIND: &str = "worldcut::cell";

/// The most cells of one continent.
pub const MAX_CONTINENT_CELLS: usize = 64;

/// The most members that a continent itself records. Each cell also records up to
/// [`super::MAX_SPACE_MEMBERS`] that were created in it.
pub const MAX_CONTINENT_MEMBERS: u32 = 50_000;

/// The ticks between two checks of whether a cell starts or finishes a split.
const CHECK_PERIOD_TICKS: Tick = 20;

/// The number of positions from which a cell's median is estimated.
const SAMPLE_COUNT: usize = 128;

/// The arguments of [`super::SpaceOptions::with_cells`].
#[derive(Clone, Copy, Debug)]
pub(super) struct CellOptions {
    pub initial_count: usize,
    pub capacity: u32,
}

/// The value of a [`RowKey::CONTINENT`] row.
#[derive(Serialize, Deserialize)]
pub(super) struct ContinentRow {
    pub layout: CellLayout,
    cell_capacity: u32,
    /// Each cell's shard and object.
    pub cells: Vec<(ShardId, ObjectId)>,
}

/// The value of a [`RowKey::CELL`] row.
#[derive(Serialize, Deserialize)]
pub(crate) struct CellRow {
    pub continent: Membership,
    pub layout: CellLayout,
    /// The number of members above which the cell asks to be split.
    capacity: u32,
}

/// From a cell to its continent, again and again while the cell's layout has `version`.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 230, crate = crate::api)]
struct AdvanceLayout {
    version: u64,
    /// The line at which to divide the cell, or `None` to finish that split.
    line: Option<Line>,
}

/// From a continent to each cell.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 231, crate = crate::api)]
struct StoreLayout(CellLayout);

/// From a cell to its continent, when a member that the cell has recorded is gone.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 232, crate = crate::api)]
struct ReportDeparture(MemberLeft);

/// From a closed continent without members to each cell.
#[derive(Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 233, crate = crate::api)]
struct RemoveCell;

pub(super) fn register_messages(game: &mut Game) {
    game.add_engine_handler(advance_layout);
    game.add_engine_handler(|cx, StoreLayout(layout)| {
        cx.executor.staging.is_exempt_from_limits = true;
        if let Some(row) = cx.read_cell_row().filter(|row| row.layout.version < layout.version) {
            cx.write_row(RowKey::CELL, &CellRow { layout, ..row });
        }
        cx.reply(())
    });
    game.add_engine_handler(|cx, ReportDeparture(departure)| {
        cx.executor.staging.is_exempt_from_limits = true;
        if cx.read_space_row()?.grace_ticks.is_none() {
            cx.start_optional_timer(departure);
        }
        cx.reply(())
    });
    // The object is then an ordinary closed space, which lasts only while it holds assets.
    game.add_engine_handler(|cx, RemoveCell| {
        cx.executor.staging.is_exempt_from_limits = true;
        cx.remove_row(RowKey::CELL);
        cx.write_ticking(false);
        cx.start_timer(1, FinishClosing);
        cx.reply(())
    });
}

fn advance_layout(
    cx: &mut Context,
    AdvanceLayout { version, line }: AdvanceLayout,
) -> Outcome<AdvanceLayout> {
    cx.executor.staging.is_exempt_from_limits = true;
    let Some(mut row) = cx.read_continent_row().filter(|row| row.layout.version == version) else {
        return cx.reply(());
    };
    let (sender, old_cells) = (cx.get_sending_object()?, row.cells.clone());
    if let Some(line) = line {
        cx.read_space_row()?.check_open(cx.id)?;
        let holder = old_cells.iter().find(|(_, cell)| *cell == sender).expect("a cell asks").0;
        let secondary = cx.choose_space_shard(&Vec::from_iter(old_cells.iter().map(|it| it.0)));
        row.layout.start_split(holder, line, secondary, cx.get_tick());
        cx.create_cell(&mut row, secondary)?;
    } else {
        row.layout.finish_split();
    }
    let message = StoreLayout(row.layout.clone());
    old_cells.iter().for_each(|(_, cell)| cx.send_engine_message(*cell, &message));
    cx.write_row(RowKey::CONTINENT, &row);
    cx.reply(())
}

impl Context<'_> {
    /// Makes this new space, which goes to `shard`, a continent.
    pub(super) fn create_cells(&mut self, options: CellOptions, shard: ShardId) -> Result<()> {
        let CellOptions { initial_count, capacity } = options;
        if !(1..=MAX_CONTINENT_CELLS).contains(&initial_count) || capacity == 0 {
            let message = format!(
                "a continent needs 1 to {MAX_CONTINENT_CELLS} cells with a capacity above 0, not \
                 {initial_count} with a capacity of {capacity}"
            );
            return Err(Error::new(Error::LIMIT_EXCEEDED, message));
        }
        let mut holders = vec![shard];
        while holders.len() < initial_count.min(self.get_max_cell_count()) {
            holders.push(self.choose_space_shard(&holders));
        }
        let layout = CellLayout::new(self.read_space_row()?.dimensions.size, &holders);
        let mut row = ContinentRow { layout, cell_capacity: capacity, cells: Vec::new() };
        holders.into_iter().try_for_each(|holder| self.create_cell(&mut row, holder))?;
        self.write_row(RowKey::CONTINENT, &row);
        Ok(())
    }

    /// Creates the cell object for `holder`, records it, and adds it to `continent`.
    fn create_cell(&mut self, continent: &mut ContinentRow, holder: ShardId) -> Result<()> {
        let space_row = self.read_space_row()?;
        let (layout, capacity) = (continent.layout.clone(), continent.cell_capacity);
        let row = CellRow { continent: self.describe_space(space_row), layout, capacity };
        let pause = self.read_pause();
        let cell = self.create_space_object(CELL_KIND, space_row.dimensions, holder, |cell| {
            cell.write_row(RowKey::CELL, &row);
            cell.store_pause(pause);
            Ok(())
        })?;
        continent.cells.push((holder, cell));
        let member_count = space_row.member_count + 1;
        self.record_admission(cell, SpaceRow { member_count, ..space_row });
        Ok(())
    }

    /// Ends the cells of this closed space, which records no member any more, if it is a continent.
    pub(super) fn remove_cells(&mut self) {
        if let Some(row) = self.read_continent_row() {
            row.cells.iter().for_each(|(_, cell)| self.send_engine_message(*cell, &RemoveCell));
            self.remove_row(RowKey::CONTINENT);
        }
    }

    /// Runs the game's handler for `departure` on this open space, or on the continent of this cell.
    pub(super) fn report_departure(&mut self, departure: MemberLeft) {
        match self.read_cell_row().map(|row| row.continent) {
            None => _ = self.start_optional_timer(departure),
            Some(continent) if self.game.has_handler(MemberLeft::TAG, Some(&continent.kind)) => {
                self.send_engine_message(continent.id, &ReportDeparture(departure));
            }
            Some(_) => {}
        }
    }

    /// Returns the shard for a new member at `position` of `space`, which is this object's map.
    pub(super) fn find_member_shard(&self, space: ObjectId, position: Position) -> ShardId {
        let own_row = self.read_continent_row();
        let cell = self.shard.table.indexes.spaces.get_cell(space);
        let layout = own_row.as_ref().map(|row| &row.layout).or(cell.map(|it| &it.row.layout));
        layout.map_or(self.get_space_shard(), |it| it.find_holder(position, self.get_tick()))
    }

    /// Migrates this member of `space` if that is a continent, and `path` leaves this shard's cell.
    ///
    /// A member can arrive before the cell object. The engine then migrates it later, if need be.
    pub(super) fn follow_cell_layout(
        &mut self,
        space: ObjectId,
        path: [Position; 2],
    ) -> Result<()> {
        let Some(cell) = self.shard.table.indexes.spaces.get_cell(space) else { return Ok(()) };
        let holder = cell.row.layout.choose_holder(self.shard.id, path, self.get_tick());
        self.stage_migration(holder, holder)
    }

    pub(super) fn read_continent_row(&self) -> Option<ContinentRow> {
        self.decode_row(RowKey::CONTINENT).expect("only the engine writes continent rows")
    }

    pub(super) fn read_cell_row(&self) -> Option<CellRow> {
        self.decode_row(RowKey::CELL).expect("only the engine writes cell rows")
    }

    pub(in crate::api) fn is_cell(&self) -> bool {
        self.read_row(RowKey::CELL).is_some()
    }

    /// No shard has two cells of one continent.
    fn get_max_cell_count(&self) -> usize {
        MAX_CONTINENT_CELLS.min(self.executor.owners.len())
    }
}

impl Dispatcher<'_> {
    /// Lets each cell of this shard ask its continent for the next step of a split, if one is due.
    pub(crate) fn check_cell_splits(&mut self) {
        if self.shard.is_period_due(CHECK_PERIOD_TICKS, 0) {
            let cells = self.shard.table.indexes.spaces.list_cells();
            for (continent, object) in Vec::from_iter(cells.map(|(id, cell)| (id, cell.object))) {
                let send_request = |cx: &mut Context| {
                    let request = plan_layout_step(cx, continent);
                    request.inspect(|request| cx.send_engine_message(continent, request));
                    Ok(())
                };
                self.run_handler(object, send_request).expect("the cell object is in this shard");
            }
        }
    }
}

fn plan_layout_step(cx: &Context, continent: ObjectId) -> Option<AdvanceLayout> {
    let (spaces, holder, tick) = (&cx.shard.table.indexes.spaces, cx.shard.id, cx.get_tick());
    let CellRow { layout, capacity, .. } = &spaces.get_cell(continent)?.row;
    let (map, version) = (spaces.get_map(continent), layout.version);
    let positions = map.into_iter().flat_map(|map| map.list_points()).map(|(_, it)| it.position);
    if layout.is_splitting() {
        let is_drained = || { positions }.all(|it| layout.is_near_cell(holder, it));
        let may_finish = layout.may_finish_split(holder, tick) && is_drained();
        return may_finish.then_some(AdvanceLayout { version, line: None });
    }
    let member_count = map?.get_member_count();
    if member_count <= *capacity as usize
        || layout.list_covered_areas().count() >= cx.get_max_cell_count()
    {
        return None;
    }
    let area = layout.find_area(holder)?;
    let sample = positions.step_by(member_count.div_ceil(SAMPLE_COUNT)).map(|Position { x, y }| {
        Position { x: x.clamp(area.min.x, area.max.x), y: y.clamp(area.min.y, area.max.y) }
    });
    Some(AdvanceLayout { version, line: Some(Line::from_positions(&Vec::from_iter(sample))?) })
}
