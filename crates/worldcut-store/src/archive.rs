//! What the store has on disk: its files, the index of their layers, and their damage.

use std::sync::Arc;

use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::store_status::DeletionProof;

use super::damage::Damage;
use super::deletion::Deletions;
use super::file::{File, FileTable, ReadError};
use super::frame::ReadFault;
use super::index::Index;
use super::requirements::Requirements;

pub(super) struct Archive {
    pub files: FileTable,
    pub index: Index,
    pub damage: Damage,
    pub deletions: Deletions,
}

impl Archive {
    pub(super) fn handle_read_error(&mut self, error: ReadError) {
        self.damage.handle_read_error(error, &mut self.index);
        self.deletions.withdraw_request();
    }

    pub(super) fn handle_scrub_fault(&mut self, file: &Arc<File>, fault: &ReadFault) {
        self.damage.handle_fault(file, fault, &mut self.index);
        self.deletions.withdraw_request();
    }

    /// Finds the data that the current `requirements` no longer need, but that only a proof can delete.
    pub(super) fn request_deletions(&mut self, now: Time, requirements: &Requirements) {
        self.damage.record_heads(requirements, &self.index);
        self.deletions.update_request(now, requirements, &self.index, &self.damage);
    }

    pub(super) fn apply_proof(
        &mut self,
        now: Time,
        proof: &DeletionProof,
        requirements: &Requirements,
    ) {
        self.deletions.apply_proof(now, proof, requirements, &mut self.index, &mut self.damage);
    }
}
