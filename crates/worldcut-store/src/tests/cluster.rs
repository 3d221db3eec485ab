//! A few stores, driven by a model of the servers and the leader over a faulty network.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_protocol::archive::{Block, Fetch, FetchEvent, LayerId, Selection, ShardImage};
use worldcut_protocol::defect::Defects;
use worldcut_protocol::disk::{Disk, MemoryDisk};
use worldcut_protocol::ids::{Epoch, NodeId, Role, ShardId};
use worldcut_protocol::lineage::{History, HistoryId};
use worldcut_protocol::node::{Effects, Job, JobClass, Node, NodeConfig, Time};
use worldcut_protocol::placement::{Placement, ReplicaGroup, ShardPlacement};
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::bulk::{BulkReport, Signal};
use worldcut_protocol::protocol::control::{Directive, MAX_OPEN_SNAPSHOTS};
use worldcut_protocol::protocol::storage::{Write, Written};
use worldcut_protocol::protocol::store_status::{DeletionProof, StoreStatus};
use worldcut_protocol::settings::{Settings, StoreSettings};
use worldcut_protocol::topology::{Machine, Topology, WorldMap};
use worldcut_protocol::transfers::SectionHeader;

use super::changes::{build_layer_with_section, merge_blocks};
use crate::{Store, StoreEvent};

pub(super) const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];
/// Store 3 starts as a spare.
pub(super) const STORE_COUNT: usize = 4;
const MAX_FETCH_DURATION: Duration = Duration::from_secs(60);
const STEP: Duration = Duration::from_millis(5);
/// The sender of every directive and fetch, and the first owner of every shard.
const DRIVER: NodeId = NodeId::new(Role::Server, 0);

pub(super) fn get_store_id(index: usize) -> NodeId {
    NodeId::new(Role::Store, index as u32)
}

struct Process {
    store: Store,
    /// Each with the time at which it was spawned.
    jobs: Vec<(Time, Job<StoreEvent>)>,
    events: Vec<StoreEvent>,
}

pub(super) struct Cluster {
    pub random: Pcg64Mcg,
    pub disks: Vec<Arc<MemoryDisk>>,
    pub defects: Defects,
    /// The probability that a message is lost; also that it is duplicated, and that it is delayed.
    pub fault_probability: f64,
    /// The longest row that later layers write.
    pub max_row_bytes: usize,
    /// Otherwise bases are written as an earlier release wrote them, and compaction converts them.
    pub has_paged_bases: bool,
    /// Otherwise deltas are written as an earlier release wrote them, and the transfer log has a permanent gap.
    pub has_transfer_sections: bool,
    /// Fetches are like those of a rollback, and not like those of a repair.
    pub are_fetches_awaited: bool,
    /// Applies to each store from its next start.
    pub settings: StoreSettings,
    /// The delay of ticks that the servers on each store's machine report.
    pub tick_delays: [Duration; STORE_COUNT],
    /// Jobs of this store and class do not run.
    pub hung_jobs: Option<(usize, JobClass)>,
    /// The oldest job of store 0 does not run.
    pub is_oldest_job_hung: bool,
    /// How long each job of store 0 takes at least.
    pub job_duration: Duration,
    /// The newest cut of a busy world. With `None`, the world does not run.
    pub cut: Option<Epoch>,
    pub placement: Placement,
    /// The sender of later writes.
    pub writer: NodeId,
    pub complete: Epoch,
    /// Whether the stores receive `placement`, as opposed to directives only.
    pub is_placement_sent: bool,
    /// Whether the leader answers deletion requests.
    pub is_proof_sent: bool,
    /// The expected contents of each snapshot, by shard.
    pub snapshots: BTreeMap<Epoch, Vec<ShardImage>>,
    /// The bytes of every block that the model has produced.
    pub block_bytes: u64,
    pub now: Time,
    processes: Vec<Option<Process>>,
    messages: Vec<(NodeId, NodeId, Message)>,
    /// Messages to the driver from the last step.
    pub inbox: Vec<(NodeId, Message)>,
    next_id: u64,
    /// The epoch of the last base that the model has built.
    base_epoch: Epoch,
}

impl Cluster {
    /// Starts the stores, with no data.
    pub(super) fn new(seed: u64) -> Self {
        Self::with_shard_count(seed, SHARDS.len())
    }

    pub(super) fn with_shard_count(seed: u64, shard_count: usize) -> Self {
        let machines = vec![Machine { host: "localhost".into(), rack: 0 }; STORE_COUNT];
        let stores = (0..3).map(get_store_id).collect();
        let placement = Placement {
            quarantined: Default::default(),
            version: 1,
            generation: 1,
            base: 0,
            first_epoch: 1,
            world: None,
            lineage: Default::default(),
            topology: Arc::new(Topology::new(
                machines,
                WorldMap::new(1, shard_count as u32),
                |_| 0,
            )),
            members: BTreeMap::new(),
            shards: vec![ShardPlacement { server: DRIVER, group: 0 }; shard_count],
            groups: vec![ReplicaGroup { stores, retiring: Vec::new() }],
            handoff: None,
            later_handoffs: Vec::new(),
            patch: None,
            lossless_generation: 0,
            generation_ends: Vec::new(),
            disputed_epochs: Vec::new(),
            pinned: BTreeSet::new(),
        };
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let settings = StoreSettings {
            segment_bytes: 16 << 10,
            segment_age_ms: 500,
            merge_delay_ms: 200,
            scrub_period_ms: 1_000,
            ..StoreSettings::default()
        };
        let mut cluster = Self {
            settings,
            disks: (0..STORE_COUNT).map(|_| Arc::new(MemoryDisk::new(random.random()))).collect(),
            random,
            defects: Defects::default(),
            fault_probability: 0.0,
            max_row_bytes: 200,
            tick_delays: Default::default(),
            hung_jobs: None,
            is_oldest_job_hung: false,
            job_duration: Duration::ZERO,
            cut: None,
            placement,
            writer: DRIVER,
            complete: 0,
            is_placement_sent: true,
            is_proof_sent: true,
            snapshots: BTreeMap::from([(0, vec![ShardImage::default(); shard_count])]),
            block_bytes: 0,
            has_paged_bases: true,
            has_transfer_sections: false,
            base_epoch: 0,
            are_fetches_awaited: false,
            now: Time::ZERO,
            processes: (0..STORE_COUNT).map(|_| None).collect(),
            messages: Vec::new(),
            inbox: Vec::new(),
            next_id: 0,
        };
        (0..STORE_COUNT).for_each(|index| cluster.start_store(index));
        cluster
    }

    pub(super) fn build_config(&mut self, index: usize) -> NodeConfig {
        NodeConfig {
            id: get_store_id(index),
            incarnation: self.random.random(),
            topology: self.placement.topology.clone(),
            settings: Settings { store: self.settings.clone(), ..Settings::default() },
            defects: self.defects,
        }
    }

    /// Starts a store, after killing it if it runs.
    pub(super) fn start_store(&mut self, index: usize) {
        let store = Store::open(self.build_config(index), self.disks[index].clone()).unwrap();
        self.processes[index] = Some(Process { store, jobs: Vec::new(), events: Vec::new() });
    }

    pub(super) fn kill_store(&mut self, index: usize) {
        self.processes[index] = None;
    }

    /// Drops the store, and then runs its jobs, as a process does that outlives its node.
    pub(super) fn stop_store(&mut self, index: usize) {
        let Process { store, jobs, events } = self.processes[index].take().expect("the store runs");
        drop((store, events));
        jobs.into_iter().for_each(|(_, job)| drop((job.work)()));
    }

    pub(super) fn list_in_sync_groups(&self, index: usize) -> Vec<u32> {
        self.get_status(index).list_in_sync_groups(&self.placement)
    }

    pub(super) fn get_status(&self, index: usize) -> StoreStatus {
        self.get_store(index).build_status()
    }

    pub(super) fn get_store(&self, index: usize) -> &Store {
        &self.processes[index].as_ref().expect("the store runs").store
    }

    pub(super) fn list_assigned_stores(&self) -> Vec<usize> {
        self.placement.groups[0].stores.iter().map(|id| id.index as usize).collect()
    }

    pub(super) fn change_placement(&mut self, change: impl FnOnce(&mut Placement)) {
        self.placement.version += 1;
        change(&mut self.placement);
    }

    pub(super) fn pin_snapshot(&mut self) -> Epoch {
        let pin = self.complete;
        self.change_placement(|placement| placement.pinned.extend([pin]));
        pin
    }

    pub(super) fn start_generation(&mut self, base: Epoch) {
        let first_epoch = self.get_next_epoch() + MAX_OPEN_SNAPSHOTS;
        self.complete = base;
        self.change_placement(|placement| {
            (placement.base, placement.first_epoch) = (base, first_epoch);
            placement.generation += 1;
        });
    }

    /// Begins a history from the newest snapshot, as a cold start does.
    pub(super) fn start_history(&mut self, id: HistoryId) {
        self.start_history_at(id, self.complete);
    }

    pub(super) fn start_history_at(&mut self, id: HistoryId, base: Epoch) {
        let end = (self.placement.generation, self.complete);
        self.start_generation(base);
        let Placement { lineage, base, generation, first_epoch, .. } = &mut self.placement;
        let (base, parent) = (lineage.locate(*base), *lineage.get_current());
        lineage.set_end(parent.id, Some(end));
        let (first_generation, first_epoch) = (*generation, *first_epoch);
        lineage.add_history(History { id, base, first_generation, first_epoch, ..parent });
    }

    pub(super) fn list_file_names(&self, index: usize) -> Vec<String> {
        self.disks[index].list_files().unwrap().into_iter().map(|(name, _)| name).collect()
    }

    fn get_next_epoch(&self) -> Epoch {
        self.placement.first_epoch.max(self.complete + 1)
    }

    pub(super) fn run_step(&mut self) {
        self.now += STEP;
        self.inbox.clear();
        if self.now.as_millis().is_multiple_of(20) {
            self.broadcast_catalog();
        }
        if self.is_proof_sent && self.now.as_millis().is_multiple_of(500) {
            for store in 0..STORE_COUNT {
                if let Some(proof) = self.build_proof(store) {
                    self.post_message(store, Message::DeletionProof(proof));
                }
            }
        }
        let mut messages = std::mem::take(&mut self.messages);
        if self.fault_probability > 0.0 {
            messages.shuffle(&mut self.random);
        }
        let mut effects: Vec<_> = (0..STORE_COUNT).map(|_| Effects::default()).collect();
        for (from, to, message) in messages {
            if self.random.random_bool(self.fault_probability) {
                self.messages.push((from, to, message.clone()));
            }
            if self.random.random_bool(self.fault_probability) {
                continue;
            }
            if to.role == Role::Server {
                self.inbox.push((from, message));
            } else if let Some(process) = &mut self.processes[to.index as usize] {
                process.store.handle_message(
                    self.now,
                    from,
                    message,
                    &mut effects[to.index as usize],
                );
            }
        }
        for (index, mut effects) in effects.into_iter().enumerate() {
            let Some(Process { store, jobs, events }) = &mut self.processes[index] else {
                continue;
            };
            for event in events.extract_if(.., |_| self.random.random_bool(0.8)) {
                store.handle_event(self.now, event, &mut effects);
            }
            let duration = if index == 0 { self.job_duration } else { Duration::ZERO };
            let start = usize::from(index == 0 && self.is_oldest_job_hung).min(jobs.len());
            let ready_jobs = jobs.extract_if(start.., |(time, job)| {
                self.random.random_bool(0.8)
                    && self.now >= *time + duration
                    && self.hung_jobs != Some((index, job.class))
            });
            events.extend(ready_jobs.map(|(_, job)| (job.work)()));
            let delays = [(Signal::Tick, self.tick_delays[index])].into();
            let report = Message::BulkReport(BulkReport { delays, ..BulkReport::default() });
            store.handle_message(self.now, DRIVER, report, &mut effects);
            store.poll(self.now, &mut effects);
            jobs.extend(effects.jobs.into_iter().map(|job| (self.now, job)));
            let sends = effects.sends.into_iter();
            self.messages.extend(sends.map(|(to, message)| (get_store_id(index), to, message)));
        }
    }

    /// Returns the answer to the deletion request of `store`, if a quorum has the newest snapshot.
    pub(super) fn build_proof(&self, store: usize) -> Option<Box<DeletionProof>> {
        let status = self.processes[store].as_ref()?.store.build_status();
        let request = status.deletion_request?;
        let mut pins = Vec::from_iter(self.processes.iter().flatten().filter_map(|process| {
            process.store.build_status().find_last_missing_pin(&self.placement, 0, self.complete)
        }));
        pins.sort_unstable();
        let (groups, last_unproven_pins) = match *pins.get(1)? {
            0 => (request.groups, BTreeMap::new()),
            pin => (BTreeSet::new(), [(0, pin)].into()),
        };
        Some(Box::new(DeletionProof {
            incarnation: status.incarnation,
            request_time: request.time,
            placement: self.placement.get_id(),
            epoch: self.complete,
            has_open_epochs: false,
            groups,
            last_unproven_pins,
        }))
    }

    fn broadcast_catalog(&mut self) {
        let directive = Directive {
            is_confirmed: true,
            term: 1,
            history: self.placement.lineage.get_current().id,
            is_running: self.cut.is_some(),
            cut: self.cut.unwrap_or(0),
            generation: self.placement.generation,
            placement_version: self.placement.version,
            complete: self.complete,
            min_interval_ms: 100,
            ..Directive::default()
        };
        let placement = Arc::new(self.placement.clone());
        for store in (0..STORE_COUNT).map(get_store_id) {
            self.messages.push((DRIVER, store, Message::Directive(directive)));
            if self.is_placement_sent {
                self.messages.push((DRIVER, store, Message::Placement(placement.clone())));
            }
        }
    }

    pub(super) fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.run_step();
        }
    }

    /// Produces the next epoch's layers, as bases if `is_full`.
    pub(super) fn build_snapshot(&mut self, is_full: bool) -> Vec<Block> {
        let (from, to) = (if is_full { 0 } else { self.complete }, self.get_next_epoch());
        let mut images = self.snapshots[&from].clone();
        let mut blocks = Vec::new();
        // The model writes no delta of a base's epoch, so the next section covers that epoch.
        let is_first = from == self.base_epoch;
        self.base_epoch = if from == 0 { to } else { self.base_epoch };
        let header = SectionHeader { generation: self.placement.generation, is_first };
        let header = Some(header).filter(|_| self.has_transfer_sections && from != 0);
        for (shard, image) in (0..).map(ShardId).zip(&mut images) {
            let layer = LayerId { shard, from, to };
            let unpaged = build_layer_with_section(
                &mut self.random,
                layer,
                image,
                self.max_row_bytes,
                header,
            );
            let is_paged = from == 0 && self.has_paged_bases;
            blocks.extend(if is_paged { merge_blocks(&unpaged).unwrap() } else { unpaged });
        }
        self.block_bytes += blocks.iter().map(|block| block.bytes.len() as u64).sum::<u64>();
        self.snapshots.insert(to, images);
        blocks
    }

    pub(super) fn post_message(&mut self, store: usize, message: Message) {
        self.messages.push((DRIVER, get_store_id(store), message));
    }

    /// Sends `blocks` to `stores` once, and returns the `write_id`.
    pub(super) fn post_write(&mut self, stores: &[usize], blocks: &[Block]) -> u64 {
        self.next_id += 1;
        let generation = self.placement.generation;
        let history = self.placement.lineage.get_current().id;
        let write = Write { history, generation, write_id: self.next_id, blocks: blocks.to_vec() };
        for store in stores {
            self.messages.push((self.writer, get_store_id(*store), Message::Write(write.clone())));
        }
        write.write_id
    }

    /// Posts a write, and returns the replies that arrive within 100 ms. A report of its
    /// snapshot to the leader counts as one.
    pub(super) fn send_write(
        &mut self,
        stores: &[usize],
        blocks: &[Block],
    ) -> BTreeMap<usize, Written> {
        let write_id = self.post_write(stores, blocks);
        let (mut replies, deadline) = (BTreeMap::new(), self.now + Duration::from_millis(100));
        while self.now < deadline && replies.len() < stores.len() {
            self.run_step();
            for (from, message) in self.inbox.drain(..) {
                let written = match message {
                    Message::Written(written) if written.write_id == write_id => written,
                    Message::StoreReport(report)
                        if report.synced.contains(&(blocks[0].layer.to, 0))
                            && stores.contains(&(from.index as usize)) =>
                    {
                        Written {
                            generation: self.placement.generation,
                            write_id,
                            incomplete: Vec::new(),
                        }
                    }
                    _ => continue,
                };
                replies.insert(from.index as usize, written);
            }
        }
        replies
    }

    /// Writes a snapshot until two stores count as its replicas, and announces it as complete.
    pub(super) fn complete_snapshot(&mut self, is_full: bool) {
        let blocks = self.build_snapshot(is_full);
        let mut remaining = self.list_assigned_stores();
        for _ in 0..300 {
            let replies = self.send_write(&remaining, &blocks);
            remaining.retain(|store| replies.get(store).is_none_or(|w| !w.incomplete.is_empty()));
            if remaining.len() <= 1 {
                self.complete = blocks[0].layer.to;
                return;
            }
        }
        panic!("{:?} did not reach a quorum", blocks[0].layer);
    }

    pub(super) fn complete_snapshots(&mut self, count: usize) {
        (0..count).for_each(|_| self.complete_snapshot(false));
    }

    /// Applies a fetch from `stores` to snapshot `from`, and calls `intervene` after each event.
    /// Returns `None` if the fetch is unavailable for two seconds.
    pub(super) fn fetch_image(
        &mut self,
        stores: &[usize],
        layer: LayerId,
        mut intervene: impl FnMut(&mut Self, &FetchEvent),
    ) -> Option<ShardImage> {
        let origin = self.snapshots[&layer.from][layer.shard.to_index()].clone();
        let mut image = origin.clone();
        let is_done = self.run_fetch(stores, layer, Selection::All, |cluster, event| {
            match event {
                FetchEvent::Blocks(blocks) => {
                    blocks.iter().for_each(|block| image.apply_block(block).unwrap());
                }
                FetchEvent::Restart => image = origin.clone(),
                FetchEvent::Done => return,
            }
            intervene(cluster, event);
        });
        is_done.then_some(image)
    }

    /// Passes each event of a fetch to `handle_event`. Returns false if it is unavailable for two seconds.
    pub(super) fn run_fetch(
        &mut self,
        stores: &[usize],
        LayerId { shard, from, to }: LayerId,
        selection: Selection,
        mut handle_event: impl FnMut(&mut Self, &FetchEvent),
    ) -> bool {
        self.next_id += 1;
        let stores = stores.iter().copied().map(get_store_id).collect();
        let fetch =
            Fetch::new(self.next_id, shard, from, self.placement.lineage.locate(to), stores);
        let mut fetch = fetch.with_selection(selection);
        if self.are_fetches_awaited {
            fetch.share_max_window(4);
        }
        let (mut last_available, start) = (self.now, self.now);
        while self.now < last_available + Duration::from_secs(2) {
            assert!(self.now < start + MAX_FETCH_DURATION, "the fetch neither ends nor fails");
            let event = fetch.take_event();
            let mut sends = Vec::new();
            fetch.poll(self.now, &mut sends);
            self.messages.extend(sends.into_iter().map(|(to, message)| (DRIVER, to, message)));
            if event.inspect(|event| handle_event(self, event)) == Some(FetchEvent::Done) {
                return true;
            }
            self.run_step();
            for (from, message) in self.inbox.drain(..) {
                if let Message::Fetched(reply) = message {
                    fetch.handle_reply(self.now, from, reply);
                }
            }
            if !fetch.is_unavailable() {
                last_available = self.now;
            }
        }
        false
    }

    /// Returns whether `stores` can supply every shard of snapshot `to`. Panics on wrong contents.
    pub(super) fn can_restore(&mut self, stores: &[usize], to: Epoch) -> bool {
        SHARDS.into_iter().all(|shard| {
            let image = self.fetch_image(stores, LayerId { shard, from: 0, to }, |_, _| {});
            let expected = &self.snapshots[&to][shard.to_index()];
            image.inspect(|image| assert!(image == expected, "{shard} of {to} differs")).is_some()
        })
    }

    /// Asserts that each assigned store gets in sync, and alone supplies every kept snapshot.
    pub(super) fn assert_replicas_converge(&mut self) {
        self.run_for(Duration::from_secs(4));
        for store in self.list_assigned_stores() {
            assert_eq!(self.list_in_sync_groups(store), [0], "store {store}");
            for epoch in self.placement.pinned.clone().into_iter().chain([self.complete]) {
                assert!(self.can_restore(&[store], epoch), "store {store} lacks {epoch}");
            }
        }
    }
}
