//! Start-time fair queueing: flows share time, and each flow's items keep their order.

use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;

use super::step::STEP_TIME;

/// The time of a flow's turn. The results of one turn share the writes to their client's socket.
const QUANTUM_NS: u64 = 250_000;

/// A handler below this cost is not worth tracking, and lowers its flow's load.
pub(super) const MIN_TRACKED_COST: Duration = Duration::from_micros(20);

/// The most empty queues that are kept for new flows, and their largest capacity.
const MAX_SPARE_QUEUE_COUNT: usize = 256;
const MAX_SPARE_QUEUE_CAPACITY: usize = 4;

struct FlowState<T> {
    items: VecDeque<T>,
    /// The virtual time up to which the flow has been served.
    finish_ns: u64,
    /// The flow's round, and its order within that round, while it has items and is not suspended.
    rank: Option<(u64, u64)>,
    /// A decaying maximum of the costs of its handlers.
    estimate: Duration,
    /// A decaying sum of those costs.
    load: Duration,
    is_suspended: bool,
}

pub(super) struct FairQueue<K, T> {
    flows: IndexMap<K, FlowState<T>, FixedState>,
    ready: BTreeSet<((u64, u64), K)>,
    /// The highest round that has been served. A round is [`QUANTUM_NS`] of virtual time.
    round: u64,
    last_order: u64,
    expensive: BTreeSet<K>,
    /// Most flows have one item at a time. The queue that was emptied last is still in the cache.
    spare_queues: Vec<VecDeque<T>>,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (flows, ready, expensive, spare_queues) = Default::default();
        Self { flows, ready, round: 0, last_order: 0, expensive, spare_queues }
    }
}

impl<K: Copy + Ord + Hash, T> FairQueue<K, T> {
    pub(super) fn is_empty(&self) -> bool {
        self.ready.is_empty()
    }

    /// Returns whether any flow has items or a remembered cost.
    pub(super) fn has_flows(&self) -> bool {
        !self.flows.is_empty()
    }

    /// Returns the flows that have lately used more than a step.
    pub(super) fn get_expensive_flows(&self) -> &BTreeSet<K> {
        &self.expensive
    }

    /// Returns the time that the next handler of flow `key` may take, estimated from its last ones.
    pub(super) fn estimate_cost(&self, key: K) -> Duration {
        self.flows.get(&key).map_or(Duration::ZERO, |flow| flow.estimate)
    }

    /// Lists the flows that have items, in the order of their turns.
    pub(super) fn list_backlogs(&self) -> impl Iterator<Item = (K, &VecDeque<T>)> {
        self.ready.iter().map(|(_, key)| (*key, &self.flows[key].items))
    }

    /// Returns the first flow in turn whose estimated cost is at most `max_cost`, and that cost.
    pub(super) fn find_next(&self, max_cost: Duration) -> Option<(K, Duration)> {
        let mut estimates = self.ready.iter().map(|(_, key)| (*key, self.estimate_cost(*key)));
        estimates.find(|(_, estimate)| *estimate <= max_cost)
    }

    pub(super) fn push_item(&mut self, key: K, item: T) {
        self.update_items(key, |items| items.push_back(item));
    }

    pub(super) fn pop_item(&mut self, key: K) -> Option<T> {
        let (rank, item) = self.update_flow(key, |flow| (flow.rank, flow.items.pop_front()));
        self.round = self.round.max(rank?.0);
        item
    }

    pub(super) fn update_items<R>(
        &mut self,
        key: K,
        update: impl FnOnce(&mut VecDeque<T>) -> R,
    ) -> R {
        self.update_flow(key, |flow| update(&mut flow.items))
    }

    /// A suspended flow keeps its items, and gets no turn.
    pub(super) fn set_suspended(&mut self, key: K, is_suspended: bool) {
        self.update_flow(key, |flow| flow.is_suspended = is_suspended);
    }

    /// Records that a handler of flow `key` took `cost`.
    pub(super) fn charge_flow(&mut self, key: K, cost: Duration) {
        let is_expensive = self.update_flow(key, |flow| {
            flow.finish_ns += cost.as_nanos() as u64;
            // A preemption looks like a slow handler, so a few cheap ones must undo its effect.
            flow.estimate = cost.max(flow.estimate - flow.estimate / 4);
            flow.load = if cost < MIN_TRACKED_COST { flow.load / 2 } else { flow.load + cost };
            flow.load > STEP_TIME
        });
        match is_expensive {
            true => self.expensive.insert(key),
            false => self.expensive.remove(&key),
        };
    }

    /// Ages the measurements by one tick, and forgets the idle flows that they no longer affect.
    pub(super) fn decay_costs(&mut self) {
        let start_ns = if self.is_empty() { u64::MAX } else { self.get_start_ns() };
        self.flows.retain(|_, flow| {
            flow.load -= flow.load / 16;
            flow.estimate -= flow.estimate / 256;
            let is_costly = flow.load.max(flow.estimate) > STEP_TIME / 4;
            !flow.items.is_empty() || flow.is_suspended || is_costly || flow.finish_ns > start_ns
        });
        self.expensive.retain(|key| self.flows.get(key).is_some_and(|flow| flow.load > STEP_TIME));
    }

    /// A flow that was idle starts one round early, so it precedes every flow with a backlog.
    fn get_start_ns(&self) -> u64 {
        self.round.saturating_sub(1) * QUANTUM_NS
    }

    fn update_flow<R>(&mut self, key: K, update: impl FnOnce(&mut FlowState<T>) -> R) -> R {
        let start_ns = self.get_start_ns();
        let flow = self.flows.entry(key).or_insert_with(|| FlowState {
            items: VecDeque::new(),
            finish_ns: 0,
            rank: None,
            estimate: Duration::ZERO,
            load: Duration::ZERO,
            is_suspended: false,
        });
        flow.finish_ns = flow.finish_ns.max(start_ns);
        let old_round = flow.finish_ns / QUANTUM_NS;
        if flow.items.capacity() == 0 {
            flow.items = self.spare_queues.pop().unwrap_or_default();
        }
        let result = update(flow);
        if flow.items.is_empty()
            && (1..=MAX_SPARE_QUEUE_CAPACITY).contains(&flow.items.capacity())
            && self.spare_queues.len() < MAX_SPARE_QUEUE_COUNT
        {
            self.spare_queues.push(std::mem::take(&mut flow.items));
        }
        let round = flow.finish_ns / QUANTUM_NS;
        let is_ready = !flow.items.is_empty() && !flow.is_suspended;
        if let Some(rank) = flow.rank.take_if(|_| round != old_round || !is_ready) {
            self.ready.remove(&(rank, key));
        }
        if flow.rank.is_none() && is_ready {
            self.last_order += 1;
            self.ready.insert((*flow.rank.insert((round, self.last_order)), key));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each item is its own cost.
    type Queue = FairQueue<u32, Duration>;

    fn push_items(queue: &mut Queue, key: u32, count: usize, cost_us: u64) {
        (0..count).for_each(|_| queue.push_item(key, Duration::from_micros(cost_us)));
    }

    fn serve_item(queue: &mut Queue, max_cost: Duration) -> Option<u32> {
        let (key, _) = queue.find_next(max_cost)?;
        let cost = queue.pop_item(key)?;
        queue.charge_flow(key, cost);
        Some(key)
    }

    #[test]
    fn flows_with_a_backlog_get_equal_time_and_not_equal_counts() {
        let (mut queue, mut counts) = (Queue::default(), [0; 3]);
        for (key, cost_us) in [(0, 10), (1, 1_000), (2, 20_000)] {
            push_items(&mut queue, key, 20_000, cost_us);
        }
        for _ in 0..10_105 {
            counts[serve_item(&mut queue, Duration::MAX).unwrap() as usize] += 1;
        }
        assert_eq!(counts, [10_000, 100, 5]);
    }

    #[test]
    fn an_idle_flow_precedes_every_backlog_and_is_forgotten_within_a_minute() {
        let mut queue = Queue::default();
        (0..20).for_each(|key| push_items(&mut queue, key, 3, 20_000));
        (0..21).for_each(|_| _ = serve_item(&mut queue, Duration::MAX));
        push_items(&mut queue, 99, 1, 10);
        assert_eq!(serve_item(&mut queue, Duration::MAX), Some(99));
        while serve_item(&mut queue, Duration::MAX).is_some() {}
        (0..1_200).for_each(|_| queue.decay_costs());
        assert!(queue.flows.is_empty() && queue.expensive.is_empty());
    }

    #[test]
    fn a_flow_above_max_cost_is_skipped_and_keeps_its_turn() {
        let mut queue = Queue::default();
        push_items(&mut queue, 0, 2, 5_000);
        serve_item(&mut queue, Duration::MAX);
        push_items(&mut queue, 1, 1_000, 100);
        assert!((0..500).all(|_| serve_item(&mut queue, STEP_TIME) == Some(1)));
        push_items(&mut queue, 0, 1, 5_000);
        assert_eq!(serve_item(&mut queue, Duration::MAX), Some(0));
    }
}
