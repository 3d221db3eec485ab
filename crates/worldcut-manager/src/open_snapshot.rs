//! What the leader has learned about a snapshot that is cut and not complete.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use worldcut_protocol::audit::Audit;
use worldcut_protocol::ids::{Epoch, NodeId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::admin::SnapshotInfo;
use worldcut_protocol::protocol::control::{BatchCounts, PartReport};

use super::node_table::NodeTable;
use super::trace::PartTimeline;

/// The servers that own shards in an epoch.
#[derive(Default)]
pub(super) struct Ownership {
    pub owners: BTreeSet<NodeId>,
    /// The owners of each replica group's shards.
    group_owners: Vec<BTreeSet<NodeId>>,
    /// The number of shards in each replica group.
    group_sizes: Vec<usize>,
    /// The number of groups to which each owner writes.
    group_counts: NodeTable<usize>,
}

impl Ownership {
    pub(super) fn new(placement: &Placement, epoch: Epoch) -> Self {
        let mut group_owners = vec![BTreeSet::new(); placement.groups.len()];
        let mut group_sizes = vec![0; placement.groups.len()];
        let mut group_counts = NodeTable::default();
        for shard in placement.topology.map.list_shards() {
            let owner = placement.get_owner(shard, epoch);
            let index = placement.shards[shard.to_index()].group as usize;
            group_sizes[index] += 1;
            if group_owners[index].insert(owner) {
                *group_counts.get_or_insert_default(owner) += 1;
            }
        }
        let owners = group_counts.keys().copied().collect();
        Self { owners, group_owners, group_sizes, group_counts }
    }

    pub(super) fn is_owner(&self, server: NodeId) -> bool {
        self.group_counts.contains_key(&server)
    }
}

/// One owner's progress. Delays count from the time of the cut.
#[derive(Clone, Default)]
struct Part {
    needs_counts: bool,
    needs_seal: bool,
    needs_audit: bool,
    /// The sum of the batch counts for this server that have arrived.
    batch_total: u64,
    /// How many of its groups are not known to have it on a quorum.
    unsynced_group_count: usize,
    /// The time that the cut and the audit were under way.
    round_trip: Duration,
    audit_delay: Duration,
    /// When the leader had both its audit and its quorums.
    durable_delay: Duration,
    /// The sender of the last of those.
    last_reporter: Option<NodeId>,
}

pub(super) struct OpenSnapshot {
    pub cut_time: Time,
    ownership: Arc<Ownership>,
    /// Indexed by server.
    parts: Vec<Part>,
    uncounted_count: usize,
    unsealed_count: usize,
    /// The number of parts that lack their audit or a quorum.
    pending_count: usize,
    /// For each group, the stores that have reported all its shards, or `None` after a quorum has, or
    /// after the group was split.
    holders: Vec<Option<SmallVec<[NodeId; 2]>>>,
    pub audit: Audit,
    pub change_count: u64,
    pub info: SnapshotInfo,
}

impl OpenSnapshot {
    pub(super) fn new(cut_time: Time, ownership: Arc<Ownership>, info: SnapshotInfo) -> Self {
        let server_count = ownership.owners.last().map_or(0, |owner| owner.index as usize + 1);
        let mut parts = vec![Part::default(); server_count];
        for (owner, group_count) in ownership.group_counts.iter() {
            let part = &mut parts[owner.index as usize];
            (part.needs_counts, part.needs_seal, part.needs_audit) = (true, true, true);
            part.unsynced_group_count = *group_count;
        }
        let owner_count = ownership.owners.len();
        Self {
            cut_time,
            parts,
            uncounted_count: owner_count,
            unsealed_count: owner_count,
            pending_count: owner_count,
            holders: vec![Some(SmallVec::new()); ownership.group_owners.len()],
            ownership,
            audit: Audit::default(),
            change_count: 0,
            info,
        }
    }

    /// Ignores later store reports of the groups that are smaller in `current`, since those omit some of
    /// the group's shards. The owners of such a group report themselves that their parts are durable.
    pub(super) fn forget_split_groups(&mut self, current: &Ownership) {
        let sizes = self.ownership.group_sizes.iter().zip(&current.group_sizes);
        for (holders, (size, current_size)) in self.holders.iter_mut().zip(sizes) {
            holders.take_if(|_| size != current_size);
        }
    }

    /// Lists the owners that have not finished the earliest step that any has left.
    pub(super) fn list_awaited_owners(&self) -> BTreeSet<NodeId> {
        let get_steps = |owner: &NodeId| {
            let part = &self.parts[owner.index as usize];
            (part.needs_audit, part.unsynced_group_count > 0)
        };
        let owners = self.ownership.owners.iter();
        let max_steps = owners.clone().map(get_steps).max();
        owners.filter(|owner| Some(get_steps(owner)) == max_steps).copied().collect()
    }

    pub(super) fn list_timelines(&self) -> Vec<PartTimeline> {
        Vec::from_iter(self.ownership.owners.iter().map(|&owner| {
            let part = &self.parts[owner.index as usize];
            let writer = part.last_reporter.unwrap_or(owner);
            [(owner, part.round_trip), (owner, part.audit_delay), (writer, part.durable_delay)]
        }))
    }

    /// Returns the servers that are due their totals, and those totals. The last owner's counts make
    /// every total due. A later repeat shows that one was lost.
    pub(super) fn record_counts(
        &mut self,
        server: NodeId,
        counts: &BatchCounts,
    ) -> Vec<(NodeId, u64)> {
        let part = self.parts.get_mut(server.index as usize);
        let is_new = part.is_some_and(|part| std::mem::take(&mut part.needs_counts));
        for (index, count) in counts.list_counts().filter(|_| is_new) {
            // A batch for a server that owns no shard is never logged, and fails the audit.
            if let Some(part) = self.parts.get_mut(index) {
                part.batch_total += u64::from(count);
            }
        }
        self.uncounted_count -= usize::from(is_new);
        let get_total = |it: NodeId| Some((it, self.parts.get(it.index as usize)?.batch_total));
        match (self.uncounted_count, is_new) {
            (0, true) => self.ownership.owners.iter().copied().filter_map(get_total).collect(),
            (0, false) => Vec::from_iter(get_total(server)),
            _ => Vec::new(),
        }
    }

    /// Returns whether every owner has sealed.
    pub(super) fn record_seal(&mut self, server: NodeId) -> bool {
        if let Some(part) = self.parts.get_mut(server.index as usize) {
            self.unsealed_count -= usize::from(std::mem::take(&mut part.needs_seal));
        }
        self.unsealed_count == 0
    }

    /// Returns whether `report` was the last that the snapshot needed.
    pub(super) fn record_part(&mut self, now: Time, server: NodeId, report: &PartReport) -> bool {
        let Some(part) = self.parts.get_mut(server.index as usize) else { return false };
        if !part.needs_audit && part.unsynced_group_count == 0 {
            return false;
        }
        if std::mem::take(&mut part.needs_audit) {
            part.audit_delay = now.saturating_sub(self.cut_time);
            part.round_trip = part.audit_delay.saturating_sub(report.age);
            self.audit.add_audit(&report.audit);
            self.change_count += report.change_count;
            self.info.byte_count += report.byte_count;
        }
        if report.is_durable {
            part.unsynced_group_count = 0;
        }
        self.finish_part_if_ready(now, server, server)
    }

    /// Records that `store` holds the snapshot for every shard of the group at `index`, which needs
    /// `quorum` of `stores`. Returns whether that was the last that the snapshot needed.
    pub(super) fn record_replica(
        &mut self,
        now: Time,
        store: NodeId,
        index: usize,
        (stores, quorum): (&[NodeId], usize),
    ) -> bool {
        let Some(Some(holders)) = self.holders.get_mut(index) else { return false };
        if holders.contains(&store) {
            return false;
        }
        holders.push(store);
        holders.retain(|holder| stores.contains(holder));
        if holders.len() < quorum {
            return false;
        }
        self.holders[index] = None;
        let mut is_last = false;
        for owner in &self.ownership.clone().group_owners[index] {
            let part = &mut self.parts[owner.index as usize];
            if part.unsynced_group_count > 0 {
                part.unsynced_group_count -= 1;
                is_last |= self.finish_part_if_ready(now, *owner, store);
            }
        }
        is_last
    }

    /// The part of `server` was pending until now. Returns whether no part is any more.
    fn finish_part_if_ready(&mut self, now: Time, server: NodeId, reporter: NodeId) -> bool {
        let part = &mut self.parts[server.index as usize];
        if !part.needs_audit && part.unsynced_group_count == 0 {
            part.durable_delay = now.saturating_sub(self.cut_time);
            part.last_reporter = Some(reporter);
            self.pending_count -= 1;
            self.info.slowest_server = Some(server);
            self.info.duration_ms = part.durable_delay.as_secs_f32() * 1000.0;
        }
        self.pending_count == 0
    }
}
