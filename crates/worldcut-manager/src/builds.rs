//! Decides which of the servers' binaries may run the world.
//!
//! Two builds with different type hashes cannot handle each other's messages, so all members of a
//! generation have the same one. The catalog stores it. A patch replaces it directly, and a shutdown
//! or a restore opens the [`TypeLock`], so that the servers' binaries decide once more.
//!
//! A patch may change only code, so the catalog also lists the programs that patches have replaced.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use worldcut_protocol::ids::{Generation, NodeId};
use worldcut_protocol::patch::{Patch, PatchStage};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::{LoadFailure, ServerStatus};

use super::catalog::{Catalog, Change};
use super::health::{Health, ServerRecord};
use super::join_names;
use super::links::Statuses;
use super::observations::LeaderContext;
use super::patches::edit_patch;

/// A world that still completes snapshots this long after a shutdown opened the lock was not shut down.
const SHUTDOWN_TIMEOUT_MS: u64 = 60_000;
/// An earlier release's shutdown counts as saved if its last snapshot is this close to the lock's opening.
const FINAL_SNAPSHOT_WINDOW_MS: u64 = 3_000;

/// Whether a server may join without [`Catalog::type_hash`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum TypeLock {
    Closed,
    /// Opened at `unix_time_ms` in `generation`. The first snapshot of a later generation closes it.
    Open {
        generation: Generation,
        unix_time_ms: u64,
        #[serde(default)]
        shutdown: ShutdownResult,
    },
}

/// Whether a snapshot had every accepted action when the [`TypeLock`] opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ShutdownResult {
    /// Earlier releases did not record it.
    #[default]
    Unrecorded,
    Unsaved,
    /// No gateway accepts an action for `suspension_ms` after the opening.
    Saved {
        suspension_ms: u64,
    },
}

/// A new world has no type hash yet, and the `down` of an earlier release opened no lock.
impl Default for TypeLock {
    fn default() -> Self {
        Self::Open { generation: 0, unix_time_ms: 0, shutdown: ShutdownResult::Unsaved }
    }
}

impl Catalog {
    /// Returns the type hash that every member must have, unless the lock is open.
    pub(super) fn get_fixed_type_hash(&self) -> Option<u64> {
        self.type_hash.filter(|_| self.type_lock == TypeLock::Closed)
    }

    /// Returns whether a shutdown has ended `generation`, and has saved it. A snapshot after the
    /// end of the suspension shows that the shutdown was interrupted.
    pub(super) fn is_shut_down(&self, generation: Generation) -> bool {
        let TypeLock::Open { generation: opened_in, unix_time_ms, shutdown } = self.type_lock
        else {
            return false;
        };
        let snapshot_time_ms = self.newest.unix_time_ms;
        let is_saved = match shutdown {
            ShutdownResult::Unrecorded => {
                unix_time_ms.abs_diff(snapshot_time_ms) <= FINAL_SNAPSHOT_WINDOW_MS
            }
            ShutdownResult::Unsaved => false,
            ShutdownResult::Saved { suspension_ms } => {
                snapshot_time_ms <= unix_time_ms.saturating_add(suspension_ms)
            }
        };
        opened_in == generation && is_saved
    }
}

/// Returns the change that lets the next generation have any type hash. `suspension_ms` is that of
/// [`ShutdownResult::Saved`].
pub(super) fn open_type_lock(context: LeaderContext, suspension_ms: Option<u64>) -> Change {
    let LeaderContext { placement, unix_time_ms, .. } = context;
    let shutdown = suspension_ms
        .map_or(ShutdownResult::Unsaved, |suspension_ms| ShutdownResult::Saved { suspension_ms });
    Change::SetTypeLock(TypeLock::Open { generation: placement.generation, unix_time_ms, shutdown })
}

/// Returns the changes that accompany the completion of a snapshot, and fix its type hash.
pub(super) fn close_type_lock(context: LeaderContext) -> Vec<Change> {
    let LeaderContext { catalog, placement, health, .. } = context;
    let TypeLock::Open { generation, unix_time_ms, .. } = catalog.type_lock else {
        return Vec::new();
    };
    let is_due = placement.generation > generation
        || context.unix_time_ms.abs_diff(unix_time_ms) > SHUTDOWN_TIMEOUT_MS;
    let status = health.get_member_status(placement, placement.shards[0].server);
    let Some(hash) = status.and_then(|status| status.type_hash).filter(|_| is_due) else {
        return Vec::new();
    };
    let mut changes = vec![Change::SetTypeHash(Some(hash)), Change::SetTypeLock(TypeLock::Closed)];
    let returning = &catalog.replaced_programs - &health.refused_programs;
    let members = health.list_member_statuses(placement);
    let members = members.filter(|(_, it)| list_hashes(it).any(|hash| returning.contains(&hash)));
    let members = BTreeSet::from_iter(members.map(|(server, _)| server));
    changes.extend((!members.is_empty()).then(|| replace_programs(context, &members)));
    changes
}

/// Either hash identifies a replaced build: a patch may change only the parameters, and those may
/// change again after it.
fn list_hashes(status: &ServerStatus) -> impl Iterator<Item = u64> {
    [status.program_hash, status.executable_hash].into_iter().flatten()
}

/// Returns the change that removes `hashes` from [`Catalog::replaced_programs`], if it has any.
pub(super) fn allow_hashes(catalog: &Catalog, hashes: impl Iterator<Item = u64>) -> Option<Change> {
    let replaced = &catalog.replaced_programs - &hashes.collect();
    (replaced != catalog.replaced_programs).then_some(Change::SetReplacedPrograms(replaced))
}

fn list_reported_hashes(health: &Health) -> impl Iterator<Item = u64> {
    health.servers.iter().flat_map(|(_, record)| list_hashes(&record.status))
}

/// Returns the change that records the builds that are new to the catalog, if there are any. A patch
/// must also replace the build of a server that has been down since before this leader's election.
pub(super) fn record_programs(context: LeaderContext) -> Option<Vec<Change>> {
    let known = &context.catalog.known_programs;
    let hashes = list_reported_hashes(context.health).filter(|hash| !known.contains(hash));
    let hashes = BTreeSet::from_iter(hashes);
    let change = (!hashes.is_empty()).then_some(Change::AddKnownPrograms(hashes));
    Some(vec![change.or_else(|| record_code_change(context))?])
}

/// Returns the change that sets [`Patch::new_executable`], which an abort needs if the members are down.
fn record_code_change(context: LeaderContext) -> Option<Change> {
    let LeaderContext { catalog, placement, health, .. } = context;
    let patch = placement.patch.as_ref();
    let patch =
        patch.filter(|it| it.stage == PatchStage::Preparing && it.new_executable.is_none())?;
    let mut statuses = health.servers.values().map(|record| &record.status);
    let new = statuses.find(|it| it.program_hash == Some(patch.program_hash))?.executable_hash?;
    let mut members = list_surviving_members(catalog, health).peekable();
    let differs = |status: &ServerStatus| status.executable_hash.is_some_and(|old| old != new);
    (members.peek().is_some() && members.all(differs))
        .then(|| edit_patch(placement, |patch| patch.new_executable = Some(new)))
}

/// Returns the change with which the builds of the `joining` servers replace all others.
pub(super) fn replace_programs(context: LeaderContext, joining: &BTreeSet<NodeId>) -> Change {
    let LeaderContext { catalog, health, .. } = context;
    let mut replaced = &catalog.replaced_programs | &catalog.known_programs;
    replaced.extend(list_reported_hashes(health));
    for hash in joining.iter().flat_map(|server| list_hashes(&health.servers[server].status)) {
        replaced.remove(&hash);
    }
    Change::SetReplacedPrograms(replaced)
}

/// Lists the programs whose servers may not be members: those that a patch has replaced, and those
/// of [`list_inactive_programs`]. A replaced build that returns excludes the others instead.
pub(super) fn list_refused_programs(catalog: &Catalog, health: &Health) -> BTreeSet<u64> {
    let returning = list_returning_programs(catalog, health);
    let mut refused = &catalog.replaced_programs - &returning;
    if !returning.is_empty() {
        let is_returning = |it: &&ServerStatus| list_hashes(it).any(|it| returning.contains(&it));
        let others = list_live_servers(catalog, health).filter(|it| !is_returning(it));
        refused.extend(others.filter_map(|status| status.program_hash));
    }
    let inactive = list_inactive_programs(catalog, health, &refused);
    &refused | &inactive
}

/// Lists the replaced programs that most servers have, if the lock is open and no member runs another
/// build. That is how `down` and `up` undo a patch.
fn list_returning_programs(catalog: &Catalog, health: &Health) -> BTreeSet<u64> {
    let replaced = &catalog.replaced_programs;
    let is_replaced = |it: &ServerStatus| list_hashes(it).any(|hash| replaced.contains(&hash));
    if !is_lock_open(catalog) || !list_surviving_members(catalog, health).all(is_replaced) {
        return BTreeSet::new();
    }
    replaced.iter().copied().filter(|hash| has_majority(catalog, health, *hash)).collect()
}

fn is_lock_open(catalog: &Catalog) -> bool {
    catalog.type_lock != TypeLock::Closed || catalog.needs_reconstruction
}

/// Returns whether most servers have the program or executable `hash`. Those that are down count too,
/// if they are members or have run under this leader. Most members must have it as well, or servers that
/// were refused before a shutdown could outvote the last ones to stop.
fn has_majority(catalog: &Catalog, health: &Health, hash: u64) -> bool {
    let absent_count = catalog.placement.as_ref().map_or(0, |placement| {
        let is_known =
            |it: &NodeId| placement.members.contains_key(it) || health.servers.contains_key(it);
        placement.list_active_servers().filter(|it| is_known(it) && !health.is_up(*it)).count()
    });
    let live = || list_live_servers(catalog, health);
    let has_hash = |status: &ServerStatus| list_hashes(status).any(|own| own == hash);
    let members = catalog.placement.iter().flat_map(|placement| placement.members.keys());
    let is_supporter = |it: &&NodeId| health.is_up(**it) && has_hash(&health.servers[it].status);
    let (supporter_count, member_count) =
        (members.clone().filter(is_supporter).count(), members.count());
    2 * live().filter(|status| has_hash(status)).count() > live().count() + absent_count
        && (member_count == 0 || 2 * supporter_count > member_count)
}

/// Returns whether servers that have yet to start can still decide which build runs the world.
pub(super) fn is_build_undecided(LeaderContext { catalog, health, .. }: LeaderContext) -> bool {
    is_lock_open(catalog) && list_surviving_members(catalog, health).next().is_none()
}

/// Lists the servers that are up, without standbys.
fn list_live_servers<'a>(
    catalog: &'a Catalog,
    health: &'a Health,
) -> impl Iterator<Item = &'a ServerStatus> {
    let is_standby = |it| catalog.placement.as_ref().is_some_and(|last| last.is_standby(it));
    let live = health.servers.iter().filter(move |(it, _)| health.is_up(**it) && !is_standby(**it));
    live.map(|(_, record)| &record.status)
}

fn list_surviving_members<'a>(
    catalog: &'a Catalog,
    health: &'a Health,
) -> impl Iterator<Item = &'a ServerStatus> {
    let members = catalog.placement.iter().flat_map(|placement| &placement.members);
    let members =
        members.filter(|(server, member)| health.describe_loss(**server, member).is_none());
    members.filter_map(|(server, _)| Some(&health.servers.get(server)?.status))
}

/// Keeps one build in the world until a prepared patch is activated. That is the members' build, and
/// without members the old one, unless most servers have the patch's and none that could join has another.
fn list_inactive_programs(
    catalog: &Catalog,
    health: &Health,
    replaced: &BTreeSet<u64>,
) -> BTreeSet<u64> {
    let Some(patch) = catalog.placement.as_deref().and_then(find_prepared_patch) else {
        return BTreeSet::new();
    };
    let candidates = list_live_servers(catalog, health).filter(|status| {
        catalog.get_fixed_type_hash().is_none_or(|hash| status.type_hash == Some(hash))
            && !list_hashes(status).any(|hash| replaced.contains(&hash))
    });
    let candidates = BTreeSet::from_iter(candidates.filter_map(|status| status.program_hash));
    let members = list_surviving_members(catalog, health);
    let members = BTreeSet::from_iter(members.filter_map(|status| status.program_hash));
    let prepared = list_live_servers(catalog, health).filter(|it| has_patch_build(patch, it));
    let prepared = BTreeSet::from_iter(prepared.filter_map(|status| status.program_hash));
    if !members.is_empty() && members.is_subset(&prepared) {
        &candidates - &prepared
    } else if !members.is_disjoint(&prepared)
        || members.is_empty()
            && candidates.is_subset(&prepared)
            && has_majority(catalog, health, patch.program_hash)
    {
        BTreeSet::new()
    } else {
        &candidates & &prepared
    }
}

/// Returns the change that lists the aborted `program_hash` as replaced, unless a member runs its
/// executable. Any server reads edited parameters at its next start.
pub(super) fn replace_aborted_program(context: LeaderContext, program_hash: u64) -> Option<Change> {
    let LeaderContext { catalog, health, .. } = context;
    let statuses = health.servers.values().map(|record| &record.status);
    let aborted = statuses.filter(|status| status.program_hash == Some(program_hash));
    let executable = context.placement.patch.as_ref().and_then(|patch| patch.new_executable);
    let hashes = BTreeSet::from_iter(aborted.flat_map(list_hashes).chain(executable));
    let has_build = |status: &ServerStatus| list_hashes(status).any(|hash| hashes.contains(&hash));
    let is_unused = if executable.is_some() {
        !list_surviving_members(catalog, health).any(has_build)
    } else {
        // A member that has restarted still shows its executable. Without any member, a patch of
        // parameters looks like one of code.
        let members = context.placement.members.keys().filter_map(|it| health.servers.get(it));
        let mut members = members.map(|record| &record.status).peekable();
        members.peek().is_some() && !members.any(has_build)
    };
    let replaced =
        catalog.replaced_programs.iter().copied().chain([program_hash]).chain(executable);
    is_unused.then(|| Change::SetReplacedPrograms(replaced.collect()))
}

/// Removes from `joining` the servers whose build `checkpoint` lists as replaced, and then those with
/// a prepared one, unless all have it. A reconstruction chooses its members before it has that catalog.
/// Unless the type hash `is_locked`, a replaced build stays if most of `joining` have one.
pub(super) fn exclude_inactive_builds(
    joining: &mut BTreeSet<NodeId>,
    checkpoint: &Catalog,
    is_locked: bool,
    placement: &Placement,
    health: &Health,
) -> Result<(), String> {
    let get_status = |server: &NodeId| &health.servers[server].status;
    let is_replaced = |server: &NodeId| {
        list_hashes(get_status(server)).any(|hash| checkpoint.replaced_programs.contains(&hash))
    };
    let replaced_count = joining.iter().filter(|server| is_replaced(server)).count();
    if joining.is_empty() || !is_locked && 2 * replaced_count > joining.len() {
        return Ok(());
    }
    if replaced_count == joining.len() {
        return Err(format!(
            "a patch has replaced the binary of {}; start them with the binary that last ran the world",
            join_names(&*joining)
        ));
    }
    joining.retain(|server| !is_replaced(server));
    let patch = find_prepared_patch(placement);
    let is_old = |server: &NodeId| !patch.is_some_and(|it| has_patch_build(it, get_status(server)));
    if joining.iter().any(is_old) {
        joining.retain(is_old);
    }
    Ok(())
}

/// Returns whether `status` has the program of `patch`, or its new executable with other parameters.
fn has_patch_build(patch: &Patch, status: &ServerStatus) -> bool {
    list_hashes(status).any(|hash| hash == patch.program_hash || Some(hash) == patch.new_executable)
}

/// Returns the patch of `placement`, if its build has not started to run the world.
fn find_prepared_patch(placement: &Placement) -> Option<&Patch> {
    use PatchStage::{Checking, Pausing, Preparing};
    placement.patch.as_deref().filter(|it| matches!(it.stage, Preparing | Pausing | Checking))
}

/// Returns whether `server` is up and no standby, and lacks the catalog's fixed type hash or has a
/// refused program.
fn is_refused(context: LeaderContext, server: NodeId) -> bool {
    let LeaderContext { catalog, placement, health, .. } = context;
    describe_mismatch(server, catalog.get_fixed_type_hash(), health).is_some()
        && !placement.is_standby(server)
}

/// Returns whether `server` is refused, and only another executable can change that.
pub(super) fn has_other_types(context: LeaderContext, server: NodeId) -> bool {
    is_refused(context, server) && !is_build_undecided(context)
}

/// Returns why the world cannot start, given that no server can join, if some have other types.
pub(super) fn describe_refused_servers(context: LeaderContext) -> Option<String> {
    let servers = context.placement.list_active_servers();
    let refused = Vec::from_iter(servers.filter(|server| is_refused(context, *server)));
    let names = join_names(&refused);
    let type_hash = context.catalog.get_fixed_type_hash();
    let has_world_types = |server: &NodeId| {
        type_hash.is_none() || context.health.servers[server].status.type_hash == type_hash
    };
    (!names.is_empty()).then(|| {
        if refused.iter().all(has_world_types) {
            let members = context.placement.members.keys().copied();
            let absent = Vec::from_iter(members.filter(|it| !context.health.is_up(*it)));
            let remedy = match is_lock_open(context.catalog) && !absent.is_empty() {
                true => format!("also start {}, which ran it last", join_names(&absent)),
                false => "start most servers with this one after `down`".into(),
            };
            return format!(
                "a patch has replaced the binary of {names}; start them with the binary that last \
                 ran the world, or {remedy}"
            );
        }
        format!(
            "the binary of {names} has other stored types or handlers than the world's, which was \
             not shut down; start them with the binary that last ran it, or change its binary with \
             `down` and then `up`"
        )
    })
}

#[derive(Default)]
pub(super) struct Builds {
    /// The type hash that members needed in the last reconciliation.
    pub required_type_hash: Option<u64>,
    /// The type hash with which this leader last saw the world run.
    running_type_hash: Option<u64>,
}

impl Builds {
    pub(super) fn reconcile(&mut self, context: LeaderContext, is_banned: impl Fn(NodeId) -> bool) {
        let is_failed = |(server, record): (&NodeId, &ServerRecord)| {
            record.status.type_hash == self.running_type_hash
                && is_banned(*server)
                && find_build_error(context, *server, &record.status).is_some()
        };
        if context.health.servers.iter().any(is_failed) {
            self.running_type_hash = None;
        }
        let fixed = context.catalog.get_fixed_type_hash();
        self.required_type_hash = fixed.or_else(|| self.choose_type_hash(context, is_banned));
        if context.rounds.is_running && context.rounds.is_fenced() {
            self.running_type_hash = self.required_type_hash.or(self.running_type_hash);
        }
    }

    /// Returns the type hash that members must have if the lock is open: that of the surviving owners,
    /// or else that of most live servers. A minority of the topology's servers does not replace the
    /// running build, nor [`Catalog::type_hash`] while any live server has that.
    pub(super) fn choose_type_hash(
        &self,
        LeaderContext { catalog, placement, health, rounds, .. }: LeaderContext,
        is_banned: impl Fn(NodeId) -> bool,
    ) -> Option<u64> {
        let owners = placement.members.iter().filter(|(server, member)| {
            rounds.is_essential(**server)
                && !is_banned(**server)
                && health.describe_loss(**server, member).is_none()
        });
        if let Some((hash, _)) = find_common_type_hash(owners.map(|(it, _)| *it), health) {
            return Some(hash);
        }
        let servers = || placement.list_active_servers();
        let live = || servers().filter(|server| health.is_up(*server) && !is_banned(*server));
        let has_stored_hash =
            |it: NodeId| health.servers[&it].status.type_hash == catalog.type_hash;
        let stored = catalog.type_hash.filter(|_| live().any(has_stored_hash));
        match find_common_type_hash(live(), health) {
            Some((hash, count)) if 2 * count > servers().count() => Some(hash),
            common => stored.or(self.running_type_hash).or(common.map(|(hash, _)| hash)),
        }
    }
}

/// Returns the type hash that most of `servers` have reported, and their number.
pub(super) fn find_common_type_hash(
    servers: impl Iterator<Item = NodeId>,
    health: &Health,
) -> Option<(u64, usize)> {
    let mut counts = BTreeMap::<u64, usize>::new();
    for hash in servers.filter_map(|server| health.servers.get(&server)?.status.type_hash) {
        *counts.entry(hash).or_default() += 1;
    }
    counts.into_iter().max_by_key(|(_, count)| *count)
}

/// Returns why `server` may not be a member, if it is up, and lacks `type_hash` or has a refused program.
pub(super) fn describe_mismatch(
    server: NodeId,
    type_hash: Option<u64>,
    health: &Health,
) -> Option<String> {
    let status = &health.servers.get(&server).filter(|_| health.is_up(server))?.status;
    let cause = if status.type_hash.zip(type_hash).is_some_and(|(own, world)| own != world) {
        "its binary has other stored types or handlers than the world's"
    } else if list_hashes(status).any(|hash| health.refused_programs.contains(&hash)) {
        "a patch has replaced its binary, or has not activated it"
    } else {
        return None;
    };
    Some(format!("{server} cannot take shards: {cause}; start it with the other servers' binary"))
}

/// Lists the owners whose build cannot read their shards, and the empty members with that build,
/// which would get them next, each with the error. If most of `members` and `excluded` have that
/// build, the rest may lack the memory for the world, so the list is empty and the cluster blocks.
///
/// `excluded` are the servers that only their type hash keeps from joining.
pub(super) fn list_incompatible_servers<'a>(
    context: LeaderContext,
    members: &Statuses<'a>,
    excluded: impl Iterator<Item = &'a ServerStatus>,
) -> BTreeMap<NodeId, &'a LoadFailure> {
    let errors = BTreeMap::from_iter(
        members
            .iter()
            .filter_map(|(id, it)| Some((it.program_hash?, find_build_error(context, *id, it)?))),
    );
    if errors.is_empty() {
        return BTreeMap::new();
    }
    let statuses = Vec::from_iter(members.values().copied().chain(excluded));
    let hashes = statuses.iter().filter_map(|status| status.program_hash);
    if 2 * hashes.filter(|hash| !errors.contains_key(hash)).count() < statuses.len() {
        return BTreeMap::new();
    }
    BTreeMap::from_iter(members.iter().filter_map(|(server, status)| {
        let error = errors.get(&status.program_hash?)?;
        (!status.is_loaded || !context.rounds.is_essential(*server)).then_some((*server, *error))
    }))
}

/// Returns why the server's build cannot read a shard that it owns, or its first one in a handoff.
fn find_build_error<'a>(
    context: LeaderContext,
    server: NodeId,
    status: &'a ServerStatus,
) -> Option<&'a LoadFailure> {
    let is_loading = (!status.is_loaded || !context.rounds.is_essential(server))
        && status.generation == context.placement.generation;
    status
        .load_error
        .as_ref()
        .filter(|error| is_loading && matches!(error, LoadFailure::IncompatibleBuild { .. }))
}
