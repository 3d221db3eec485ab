//! Zipf-distributed ranks, by rejection sampling from a step function.
//!
//! Every simulated transfer draws one. `rand_distr` evaluates about four powers for each, which was
//! a twentieth of a server's CPU time; here about one draw in twelve evaluates one.

use rand::{Rng, RngExt};

/// Each step ends about this fraction of its first rank later.
const STEP_WIDTH_DIVISOR: u32 = 12;

/// Draws rank `k` with a probability proportional to `k` to the power of minus the exponent.
#[derive(Clone, Debug)]
pub struct ZipfRanks {
    exponent: f64,
    steps: Vec<Step>,
}

/// Consecutive ranks, which are all proposed with the weight of the first.
#[derive(Clone, Debug)]
struct Step {
    first: u32,
    last: u32,
    /// The weight of this step and all earlier ones.
    cumulative_weight: f64,
}

impl ZipfRanks {
    /// `exponent` must not be negative.
    pub fn new(exponent: f64) -> Self {
        let get_last = |first: u32| first.saturating_add(first / STEP_WIDTH_DIVISOR);
        let mut cumulative_weight = 0.0;
        let create_step = |first| {
            let last = get_last(first);
            cumulative_weight += f64::from(last - first + 1) * f64::from(first).powf(-exponent);
            Step { first, last, cumulative_weight }
        };
        let firsts = std::iter::successors(Some(1), |first| get_last(*first).checked_add(1));
        Self { exponent, steps: firsts.map(create_step).collect() }
    }

    /// Returns a rank from 1 to `count`, or `None` if `count` is 0.
    pub fn choose_rank(&self, count: u32, generator: &mut impl Rng) -> Option<u32> {
        let steps = &self.steps[..count_prefix(&self.steps, |step| step.first <= count)];
        let total_weight = steps.last()?.cumulative_weight;
        loop {
            let weight = generator.random::<f64>() * total_weight;
            let step = &steps[count_prefix(steps, |step| step.cumulative_weight < weight)];
            let rank = generator.random_range(step.first..=step.last);
            let (ratio, draw) =
                (f64::from(step.first) / f64::from(rank), generator.random::<f64>());
            // The line is below the power, so a draw under it needs no exact comparison.
            let is_accepted = draw <= 1.0 - self.exponent.max(1.0) * (1.0 - ratio)
                || draw <= ratio.powf(self.exponent);
            if is_accepted && rank <= count {
                return Some(rank);
            }
        }
    }
}

/// Like `partition_point`, in two rounds of independent comparisons instead of eight dependent ones.
fn count_prefix(steps: &[Step], is_in_prefix: impl Fn(&Step) -> bool) -> usize {
    const CHUNK_LENGTH: usize = 16;
    let chunks = steps.as_chunks::<CHUNK_LENGTH>().0.iter();
    let start = CHUNK_LENGTH * chunks.filter(|[.., last]| is_in_prefix(last)).count();
    let rest = &steps[start..steps.len().min(start + CHUNK_LENGTH)];
    start + rest.iter().filter(|step| is_in_prefix(step)).count()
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
