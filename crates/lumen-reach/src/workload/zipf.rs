//! Zipf-distributed ranks, by rejection sampling from a step function.
//!
//! Every simulated transfer draws one. `rand_distr` evaluates about four powers for each. Here an
//! alias table yields a step in constant time, and about one draw in thirty evaluates a power.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use rand::{Rng, RngExt};
use rand_distr::weighted::WeightedAliasIndex;

/// A *step* is the ranks that share their highest set bit and this many bits after it. They are
/// all proposed with the weight of the first.
const STEP_BITS: u32 = 3;

/// Draws rank `k` with a probability proportional to `k` to the power of minus the exponent.
#[derive(Clone, Debug)]
pub struct ZipfRanks {
    exponent: f64,
    /// Element `n` draws one of the steps up to `n`. It is built on its first use.
    step_choices: Vec<OnceLock<WeightedAliasIndex<f64>>>,
}

impl ZipfRanks {
    /// `exponent` must not be negative.
    pub fn new(exponent: f64) -> Self {
        Self { exponent, step_choices: vec![OnceLock::new(); find_step(u32::MAX) + 1] }
    }

    /// Returns a rank from 1 to `count`, or `None` if `count` is 0.
    pub fn choose_rank(&self, count: u32, generator: &mut impl Rng) -> Option<u32> {
        let last_step = (count > 0).then(|| find_step(count))?;
        let steps = self.step_choices[last_step].get_or_init(|| self.weigh_steps(last_step));
        loop {
            let ranks = get_step_ranks(generator.sample(steps));
            let (first, rank) = (*ranks.start(), generator.random_range(ranks));
            let (ratio, draw) = (f64::from(first) / f64::from(rank), generator.random::<f64>());
            // The line is below the power, so a draw under it needs no exact comparison.
            let is_accepted = draw <= 1.0 - self.exponent.max(1.0) * (1.0 - ratio)
                || draw <= ratio.powf(self.exponent);
            if is_accepted && rank <= count {
                return Some(rank);
            }
        }
    }

    fn weigh_steps(&self, last_step: usize) -> WeightedAliasIndex<f64> {
        let weights = (0..=last_step).map(get_step_ranks).map(|ranks| {
            let (first, last) = ranks.into_inner();
            f64::from(last - first + 1) * f64::from(first).powf(-self.exponent)
        });
        WeightedAliasIndex::new(weights.collect()).expect("the first weight is 1")
    }
}

/// Returns the index of the step that has `rank`, which is at least 1.
fn find_step(rank: u32) -> usize {
    let shift = rank.ilog2().saturating_sub(STEP_BITS);
    ((shift << STEP_BITS) + (rank >> shift) - 1) as usize
}

fn get_step_ranks(step: usize) -> RangeInclusive<u32> {
    let shift = ((step as u32 + 1) >> STEP_BITS).saturating_sub(1);
    let first = (step as u32 + 1 - (shift << STEP_BITS)) << shift;
    first..=first + ((1 << shift) - 1)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;

    use super::*;

    #[test]
    fn frequencies_pass_a_chi_squared_test() {
        const DRAW_COUNT: u32 = 2_000_000;
        let mut generator = Pcg64Mcg::seed_from_u64(1);
        for (exponent, count) in [(0.0, 100), (0.4, 1), (0.99, 300), (2.0, 60), (3.0, 30)] {
            let (ranks, mut counts) = (ZipfRanks::new(exponent), vec![0.0; count as usize]);
            for _ in 0..DRAW_COUNT {
                counts[ranks.choose_rank(count, &mut generator).unwrap() as usize - 1] += 1.0;
            }
            let weights = (1..=count).map(|rank| f64::from(rank).powf(-exponent));
            let scale = f64::from(DRAW_COUNT) / weights.clone().sum::<f64>();
            let errors = weights
                .zip(counts)
                .map(|(weight, actual)| (actual - weight * scale).powi(2) / (weight * scale));
            let (statistic, mean) = (errors.sum::<f64>(), f64::from(count));
            assert!(statistic < mean + 4.0 * (2.0 * mean).sqrt(), "{statistic} at {exponent}");
        }
        assert_eq!(ZipfRanks::new(1.0).choose_rank(0, &mut generator), None);
    }
}
