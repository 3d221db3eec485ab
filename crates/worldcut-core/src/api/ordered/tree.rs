//! Inserts and removes the entries of an index's B+ tree, through a handler's staged rows.
//!
//! Nodes are never merged. An empty one is removed, so the tree has at most one leaf for each entry.

use serde::{Deserialize, Serialize};
use worldcut_protocol::rows::RowKey;

use super::node::{
    Child, EMPTY_INNER_NODE, EMPTY_LEAF, count_entries, find_child, insert_entry, is_leaf,
    list_entries, set_child, split_node,
};
use crate::api::Context;
use crate::world::Value;

/// The tree disagrees with the component's rows, or has used up its node ids. It must be rebuilt.
pub(super) struct Stale;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tree {
    /// The row key of the root, unless the tree is empty.
    pub root: Option<u32>,
    /// The highest row key that any node has had. Key 0 is the index's header.
    last_id: u32,
}

/// A new node, and its lowest entry.
type Sibling = (Vec<u8>, Child);

pub(super) struct TreeWriter<'a, 'b> {
    pub context: &'a mut Context<'b>,
    pub row_tag: u32,
    pub tree: &'a mut Tree,
}

impl TreeWriter<'_, '_> {
    pub(super) fn insert_entry(&mut self, entry: &[u8]) -> Result<(), Stale> {
        let Some(root) = self.tree.root else {
            let mut leaf = EMPTY_LEAF.to_vec();
            insert_entry(&mut leaf, EMPTY_LEAF.len(), entry, None);
            self.tree.root = Some(self.add_node(&leaf)?.id);
            return Ok(());
        };
        if let Some((separator, sibling)) = self.insert_below(root, entry)? {
            let old_root = Child { id: root, count: count_entries(&self.copy_node(root)?) };
            let mut node = EMPTY_INNER_NODE.to_vec();
            insert_entry(&mut node, EMPTY_INNER_NODE.len(), &separator, Some(sibling));
            insert_entry(&mut node, EMPTY_INNER_NODE.len(), &[], Some(old_root));
            self.tree.root = Some(self.add_node(&node)?.id);
        }
        Ok(())
    }

    pub(super) fn remove_entry(&mut self, entry: &[u8]) -> Result<(), Stale> {
        if self.remove_below(self.tree.root.ok_or(Stale)?, entry)? {
            self.tree.root = None;
        }
        // An inner root with one child is replaced by that child.
        while let Some(root) = self.tree.root
            && let Some(child) = self.find_only_child(root)
        {
            self.context.remove_row(self.get_row_key(root));
            self.tree.root = Some(child.id);
        }
        Ok(())
    }

    fn find_only_child(&self, id: u32) -> Option<Child> {
        let mut entries = list_entries(self.context.read_row(self.get_row_key(id))?);
        entries.next()?.child.filter(|_| entries.next().is_none())
    }

    /// Returns the new sibling of node `id`, if that had to be split.
    fn insert_below(&mut self, id: u32, entry: &[u8]) -> Result<Option<Sibling>, Stale> {
        let mut node = self.copy_node(id)?;
        if is_leaf(&node) {
            let offset = match list_entries(&node).find(|other| other.bytes >= entry) {
                Some(next) if next.bytes == entry => return Err(Stale),
                Some(next) => next.start,
                None => node.len(),
            };
            insert_entry(&mut node, offset, entry, None);
        } else {
            let (found, mut child, _) = find_child(&node, entry);
            let end = found.end;
            child.count += 1;
            if let Some((separator, sibling)) = self.insert_below(child.id, entry)? {
                child.count -= sibling.count;
                insert_entry(&mut node, end, &separator, Some(sibling));
            }
            set_child(&mut node, end, child);
        }
        let upper = split_node(&mut node);
        self.write_node(id, &node);
        let Some(upper) = upper else { return Ok(None) };
        let separator = list_entries(&upper).next().expect("a half is not empty").bytes.to_vec();
        Ok(Some((separator, self.add_node(&upper)?)))
    }

    /// Returns whether node `id` has become empty, and so has been removed.
    fn remove_below(&mut self, id: u32, entry: &[u8]) -> Result<bool, Stale> {
        let mut node = self.copy_node(id)?;
        if is_leaf(&node) {
            let found = list_entries(&node).find(|other| other.bytes == entry).ok_or(Stale)?;
            node.drain(found.start..found.end);
        } else {
            let (found, child, _) = find_child(&node, entry);
            let range = found.start..found.end;
            match self.remove_below(child.id, entry)? {
                true => _ = node.drain(range),
                false => set_child(&mut node, range.end, Child { count: child.count - 1, ..child }),
            }
        }
        let is_empty = list_entries(&node).next().is_none();
        match is_empty {
            true => self.context.remove_row(self.get_row_key(id)),
            false => self.write_node(id, &node),
        }
        Ok(is_empty)
    }

    fn add_node(&mut self, node: &[u8]) -> Result<Child, Stale> {
        self.tree.last_id = self.tree.last_id.checked_add(1).ok_or(Stale)?;
        self.write_node(self.tree.last_id, node);
        Ok(Child { id: self.tree.last_id, count: count_entries(node) })
    }

    fn copy_node(&self, id: u32) -> Result<Vec<u8>, Stale> {
        let row = self.context.read_row(self.get_row_key(id)).ok_or(Stale)?;
        // It leaves room for a typical new entry.
        let mut node = Vec::with_capacity(row.len() + 64);
        node.extend_from_slice(row);
        Ok(node)
    }

    fn write_node(&mut self, id: u32, node: &[u8]) {
        let key = self.get_row_key(id);
        self.context.executor.staging.rows.write_row(key, Value::from(node));
    }

    fn get_row_key(&self, id: u32) -> RowKey {
        RowKey::new(self.row_tag, id.into())
    }
}
