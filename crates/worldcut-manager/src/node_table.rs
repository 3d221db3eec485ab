//! A map from nodes to values that is indexed, and not searched.
//!
//! The leader looks each node up several times for each status and each reconciliation. With
//! thousands of nodes, the searches of a `BTreeMap` take most of its time.

use std::ops::Index;

use worldcut_protocol::ids::NodeId;

/// Every role but that of tools, whose indices are random.
const ROLE_COUNT: usize = 4;

/// Its memory grows with the highest index, so only nodes of the topology may be inserted. The
/// methods that insert panic for a tool. The others are those of a `BTreeMap`, with the same order.
pub(super) struct NodeTable<T>([Vec<Option<(NodeId, T)>>; ROLE_COUNT]);

impl<T> Default for NodeTable<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> NodeTable<T> {
    pub(super) fn get(&self, node: &NodeId) -> Option<&T> {
        let (_, value) = self.0.get(node.role as usize)?.get(node.index as usize)?.as_ref()?;
        Some(value)
    }

    pub(super) fn get_mut(&mut self, node: &NodeId) -> Option<&mut T> {
        let slot = self.0.get_mut(node.role as usize)?.get_mut(node.index as usize)?;
        slot.as_mut().map(|(_, value)| value)
    }

    pub(super) fn contains_key(&self, node: &NodeId) -> bool {
        self.get(node).is_some()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    fn allocate_slot(&mut self, node: NodeId) -> &mut Option<(NodeId, T)> {
        let (slots, index) = (&mut self.0[node.role as usize], node.index as usize);
        if index >= slots.len() {
            slots.resize_with(index + 1, || None);
        }
        &mut slots[index]
    }

    pub(super) fn insert(&mut self, node: NodeId, value: T) {
        *self.allocate_slot(node) = Some((node, value));
    }

    pub(super) fn get_or_insert_default(&mut self, node: NodeId) -> &mut T
    where
        T: Default,
    {
        &mut self.allocate_slot(node).get_or_insert_with(|| (node, T::default())).1
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&NodeId, &T)> + Clone {
        self.0.iter().flatten().flatten().map(|(node, value)| (node, value))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut T)> {
        self.0.iter_mut().flatten().flatten().map(|(node, value)| (*node, value))
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = &NodeId> + Clone {
        self.iter().map(|(node, _)| node)
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &T> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.0.iter_mut().flatten().for_each(|slot| drop(slot.take_if(|(it, _)| !is_kept(*it))));
    }
}

impl<T> FromIterator<(NodeId, T)> for NodeTable<T> {
    fn from_iter<I: IntoIterator<Item = (NodeId, T)>>(entries: I) -> Self {
        let mut table = Self::default();
        entries.into_iter().for_each(|(node, value)| table.insert(node, value));
        table
    }
}

impl<T> Index<&NodeId> for NodeTable<T> {
    type Output = T;

    fn index(&self, node: &NodeId) -> &T {
        self.get(node).unwrap_or_else(|| panic!("the table has no entry for {node}"))
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::ids::Role;

    use super::*;

    #[test]
    fn entries_are_found_and_listed_in_the_order_of_their_nodes() {
        let mut table = NodeTable::<u32>::default();
        let roles = [Role::Manager, Role::Server, Role::Store, Role::Gateway];
        let mut nodes = roles.map(|role| [7, 0].map(|index| NodeId::new(role, index))).concat();
        nodes.iter().for_each(|node| *table.get_or_insert_default(*node) += node.index);
        let removed = nodes.remove(2);
        table.retain(|node| node != removed);
        nodes.sort_unstable();
        let entries = table.iter().map(|(node, value)| (*node, *value));
        assert!(entries.eq(nodes.iter().map(|node| (*node, node.index))));
        for node in [removed, NodeId::new(Role::Store, 8), NodeId::new(Role::Tool, 0)] {
            assert_eq!(table.get(&node), None);
        }
    }
}
