//! Starts, pauses and stops simulated nodes, and injects the faults of their disks and jobs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use slab::Slab;
use worldcut_core::gateway::{Gateway, HeldResults};
use worldcut_core::server::Server;
use worldcut_manager::{Manager, ManagerOptions, SequentialAllocator};
use worldcut_protocol::disk::MemoryDisk;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::{NodeConfig, Time};
use worldcut_store::Store;

use super::transport::Transport;
use super::{Cluster, NodeEvent, Process, StopMode};
use crate::game;
use crate::process::{InterruptibleDisk, build_program};
use crate::simulation::Event;

/// The time between two attempts to start a node whose disk fails.
const START_RETRY_PERIOD: Duration = Duration::from_millis(200);

impl Cluster {
    /// Returns the sets of voters for which restarted managers wait.
    pub fn list_awaited_voter_sets(&mut self) -> Vec<BTreeSet<NodeId>> {
        self.list_managers().flat_map(Manager::list_awaited_voter_sets).collect()
    }

    pub fn has_leader(&mut self) -> bool {
        self.list_managers().any(Manager::is_leader)
    }

    fn list_managers(&mut self) -> impl Iterator<Item = &Manager> {
        let processes = self.slots.values_mut().filter_map(|slot| slot.process.as_mut());
        processes.filter_map(|it| it.program.get_node().downcast_ref::<Manager>())
    }

    pub(super) fn start_node(&mut self, node: NodeId) {
        let now = self.get_time();
        match self.spawn_process(node) {
            Ok(mut process) => {
                process.schedule_poll(&mut self.queue, node, now);
                self.get_slot(node).process = Some(process);
                self.schedule_router_poll(node, now);
            }
            Err(error) => {
                tracing::warn!(%node, %error, "the node failed to start");
                self.stop_node(node, StopMode::Crash, now + START_RETRY_PERIOD);
            }
        }
    }

    fn spawn_process(&mut self, node: NodeId) -> io::Result<Process> {
        let (now, incarnation) = (self.get_time(), self.random.draw_u64());
        let config = NodeConfig {
            id: node,
            incarnation,
            topology: Arc::clone(&self.topology),
            settings: self.plan.settings.clone(),
            defects: self.plan.defects,
        };
        let (disk, removal_log) = (Arc::clone(self.get_disk(node)), self.removal_log.clone());
        let disk = Arc::new(InterruptibleDisk::new(node, disk, removal_log));
        let (system_run_count, work_clock) = (Arc::default(), game::WorkClock::default());
        let origin = self.origin.clone().filter(|_| !self.nodes_without_origin.contains(&node));
        let program = match node.role {
            Role::Manager => {
                // A recovery takes its term from the wall clock, which must not have gone back.
                let skew_ms = self.random.draw_between(0, self.plan.max_clock_skew_ms);
                let is_recovery = self.forced_voters.contains_key(&node);
                let skew_ms = if is_recovery { self.plan.max_clock_skew_ms } else { skew_ms };
                let options = ManagerOptions {
                    has_new_hosts: false,
                    may_create_world: self.may_create_world,
                    unix_time_ms: skew_ms + now.as_millis() as u64,
                    wall_clock: None,
                    forced_voters: self.forced_voters.remove(&node),
                    origin: origin.map(|(origin, _)| origin),
                    node_allocator: self
                        .plan
                        .has_machine_losses
                        .then(|| Arc::new(SequentialAllocator) as _),
                };
                build_program(Manager::open(config, disk.clone(), options)?)
            }
            Role::Server => {
                let mut game =
                    game::build_game(&self.plan, Arc::clone(&system_run_count), work_clock.clone());
                if let Some(build) = self.builds.get(&node).copied().or(self.plan.build) {
                    build.finish_game(&mut game);
                }
                let (mut server, clock) = (Server::new(config, Arc::new(game)), work_clock.clone());
                server.set_clock(Arc::new(move || clock.get_time()));
                // The first poll is at `now`, and the servers' wall clocks differ by up to 90 ms.
                let (start, origin_time) =
                    (now + Duration::from_millis(incarnation % 91), std::cell::OnceCell::new());
                server
                    .set_wall_clock(move |time| start + (time - *origin_time.get_or_init(|| time)));
                // Linux advances its coarse clock every 4 ms by default.
                let clock = work_clock.clone();
                server.set_coarse_clock(Arc::new(move || {
                    Duration::from_millis(clock.get_time().as_millis() as u64 / 4 * 4)
                }));
                server.set_stream_delay(self.plan.stream_delay.unwrap_or_default());
                if self.plan.limits_cut_rate {
                    server.set_core_count(self.plan.core_count);
                }
                if let Some((_, reader)) = origin {
                    server.set_origin_reader(reader);
                }
                build_program(server)
            }
            Role::Store => {
                let mut store = Store::open(config, disk.clone())?;
                self.plan.row_chunk_bytes.inspect(|it| store.set_row_chunk_bytes(*it));
                build_program(store)
            }
            Role::Gateway => build_program(Gateway::new(config)),
            Role::Tool => unreachable!("a topology has no tools"),
        };
        let clock_origin = self.random.choose_one(&[Time::ZERO, Time::from_secs(86_400)]);
        let mut held_results = HeldResults::new(clock_origin, &self.plan.settings.gateway);
        held_results.load_factor = self.plan.gateway_load_factor;
        Ok(Process {
            program,
            incarnation,
            start_time: now,
            clock_origin,
            disk,
            jobs: Slab::new(),
            next_poll: Time::MAX,
            resume_time: Time::ZERO,
            paused_events: Vec::new(),
            system_run_count,
            work_clock,
            busy_until: Time::ZERO,
            is_busy: false,
            held_results,
            transport: Transport::new(node, incarnation, Arc::clone(&self.topology), &self.plan),
            transport_time: Duration::ZERO,
            router_time: Duration::ZERO,
        })
    }

    /// Freezes the process and its jobs. Its clock keeps running.
    pub fn pause_node(&mut self, node: NodeId, resume_time: Time) {
        if let Some(process) = &mut self.get_slot(node).process {
            process.resume_time = process.resume_time.max(resume_time);
            self.queue.schedule_event(resume_time, Event::Node(node, NodeEvent::Resume));
        }
    }

    /// Delivers what arrived during the pause. The node may be polled before it sees any of it.
    pub(super) fn resume_node(&mut self, node: NodeId) {
        let Some(process) = &mut self.get_slot(node).process else { return };
        let mut events = std::mem::take(&mut process.paused_events);
        if self.random.draw_bool(0.5) {
            events.sort_by_key(|event| {
                matches!(event, NodeEvent::Message { .. } | NodeEvent::Packet(_))
            });
        }
        let now = self.get_time();
        events
            .into_iter()
            .for_each(|event| self.queue.schedule_event(now, Event::Node(node, event)));
    }

    /// Stops `node` in the middle of its jobs, and starts it again at `start_time`.
    pub fn stop_node(&mut self, node: NodeId, mode: StopMode, start_time: Time) {
        if self.is_lost(node) {
            return;
        }
        let write_count = self.random.draw_between(0, 4);
        let slot = self.get_slot(node);
        if let Some(mut process) = slot.process.take() {
            process.disk.interrupt_after(write_count);
            process.jobs.drain().for_each(|job| drop(job()));
        }
        if mode == StopMode::PowerLoss {
            slot.disk.lose_power();
        }
        (slot.stop_mode, slot.start_time) = (mode, start_time);
        self.queue.schedule_event(start_time, Event::Node(node, NodeEvent::Start));
    }

    /// Gives a stopped node another disk.
    pub fn replace_disk(&mut self, node: NodeId, disk: MemoryDisk) {
        // The copies that justified these removals may have been on the old disk.
        self.removal_log.lock_files().clear();
        let slot = self.get_slot(node);
        slot.capacity_bytes.into_iter().for_each(|byte_count| disk.set_capacity(byte_count));
        slot.disk = Arc::new(disk);
    }

    pub fn set_disk_capacity(&mut self, node: NodeId, capacity_bytes: u64) {
        self.get_slot(node).capacity_bytes = Some(capacity_bytes);
        self.get_disk(node).set_capacity(capacity_bytes);
    }

    pub fn reset_connections(&mut self, node: NodeId) {
        self.get_slot(node).reset_time = self.get_time();
    }

    /// Holds the result of each job that reads the disk, or with `includes_writes` uses it at all.
    pub fn hang_disk(&mut self, node: NodeId, includes_writes: bool, end_time: Time) {
        let end_times = &mut self.get_slot(node).hang_end_times[..=usize::from(includes_writes)];
        end_times.iter_mut().for_each(|time| *time = end_time.max(*time));
    }

    pub fn slow_jobs(&mut self, node: NodeId, end_time: Time) {
        self.get_slot(node).slow_until = end_time;
    }
}
