//! Follows the placement: rollbacks, membership, and the shards that come and go.

use std::sync::Arc;

use worldcut_protocol::envelope::{peek_migration, peek_shard};
use worldcut_protocol::ids::{Epoch, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::{Member, Placement};
use worldcut_protocol::protocol::control::Preload;

use super::cut::OwnedShard;
use super::loading::Loader;
use super::upload::Uploader;
use super::{Effects, Run, Server, free_value};

/// Undoing this much takes a few milliseconds. Minutes of play take seconds, for which the tick
/// thread would send no heartbeat, so that one rollback would cause the next.
const MAX_INLINE_UNDO_BYTES: usize = 1 << 20;

impl Server {
    pub(super) fn handle_placement(&mut self, placement: Arc<Placement>, effects: &mut Effects) {
        self.reporter.request_status();
        if !self.follower.is_replacement(&placement, self.placement.as_deref()) {
            return;
        }
        effects.topology = Some(placement.topology.clone());
        if self.placement.as_ref().is_none_or(|old| old.topology != placement.topology) {
            self.reporter.set_topology(self.config.id, &placement.topology, &self.config.settings);
        }
        self.executor.process.tracker.set_topology(placement.topology.clone());
        let previous = self.placement.replace(placement.clone());
        let membership = self.find_membership(&placement);
        // A sibling history may use the number of the base for another snapshot.
        let locate_base = |it: &Placement| it.lineage.locate(placement.base);
        let is_base_known = previous.as_deref().map(locate_base) == Some(locate_base(&placement));
        let spare_epoch = Some(placement.base).filter(|base| *base != 0 && is_base_known);
        let is_same_run = previous.is_some_and(|previous| {
            (previous.get_id().0, previous.generation)
                == (placement.get_id().0, placement.generation)
                && self.find_membership(&previous) == membership
        });
        if !is_same_run {
            self.start_run(&placement, membership.is_some(), spare_epoch, effects);
        }
        self.executor.quarantined.clone_from(&placement.quarantined);
        self.follow_patch(&placement, effects);
        if self.run.is_member {
            self.fatal_handler.take_if(|handler| placement.quarantined.contains(handler));
            self.run.channels.failure_timeout = self.config.settings.failure.get_timeout();
            self.run.channels.update_members(self.config.id, &placement);
            self.update_owners();
            self.reconcile_shards(&placement, effects);
            self.follow_directive(effects);
        }
    }

    fn find_membership(&self, placement: &Placement) -> Option<Member> {
        let member = placement.members.get(&self.config.id).copied();
        member.filter(|member| member.incarnation == self.config.incarnation)
    }

    /// Abandons everything after the placement's base. Shards undo their changes in memory, and
    /// those that leave stay as spare copies of `spare_epoch`.
    fn start_run(
        &mut self,
        placement: &Placement,
        is_member: bool,
        spare_epoch: Option<Epoch>,
        effects: &mut Effects,
    ) {
        let id = self.generate_id();
        let run = Run { id, is_member, spare_epoch, uploader: Uploader::new(id), ..Run::default() };
        let mut abandoned = std::mem::replace(&mut self.run, run);
        abandoned.cold.cancel_reads(effects);
        let was_standby = abandoned.is_standby;
        let byte_count = abandoned.inbox.get_cost()
            + abandoned.channels.get_unacknowledged_bytes()
            + abandoned.ticker.journal_bytes;
        free_value(abandoned, byte_count, effects);
        // This server has missed the placement that ended their handoff.
        self.retain_given_shards(effects, |_, owned| owned.get_last_epoch() < placement.base);
        // Within one history, the base of a rollback descends from whatever a standby has loaded.
        let keeps_preloads = placement.is_standby(self.config.id)
            && self.executor.lineage.get_current().id == placement.get_id().0;
        self.executor.start_generation(placement);
        self.update_owners();

        self.retain_loaders(effects, |_, loader| {
            is_member && loader.origin == placement.base
                || keeps_preloads
                    && (was_standby || loader.is_ready())
                    && loader.origin <= placement.base
                || spare_epoch.is_some_and(|epoch| loader.has_snapshot(epoch))
        });
        let (base, is_inline) = (placement.base, self.sum_journal_bytes() <= MAX_INLINE_UNDO_BYTES);
        for (shard, mut owned) in std::mem::take(&mut self.shards) {
            let is_staying = is_member && self.executor.owns_shard(shard);
            // No snapshot has the rows that were evicted from a new world.
            let has_base = owned.get_tail(base).is_some()
                && (base != 0 || owned.shard.residency.is_complete());
            if !is_staying && spare_epoch.is_none() || !has_base {
                free_shard(owned, effects);
            } else if is_staying && is_inline {
                owned.roll_back(base, self.config.defects);
                self.activate_shard(owned, base);
            } else {
                self.start_undoing(owned, base, effects);
            }
        }
    }

    /// Recomputes each shard's owner, after a change of placement or epoch.
    pub(super) fn update_owners(&mut self) {
        let Some(placement) = &self.placement else { return };
        let executor = &mut self.executor;
        if executor.owners_version != placement.version {
            executor.owners_version = placement.version;
            executor.owners = placement.shards.iter().map(|shard| shard.server).collect();
        }
        for shard in placement.handoff.iter().flat_map(|handoff| handoff.targets.keys()) {
            executor.owners[shard.to_index()] = placement.get_owner(*shard, executor.epoch);
        }
    }

    pub(super) fn handle_preload(&mut self, now: Time, preload: Preload, effects: &mut Effects) {
        let Some(placement) = self.get_placement() else { return };
        if preload.generation == placement.generation && preload.base >= self.executor.complete {
            self.run.preload = Some((preload, now + self.config.settings.failure.get_timeout()));
            self.reconcile_shards(&placement, effects);
        }
    }

    /// Frees the preloaded shards after a false suspicion. A newer snapshot proves that it was one.
    pub(super) fn expire_preload(
        &mut self,
        now: Time,
        placement: &Placement,
        effects: &mut Effects,
    ) {
        let complete = self.executor.complete;
        let has_expired = |(it, expiry): &mut (Preload, Time)| it.base < complete || *expiry <= now;
        if self.run.preload.take_if(has_expired).is_some() {
            self.reconcile_shards(placement, effects);
        }
    }

    /// Gives up the shards that have left, and starts loading those that are or may be this server's.
    pub(super) fn reconcile_shards(&mut self, placement: &Placement, effects: &mut Effects) {
        let (own_id, preload) = (self.config.id, self.run.preload.clone());
        let is_standby = self.run.is_standby;
        // The snapshot from which this server would load `shard`, if it is to have it at all.
        let get_origin = |shard: ShardId| match placement.find_move(shard) {
            Some((handoff, target)) if target == own_id => Some(handoff.preload),
            _ if placement.shards[shard.to_index()].server == own_id => Some(placement.base),
            _ if is_standby => placement.find_standby_preload(own_id, shard),
            _ => preload.as_ref().and_then(|(it, _)| it.shards.contains(&shard).then_some(it.base)),
        };
        // A source keeps its shard until the handoff ends, in case a rollback undoes the move.
        self.retain_given_shards(effects, |it, _| placement.shards[it.to_index()].server != own_id);
        // A finished preload continues to a newer snapshot.
        for (shard, loader) in self.loaders.iter_mut().filter(|(_, loader)| loader.is_ready()) {
            loader.origin = loader.origin.max(get_origin(*shard).unwrap_or(0));
        }
        let spare_epoch = self.run.spare_epoch;
        self.retain_loaders(effects, |shard, loader| match get_origin(shard) {
            Some(origin) => origin == loader.origin,
            None => spare_epoch.is_some_and(|epoch| loader.has_snapshot(epoch)),
        });
        for shard in self.executor.map.list_shards() {
            if let Some(origin) = get_origin(shard).filter(|_| !self.shards.contains_key(&shard)) {
                self.loaders.entry(shard).or_insert_with(|| Loader::new(shard, origin));
            }
        }
    }

    /// Retains the shards whose last cut on this server has passed, and for which `has_left` holds.
    fn retain_given_shards(
        &mut self,
        effects: &mut Effects,
        has_left: impl Fn(ShardId, &OwnedShard) -> bool,
    ) {
        let executor = &self.executor;
        let given = self
            .shards
            .extract_if(.., |id, owned| !executor.owns_shard(*id) && has_left(*id, owned));
        for (_, owned) in Vec::from_iter(given) {
            let snapshot = self.executor.lineage.locate(owned.get_last_epoch());
            self.retain_copy(owned.shard, snapshot, effects);
        }
    }

    /// Starts running a shard that is at snapshot `epoch`, and injects that snapshot's in-flight
    /// messages. They stay counted as sent until they are applied.
    pub(super) fn activate_shard(&mut self, mut owned: OwnedShard, epoch: Epoch) {
        self.add_to_open_parts(&mut owned, epoch);
        self.run.has_new_build |= owned.shard.record_build(&self.game) && epoch != 0;
        let tail = owned.get_tail(epoch).expect("the shard is at this snapshot");
        for message in &tail.in_flight {
            self.executor.push_message(peek_shard(message), message);
        }
        self.executor.tick = self.executor.tick.max(tail.summary.tick);
        owned.shard.mirrors.expected_migrations =
            tail.in_flight.iter().filter_map(peek_migration).collect();
        if self.placement.as_ref().is_some_and(|placement| epoch > placement.base) {
            owned.shard.mark_moved(&self.game);
        }
        self.resume_unfinished_tick(&mut owned.shard);
        let shard = owned.shard.id;
        self.run.ticker.mirror_waits.extend(owned.shard.await_mirrors().then_some(shard));
        self.shards.insert_sorted(shard, owned);
        self.start_cold_loading(shard);
        self.run.inbox.release_held();
        self.reporter.request_status();
    }

    /// Returns whether every shard that this server owns in the current epoch is in memory.
    pub(super) fn is_loaded(&self) -> bool {
        self.list_unloaded_shards().next().is_none()
    }

    /// Lists the shards that this server owns in the current epoch and is loading, in ascending order.
    pub(super) fn list_unloaded_shards(&self) -> impl Iterator<Item = ShardId> {
        self.loaders.keys().copied().filter(|shard| self.executor.owns_shard(*shard))
    }
}

fn free_shard(owned: OwnedShard, effects: &mut Effects) {
    let byte_count = owned.shard.table.get_byte_count() + owned.get_journal_bytes();
    free_value(owned, byte_count, effects);
}
