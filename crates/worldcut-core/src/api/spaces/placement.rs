//! Chooses the shard of a new space, or of a new cell of a continent.

use worldcut_protocol::ids::ShardId;
use worldcut_protocol::protocol::traffic::Pressure;

use crate::api::Context;

/// The number of random shards among which the best one is chosen.
const CANDIDATE_COUNT: usize = 8;

/// Loads are compared in steps of this many percent. Reports lag, and an empty space adds no load, so
/// a finer comparison would send every new space to one server.
const BUSY_PERCENT_STEP: u8 = 20;

impl Context<'_> {
    /// Returns a shard that is not in `holders`, which must lack one.
    pub(super) fn choose_space_shard(&mut self, holders: &[ShardId]) -> ShardId {
        let shard_count = self.executor.owners.len();
        let candidates = [(); CANDIDATE_COUNT].map(|()| {
            let first = self.generate_random() as usize % shard_count;
            let mut shards = (first..shard_count).chain(0..first).map(|it| ShardId(it as u16));
            shards.find(|shard| !holders.contains(shard)).expect("`holders` lacks a shard")
        });
        let best = candidates.into_iter().min_by_key(|shard| self.rank_shard(*shard, holders));
        best.expect("there are candidates")
    }

    /// Returns a key that is lower for a better shard.
    fn rank_shard(&self, shard: ShardId, holders: &[ShardId]) -> impl Ord + use<> {
        let (executor, server) = (&*self.executor, self.executor.owners[shard.to_index()]);
        let pressure = match executor.owns_shard(shard) {
            true => executor.pressure,
            false => executor.congested.get(&server).copied().unwrap_or(Pressure::Normal),
        };
        let is_split = self.shard.table.indexes.splits.values().any(|it| it.involves_shard(shard));
        let cells = holders.iter().filter(|holder| executor.owners[holder.to_index()] == server);
        let busy_percent = executor.busy_percents.get(server.index as usize).unwrap_or(&0);
        (pressure, is_split, cells.count(), busy_percent / BUSY_PERCENT_STEP)
    }
}
