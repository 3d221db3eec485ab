//! Decides which of the servers' binaries may run the world.
//!
//! Two builds with different type hashes cannot handle each other's messages, so all members of a
//! generation have the same one.

use std::collections::BTreeMap;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::protocol::control::{LoadFailure, ServerStatus};

use super::catalog::Change;
use super::health::{Health, ServerRecord};
use super::links::Statuses;
use super::observations::LeaderContext;

#[derive(Default)]
pub(super) struct Builds {
    /// The result of [`Self::choose_type_hash`] in the last reconciliation.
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
        self.required_type_hash = self.choose_type_hash(context, is_banned);
        if context.rounds.is_running && context.rounds.is_fenced() {
            self.running_type_hash = self.required_type_hash.or(self.running_type_hash);
        }
    }

    /// Returns the type hash that members must have: that of the surviving owners, or else that of
    /// most live servers. A minority of the topology's servers does not replace the running build, nor
    /// [`Catalog::type_hash`](super::catalog::Catalog::type_hash) while any live server has that.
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

/// Returns the change that records the type hash of a running world, if the catalog has another.
pub(super) fn plan_type_hash(context: LeaderContext) -> Option<Vec<Change>> {
    let LeaderContext { catalog, placement, health, .. } = context;
    let hash = health.get_member_status(placement, placement.shards[0].server)?.type_hash;
    (context.is_running() && hash != catalog.type_hash).then(|| vec![Change::SetTypeHash(hash)])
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

/// Returns why `server` may not be a member, if it is up and does not have `type_hash`.
pub(super) fn describe_mismatch(
    server: NodeId,
    type_hash: Option<u64>,
    health: &Health,
) -> Option<String> {
    let is_mismatch = health.servers.get(&server)?.status.type_hash? != type_hash?;
    (is_mismatch && health.is_up(server)).then(|| {
        format!(
            "{server} cannot take shards: its binary has other stored types or handlers than the \
             world's; start it with the other servers' binary"
        )
    })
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
