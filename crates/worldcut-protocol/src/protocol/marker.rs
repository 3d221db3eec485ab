//! Markers: Chandy-Lamport's, between hosts, with counts in place of FIFO order.

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, Generation};
use crate::placement::Placement;

/// A set of server indices, one bit each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerSet(Vec<u64>);

impl FromIterator<u32> for ServerSet {
    fn from_iter<I: IntoIterator<Item = u32>>(indices: I) -> Self {
        let mut words = Vec::new();
        for index in indices {
            let word_index = (index / u64::BITS) as usize;
            words.resize(words.len().max(word_index + 1), 0);
            words[word_index] |= 1 << (index % u64::BITS);
        }
        Self(words)
    }
}

impl ServerSet {
    /// Returns the servers that own a shard in `epoch`.
    pub fn from_owners(placement: &Placement, epoch: Epoch) -> Self {
        let shards = placement.topology.map.list_shards();
        shards.map(|shard| placement.get_owner(shard, epoch).index).collect()
    }

    pub fn count_servers(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn list_indices(&self) -> impl Iterator<Item = u32> {
        let is_set = |it: &u32| self.0[(it / u64::BITS) as usize] >> (it % u64::BITS) & 1 == 1;
        (0..self.0.len() as u32 * u64::BITS).filter(is_set)
    }
}

/// How many batches of color `epoch` the `senders` together sent to each of some servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub generation: Generation,
    pub epoch: Epoch,
    pub senders: ServerSet,
    /// Each receiver's index and count, by index. It says nothing about a server that it omits.
    pub counts: Vec<(u32, u32)>,
}

impl Marker {
    /// Adds `other` if it has other senders and the same receivers. So a repeat changes nothing.
    pub fn add_marker(&mut self, other: &Self) {
        let words = &mut self.senders.0;
        let is_disjoint = words.iter().zip(&other.senders.0).all(|(own, other)| own & other == 0);
        if !is_disjoint || !self.counts.iter().map(|it| it.0).eq(other.counts.iter().map(|it| it.0))
        {
            return;
        }
        words.resize(words.len().max(other.senders.0.len()), 0);
        words.iter_mut().zip(&other.senders.0).for_each(|(own, other)| *own |= other);
        self.counts.iter_mut().zip(&other.counts).for_each(|(own, other)| own.1 += other.1);
    }

    /// Returns the share of `receivers`, unless there are none or the marker omits one.
    pub fn select_receivers(&self, receivers: impl Iterator<Item = u32>) -> Option<Self> {
        let find_count = |receiver| {
            Some(self.counts[self.counts.binary_search_by_key(&receiver, |it| it.0).ok()?])
        };
        let mut counts: Vec<_> = receivers.map(find_count).collect::<Option<_>>()?;
        counts.sort_unstable();
        (!counts.is_empty()).then(|| Self { senders: self.senders.clone(), counts, ..*self })
    }
}
