//! Follows which shards lack cold rows, and releases the copies that their old owners retain until
//! then (`server/retained_copies.rs`).

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::Effects;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::admin::SHARDS_NEED_REWRITE;
use worldcut_protocol::protocol::control::ServerStatus;

use super::Event;
use super::observations::LeaderContext;

/// Returns the status of the server that owns `shard` after any handoff's last cut, if that server
/// has every row of the shard in memory.
pub(super) fn find_resident_owner(
    LeaderContext { placement, health, .. }: LeaderContext<'_>,
    shard: ShardId,
) -> Option<&ServerStatus> {
    let owner = placement.get_owner(shard, Epoch::MAX);
    health.get_member_status(placement, owner).filter(|status| {
        status.is_loaded
            && placement.get_owner(shard, status.epoch) == owner
            && !status.residency.partial_shards.contains(&shard)
    })
}

/// Returns whether any member has nonresident objects, so that its load report understates its shards.
pub(super) fn has_partial_shards(LeaderContext { placement, health, .. }: LeaderContext) -> bool {
    health
        .list_member_statuses(placement)
        .any(|(_, status)| !status.residency.partial_shards.is_empty())
}

/// Returns the cause of a rollback, if the stores have lost rows of a new world that a member has evicted.
pub(super) fn find_lost_new_rows(context: LeaderContext) -> Option<String> {
    let LeaderContext { placement, health, catalog, .. } = context;
    let mut members = placement.members.keys().take_while(|_| catalog.newest.id == 0);
    let server = members.find(|server| {
        health
            .get_member_status(placement, **server)
            .is_some_and(|it| it.residency.has_lost_new_rows)
    })?;
    Some(format!("{SHARDS_NEED_REWRITE}, and {server} has evicted rows of the new world"))
}

/// Returns whether `server` runs, and may retain a shard whose owner still needs it.
pub(super) fn has_retained_copies(context: LeaderContext, server: NodeId) -> bool {
    let LeaderContext { placement, health, .. } = context;
    health.servers.get(&server).filter(|_| health.is_up(server)).is_some_and(|record| {
        let mut copies = record.status.residency.retained_shards.iter();
        // A member reports a copy only once it has the placement that took the shard away.
        placement.members.contains_key(&server)
            && record.status.placement_version < placement.version
            || copies.any(|copy| !is_superseded(context, *copy))
    })
}

/// Tells each server which of its retained copies to free.
pub(super) fn send_releases(context: LeaderContext, effects: &mut Effects<Event>) {
    for (server, record) in context.health.servers.iter().filter(|it| context.health.is_up(*it.0)) {
        let copies = record.status.residency.retained_shards.iter().copied();
        let copies = Vec::from_iter(copies.filter(|copy| is_superseded(context, *copy)));
        if !copies.is_empty() {
            effects.send(*server, Message::ReleaseCopies(copies));
        }
    }
}

/// Returns whether the owner of `shard` has all of its rows, as of an epoch after `snapshot`.
fn is_superseded(context: LeaderContext, (shard, snapshot): (ShardId, Epoch)) -> bool {
    shard.to_index() >= context.placement.shards.len()
        || find_resident_owner(context, shard).is_some_and(|status| status.epoch > snapshot)
}
