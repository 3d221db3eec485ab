//! A map from nodes to values that is indexed, and not searched.
//!
//! The leader looks each node up several times for each status and each reconciliation. With
//! thousands of nodes, the searches of a `BTreeMap` take most of its time.

use worldcut_protocol::ids::{NodeId, Role};

/// In the order of [`Role`]. Tools are left out, since their indices are random.
const ROLES: [Role; 4] = [Role::Manager, Role::Server, Role::Store, Role::Gateway];

/// Its memory grows with the highest index, so only nodes of the topology may be inserted.
pub(super) struct NodeTable<T>([Vec<Option<T>>; ROLES.len()]);

impl<T> Default for NodeTable<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> NodeTable<T> {
    pub(super) fn get(&self, node: NodeId) -> Option<&T> {
        self.0.get(node.role as usize)?.get(node.index as usize)?.as_ref()
    }

    /// # Panics
    /// If `node` is a tool.
    pub(super) fn get_or_insert_default(&mut self, node: NodeId) -> &mut T
    where
        T: Default,
    {
        let (slots, index) = (&mut self.0[node.role as usize], node.index as usize);
        if index >= slots.len() {
            slots.resize_with(index + 1, || None);
        }
        slots[index].get_or_insert_default()
    }

    /// Lists the entries in ascending order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (NodeId, &T)> {
        ROLES.into_iter().zip(&self.0).flat_map(|(role, slots)| {
            let slots = (0..).zip(slots);
            slots.filter_map(move |(index, slot)| Some((NodeId::new(role, index), slot.as_ref()?)))
        })
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut T)> {
        self.list_slots().filter_map(|(node, slot)| Some((node, slot.as_mut()?)))
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.list_slots().for_each(|(node, slot)| drop(slot.take_if(|_| !is_kept(node))));
    }

    fn list_slots(&mut self) -> impl Iterator<Item = (NodeId, &mut Option<T>)> {
        ROLES.into_iter().zip(&mut self.0).flat_map(|(role, slots)| {
            (0..).zip(slots).map(move |(index, slot)| (NodeId::new(role, index), slot))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_found_and_listed_in_the_order_of_their_nodes() {
        let mut table = NodeTable::<u32>::default();
        let mut nodes = ROLES.map(|role| [7, 0].map(|index| NodeId::new(role, index))).concat();
        nodes.iter().for_each(|node| *table.get_or_insert_default(*node) += node.index);
        let removed = nodes.remove(2);
        table.retain(|node| node != removed);
        nodes.sort_unstable();
        let entries = table.iter().map(|(node, value)| (node, *value));
        assert!(entries.eq(nodes.iter().map(|node| (*node, node.index))));
        for node in [removed, NodeId::new(Role::Store, 8), NodeId::new(Role::Tool, 0)] {
            assert_eq!(table.get(node), None);
        }
    }
}
