//! The load generator: worker processes, each with a share of the players.
//!
//! A process may hold 20,000 sockets and a thread can serve about as many actions a second, so a
//! large workload needs several workers even on one machine.

mod bot;
mod group;
mod link;
mod live;
mod player;
mod pool;
mod recorder;
mod schedule;
mod socket;
mod steps;
mod worker;

use std::str::FromStr;

pub use pool::WorkerPool;
use serde::{Deserialize, Serialize};
pub use steps::Steps;
pub use worker::{Assignment, Order, run_worker, serve_standard_input};

/// Every `count`-th player, starting with the one of rank `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Divides this share into `count` equal ones.
    fn split(self, count: u32) -> impl Iterator<Item = Self> {
        (0..count).map(move |part| Self {
            index: self.index + part * self.count,
            count: self.count * count,
        })
    }

    /// Returns the index within this share of the player with `rank`.
    fn find_index(self, rank: u32) -> Option<usize> {
        (rank % self.count == self.index).then_some((rank / self.count) as usize)
    }

    /// Returns how many of the ranks below `player_count` are in this share.
    fn count_ranks(self, player_count: u32) -> usize {
        player_count.saturating_sub(self.index).div_ceil(self.count) as usize
    }
}

/// Returns whether `shares` has each share of one division exactly once.
pub fn is_whole(shares: &[Share]) -> bool {
    let indices: std::collections::BTreeSet<_> = shares.iter().map(|share| share.index).collect();
    shares.iter().all(|share| [shares.len(), indices.len()] == [share.count as usize; 2])
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share = parse().filter(|share| share.index < share.count && share.count <= 1000);
        share.ok_or("expected I/N with 0 <= I < N <= 1000, such as 0/4")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_shares_hold_each_rank_once() {
        let machines = (0..3).map(|index| Share { index, count: 3 });
        let shares: Vec<_> = machines.flat_map(|share| share.split(4)).collect();
        for rank in 0..100 {
            let holders: Vec<_> =
                shares.iter().filter(|it| it.find_index(rank).is_some()).collect();
            assert_eq!(holders.len(), 1);
            assert_eq!(holders[0].find_index(rank), Some(holders[0].count_ranks(rank)));
        }
    }
}
