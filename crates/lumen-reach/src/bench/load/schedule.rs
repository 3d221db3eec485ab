//! The open-loop schedule: when each player acts or reconnects, whatever the cluster does.
//!
//! Every worker computes the whole schedule from the seed and keeps its own players' arrivals, so
//! the load does not depend on the number of workers.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::Share;
use crate::workload::{Load, Workload, ZipfRanks};

/// The load is constant within a slice, and its arrivals fall at random times in it.
const SLICE_S: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Arrival {
    pub time_s: f64,
    /// The player's index in the order of login, which is also its rank for `actor_zipf`.
    pub rank: u32,
    pub kind: ArrivalKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArrivalKind {
    Action,
    Reconnect,
}

pub struct Schedule {
    workload: Workload,
    share: Share,
    load: Load,
    /// The distribution of the actors under `load`, by [`ArrivalKind`].
    ranks: [ZipfRanks; 2],
    has_load_changed: bool,
    generator: Pcg64Mcg,
    slice_count: u64,
    /// The fraction of an arrival that earlier slices left over, by [`ArrivalKind`].
    remainders: [f64; 2],
    arrivals: VecDeque<Arrival>,
}

impl Schedule {
    pub fn new(workload: &Workload, share: Share) -> Self {
        Self {
            share,
            ranks: [workload.load.actor_zipf, 0.0].map(ZipfRanks::new),
            workload: workload.clone(),
            load: workload.load.clone(),
            has_load_changed: false,
            generator: Pcg64Mcg::seed_from_u64(workload.seed),
            slice_count: 0,
            remainders: [0.0; 2],
            arrivals: VecDeque::new(),
        }
    }

    /// Returns the load of the slice that the last [`Self::pop_arrival`] reached, unless it is the
    /// one that the last call returned, or the workload's first.
    pub fn take_changed_load(&mut self) -> Option<&Load> {
        std::mem::take(&mut self.has_load_changed).then_some(&self.load)
    }

    /// Returns the next arrival if it is due at `time_s`.
    pub fn pop_arrival(&mut self, time_s: f64) -> Option<Arrival> {
        let time_s = time_s.min(self.workload.duration_s);
        while self.arrivals.is_empty() && self.get_slice_start_s() < time_s {
            self.generate_slice();
        }
        self.arrivals.pop_front_if(|arrival| arrival.time_s < time_s)
    }

    fn get_slice_start_s(&self) -> f64 {
        self.slice_count as f64 * SLICE_S - self.workload.warmup_s
    }

    fn generate_slice(&mut self) {
        let start_s = self.get_slice_start_s();
        self.slice_count += 1;
        let load = self.workload.get_load(start_s + SLICE_S / 2.0);
        if load.actor_zipf != self.load.actor_zipf {
            self.ranks[ArrivalKind::Action as usize] = ZipfRanks::new(load.actor_zipf);
        }
        self.has_load_changed |= std::mem::replace(&mut self.load, load) != self.load;
        let Load { players, actions_per_s, reconnects_per_s, burst, .. } = self.load;
        let burst_s = burst.integrate_factor(start_s + SLICE_S) - burst.integrate_factor(start_s);
        for (kind, expected_count) in [
            (ArrivalKind::Action, actions_per_s * burst_s),
            (ArrivalKind::Reconnect, reconnects_per_s * SLICE_S),
        ] {
            let ranks = &self.ranks[kind as usize];
            let count = self.remainders[kind as usize] + expected_count;
            self.remainders[kind as usize] = count.fract();
            for _ in 0..count as u64 {
                let time_s = start_s + self.generator.random_range(0.0..SLICE_S);
                let Some(rank) = ranks.choose_rank(players, &mut self.generator) else { return };
                if self.share.find_index(rank - 1).is_some() {
                    self.arrivals.push_back(Arrival { time_s, rank: rank - 1, kind });
                }
            }
        }
        self.arrivals
            .make_contiguous()
            .sort_by(|first, second| first.time_s.total_cmp(&second.time_s));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[test]
    fn arrivals_follow_the_phases_ramps_and_bursts() {
        let workload = Workload::from_toml(include_str!("../../../workloads/format.toml"));
        let mut schedule = Schedule::new(&workload.unwrap(), Share::WHOLE);
        let arrivals: Vec<_> = std::iter::from_fn(|| schedule.pop_arrival(1e9)).collect();
        assert!(arrivals.is_sorted_by_key(|arrival| arrival.time_s));
        let count_arrivals = |kind, times_s: Range<f64>| {
            arrivals.iter().filter(|it| it.kind == kind && times_s.contains(&it.time_s)).count()
        };
        for (kind, times_s, expected_count) in [
            (ArrivalKind::Action, -5.0..10.0, 30_000),
            (ArrivalKind::Action, 12.0..13.0, 3_000),
            (ArrivalKind::Action, 20.0..20.2, 3_200),
            (ArrivalKind::Action, 21.0..25.0, 16_000),
            (ArrivalKind::Action, 60.0..1e9, 0),
            (ArrivalKind::Reconnect, -5.0..60.0, 130),
        ] {
            let count = count_arrivals(kind, times_s.clone());
            assert!(count.abs_diff(expected_count) <= 1, "{count} in {times_s:?}");
        }
        let count_rank = |rank| arrivals.iter().filter(|arrival| arrival.rank == rank).count();
        assert!(count_rank(0) > 10 * count_rank(999));
        assert_eq!(count_rank(1000), 0);
    }
}
