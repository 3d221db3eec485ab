//! Maintains the placement's list of [quarantined](worldcut_protocol::quarantine) handlers.

mod interruptions;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use worldcut_protocol::ids::{Incarnation, MAX_SHARD_COUNT, ObjectId, get_serial_offset};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::quarantine::{HandlerFault, HandlerId, HandlerReport};

use self::interruptions::{Interruption, Interruptions};
use super::catalog::{Change, edit_placement};
use super::health::Health;
use super::observations::LeaderContext;

/// A server repeats its report of a stall well within this many failure timeouts.
const STALL_EXPIRY_FACTOR: u32 = 2;
/// A server that has ended is expected back with its build for this many failure timeouts.
const RESTART_TIMEOUTS: u32 = 5;
/// A handler that has been fatal on this many objects is quarantined on all.
const FATAL_OBJECT_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct Quarantine {
    /// The handlers that have been fatal under this leader.
    pub fatal_handlers: BTreeSet<HandlerId>,
    /// The program hash of the server that reported each of `fatal_handlers`, if it is known.
    reported_builds: BTreeMap<HandlerId, u64>,
    /// The last report of each handler that has stalled a server.
    stalls: BTreeMap<HandlerId, Stall>,
    pub interruptions: Interruptions,
    /// The last reconciliation's result. It is committed before the next, so an operator has released any
    /// handler that the placement then lacks.
    last_quarantined: BTreeSet<HandlerId>,
}

struct Stall {
    incarnation: Incarnation,
    timeout_count: u32,
    expiry: Duration,
}

impl Quarantine {
    /// Records `report`, and returns whether its handler, or one of its jobs, is now known to be fatal.
    pub(super) fn record_report(
        &mut self,
        report: HandlerReport,
        health: &Health,
        placement: Option<&Placement>,
    ) -> bool {
        // A standby has another build than the world, as after a patch's reversal.
        if placement.is_some_and(|it| it.is_standby(report.server)) {
            return false;
        }
        let HandlerReport { mut handler, incarnation, .. } = report;
        self.stalls.retain(|_, stall| health.clock < stall.expiry);
        let (is_fatal, is_fatal_on_all) = match report.fault {
            HandlerFault::Fatal => (true, false),
            HandlerFault::Interrupted { tick, generation, end } => {
                let first_epoch =
                    placement.map_or(1, |it| it.lineage.locate_generation(generation).first_epoch);
                let is_new = |HandlerId { object, .. }: &HandlerId| {
                    can_change_id(*object)
                        && object.get_serial() >= get_serial_offset(generation, first_epoch)
                };
                let callers = end.jobs.iter().flatten().map(|job| job.handler);
                let interruption = Interruption {
                    handler: Some(handler).filter(|_| !end.has_only_jobs),
                    jobs: end.jobs.into_iter().flatten().collect(),
                    new_job_tags: callers.filter(is_new).map(|caller| caller.tag).collect(),
                    tick,
                    generation,
                    incarnation,
                    is_object_new: is_new(&handler),
                    has_exited: end.has_exited,
                };
                let fatal = &self.fatal_handlers;
                match self.interruptions.record_interruption(interruption, fatal, health.clock) {
                    Some((cause, is_fatal_on_all)) => {
                        handler = cause;
                        (true, is_fatal_on_all)
                    }
                    None => (false, false),
                }
            }
            HandlerFault::Stalled { .. } if health.is_timeout_extended() => (false, false),
            HandlerFault::Stalled { timeout_count } => {
                let expiry = health.clock + health.timeout * STALL_EXPIRY_FACTOR;
                self.record_stall(handler, Stall { incarnation, timeout_count, expiry })
            }
        };
        let on_all_objects = HandlerId { object: HandlerId::ALL_OBJECTS, ..handler };
        for (handler, is_fatal) in
            [(handler, is_fatal || is_fatal_on_all), (on_all_objects, is_fatal_on_all)]
        {
            if is_fatal && self.fatal_handlers.insert(handler) {
                let hash = health.servers.get(&report.server).and_then(|it| it.status.program_hash);
                self.reported_builds.extend(hash.map(|hash| (handler, hash)));
            }
        }
        self.fatal_handlers.contains(&handler)
    }

    /// Returns whether the handler is fatal on its object, and whether on all. When a handler blocks a
    /// shard's new owner, the previous owner has reported a second timeout.
    fn record_stall(&mut self, handler: HandlerId, stall: Stall) -> (bool, bool) {
        let Stall { incarnation, timeout_count, .. } = stall;
        let is_fatal = self.stalls.insert(handler, stall).is_some_and(|last| {
            last.incarnation != incarnation && last.timeout_count.max(timeout_count) > 1
        });
        let stalls = self.stalls.iter();
        let stalls = stalls.filter(|(it, _)| it.tag == handler.tag && can_change_id(it.object));
        let processes = BTreeSet::from_iter(stalls.clone().map(|(_, it)| it.incarnation));
        let has_lasted = stalls.into_iter().any(|(_, it)| it.timeout_count > 1);
        (is_fatal, has_lasted && processes.len() >= FATAL_OBJECT_COUNT)
    }

    /// Adds the handlers that are known to be fatal, or releases all but an operator's once every
    /// owner has a new build. The same build would only run a fatal timer again.
    pub(super) fn plan_changes(&mut self, context: LeaderContext) -> Vec<Change> {
        let LeaderContext { catalog, placement, health, .. } = context;
        for released in self.last_quarantined.difference(&placement.quarantined) {
            self.fatal_handlers.remove(released);
        }
        self.fatal_handlers.extend(health.servers.iter().filter_map(|(server, it)| {
            it.status.fatal_handler.filter(|_| !placement.is_standby(*server))
        }));

        let mut quarantined = &placement.quarantined | &self.fatal_handlers;
        for &HandlerId { tag, .. } in self.fatal_handlers.difference(&placement.quarantined) {
            let fatal =
                quarantined.iter().filter(|it| it.tag == tag && it.object < HandlerId::ALL_OBJECTS);
            if fatal.count() >= FATAL_OBJECT_COUNT {
                quarantined.insert(HandlerId { object: HandlerId::ALL_OBJECTS, tag });
            }
        }
        let fatal_builds = self.collect_fatal_builds(context);
        let is_released =
            has_automatic_quarantine(&quarantined) && is_patched(context, &fatal_builds);
        if is_released {
            self.fatal_handlers.clear();
        }
        self.reported_builds.retain(|handler, _| self.fatal_handlers.contains(handler));
        quarantined.retain(|it| !is_released || it.object == HandlerId::ALL_OBJECTS_BY_OPERATOR);
        for handler in quarantined.difference(&placement.quarantined) {
            tracing::error!("quarantining {handler}, which hung or ended a server");
        }
        self.last_quarantined.clone_from(&quarantined);
        let mut changes = Vec::new();
        if has_automatic_quarantine(&quarantined) && fatal_builds != catalog.fatal_builds {
            changes.push(Change::SetFatalBuilds(fatal_builds));
        }
        if quarantined != placement.quarantined {
            changes.push(edit_placement(placement, |next| next.quarantined = quarantined));
        }
        changes
    }

    /// Returns the program hashes under which the quarantined and the newly fatal handlers were
    /// fatal. If the hash of a handler's process is unknown, that of every server but the standbys counts.
    fn collect_fatal_builds(&self, context: LeaderContext) -> BTreeSet<u64> {
        let LeaderContext { catalog, placement, health, .. } = context;
        let mut hashes = match has_automatic_quarantine(&placement.quarantined) {
            true => catalog.fatal_builds.clone(),
            false => BTreeSet::new(),
        };
        for handler in &self.fatal_handlers {
            // A new leader may quarantine a handler before any server has reported its hash.
            if !placement.quarantined.contains(handler) || hashes.is_empty() {
                let records = health.servers.iter().filter(|(it, _)| !placement.is_standby(**it));
                let statuses = records.map(|(_, it)| &it.status);
                match self.reported_builds.get(handler) {
                    Some(hash) => _ = hashes.insert(*hash),
                    None => hashes.extend(statuses.filter_map(|it| it.program_hash)),
                }
            }
        }
        hashes
    }
}

/// Returns false for zones and the objects of world creation, which every snapshot has.
fn can_change_id(object: ObjectId) -> bool {
    object.0 >= MAX_SHARD_COUNT as u64 && object.get_genesis_index().is_none()
}

fn has_automatic_quarantine(quarantined: &BTreeSet<HandlerId>) -> bool {
    quarantined.iter().any(|it| it.object != HandlerId::ALL_OBJECTS_BY_OPERATOR)
}

/// Returns whether every owner runs one build, which is none of `fatal_builds`. A fatal build looks
/// new again after a rollback, and when a shard returns to it from another build.
fn is_patched(context: LeaderContext, fatal_builds: &BTreeSet<u64>) -> bool {
    let LeaderContext { placement, health, .. } = context;
    let owners = placement.shards.iter().map(|shard| shard.server);
    let statuses = owners.map(|server| health.get_member_status(placement, server));
    let Some(statuses) = statuses.collect::<Option<Vec<_>>>() else { return false };
    let hashes = BTreeSet::from_iter(statuses.iter().map(|status| status.program_hash));
    match Vec::from_iter(hashes)[..] {
        // An earlier release recorded no fatal build. In a rolling patch, the last servers get their
        // shards from those that have the patch.
        [Some(_)] if fatal_builds.is_empty() => statuses.iter().any(|it| it.has_new_build),
        [Some(hash)] => !fatal_builds.contains(&hash) && !may_run_build(context, fatal_builds),
        _ => false,
    }
}

/// Returns whether a server with one of `builds` can get shards, or is about to restart. A failover takes
/// the shards from the only server that has a fatal build, and the balancer returns them.
fn may_run_build(context: LeaderContext, builds: &BTreeSet<u64>) -> bool {
    let LeaderContext { placement, health, .. } = context;
    placement.list_active_servers().any(|server| {
        let hash = health.servers.get(&server).and_then(|it| it.status.program_hash);
        hash.is_some_and(|hash| builds.contains(&hash) && !health.refused_programs.contains(&hash))
            && health.get_silence(server) <= health.timeout * RESTART_TIMEOUTS
    })
}
