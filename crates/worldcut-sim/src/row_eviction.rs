//! The part of a [`Plan`] in which servers evict cold rows.

use std::time::Duration;

use worldcut_protocol::ids::ObjectId;

use crate::disasters::Disaster;
use crate::plan::Plan;
use crate::random::{Random, Stream};

const OFFLINE_PLAYER_COUNT: usize = 6;

impl Plan {
    /// Makes every server evict above `byte_count`. With 1, it evicts whatever it may.
    pub fn with_resident_limit(mut self, byte_count: usize) -> Self {
        self.settings.server.max_resident_bytes = byte_count;
        self.stream_delay.get_or_insert_default();
        self
    }

    /// Chooses a limit that holds no object, or the rows of about half of a server's objects.
    pub fn with_random_resident_limit(self) -> Self {
        let random = &mut Random::new(self.seed.rotate_left(32) ^ 1, Stream::Plan);
        let object_count = (self.player_count + OFFLINE_PLAYER_COUNT) / self.server_count as usize
            + 2 * self.shards_per_server as usize;
        let half_bytes = object_count * (self.canvas_bytes + 500) / 2;
        let byte_count = random.choose_one(&[1, 1, half_bytes, 3 * half_bytes]);
        self.with_resident_limit(byte_count)
    }

    /// Gives a limit to half of the plans that load lazily.
    pub fn draw_resident_limit(self) -> Self {
        let random = &mut Random::new(self.seed.rotate_left(32), Stream::Plan);
        // That disaster loses whole replica groups, so it is skipped under a limit.
        let needs_all_rows = self.disasters.contains(&Disaster::LostQuorum);
        match self.stream_delay.is_some() && !needs_all_rows && random.draw_bool(0.5) {
            true => self.with_random_resident_limit(),
            false => self,
        }
    }

    /// Makes the servers' rows cross their limit in both directions, so that evictions meet streams of
    /// many chunks.
    pub fn with_memory_oscillation(mut self) -> Self {
        let random = &mut Random::new(self.seed.rotate_left(32) ^ 2, Stream::Plan);
        // A chunk has whole pages, and each object of this size fills one.
        self.canvas_bytes = 33_000;
        self.row_chunk_bytes = Some(random.choose_one(&[10_000, 33_000, 33_000, 66_000]));
        (self.server_count, self.shards_per_server, self.player_count) = (2, 1, 2);
        self.jobs.limit = Duration::from_millis(20);
        self.stream_delay = Some(Duration::ZERO);
        self.max_padding_bytes = 24 * self.canvas_bytes;
        self.load_duration = Duration::from_millis(1_500);
        self.mean_action_gap = self.load_duration / 200;
        self.mean_fault_gap = self.mean_fault_gap.max(self.load_duration / 2);
        let limit_bytes = random.choose_one(&[26, 30, 34]) * self.canvas_bytes;
        self.with_resident_limit(limit_bytes)
    }

    /// Applies [`Self::with_memory_oscillation`] to a tenth of the plans with a limit.
    pub(crate) fn draw_memory_oscillation(self) -> Self {
        let random = &mut Random::new(self.seed.rotate_left(32) ^ 3, Stream::Plan);
        match self.settings.server.max_resident_bytes != 0 && random.draw_bool(0.1) {
            true => self.with_memory_oscillation(),
            false => self,
        }
    }

    /// Returns the number of player objects. Those from index `player_count` on have no client, so
    /// servers evict them between the payments, gifts and migrations of the others' actions.
    pub fn count_player_objects(&self) -> usize {
        let evicts = self.settings.server.max_resident_bytes != 0 && self.canvas_bytes < 100_000;
        self.player_count + if evicts { OFFLINE_PLAYER_COUNT } else { 0 }
    }

    pub fn list_player_objects(&self) -> impl Iterator<Item = ObjectId> + '_ {
        (0..self.count_player_objects()).map(|index| self.get_player(index))
    }
}
