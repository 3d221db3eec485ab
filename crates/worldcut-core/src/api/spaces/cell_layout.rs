//! The division of a continent into cells, and the shard that holds a member at each position.

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{ShardId, Tick};
use worldcut_protocol::split::{ANNOUNCEMENT_TICKS, Layout, Line};
use worldcut_protocol::topology::{Area, BORDER_HYSTERESIS, Position};

/// The continent and each of its cells store a copy. Cells are only ever divided, so a shard with an
/// older `version` sends a member to one that knows at least as much about that position.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CellLayout {
    pub version: u64,
    size: Position,
    current: Layout,
    /// The layout before the last split, until the divided cell has passed on its members.
    previous: Option<Layout>,
    /// The tick from which members follow `current`. By then the new cell has its mirrors.
    start_tick: Tick,
}

impl CellLayout {
    /// Divides a map of `size` among `holders`, which are distinct, by halving the largest cell.
    pub(super) fn new(size: Position, holders: &[ShardId]) -> Self {
        let current = Layout::Cell(holders[0]);
        let mut layout = Self { version: 0, size, current, previous: None, start_tick: 0 };
        let measure_area = |Area { min, max }: Area| (max.x - min.x) * (max.y - min.y);
        for secondary in &holders[1..] {
            let cells = layout.current.list_cells(layout.get_bounds()).into_iter();
            let largest = cells.max_by(|a, b| measure_area(a.1).total_cmp(&measure_area(b.1)));
            let (holder, area) = largest.expect("a layout has a cell");
            layout.current = layout.current.divide_cell(holder, Line::from_area(area), *secondary);
        }
        layout
    }

    /// Gives `secondary` the cell of `holder` from `line` on. No other split may be in progress.
    pub(super) fn start_split(
        &mut self,
        holder: ShardId,
        line: Line,
        secondary: ShardId,
        tick: Tick,
    ) {
        let divided = self.current.divide_cell(holder, line, secondary);
        self.previous = Some(std::mem::replace(&mut self.current, divided));
        (self.version, self.start_tick) = (self.version + 1, tick + ANNOUNCEMENT_TICKS);
    }

    pub(super) fn finish_split(&mut self) {
        (self.version, self.previous) = (self.version + 1, None);
    }

    pub(super) fn is_splitting(&self) -> bool {
        self.previous.is_some()
    }

    /// Returns whether the split in progress divides the cell of `holder`, and by `tick` no shard sends
    /// members where the previous layout would put them.
    pub(super) fn may_finish_split(&self, holder: ShardId, tick: Tick) -> bool {
        let previous_area = self.find_previous_area(holder);
        previous_area.is_some_and(|area| Some(area) != self.find_area(holder))
            && tick >= self.start_tick + ANNOUNCEMENT_TICKS
    }

    pub(super) fn find_area(&self, holder: ShardId) -> Option<Area> {
        self.current.find_area(self.get_bounds(), holder)
    }

    /// Lists each holder, and the area in which it has members. During a split two of them overlap.
    pub(crate) fn list_covered_areas(&self) -> impl Iterator<Item = (ShardId, Area)> {
        let cells = self.current.list_cells(self.get_bounds()).into_iter();
        cells.map(|(holder, area)| (holder, self.find_previous_area(holder).unwrap_or(area)))
    }

    /// Returns whether `holder` gets every mirror that a member at `position` can see.
    pub(crate) fn covers_position(&self, holder: ShardId, position: Position) -> bool {
        is_near_area(self.find_previous_area(holder).or_else(|| self.find_area(holder)), position)
    }

    /// Returns whether `position` is in the cell that `holder` has after any split, or in its hysteresis.
    pub(super) fn is_near_cell(&self, holder: ShardId, position: Position) -> bool {
        is_near_area(self.find_area(holder), position)
    }

    /// Returns the shard for a member that appears at `position`.
    pub(super) fn find_holder(&self, position: Position, tick: Tick) -> ShardId {
        let previous = self.previous.as_ref().filter(|_| tick < self.start_tick);
        previous.unwrap_or(&self.current).find_shard(position)
    }

    /// Returns the shard for a member of `holder` that moves from `old_position` to `position`.
    pub(super) fn choose_holder(
        &self,
        holder: ShardId,
        [old_position, position]: [Position; 2],
        tick: Tick,
    ) -> ShardId {
        let area = self.find_area(holder);
        // The members in an area that changes shards leave at the engine's pace, not all at once.
        let awaits_migration =
            || !is_near_area(area, old_position) && self.covers_position(holder, position);
        match is_near_area(area, position) || awaits_migration() {
            true => holder,
            false => self.find_holder(position, tick),
        }
    }

    /// Returns the shard to which the engine migrates a member of `holder` at `position`, if any.
    pub(crate) fn find_new_holder(
        &self,
        holder: ShardId,
        position: Position,
        tick: Tick,
    ) -> Option<ShardId> {
        let new_holder = Some(self.find_holder(position, tick)).filter(|it| *it != holder)?;
        // A new border has no hysteresis at first, or it would not halve a dense crowd.
        let is_ceded = self.previous.as_ref().is_some_and(|it| it.find_shard(position) == holder);
        (is_ceded || !self.is_near_cell(holder, position)).then_some(new_holder)
    }

    fn find_previous_area(&self, holder: ShardId) -> Option<Area> {
        self.previous.as_ref()?.find_area(self.get_bounds(), holder)
    }

    fn get_bounds(&self) -> Area {
        Area { min: Position::default(), max: self.size }
    }
}

fn is_near_area(area: Option<Area>, Position { x, y }: Position) -> bool {
    area.is_some_and(|Area { min, max }| {
        (min.x - BORDER_HYSTERESIS..=max.x + BORDER_HYSTERESIS).contains(&x)
            && (min.y - BORDER_HYSTERESIS..=max.y + BORDER_HYSTERESIS).contains(&y)
    })
}
