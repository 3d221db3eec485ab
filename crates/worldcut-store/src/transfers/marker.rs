//! An epoch that is stored in the name of an empty file, so that a full disk can usually record it.

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;

use super::segment::remove_file;

pub(super) struct Marker {
    prefix: &'static str,
    pub epoch: Epoch,
    /// The epochs in the names of the existing files. The last one is durable.
    saved_epochs: Vec<Epoch>,
}

impl Marker {
    /// Takes the highest epoch that follows `prefix` in `names`, or 0.
    pub(super) fn parse<'a>(prefix: &'static str, names: impl Iterator<Item = &'a String>) -> Self {
        let epochs = names.filter_map(|name| name.strip_prefix(prefix)?.parse().ok());
        let mut saved_epochs = Vec::from_iter(epochs);
        saved_epochs.sort_unstable();
        Self { prefix, epoch: saved_epochs.last().copied().unwrap_or(0), saved_epochs }
    }

    /// Makes `epoch` durable if it has changed. After an error the next call tries again.
    pub(super) fn save(&mut self, disk: &dyn Disk) {
        if self.saved_epochs.last().copied().unwrap_or(0) == self.epoch {
            return;
        }
        let format_name = |epoch: Epoch| format!("{}{epoch}", self.prefix);
        let name = format_name(self.epoch);
        self.saved_epochs.retain(|epoch| *epoch != self.epoch);
        if disk.append(&name, &[]).and_then(|()| disk.sync_directory()).is_ok() {
            self.saved_epochs.retain(|epoch| remove_file(disk, &format_name(*epoch)).is_err());
            self.saved_epochs.push(self.epoch);
        } else {
            _ = remove_file(disk, &name);
        }
    }
}
