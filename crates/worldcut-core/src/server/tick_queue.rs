//! The timers and tick handlers that a tick does not wait for: slow ones, and any beyond its budget.
//!
//! They run as the scheduler finds time. A deferred timer is still a row of its object, and a cut saves
//! the deferred tick handlers. An object has at most one deferred run of its tick handler, which
//! stands for later ticks too, unless its shard has made up for missed ones meanwhile.

use std::collections::{BTreeMap, HashMap, HashSet};

use foldhash::fast::FixedState;
use worldcut_protocol::ids::{ObjectId, ShardId, Tick};
use worldcut_protocol::protocol::traffic::Flow;

use super::Server;
use super::fair_queue::FairQueue;
use super::step::{STEP_TIME, Step};
use crate::world::{DeferredHandlers, Dispatcher, TickTask};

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

    /// Lists the objects whose tick handler is deferred.
    pub(super) fn list_ticking_objects(&self) -> impl Iterator<Item = (ShardId, ObjectId)> {
        self.tasks.iter().filter_map(|(shard, task)| Some((*shard, task.get_ticking_object()?)))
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
        // A deferred tick handler runs for its object's missed ticks first.
        let task =
            if let TickTask::MissedTick(..) = task { TickTask::TickHandler(object) } else { task };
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
        self.push_task(flow, object, (shard, task));
        true
    }

    /// Groups the tick handlers by shard. `get_tick` returns a shard's current tick.
    pub(super) fn list_handlers(
        &self,
        get_tick: impl Fn(ShardId) -> Option<Tick>,
    ) -> BTreeMap<ShardId, DeferredHandlers> {
        let mut handlers = BTreeMap::<_, DeferredHandlers>::new();
        for (shard, object) in self.list_ticking_objects() {
            handlers.entry(shard).or_default().tasks.push(TickTask::TickHandler(object));
        }
        for (&(shard, task), &tick) in &self.seen_ticks {
            if get_tick(shard) == Some(tick) {
                handlers.entry(shard).or_default().handled_objects.extend(task.get_object());
            }
        }
        handlers
    }

    fn push_task(&mut self, flow: Flow, object: ObjectId, item: (ShardId, TickTask)) {
        self.objects.entry(object).or_insert((flow, 0)).1 += 1;
        self.tasks.insert(item);
        self.deferred.push_item(flow, item);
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
    /// Queues the tick handlers of the objects that have arrived behind their shards.
    pub(super) fn defer_late_arrivals(&mut self) {
        for (id, object) in std::mem::take(&mut self.executor.late_arrivals) {
            let owned = self.shards.get_mut(&id).filter(|_| self.executor.owns_shard(id));
            let owned = owned.filter(|owned| !owned.shard.mirrors.is_awaited());
            if let Some(owned) = owned.filter(|owned| owned.shard.is_late_arrival(object)) {
                let (game, executor) = (&*self.game, &mut self.executor);
                let dispatcher = Dispatcher { game, shard: &mut owned.shard, executor };
                let (queue, task) = (&mut self.run.tick_queue, TickTask::TickHandler(object));
                // An earlier run in this tick can have found the object absent.
                queue.seen_ticks.remove(&(id, task));
                queue.defer_task(&dispatcher, task, true);
            }
        }
    }

    pub(super) fn run_deferred_task(&mut self, flow: Flow, step: &mut Step) {
        let cost = match self.run.tick_queue.pop_task(flow) {
            Some((shard, mut task)) if self.runs_shard(shard) => {
                // A nonresident object's handler only records the tick as missed.
                if let TickTask::TickHandler(object) = task
                    && self.shards[&shard].shard.residency.is_resident(object)
                {
                    let (tick, queue) =
                        (self.shards[&shard].shard.summary.tick, &mut self.run.tick_queue);
                    let object_tick = self.shards[&shard].shard.get_object_tick(object);
                    if object_tick < tick {
                        queue.push_task(flow, object, (shard, task));
                        task = TickTask::MissedTick(object, object_tick);
                    } else {
                        queue.seen_ticks.insert((shard, task), tick);
                    }
                }
                self.run_tick_work(shard, step, |dispatcher| dispatcher.run_tick_task(task))
            }
            _ => step.measure_cost(),
        };
        self.run.tick_queue.deferred.charge_flow(flow, cost);
    }
}
