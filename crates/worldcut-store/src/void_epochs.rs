//! Hides the layers of an abandoned history whose epochs the store's lineage gives to another.
//!
//! A layer names no history, and its file has other layers too. So an empty marker file records that
//! a range of epochs is void in the files up to some number. It is durable before `pins` is replaced.

use std::ops::Range;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;

use super::Store;
use super::frame::Entry;

pub(super) struct VoidEpochs {
    pub last_file_number: u64,
    pub epochs: Range<Epoch>,
}

impl VoidEpochs {
    pub(super) fn parse_marker_name(name: &str) -> Option<Self> {
        let (number, range) = name.split_once(".void-")?;
        let (start, end) = range.split_once('-')?;
        let epochs = start.parse().ok()?..end.parse().ok()?;
        Some(Self { last_file_number: number.parse().ok()?, epochs })
    }

    pub(super) fn get_marker_name(&self) -> String {
        format!("{:010}.void-{}-{}", self.last_file_number, self.epochs.start, self.epochs.end)
    }

    /// Returns whether the layer of `entry` ends at a void epoch, or applies to one.
    pub(super) fn contains_layer(&self, entry: &Entry) -> bool {
        let (epochs, id) = (&self.epochs, entry.key.id);
        epochs.contains(&id.from)
            || epochs.contains(&id.to)
            || entry.covers.iter().any(|it| *it.start() < epochs.end && epochs.start <= *it.end())
    }
}

impl Store {
    /// Discards the layers that would be taken for another history's once the store has `placement`.
    pub(super) fn discard_void_layers(&mut self, now: Time, placement: &Placement) {
        let Some(old) = self.catalog.copy.placement.clone() else { return };
        if old.get_id().0 == placement.get_id().0 {
            return;
        }
        let highest_epoch = self.watermark.complete.max(old.first_epoch);
        for epochs in old.lineage.list_reassigned_epochs(highest_epoch, &placement.lineage) {
            tracing::info!(
                "discarding any layers of epochs {epochs:?}, which change their history"
            );
            let void = VoidEpochs { last_file_number: self.files.get_last_number(), epochs };
            self.repairer.abort_repairs(now);
            self.unconfirmed.retain(|record| !void.contains_layer(&record.entry));
            for appender in [&mut self.log, &mut self.bulk] {
                appender.discard_records(|entry| void.contains_layer(entry));
            }
            self.catalog.unsynced_markers.push(void.get_marker_name());
            self.index.add_void_epochs(void);
        }
    }
}
