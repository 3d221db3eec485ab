//! What the catalog requires of this store, and the garbage collection that follows from it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{Epoch, NodeId, ShardId};
use worldcut_protocol::node::Time;
use worldcut_protocol::placement::Placement;
use worldcut_protocol::timeouts::MAX_REPLICA_LAG;

use super::frame::{LayerKey, Watermark};
use super::index::Graph;

/// A partial layer of a complete snapshot is dropped when it has had no new block for this long.
const PARTIAL_LAYER_TIMEOUT: Duration = Duration::from_secs(60);

/// A placement, and a `complete` that the leader announced together with it. A snapshot is pinned
/// only while it is the newest, so every pin below `complete` is in the placement.
pub(super) struct Requirements {
    pub placement: Arc<Placement>,
    pub complete: Epoch,
    /// See [`worldcut_protocol::protocol::control::Directive::is_confirmed`].
    pub is_confirmed: bool,
    /// See [`worldcut_protocol::protocol::control::Directive::candidate`].
    pub candidate: Epoch,
    /// The shards whose group lists this store in `stores`.
    pub assigned_shards: Vec<ShardId>,
    /// When `complete` last increased.
    pub last_completion: Time,
    pub is_low_on_space: bool,
    /// The store.
    pub id: NodeId,
    /// Each `complete` received in this generation, oldest first.
    history: VecDeque<(Time, Epoch)>,
    /// The oldest `complete` received within [`MAX_REPLICA_LAG`], and since the groups changed.
    pub recent: Epoch,
    /// Layers of this generation up to this epoch are old enough to merge.
    horizon: Epoch,
    /// The last epoch of the newest handoff that has one, and a placement that shows it.
    last_handoff: Option<(Epoch, Arc<Placement>)>,
}

/// Returns whether two placements have the same generation and assign shards to the same stores.
pub(super) fn has_same_replicas(left: &Placement, right: &Placement) -> bool {
    let list_groups = |placement: &Placement| -> Vec<u32> {
        placement.shards.iter().map(|shard| shard.group).collect()
    };
    left.version == right.version
        || (left.generation, &left.groups) == (right.generation, &right.groups)
            && list_groups(left) == list_groups(right)
}

impl Requirements {
    pub(super) fn new(now: Time, id: NodeId, placement: Arc<Placement>, complete: Epoch) -> Self {
        let shards = (0..placement.shards.len()).map(|index| ShardId(index as u16));
        let is_assigned = |shard: &ShardId| placement.get_group(*shard).stores.contains(&id);
        let assigned_shards = shards.filter(is_assigned).collect();
        let history = VecDeque::new();
        Self {
            placement,
            complete,
            is_confirmed: false,
            candidate: 0,
            assigned_shards,
            last_completion: now,
            is_low_on_space: false,
            id,
            history,
            recent: complete,
            horizon: 0,
            last_handoff: None,
        }
    }

    /// Takes over the ages of epochs from `previous`. Otherwise frequent changes of groups would keep
    /// every layer too young to merge.
    pub(super) fn inherit_ages(&mut self, previous: Self) {
        if previous.placement.generation == self.placement.generation
            && previous.complete <= self.complete
        {
            (self.history, self.horizon) = (previous.history, previous.horizon);
        }
    }

    /// Returns whether the requirements are as new as every catalog state that the store has seen.
    /// An older one may omit snapshots that are needed, so nothing is deleted or merged by it.
    pub(super) fn is_current(&self, newest_known: Watermark) -> bool {
        self.get_watermark() >= newest_known
    }

    pub(super) fn get_watermark(&self) -> Watermark {
        let Placement { generation, version, .. } = *self.placement;
        Watermark { generation, complete: self.complete, placement_version: version }
    }

    /// Records an announcement. A new leader's may be behind that of the previous one.
    pub(super) fn record_complete(&mut self, now: Time, complete: Epoch) {
        if complete > self.complete {
            (self.complete, self.last_completion) = (complete, now);
        }
        self.history.push_back((now, self.complete));
    }

    /// Records the placement's handoff. Returns whether `complete`, which is not recorded yet, is the
    /// first to reach its last epoch.
    pub(super) fn record_handoff(&mut self, complete: Epoch) -> bool {
        if let Some(epoch) = self.placement.handoff.as_ref().and_then(|it| it.last_epoch) {
            self.last_handoff = Some((epoch, self.placement.clone()));
        }
        let epochs = self.complete + 1..=complete;
        self.last_handoff.as_ref().is_some_and(|(last_epoch, _)| epochs.contains(last_epoch))
    }

    /// Returns the server that has handed off `shard`, if its last snapshot is complete and `graph`
    /// lacks it. Its writes are about to be refused, so waiting for them would only delay the repair.
    pub(super) fn find_late_source(&self, shard: ShardId, graph: &Graph) -> Option<NodeId> {
        let (epoch, placement) = self.last_handoff.as_ref().filter(|it| it.0 <= self.complete)?;
        let source = placement.get_owner(shard, *epoch);
        let has_moved = source != placement.get_owner(shard, epoch + 1);
        (has_moved && self.find_newest(graph) < Some(*epoch)).then_some(source)
    }

    /// Advances the epochs that trail `complete` in time.
    pub(super) fn advance_time(&mut self, now: Time, merge_delay: Duration) {
        let count_older = |age| self.history.partition_point(|(time, _)| *time + age <= now);
        let recent = self.history.get(count_older(MAX_REPLICA_LAG)).map(|entry| entry.1);
        self.recent = self.recent.max(recent.unwrap_or(self.complete));
        if let Some(index) = count_older(merge_delay).checked_sub(1) {
            self.horizon = self.history[index].1;
        }
        self.history.drain(..count_older(merge_delay.max(MAX_REPLICA_LAG)));
    }

    /// Returns whether a layer that ends at `epoch` is old enough to merge or move.
    pub(super) fn is_settled(&self, epoch: Epoch) -> bool {
        epoch <= self.horizon || epoch < self.placement.first_epoch
    }

    /// Returns the newest complete snapshot of this generation that `graph` holds, or else its base.
    pub(super) fn find_newest(&self, graph: &Graph) -> Option<Epoch> {
        let Placement { base, first_epoch, .. } = *self.placement;
        let newest = graph.list_reachable(self.complete).next().filter(|e| *e >= first_epoch);
        newest.or_else(|| graph.is_reachable(base).then_some(base))
    }

    /// Returns the result of [`Self::find_newest`], if it is recent.
    pub(super) fn find_head(&self, graph: &Graph) -> Option<Epoch> {
        self.find_newest(graph).filter(|head| *head >= self.recent)
    }

    pub(super) fn list_missing_pins(&self, graph: &Graph) -> impl Iterator<Item = Epoch> {
        self.list_missing_pins_from(graph, 0)
    }

    pub(super) fn list_missing_pins_from(
        &self,
        graph: &Graph,
        first_pin: Epoch,
    ) -> impl Iterator<Item = Epoch> {
        let is_checked = graph.checked_placement_version == Some(self.placement.version);
        let pins =
            self.placement.pinned.range(first_pin..).copied().take_while(move |_| !is_checked);
        pins.filter(|pin| !graph.is_reachable(*pin))
    }

    /// Returns the last pin before `head` that `graph` lacks, or else 0.
    pub(super) fn find_last_gap(&self, graph: &Graph, head: Epoch) -> Epoch {
        self.list_missing_pins(graph).filter(|pin| *pin < head).last().unwrap_or(0)
    }

    /// Records in `graph` that it holds every pin, if it does, which spares later searches.
    pub(super) fn check_pins(&self, graph: &mut Graph) {
        if self.list_missing_pins(graph).next().is_none() {
            graph.checked_placement_version = Some(self.placement.version);
        }
    }

    /// Returns the first open epoch that `graph` lacks although it has a delta that follows it.
    pub(super) fn find_open_gap(&self, graph: &Graph) -> Option<Epoch> {
        let layers = graph.list_layers().rev().map(|layer| layer.key.id);
        let open_layers = layers.take_while(|id| self.is_after(id.to, self.complete));
        let gaps = open_layers.filter(|id| !graph.is_reachable(id.to)).map(|id| id.from);
        gaps.filter(|from| self.is_after(*from, self.complete)).last()
    }

    /// Returns `candidate` if it is still open and `graph` lacks it.
    pub(super) fn find_missing_candidate(&self, graph: &Graph) -> Option<Epoch> {
        Some(self.candidate)
            .filter(|it| self.is_after(*it, self.complete) && !graph.is_reachable(*it))
    }

    /// Returns whether verified blocks lead to a recent snapshot and to every pin.
    pub(super) fn is_in_sync(&self, graph: &Graph) -> bool {
        self.find_head(graph).is_some_and(|head| graph.is_verified(head))
            && self.placement.pinned.iter().all(|pin| graph.is_verified(*pin))
    }

    pub(super) fn is_holder(&self, shard: ShardId) -> bool {
        self.placement.get_group(shard).list_holders().any(|store| store == self.id)
    }

    /// Returns whether the store has left the group of `shard`. A server may know a newer placement
    /// than this one, so a shard of which the store can have acknowledged an open snapshot stays.
    pub(super) fn is_released(&self, shard: ShardId, graph: &Graph) -> bool {
        let is_open = |epoch| self.is_after(epoch, self.complete);
        !self.is_holder(shard) && !graph.list_reachable(Epoch::MAX).next().is_some_and(is_open)
    }

    /// Returns whether `epoch` may descend from the complete snapshot `head`.
    pub(super) fn is_after(&self, epoch: Epoch, head: Epoch) -> bool {
        epoch > head && epoch >= self.placement.first_epoch
    }

    /// Drops the layers that no pinned, newest complete or open snapshot needs. A shard that has no
    /// snapshot of this generation, nor its base, keeps every layer.
    pub(super) fn collect_garbage(&self, now: Time, graph: &mut Graph) {
        graph.retain_partial_layers(|key, last_insertion| {
            let is_from_server = key.variant == LayerKey::SERVER_VARIANT;
            let is_abandoned = is_from_server && key.id.to < self.placement.first_epoch;
            let is_active = last_insertion.is_some_and(|time| now < time + PARTIAL_LAYER_TIMEOUT);
            !is_abandoned && (is_active || self.is_after(key.id.to, self.complete))
        });
        let Some(head) = self.find_newest(graph) else { return };
        // The repair of a pin that descends from `head` can start there. With little space, such a pin
        // keeps no earlier layer: otherwise merges would free none of their inputs, and fill the disk.
        let keeps_layers = |pin: &Epoch| !self.is_low_on_space || !self.is_after(*pin, head);
        let last_gap = self.list_missing_pins(graph).filter(keeps_layers).last().unwrap_or(0);
        self.drop_unneeded_layers(graph, head, last_gap);
    }

    /// Like [`Self::collect_garbage`], but the newest snapshot in `graph` may be of any generation, and
    /// no later pin keeps a layer before it. This needs the leader's proof.
    pub(super) fn drop_stale_layers(&self, graph: &mut Graph) {
        let head = self.find_newest(graph).or_else(|| graph.list_reachable(self.complete).next());
        if let Some(head) = head {
            self.drop_unneeded_layers(graph, head, self.find_last_gap(graph, head));
        }
    }

    /// Keeps the paths to `head`, the pins and the open snapshots. The layers up to `last_gap`, and those
    /// from `head` to the last missing pin, stay too, because a repair may only have to bridge them.
    fn drop_unneeded_layers(&self, graph: &mut Graph, head: Epoch, last_gap: Epoch) {
        let last_missing_pin = self.list_missing_pins(graph).last().unwrap_or(0);
        let is_fragment = |to| to <= if to > head { last_missing_pin } else { last_gap };
        let open_epochs = graph.list_reachable(Epoch::MAX).take_while(|e| self.is_after(*e, head));
        let paths = graph.find_kept_paths();
        let mut is_needed = vec![false; graph.list_layers().len()];
        // A stale head may be in an abandoned generation, and then does not supersede the base.
        let base = Some(self.placement.base).filter(|_| head < self.placement.first_epoch);
        let pins = self.placement.pinned.iter().copied();
        for root in pins.chain([head]).chain(base).chain(open_epochs) {
            for step in paths.trace_back(root) {
                if std::mem::replace(&mut is_needed[step.index], true) {
                    break;
                }
            }
        }
        let mut is_needed = is_needed.into_iter();
        graph.retain_layers(|layer| {
            let to = layer.key.id.to;
            is_needed.next() == Some(true) || self.is_after(to, head) || is_fragment(to)
        });
        self.check_pins(graph);
    }
}
