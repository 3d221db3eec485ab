//! The destroyed objects that a rollback could still bring back.

use std::collections::BTreeMap;

use worldcut_protocol::ids::{Epoch, ObjectId};

/// The objects that this server has seen destroyed since the newest complete snapshot.
#[derive(Default)]
pub(crate) struct Destructions(BTreeMap<ObjectId, Epoch>);

impl Destructions {
    pub(super) fn add_object(&mut self, id: ObjectId, epoch: Epoch) {
        self.0.insert(id, epoch);
    }

    pub(super) fn contains(&self, id: ObjectId) -> bool {
        self.0.contains_key(&id)
    }

    /// Forgets the destructions that snapshot `complete` holds.
    pub(super) fn remove_saved(&mut self, complete: Epoch) {
        self.0.retain(|_, epoch| *epoch > complete);
    }
}
