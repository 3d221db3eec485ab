//! The timers and tick handlers that a tick does not wait for: slow ones, and any beyond its budget.
//!
//! They run as the scheduler finds time. A deferred timer is still a row of its object, so nothing
//! here is saved. An object has at most one deferred run of its tick handler.

use std::collections::{HashMap, HashSet};

use foldhash::fast::FixedState;

use super::Server;
use super::fair_queue::FairQueue;
use super::step::{STEP_TIME, Step};
use crate::ids::{ObjectId, ShardId, Tick};
use crate::protocol::traffic::Flow;
use crate::world::{Dispatcher, TickTask};

#[derive(Default)]
pub(super) struct TickQueue {
    pub deferred: FairQueue<Flow, (ShardId, TickTask)>,
    tasks: HashSet<(ShardId, TickTask), FixedState>,
    /// The flow and the number of each object's deferred tasks. One flow keeps them in order.
    objects: HashMap<ObjectId, (Flow, usize), FixedState>,
    /// The tick that each deferred tick handler saw, if it has run since the server's tick started.
    seen_ticks: HashMap<(ShardId, TickTask), Tick, FixedState>,
}

impl TickQueue {
    pub(super) fn start_tick(&mut self) {
        self.deferred.decay_costs();
        self.seen_ticks.clear();
    }

    /// Returns false if the tick should run `task` itself.
    #[inline]
    pub(super) fn defer_task(
        &mut self,
        dispatcher: &Dispatcher,
        task: TickTask,
        is_over_budget: bool,
    ) -> bool {
        let may_defer = is_over_budget || self.deferred.has_flows() || !self.seen_ticks.is_empty();
        let Some(object) = task.get_object().filter(|_| may_defer) else { return false };
        let shard = dispatcher.shard.id;
        let has_run = self.seen_ticks.get(&(shard, task)) == Some(&dispatcher.shard.summary.tick);
        if has_run || self.tasks.contains(&(shard, task)) {
            return true;
        }
        let Some(task_type) = dispatcher.find_task_type(task) else { return false };
        let type_flow = Flow::Type(shard, task_type);
        let is_slow = |flow| self.deferred.estimate_cost(flow) > STEP_TIME;
        let flow = match self.objects.get(&object) {
            Some((flow, _)) => *flow,
            None if is_slow(Flow::Object(object)) => Flow::Object(object),
            None if is_over_budget || is_slow(type_flow) => type_flow,
            None => return false,
        };
        self.objects.entry(object).or_insert((flow, 0)).1 += 1;
        self.tasks.insert((shard, task));
        self.deferred.push_item(flow, (shard, task));
        true
    }

    fn pop_task(&mut self, flow: Flow) -> Option<(ShardId, TickTask)> {
        let (shard, task) = self.deferred.pop_item(flow)?;
        self.tasks.remove(&(shard, task));
        let object = task.get_object()?;
        let (_, count) = self.objects.get_mut(&object)?;
        *count -= 1;
        if *count == 0 {
            self.objects.remove(&object);
        }
        Some((shard, task))
    }
}

impl Server {
    pub(super) fn run_deferred_task(&mut self, flow: Flow, step: &mut Step) {
        let cost = match self.run.tick_queue.pop_task(flow) {
            Some((shard, task)) if self.runs_shard(shard) => {
                if let TickTask::TickHandler(_) = task {
                    let tick = self.shards[&shard].shard.summary.tick;
                    self.run.tick_queue.seen_ticks.insert((shard, task), tick);
                }
                self.run_tick_work(shard, step, |dispatcher| dispatcher.run_tick_task(task))
            }
            _ => step.measure_cost(),
        };
        self.run.tick_queue.deferred.charge_flow(flow, cost);
    }
}
