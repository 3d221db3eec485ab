//! One node of an index's B+ tree, as the bytes of a row.
//!
//! A row is a 0, like every blob's, then 1 for a leaf or else 0, and then the entries in ascending
//! order. An entry is a length byte and its bytes. In an inner node those are the lowest possible
//! entry of a child, which is ignored for the first one, and are followed by a [`Child`].

const HEADER_BYTES: usize = 2;
const CHILD_BYTES: usize = 8;

/// A longer node is split. Each change of an index writes one node of each level, so small nodes
/// keep snapshots small.
const MAX_NODE_BYTES: usize = 400;
const MIN_SPLIT_ENTRY_COUNT: usize = 8;

pub(super) const EMPTY_LEAF: [u8; HEADER_BYTES] = [0, 1];
pub(super) const EMPTY_INNER_NODE: [u8; HEADER_BYTES] = [0, 0];

/// The row key of a node, and the number of leaf entries under it.
#[derive(Clone, Copy)]
pub(super) struct Child {
    pub id: u32,
    pub count: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Entry<'a> {
    /// The entry's range in its row.
    pub start: usize,
    pub end: usize,
    pub bytes: &'a [u8],
    /// `None` in a leaf.
    pub child: Option<Child>,
}

impl Entry<'_> {
    pub(super) fn get_count(self) -> u32 {
        self.child.map_or(1, |child| child.count)
    }
}

pub(super) fn is_leaf(node: &[u8]) -> bool {
    node[1] == 1
}

pub(super) fn list_entries(node: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let (mut end, child_bytes) = (HEADER_BYTES, if is_leaf(node) { 0 } else { CHILD_BYTES });
    std::iter::from_fn(move || {
        let (start, length) = (end, usize::from(*node.get(end)?));
        end += 1 + length + child_bytes;
        let (bytes, child) = node[start + 1..end].split_at(length);
        let child = child.first_chunk().map(|bytes| u64::from_le_bytes(*bytes));
        let child = child.map(|word| Child { id: word as u32, count: (word >> 32) as u32 });
        Some(Entry { start, end, bytes, child })
    })
}

pub(super) fn count_entries(node: &[u8]) -> u32 {
    list_entries(node).map(Entry::get_count).sum()
}

/// Returns the entry of an inner node whose child holds `target`, that child, and the number of leaf
/// entries before it.
pub(super) fn find_child<'a>(node: &'a [u8], target: &[u8]) -> (Entry<'a>, Child, u32) {
    let (mut entries, mut count) = (list_entries(node), 0);
    let mut found = entries.next().expect("an inner node is never empty");
    for entry in entries.take_while(|entry| entry.bytes <= target) {
        (count, found) = (count + found.get_count(), entry);
    }
    (found, found.child.expect("the node is no leaf"), count)
}

/// Inserts an entry at `offset`.
pub(super) fn insert_entry(node: &mut Vec<u8>, offset: usize, bytes: &[u8], child: Option<Child>) {
    let old_length = node.len();
    node.push(u8::try_from(bytes.len()).expect("the length of a key was checked"));
    node.extend_from_slice(bytes);
    node.extend(child.into_iter().flat_map(encode_child));
    let added_length = node.len() - old_length;
    node[offset..].rotate_right(added_length);
}

/// Replaces the child of the entry that ends at `end`.
pub(super) fn set_child(node: &mut [u8], end: usize, child: Child) {
    node[end - CHILD_BYTES..end].copy_from_slice(&encode_child(child));
}

/// Removes and returns the upper half of `node`, if that is too long.
pub(super) fn split_node(node: &mut Vec<u8>) -> Option<Vec<u8>> {
    let entry_count = (node.len() > MAX_NODE_BYTES).then(|| list_entries(node).count());
    let entry_count = entry_count.filter(|count| *count >= MIN_SPLIT_ENTRY_COUNT)?;
    let start = list_entries(node).nth(entry_count / 2)?.start;
    let upper = [&node[..HEADER_BYTES], &node[start..]].concat();
    node.truncate(start);
    Some(upper)
}

fn encode_child(Child { id, count }: Child) -> [u8; CHILD_BYTES] {
    (u64::from(id) | u64::from(count) << 32).to_le_bytes()
}
