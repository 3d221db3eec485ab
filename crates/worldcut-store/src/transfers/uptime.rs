//! Bounds the age of records by the store's own running time, which no step of a wall clock changes.
//!
//! Each sample is an empty file `transfers-uptime-SECONDS-EPOCH`: after that much running time, summed
//! over all processes, that was the newest complete snapshot.

use std::collections::BTreeSet;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;

use super::segment::remove_file;

const PREFIX: &str = "transfers-uptime-";
const DAY_S: u64 = 24 * 3600;
/// A restart forgets up to this much running time.
const SAMPLE_PERIOD_S: u64 = 600;

/// The running time in seconds, and the epoch.
type Sample = (u64, Epoch);

pub(super) struct UptimeSamples {
    /// The first sample of each day of running time, and the last one. Oldest first.
    samples: Vec<Sample>,
    /// Those that have a file.
    saved_samples: BTreeSet<Sample>,
    /// The running time of the earlier processes.
    initial_s: u64,
    start_time: Option<Time>,
}

fn format_name((uptime_s, epoch): Sample) -> String {
    format!("{PREFIX}{uptime_s}-{epoch}")
}

impl UptimeSamples {
    pub(super) fn parse<'a>(names: impl Iterator<Item = &'a String>) -> Self {
        let saved_samples = BTreeSet::from_iter(names.filter_map(|name| {
            let (uptime_s, epoch) = name.strip_prefix(PREFIX)?.split_once('-')?;
            Some((uptime_s.parse().ok()?, epoch.parse().ok()?))
        }));
        let initial_s = saved_samples.last().map_or(0, |(uptime_s, _)| *uptime_s);
        let samples = Vec::from_iter(saved_samples.iter().copied());
        Self { samples, saved_samples, initial_s, start_time: None }
    }

    /// Returns the last epoch that may be `day_count` days old. The store has seen each later one complete
    /// within that much running time. `complete` is the newest.
    pub(super) fn advance_time(&mut self, now: Time, complete: Epoch, day_count: u64) -> Epoch {
        let uptime_s = self.initial_s + (now - *self.start_time.get_or_insert(now)).as_secs();
        if self.samples.last().is_none_or(|(last_s, _)| uptime_s >= last_s + SAMPLE_PERIOD_S) {
            self.samples.dedup_by_key(|(sample_s, _)| *sample_s / DAY_S);
            self.samples.push((uptime_s, complete));
        }
        let is_old = |(sample_s, _): &Sample| (uptime_s - sample_s) / DAY_S >= day_count;
        self.samples.drain(..self.samples.partition_point(is_old).saturating_sub(1));
        // A recovery can return to lower epochs.
        self.samples.iter().map(|(_, epoch)| *epoch).min().unwrap_or(0)
    }

    /// Makes the samples durable, and then removes the files of dropped ones. After an error the next
    /// call tries again.
    pub(super) fn save(&mut self, disk: &dyn Disk) {
        for sample in &self.samples {
            if !self.saved_samples.contains(sample) {
                let result = disk.append(&format_name(*sample), &[]);
                if result.and_then(|()| disk.sync_directory()).is_err() {
                    _ = remove_file(disk, &format_name(*sample));
                    return;
                }
                self.saved_samples.insert(*sample);
            }
        }
        self.saved_samples.retain(|sample| {
            self.samples.contains(sample) || remove_file(disk, &format_name(*sample)).is_err()
        });
    }
}
