//! The tagged sections of a block, which extend the format without a new version.
//!
//! They are a count, and that many pairs of a tag and a byte string. A reader skips an unknown even
//! tag. It refuses a block with an unknown odd tag, so a section that changes the shard's state has one.

use crate::codec::DecodeError;
use crate::varint::{push_slice, push_varint, take_slice, take_varint};

/// The layer's [`super::HotTags`]. It is in the last block, and in every block of a paged layer.
pub(super) const HOT_TAGS: u64 = 0;
/// The bytes of the block's pages.
pub(super) const PAGES: u64 = 1;
/// A piece of a delta's [transfer records](crate::transfers), which start with a
/// [header](crate::transfers::SectionHeader). The last block has the last piece. A merge drops them.
pub(super) const TRANSFERS: u64 = 2;
/// Whether those pages are cold, and a [`super::Page`] for each.
pub(super) const PAGE_TABLE: u64 = 3;

/// The sections that this build knows.
#[derive(Default)]
pub(super) struct Sections<'a> {
    pub hot_tags: Option<&'a [u8]>,
    pub pages: Option<&'a [u8]>,
    pub page_table: Option<&'a [u8]>,
    pub transfers: Option<&'a [u8]>,
}

impl<'a> Sections<'a> {
    /// Decodes sections from the start of `bytes`, and advances `bytes` past them.
    pub(super) fn decode_next(bytes: &mut &'a [u8]) -> Result<Self, DecodeError> {
        let build_error = || DecodeError::new::<Self>("a section is truncated");
        let mut sections = Self::default();
        for _ in 0..take_varint(bytes).ok_or_else(build_error)? {
            let tag = take_varint(bytes).ok_or_else(build_error)?;
            let section = Some(take_slice(bytes).ok_or_else(build_error)?);
            match tag {
                HOT_TAGS => sections.hot_tags = section,
                PAGES => sections.pages = section,
                PAGE_TABLE => sections.page_table = section,
                TRANSFERS => sections.transfers = section,
                _ if tag % 2 == 0 => {}
                _ => return Err(DecodeError::new::<Self>(format!("section {tag} is unknown"))),
            }
        }
        Ok(sections)
    }
}

pub(super) fn push_sections(buffer: &mut Vec<u8>, sections: &[(u64, &[u8])]) {
    push_varint(buffer, sections.len() as u64);
    for (tag, bytes) in sections {
        push_varint(buffer, *tag);
        push_slice(buffer, bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_section_is_skipped_if_its_tag_is_even_and_refused_otherwise() {
        for (tag, is_accepted) in [(1_000, true), (1_001, false)] {
            let mut bytes = Vec::new();
            push_sections(&mut bytes, &[(tag, b"later"), (HOT_TAGS, b"\0")]);
            let hot_tags = Sections::decode_next(&mut &bytes[..]).map(|it| it.hot_tags);
            assert_eq!(hot_tags.ok(), is_accepted.then_some(Some(&b"\0"[..])));
        }
    }
}
