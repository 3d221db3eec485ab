//! The geometry of a split: a k-d tree whose leaves are cells.

use serde::{Deserialize, Serialize};

use crate::ids::ShardId;
use crate::topology::{Area, Position};

/// Objects that are spread over less than this, in map units, cannot be told apart by a line.
const MIN_SPREAD: f32 = 1.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Axis {
    X,
    Y,
}

impl Axis {
    fn get_coordinate(self, position: Position) -> f32 {
        match self {
            Self::X => position.x,
            Self::Y => position.y,
        }
    }
}

/// The points of the map that have `coordinate` on `axis`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub axis: Axis,
    pub coordinate: f32,
}

impl Line {
    /// Returns the line that halves `area` across its longer side.
    pub fn from_area(area: Area) -> Self {
        let is_wide = area.max.x - area.min.x >= area.max.y - area.min.y;
        let axis = if is_wide { Axis::X } else { Axis::Y };
        Self { axis, coordinate: axis.get_coordinate(area.get_center()) }
    }

    /// Returns the line through the median of `positions`, across the axis along which they are
    /// most spread. It leaves at least a quarter of them on each side, or else is `None`.
    pub fn from_positions(positions: &[Position]) -> Option<Self> {
        let last = positions.len().checked_sub(1)?;
        let candidates = [Axis::Y, Axis::X].map(|axis| {
            let mut sorted = Vec::from_iter(positions.iter().map(|at| axis.get_coordinate(*at)));
            sorted.sort_unstable_by(f32::total_cmp);
            let [low, high] = [sorted[last / 4], sorted[last - last / 4]];
            let median = sorted[last / 2].midpoint(sorted[last - last / 2]);
            let coordinate =
                if low < median && median < high { median } else { low.midpoint(high) };
            (high - low, Self { axis, coordinate })
        });
        let (spread, line) = candidates.into_iter().max_by(|a, b| a.0.total_cmp(&b.0))?;
        (spread >= MIN_SPREAD).then_some(line)
    }

    /// Returns the parts of `area` below and above this line.
    fn divide_area(self, area: Area) -> [Area; 2] {
        let project = |corner: Position| match self.axis {
            Axis::X => Position { x: self.coordinate, ..corner },
            Axis::Y => Position { y: self.coordinate, ..corner },
        };
        [Area { max: project(area.max), ..area }, Area { min: project(area.min), ..area }]
    }
}

/// Assigns each point of a zone to a shard. No shard has two cells, and the zone's own has one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Layout {
    Cell(ShardId),
    /// The layouts below `line`, and from it on.
    Divided {
        line: Line,
        sides: Box<[Layout; 2]>,
    },
}

impl Layout {
    /// Returns the shard whose cell has `position`, which is in the zone.
    pub fn find_shard(&self, position: Position) -> ShardId {
        match self {
            Self::Cell(shard) => *shard,
            Self::Divided { line, sides } => {
                let is_above = line.axis.get_coordinate(position) >= line.coordinate;
                sides[usize::from(is_above)].find_shard(position)
            }
        }
    }

    pub fn contains_shard(&self, shard: ShardId) -> bool {
        match self {
            Self::Cell(holder) => *holder == shard,
            Self::Divided { sides, .. } => sides.iter().any(|side| side.contains_shard(shard)),
        }
    }

    /// Returns the cell of `shard`, if this layout divides `area`.
    pub fn find_area(&self, area: Area, shard: ShardId) -> Option<Area> {
        match self {
            Self::Cell(holder) => (*holder == shard).then_some(area),
            Self::Divided { line, sides } => (sides.iter().zip(line.divide_area(area)))
                .find_map(|(side, area)| side.find_area(area, shard)),
        }
    }

    /// Lists the cells into which this layout divides `area`.
    pub fn list_cells(&self, area: Area) -> Vec<(ShardId, Area)> {
        match self {
            Self::Cell(shard) => vec![(*shard, area)],
            Self::Divided { line, sides } => (sides.iter().zip(line.divide_area(area)))
                .flat_map(|(side, area)| side.list_cells(area))
                .collect(),
        }
    }

    /// Returns the layout in which `secondary` has the cell of `holder` from `line` on.
    pub fn divide_cell(&self, holder: ShardId, line: Line, secondary: ShardId) -> Self {
        match self {
            Self::Cell(shard) if *shard == holder => {
                Self::Divided { line, sides: Box::new([holder, secondary].map(Self::Cell)) }
            }
            Self::Cell(_) => self.clone(),
            Self::Divided { line: own_line, sides } => {
                let sides = sides.each_ref().map(|side| side.divide_cell(holder, line, secondary));
                Self::Divided { line: *own_line, sides: Box::new(sides) }
            }
        }
    }

    /// Returns the layout in which the cells across the last line that bounds the cell of `secondary`
    /// extend over it.
    pub fn remove_cell(&self, secondary: ShardId) -> Self {
        let Self::Divided { line, sides } = self else { return self.clone() };
        match &**sides {
            [Self::Cell(shard), other] | [other, Self::Cell(shard)] if *shard == secondary => {
                other.clone()
            }
            _ => {
                let sides = sides.each_ref().map(|side| side.remove_cell(secondary));
                Self::Divided { line: *line, sides: Box::new(sides) }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;
    use crate::topology::WorldMap;

    #[test]
    fn the_cells_tile_the_zone_after_any_divisions_and_removals() {
        let (map, zone) = (WorldMap::new(16, 1), ShardId(5));
        let (area, mut random) = (map.get_zone_area(zone), Pcg64Mcg::seed_from_u64(1));
        let mut layout = Layout::Cell(zone);
        for secondary in (6..300).map(ShardId) {
            let (holder, cell) = *layout.list_cells(area).choose(&mut random).unwrap();
            layout = match holder != zone && random.random_bool(0.55) {
                true => layout.remove_cell(holder),
                false => layout.divide_cell(holder, Line::from_area(cell), secondary),
            };
            let cells = layout.list_cells(area);
            let get_size = |Area { min, max }: Area| (max.x - min.x) * (max.y - min.y);
            let total_size: f32 = cells.iter().map(|(_, cell)| get_size(*cell)).sum();
            assert!((total_size - get_size(area)).abs() < 0.1 && layout.contains_shard(zone));
            for (shard, cell) in cells {
                assert_eq!(layout.find_shard(cell.get_center()), shard);
                assert_eq!(layout.find_area(area, shard), Some(cell));
            }
        }
    }

    #[test]
    fn a_line_divides_a_crowd_unless_it_is_on_one_point() {
        let find_line = |ys: &[f32]| {
            Line::from_positions(&Vec::from_iter(ys.iter().map(|y| Position { x: 7.0, y: *y })))
        };
        let build_line = |coordinate| Some(Line { axis: Axis::Y, coordinate });
        assert_eq!(find_line(&[1.0, 2.0, 4.0, 90.0]), build_line(3.0));
        assert_eq!(find_line(&[5.0, 5.0, 5.0, 9.0, 9.0]), build_line(7.0));
        assert_eq!(find_line(&[5.0, 5.0, 5.0, 5.0, 5.0, 90.0]), None);
        assert_eq!(find_line(&[]), None);
    }
}
