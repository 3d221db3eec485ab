//! The rows that change most often: an object's gold and its position (`journal/decisions/columns.md`).
//!
//! Each is one [`Word`] in the table's dense array of objects, in a handler's staging buffer and in
//! the journal. It is encoded only for a layer or a migration, whose readers see an ordinary row.

use crate::rows::RowKey;
use crate::topology::Position;
use crate::varint::{measure_varint, push_long_varint, take_long_varint};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Gold,
    Position,
}

/// An array with one element for each [`Column`].
pub type Columns<T> = [T; 2];

/// The value of a column's row. That of [`Column::Gold`] is the balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Word(pub u64);

impl Word {
    /// The row does not exist. No balance row holds 0, and no position is NaN.
    pub const ABSENT: Self = Self(0);

    #[inline]
    pub fn from_position(Position { x, y }: Position) -> Self {
        Self(!(u64::from(x.to_bits()) | u64::from(y.to_bits()) << 32))
    }

    #[inline]
    pub fn to_position(self) -> Option<Position> {
        let get_coordinate = |shift: u32| f32::from_bits((!self.0 >> shift) as u32);
        (self != Self::ABSENT).then(|| Position { x: get_coordinate(0), y: get_coordinate(32) })
    }
}

impl Column {
    pub const ALL: Columns<Self> = [Self::Gold, Self::Position];

    #[inline]
    pub fn from_key(key: RowKey) -> Option<Self> {
        Self::ALL.into_iter().find(|column| column.get_key() == key)
    }

    #[inline]
    pub fn get_key(self) -> RowKey {
        match self {
            Self::Gold => RowKey::GOLD,
            Self::Position => RowKey::POSITION,
        }
    }

    /// Returns the length of the row that `word` stands for, if there is one.
    #[inline]
    pub fn measure_row(self, word: Word) -> Option<usize> {
        (word != Word::ABSENT).then(|| match self {
            Self::Gold => measure_varint(word.0),
            Self::Position => size_of::<Position>(),
        })
    }

    /// Appends the bytes of the row. [`Word::ABSENT`] has an encoding too, which no row has.
    #[inline]
    pub fn push_word(self, buffer: &mut Vec<u8>, word: Word) {
        match self {
            Self::Gold => push_long_varint(buffer, word.0),
            Self::Position => buffer.extend_from_slice(&(!word.0).to_le_bytes()),
        }
    }

    /// The inverse of [`Self::push_word`]. It advances `bytes`.
    #[inline(always)]
    pub fn take_word(self, bytes: &mut &[u8]) -> Option<Word> {
        Some(Word(match self {
            Self::Gold => take_long_varint(bytes)?,
            Self::Position => !u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?),
        }))
    }
}
