//! The simulator's only source of randomness.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// Independent generators of one seed, so that a change to one consumer leaves the others alone.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Plan,
    Cluster,
    Faults,
    Clients,
    Workload,
    MachineLosses,
    Disasters,
    StoragePlan,
}

pub(crate) struct Random(Pcg64Mcg);

impl Random {
    pub fn new(seed: u64, stream: Stream) -> Self {
        Self(Pcg64Mcg::seed_from_u64(seed.wrapping_mul(8) + stream as u64))
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0.random()
    }

    /// Returns a value in `low..=high`.
    pub fn draw_between(&mut self, low: u64, high: u64) -> u64 {
        self.0.random_range(low..=high)
    }

    /// Returns a value in `0..length`.
    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length)
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    /// Returns a duration in `0..=limit`.
    pub fn draw_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(self.draw_between(0, limit.as_nanos() as u64))
    }

    /// # Panics
    /// If `choices` is empty.
    pub fn choose_one<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.draw_index(choices.len())]
    }

    /// Returns `None` if no choice has a positive weight.
    pub fn choose_weighted<T: Copy>(&mut self, choices: &[(T, u32)]) -> Option<T> {
        choices.choose_weighted(&mut self.0, |choice| choice.1).ok().map(|choice| choice.0)
    }
}

/// A distribution of delays with a long tail.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    /// Ordinary delays are uniform up to this value.
    pub limit: Duration,
    pub outlier_probability: f64,
    pub outlier_limit: Duration,
}

impl Latency {
    pub const fn without_outliers(limit: Duration) -> Self {
        Self { limit, outlier_probability: 0.0, outlier_limit: limit }
    }

    pub(crate) fn draw_delay(&self, random: &mut Random) -> Duration {
        let is_outlier = random.draw_bool(self.outlier_probability);
        random.draw_duration(if is_outlier { self.outlier_limit } else { self.limit })
    }
}
