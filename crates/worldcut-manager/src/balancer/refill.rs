//! Chooses the shards that refill a server, in a time that does not grow with the world.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_protocol::ids::{NodeId, ShardId};

use super::Layout;

/// A target that can take none of this many shards lacks memory or links, and is not refilled further.
pub(super) const MAX_CANDIDATE_COUNT: usize = 128;

/// A source's shard count, whether it has a shard that was another server's initially, and its id.
type Rank = (usize, bool, NodeId);

/// The shards of a [`Layout`] that are not planned to move, indexed for [`Self::move_shard_to`].
#[derive(Default)]
pub(super) struct RefillSources {
    /// By initial server, and then by owner. The shards of their initial server are not included.
    displaced_shards: BTreeMap<NodeId, BTreeMap<NodeId, BTreeSet<ShardId>>>,
    /// The same shards, by owner.
    foreign_shards: BTreeMap<NodeId, BTreeSet<ShardId>>,
    ranks: BTreeSet<Rank>,
    mean_count: f64,
}

impl RefillSources {
    pub(super) fn new(layout: &Layout, mean_count: f64) -> Self {
        let mut sources = Self { mean_count, ..Self::default() };
        for (&owner, server) in &layout.servers {
            for &shard in &server.shards {
                let initial = layout.initial_servers[shard.to_index()];
                if initial != owner {
                    let displaced = sources.displaced_shards.entry(initial).or_default();
                    displaced.entry(owner).or_default().insert(shard);
                    sources.foreign_shards.entry(owner).or_default().insert(shard);
                }
            }
            sources.ranks.insert(sources.get_rank(layout, owner));
        }
        sources
    }

    fn get_rank(&self, layout: &Layout, server: NodeId) -> Rank {
        let has_foreign_shard = self.foreign_shards.get(&server).is_some_and(|it| !it.is_empty());
        (layout.servers[&server].shard_count, has_foreign_shard, server)
    }

    /// Plans one move to `target` from a server with at least two more shards. Returns false if there is none.
    pub(super) fn move_shard_to(&mut self, layout: &mut Layout, target: NodeId) -> bool {
        let Some((shard, source)) = self.choose_shard(layout, target) else { return false };
        for server in [source, target] {
            self.ranks.remove(&self.get_rank(layout, server));
        }
        let displaced = self.displaced_shards.get_mut(&layout.initial_servers[shard.to_index()]);
        let lists =
            [displaced.and_then(|it| it.get_mut(&source)), self.foreign_shards.get_mut(&source)];
        lists.into_iter().flatten().for_each(|shards| _ = shards.remove(&shard));
        layout.move_shard(shard, source, target);
        let ranks = [source, target].map(|server| self.get_rank(layout, server));
        self.ranks.extend(ranks);
        true
    }

    /// The initial shards of `target` come first, from owners with more than the mean count. Then the fullest
    /// source gives one, if possible one that was not its own initially.
    fn choose_shard(&self, layout: &Layout, target: NodeId) -> Option<(ShardId, NodeId)> {
        let min_count = layout.servers[&target].shard_count + 2;
        let owners = self.displaced_shards.get(&target).into_iter().flatten();
        let owners = owners.filter(|(_, shards)| !shards.is_empty());
        let mut owners =
            Vec::from_iter(owners.map(|(id, it)| (layout.servers[id].shard_count, *id, it)));
        owners.retain(|(count, ..)| *count >= min_count && *count as f64 > self.mean_count);
        owners.sort_unstable_by_key(|(shard_count, id, _)| (*shard_count, *id));
        let initial = owners.into_iter().rev();
        let initial =
            initial.flat_map(|(_, id, shards)| shards.iter().rev().map(move |it| (*it, id)));
        let sources = self.ranks.iter().rev().take_while(|(count, ..)| *count >= min_count);
        let others = sources.flat_map(|&(.., id)| {
            let foreign = self.foreign_shards.get(&id).into_iter().flatten().rev();
            foreign.chain(layout.servers[&id].shards.iter().rev()).map(move |shard| (*shard, id))
        });
        let mut candidates =
            initial.take(MAX_CANDIDATE_COUNT).chain(others.take(MAX_CANDIDATE_COUNT));
        candidates.find(|(shard, _)| layout.can_take_shard(target, *shard))
    }
}
