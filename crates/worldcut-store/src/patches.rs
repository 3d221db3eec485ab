//! Combines the patches of one row, which a merge meets newest first.

use std::ops::Range;

use worldcut_protocol::archive::Operation;
use worldcut_protocol::codec::Slice;

/// Bytes of a row that a patch has overwritten.
struct Span {
    range: Range<usize>,
    /// The offset of the new bytes in `patch_bytes`, a buffer that many rows share.
    source: usize,
}

impl Span {
    fn get_bytes<'a>(&self, patch_bytes: &'a [u8]) -> &'a [u8] {
        &patch_bytes[self.source..][..self.range.len()]
    }
}

/// Disjoint spans in ascending order.
#[derive(Default)]
pub(super) struct RowPatches(Vec<Span>);

impl RowPatches {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn clear(&mut self) {
        self.0.clear();
    }

    /// Adds the parts of a patch that no newer patch overwrites. Returns `None` if its end overflows.
    pub(super) fn add_older_patch(
        &mut self,
        offset: usize,
        bytes: &[u8],
        patch_bytes: &mut Vec<u8>,
    ) -> Option<()> {
        let (mut start, end) = (offset, offset.checked_add(bytes.len())?);
        let mut index = self.0.partition_point(|span| span.range.end <= start);
        while start < end {
            let next_range = self.0.get(index).map_or(end..end, |span| span.range.clone());
            let gap = start..next_range.start.min(end);
            if !gap.is_empty() {
                let source = patch_bytes.len();
                patch_bytes.extend_from_slice(&bytes[gap.start - offset..gap.end - offset]);
                self.0.insert(index, Span { range: gap, source });
                index += 1;
            }
            (start, index) = (next_range.end, index + 1);
        }
        Some(())
    }

    /// Returns the result of `earlier` and then the patches, in `buffer`. Returns `None` unless `earlier`
    /// is a `Put` of a row that contains every span.
    pub(super) fn apply<'a>(
        &self,
        earlier: Operation,
        patch_bytes: &[u8],
        buffer: &'a mut Vec<u8>,
    ) -> Option<Operation<'a>> {
        let Operation::Put(value) = earlier else { return None };
        value.0.clone_into(buffer);
        for span in &self.0 {
            buffer.get_mut(span.range.clone())?.copy_from_slice(span.get_bytes(patch_bytes));
        }
        Some(Operation::Put(Slice(buffer)))
    }

    /// Calls `visit` with one patch for each run of adjacent spans.
    pub(super) fn visit_patches(
        &self,
        patch_bytes: &[u8],
        buffer: &mut Vec<u8>,
        mut visit: impl FnMut(Operation),
    ) {
        for run in self.0.chunk_by(|left, right| left.range.end == right.range.start) {
            buffer.clear();
            run.iter().for_each(|span| buffer.extend_from_slice(span.get_bytes(patch_bytes)));
            visit(Operation::Patch { offset: run[0].range.start, bytes: Slice(buffer) });
        }
    }
}
