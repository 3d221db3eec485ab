//! Hides the layers of an abandoned history whose epochs the store's lineage gives to another.
//!
//! A layer names no history, and its file has other layers too. So an empty marker file records that
//! a range of epochs is void in the files up to some number. It is durable before `pins` is replaced.

use std::ops::Range;

use worldcut_protocol::ids::Epoch;
use worldcut_protocol::placement::Placement;

use super::cluster_view::ClusterView;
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

    /// Lists the epochs whose layers would be taken for another history's once `view` has `placement`.
    pub(super) fn list_reassigned(
        view: &ClusterView,
        placement: &Placement,
        last_file_number: u64,
    ) -> Vec<Self> {
        let old = view.catalog.copy.placement.as_ref();
        let Some(old) = old.filter(|old| old.get_id().0 != placement.get_id().0) else {
            return Vec::new();
        };
        let highest_epoch = view.watermark.complete.max(old.first_epoch);
        let ranges = old.lineage.list_reassigned_epochs(highest_epoch, &placement.lineage);
        ranges.into_iter().map(|epochs| Self { last_file_number, epochs }).collect()
    }
}
