//! Fetches the snapshots that this store should hold and lacks from the group's other stores.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::archive::{Fetch, FetchEvent};
use worldcut_protocol::bulk::{Budget, Work};
use worldcut_protocol::capacity::{CopyClass, RepairPlan};
use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::inventory::REPAIR_ORIGIN_COUNT;
use worldcut_protocol::node::{NodeConfig, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::storage::FetchReply;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;
use worldcut_protocol::timeouts::MAX_REPLICA_LAG;

use super::appender::{Appender, Waiter};
use super::frame::{BULK_FRAME_BYTES, Record};
use super::index::{Graph, Index};
use super::requirements::Requirements;
use super::space::Space;

/// Repairs of a lower class do not count against a higher one.
const MAX_CONCURRENT_REPAIRS: usize = 8;
/// While snapshots wait for a repair, no delta needs the disk, so fewer syncs shorten the wait.
const QUORUM_FRAME_BYTES: usize = 8 << 20;
/// A server that has sent no block of a base for this long has given up on this store.
const BASE_WRITE_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay after a repair has reached the limit of its class.
const SPACE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The delay after no store could supply a snapshot.
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// How long such a failure lowers the snapshot's priority.
const FAILURE_EXPIRY: Duration = Duration::from_secs(30);
/// How long a store is reported as unreachable. The next failed repair takes under 2 s.
const UNREACHABLE_EXPIRY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    /// The newest complete snapshot. Live deltas accumulate meanwhile and then extend it.
    Head,
    /// An open epoch that the server no longer has, such as the base of a new world.
    Open(Epoch),
    Pin(Epoch),
}

impl Target {
    fn is_missing(self, shard: ShardId, graph: &Graph, requirements: &Requirements) -> bool {
        let first_pin = if let Self::Pin(pin) = self { pin } else { Epoch::MAX };
        let mut targets = list_missing_targets(shard, graph, requirements, first_pin);
        targets.find(|target| *target >= self) == Some(self)
    }

    /// Returns whether a repair may stop at `epoch`. Garbage collection must keep that part of the
    /// path, or the repair would repeat without end.
    fn may_pass(self, epoch: Epoch, graph: &Graph, requirements: &Requirements) -> bool {
        match self {
            Self::Head => {
                epoch >= requirements.placement.first_epoch
                    || requirements.find_newest(graph).is_none()
            }
            Self::Open(_) => false,
            Self::Pin(_) => !requirements.is_low_on_space,
        }
    }
}

/// The pins before `first_pin` are left out.
fn list_missing_targets(
    shard: ShardId,
    graph: &Graph,
    requirements: &Requirements,
    first_pin: Epoch,
) -> impl Iterator<Item = Target> {
    let lacks_head = requirements.find_head(graph).is_none()
        || requirements.find_late_source(shard, graph).is_some();
    let head = lacks_head.then_some(Target::Head);
    let open_gap = requirements
        .find_missing_candidate(graph)
        .or_else(|| requirements.find_open_gap(graph))
        .map(Target::Open);
    let pins = requirements.list_missing_pins_from(graph, first_pin);
    head.into_iter().chain(open_gap).chain(pins.map(Target::Pin))
}

/// Returns the source for the copy of `shard`, if its group has replaced a store. Every successor of
/// that store computes the same assignment, which gives each source about equally many shards.
fn choose_source(placement: &Placement, shard: ShardId) -> Option<NodeId> {
    let replaced = placement.get_group(shard).retiring.last()?;
    let mut shard_counts = BTreeMap::<NodeId, usize>::new();
    for other in placement.topology.map.list_shards() {
        let group = placement.get_group(other);
        // The successor is the last member.
        let (_, sources) = group.stores.split_last()?;
        if group.retiring.last() == Some(replaced) {
            let source = *sources.iter().min_by_key(|store| shard_counts.get(store))?;
            if other == shard {
                return Some(source);
            }
            *shard_counts.entry(source).or_default() += 1;
        }
    }
    None
}

struct Repair {
    shard: ShardId,
    target: Target,
    class: CopyClass,
    /// It fetches only the deltas that the store has missed, so it may use the space of deltas.
    is_catch_up: bool,
    fetch: Fetch,
    /// Changes with each restart, because two stores may encode one layer differently.
    variant: u64,
}

pub(super) struct Repairer {
    id: NodeId,
    random: Pcg64Mcg,
    /// When a block of a base last arrived or waited for the disk, within [`BASE_WRITE_TIMEOUT`].
    base_write_times: BTreeMap<ShardId, Time>,
    plan: RepairPlan,
    plan_expiry_time: Time,
    /// By `fetch_id`.
    repairs: BTreeMap<u64, Repair>,
    /// The fetches of ended repairs, which the next poll cancels.
    ended_fetches: Vec<Fetch>,
    retry_times: BTreeMap<(Target, ShardId), Time>,
    /// The pins whose last repair found no source, with the holders that did not answer.
    unavailable_pins: BTreeMap<(Epoch, ShardId), Vec<NodeId>>,
    /// The stores that have been silent since a repair of a head found no source, with the time of that.
    unreachable_stores: BTreeMap<NodeId, Time>,
    /// For a target to which no one store has a path, the epoch at which the longest part ends.
    intermediate_epochs: BTreeMap<(Target, ShardId), Epoch>,
    /// For each shard, the first pin that was missing. A refill schedules again after each layer, and
    /// searches from there. The entries expire at `rescan_time`, in case the store loses an earlier pin.
    first_missing_pins: BTreeMap<ShardId, Epoch>,
    rescan_time: Time,
    pub fetched_bytes: u64,
    /// The most targets that one call of [`Self::schedule_repairs`] has listed and sorted.
    #[cfg(test)]
    pub max_candidate_count: usize,
    /// The next poll of the store calls [`Self::schedule_repairs`].
    pub is_schedule_due: bool,
}

impl Repairer {
    pub(super) fn new(config: &NodeConfig, random: Pcg64Mcg) -> Self {
        Self {
            id: config.id,
            random,
            base_write_times: BTreeMap::new(),
            plan: RepairPlan::default(),
            plan_expiry_time: Time::ZERO,
            repairs: BTreeMap::new(),
            ended_fetches: Vec::new(),
            retry_times: BTreeMap::new(),
            unavailable_pins: BTreeMap::new(),
            unreachable_stores: BTreeMap::new(),
            intermediate_epochs: BTreeMap::new(),
            first_missing_pins: BTreeMap::new(),
            rescan_time: Time::ZERO,
            fetched_bytes: 0,
            #[cfg(test)]
            max_candidate_count: 0,
            is_schedule_due: false,
        }
    }

    pub(super) fn set_plan(&mut self, plan: RepairPlan, expiry_time: Time) {
        (self.plan, self.plan_expiry_time) = (plan, expiry_time);
    }

    pub(super) fn record_base_write(&mut self, now: Time, shard: ShardId) {
        self.base_write_times.insert(shard, now);
    }

    pub(super) fn expire_base_writes(&mut self, now: Time, bulk: &Appender) {
        self.base_write_times.retain(|shard, time| {
            if bulk.list_pending_layers(*shard).next().is_some() {
                *time = now;
            }
            now < *time + BASE_WRITE_TIMEOUT
        });
    }

    pub(super) fn get_plan(&self) -> &RepairPlan {
        &self.plan
    }

    pub(super) fn is_restoring_quorum(&self) -> bool {
        self.repairs.values().any(|repair| repair.class == CopyClass::Quorum)
    }

    /// Ends the repairs that are obsolete or stuck, and starts others, heads first. With `has_slow_disk`
    /// the head is always missing while snapshots complete, so the pins before it then come first.
    pub(super) fn schedule_repairs(
        &mut self,
        now: Time,
        index: &Index,
        requirements: &Requirements,
        log: &Appender,
        has_slow_disk: bool,
    ) {
        if now >= self.plan_expiry_time {
            self.plan = RepairPlan::default();
        }
        let get_class = |shard: ShardId| {
            self.plan.get_class(requirements.placement.shards[shard.to_index()].group, self.id)
        };
        self.repairs.values_mut().for_each(|repair| repair.class = get_class(repair.shard));
        self.unavailable_pins.retain(|(pin, _), _| requirements.placement.pinned.contains(pin));
        self.retry_times.retain(|&(target, shard), retry_time| {
            now < *retry_time + FAILURE_EXPIRY
                // Otherwise the first shards would come first again before the last have had a turn.
                || target == Target::Head && requirements.find_head(index.get_graph(shard)).is_none()
                || matches!(target, Target::Pin(pin) if self.unavailable_pins.contains_key(&(pin, shard)))
        });
        self.intermediate_epochs.retain(|key, _| self.retry_times.contains_key(key));
        self.unreachable_stores.retain(|_, time| now < *time + UNREACHABLE_EXPIRY);
        let ended = self.repairs.extract_if(.., |_, Repair { shard, target, fetch, .. }| {
            if fetch.is_unavailable() {
                self.retry_times.insert((*target, *shard), now + RETRY_DELAY);
                if *target == Target::Head {
                    self.unreachable_stores.extend(fetch.list_silent_stores().map(|it| (it, now)));
                }
                let graph = index.get_graph(*shard);
                let is_kept = |epoch: &Epoch| target.may_pass(*epoch, graph, requirements);
                if let Some(epoch) = fetch.nearest_epoch.filter(is_kept) {
                    self.intermediate_epochs.insert((*target, *shard), epoch);
                } else if let Target::Pin(pin) = *target {
                    let sources = fetch.list_possible_sources().collect();
                    self.unavailable_pins.insert((pin, *shard), sources);
                }
            }
            fetch.is_unavailable()
                || !requirements.assigned_shards.contains(shard)
                || !target.is_missing(*shard, index.get_graph(*shard), requirements)
        });
        self.ended_fetches.extend(ended.map(|(_, repair)| repair.fetch));
        let is_trailing = has_slow_disk && now < requirements.last_completion + MAX_REPLICA_LAG;
        if now >= self.rescan_time {
            self.first_missing_pins.clear();
            self.rescan_time = now + HEARTBEAT_PERIOD;
        }
        let mut candidates = Vec::new();
        for shard in requirements.assigned_shards.iter().copied() {
            let graph = index.get_graph(shard);
            // A copy would duplicate the first base, which the shard's server is still sending.
            if self.base_write_times.contains_key(&shard)
                && graph.list_reachable(Epoch::MAX).next().is_none()
            {
                continue;
            }
            let first_pin = self.first_missing_pins.entry(shard).or_default();
            *first_pin =
                requirements.list_missing_pins_from(graph, *first_pin).next().unwrap_or(Epoch::MAX);
            for target in list_missing_targets(shard, graph, requirements, *first_pin) {
                let retry_time = match target {
                    // If the next delta only awaits this store's disk, another copy would not help.
                    Target::Head
                        if log.list_pending_layers(shard).any(|layer| {
                            graph.is_reachable(layer.from) && layer.to <= requirements.complete
                        }) =>
                    {
                        if is_trailing {
                            continue;
                        }
                        break;
                    }
                    // A reordered or retransmitted write usually fills this gap first.
                    Target::Open(_) => {
                        *self.retry_times.entry((target, shard)).or_insert(now + RETRY_DELAY)
                    }
                    _ => self.retry_times.get(&(target, shard)).copied().unwrap_or_default(),
                };
                // No snapshot waits for a shard whose server has written a new base.
                let has_new_base = graph.has_written_base(requirements.complete + 1);
                let precedes_head = is_trailing
                    && matches!(target, Target::Pin(pin) if Some(pin) < requirements.find_newest(graph));
                let class = get_class(shard);
                candidates.push((class, retry_time, !precedes_head, target, has_new_base, shard));
                // A shard has one repair at a time, and no later pin would come before this one.
                if matches!(target, Target::Pin(_)) && retry_time.is_zero() {
                    break;
                }
            }
        }
        #[cfg(test)]
        {
            self.max_candidate_count = self.max_candidate_count.max(candidates.len());
        }
        // Those that have failed come last, so that an unavailable snapshot starves no other.
        candidates.sort_unstable();
        for (class, retry_time, _, target, _, shard) in candidates {
            let running_count = self.repairs.values().filter(|it| it.class <= class).count();
            if running_count < MAX_CONCURRENT_REPAIRS
                && now >= retry_time
                && self.repairs.values().all(|repair| repair.shard != shard)
            {
                self.start_repair((shard, target), class, index.get_graph(shard), requirements);
            }
        }
    }

    /// Returns the holders that did not answer, if the last repair of `pin` for `shard` found no source.
    pub(super) fn get_silent_sources(&self, shard: ShardId, pin: Epoch) -> Option<&[NodeId]> {
        self.unavailable_pins.get(&(pin, shard)).map(Vec::as_slice)
    }

    pub(super) fn list_unreachable_stores(&self) -> Vec<NodeId> {
        self.unreachable_stores.keys().copied().collect()
    }

    /// Forgets the answers of the holders, which have changed.
    pub(super) fn forget_unavailable_pins(&mut self) {
        self.unavailable_pins.clear();
    }

    fn start_repair(
        &mut self,
        (shard, target): (ShardId, Target),
        class: CopyClass,
        graph: &Graph,
        requirements: &Requirements,
    ) {
        let to = match target {
            Target::Head => requirements.complete,
            Target::Open(epoch) | Target::Pin(epoch) => epoch,
        };
        let to = self.intermediate_epochs.remove(&(target, shard)).unwrap_or(to);
        let mut origins = vec![0];
        origins.extend(graph.list_reachable(to).take(REPAIR_ORIGIN_COUNT));
        origins.extend(Some(requirements.placement.base).filter(|base| graph.is_reachable(*base)));
        let is_catch_up =
            origins.iter().any(|epoch| *epoch > 0) && !matches!(target, Target::Pin(_));
        let group = requirements.placement.get_group(shard);
        let mut stores: Vec<_> = group.list_holders().filter(|store| *store != self.id).collect();
        let rotation = self.random.random_range(0..stores.len().max(1));
        stores.rotate_left(rotation);
        if origins.iter().all(|epoch| *epoch == 0)
            && !self.retry_times.contains_key(&(target, shard))
        {
            let source = choose_source(&requirements.placement, shard);
            stores.sort_by_key(|store| Some(*store) != source);
        }
        // A retiring store is usually down or outdated.
        stores.sort_by_key(|store| group.retiring.contains(store));
        if let Some(source) = requirements.find_late_source(shard, graph) {
            // What has delayed that server's writes may also delay the store on its machine.
            let topology = &requirements.placement.topology;
            stores.sort_by_key(|it| topology.get_machine(*it) == topology.get_machine(source));
        }
        let fetch_id = self.random.random();
        let to = requirements.placement.lineage.locate(to);
        let fetch = Fetch::from_origins(fetch_id, shard, origins, to, stores);
        let variant = self.random.random_range(1..=u64::MAX);
        self.repairs.insert(fetch_id, Repair { shard, target, class, is_catch_up, fetch, variant });
    }

    /// Passes fetched blocks to `bulk` as `budget` and `space` allow, the higher classes first.
    /// Returns the time of the next call.
    pub(super) fn poll(
        &mut self,
        now: Time,
        budget: &mut Budget,
        space: &Space,
        bulk: &mut Appender,
        sends: &mut Vec<(NodeId, Message)>,
    ) -> Time {
        self.ended_fetches.drain(..).for_each(|fetch| fetch.cancel(sends));
        let mut deadline = Time::MAX;
        let is_restoring_quorum = self.is_restoring_quorum();
        bulk.set_max_frame_bytes(if is_restoring_quorum {
            QUORUM_FRAME_BYTES
        } else {
            BULK_FRAME_BYTES
        });
        let (mut repairs, mut refused_ids) = (Vec::from_iter(&mut self.repairs), Vec::new());
        repairs.sort_by_key(|(_, repair)| (repair.class, !repair.is_catch_up));
        for (fetch_id, repair) in repairs {
            let is_paced = repair.class != CopyClass::Quorum;
            while !bulk.has_backlog() {
                let start_time =
                    if is_paced { budget.request_step(now, Work::Repair) } else { now };
                if now < start_time {
                    deadline = deadline.min(start_time);
                    break;
                }
                let Some(event) = repair.fetch.take_event() else { break };
                match event {
                    FetchEvent::Blocks(blocks) => {
                        if let Target::Pin(pin) = repair.target {
                            self.unavailable_pins.remove(&(pin, repair.shard));
                        }
                        let byte_count: usize = blocks.iter().map(|block| block.bytes.len()).sum();
                        let pending_bytes = (bulk.get_pending_bytes() + byte_count) as u64;
                        if !repair.is_catch_up && !space.request_copy(repair.class, pending_bytes) {
                            refused_ids.push(*fetch_id);
                            break;
                        }
                        self.fetched_bytes += byte_count as u64;
                        if is_paced {
                            budget.charge_bytes(Work::Repair, byte_count as u64);
                        }
                        let records = blocks.into_iter().map(|b| Record::new(b, repair.variant));
                        bulk.enqueue(records.collect(), None);
                    }
                    FetchEvent::Restart => repair.variant = self.random.random_range(1..=u64::MAX),
                    FetchEvent::Done => {
                        bulk.enqueue(Vec::new(), Some(Waiter::Repair { fetch_id: *fetch_id }));
                    }
                }
            }
            deadline = deadline.min(repair.fetch.poll(now, sends));
        }
        refused_ids.into_iter().for_each(|id| self.abort_repair(id, now + SPACE_RETRY_DELAY));
        deadline
    }

    pub(super) fn handle_reply(&mut self, now: Time, from: NodeId, reply: FetchReply) {
        self.unreachable_stores.remove(&from);
        if let Some(repair) = self.repairs.get_mut(&reply.fetch_id) {
            repair.fetch.handle_reply(now, from, reply);
        }
    }

    pub(super) fn handle_refusal(&mut self, now: Time, peer: NodeId) {
        for repair in self.repairs.values_mut() {
            repair.fetch.handle_refusal(now, peer);
        }
    }

    /// Ends a repair whose blocks are all durable.
    pub(super) fn finish_repair(&mut self, fetch_id: u64) {
        self.is_schedule_due = true;
        self.ended_fetches.extend(self.repairs.remove(&fetch_id).map(|repair| repair.fetch));
    }

    /// Ends every repair, because blocks that they had queued were lost.
    pub(super) fn abort_repairs(&mut self, now: Time) {
        for fetch_id in Vec::from_iter(self.repairs.keys().copied()) {
            self.abort_repair(fetch_id, now + RETRY_DELAY);
        }
    }

    fn abort_repair(&mut self, fetch_id: u64, retry_time: Time) {
        if let Some(repair) = self.repairs.remove(&fetch_id) {
            self.retry_times.insert((repair.target, repair.shard), retry_time);
            self.ended_fetches.push(repair.fetch);
        }
    }
}
