//! What the store knows of the cluster. It follows the leader's directives and placements, unless they
//! are of another history.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::disk::Disk;
use worldcut_protocol::ids::{Generation, NodeId};
use worldcut_protocol::inventory::{IdleTick, Relation};
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::{FORCED_TERM_STEP, Message};

use super::StoreEvent;
use super::catalog_copy::CatalogFile;
use super::frame::Watermark;
use super::index::Index;
use super::inventory::Completions;
use super::recovery_file::RecoveryFile;
use super::repair::Repairer;
use super::requirements::{Requirements, has_same_replicas};

/// A deposed leader steps down long before this. One whose directives stay outdated for this long,
/// while no other leader's arrive, has a quorum of managers that were reverted to older disks.
const REVERTED_LEADER_DELAY: Duration = Duration::from_secs(10);

fn get_watermark(directive: &Directive) -> Watermark {
    let Directive { generation, complete, placement_version, .. } = *directive;
    Watermark { generation, complete, placement_version }
}

pub(super) struct ClusterView {
    store_id: NodeId,
    /// The sender and contents of the newest directive.
    pub leader: Option<(NodeId, Directive)>,
    /// When the store first ignored a directive as outdated, since it last followed one.
    first_outdated_time: Option<Time>,
    /// The leader should get a new status.
    pub is_status_due: bool,
    pub placement: Option<Arc<Placement>>,
    pub requirements: Option<Requirements>,
    /// The newest generation that a leader has announced.
    pub generation: Generation,
    pub watermark: Watermark,
    pub completions: Completions,
    /// From the newest directive of the store's own history.
    pub idle_tick: IdleTick,
    /// The leader's history lacks snapshots that this store has, so the store takes no part in it.
    pub is_diverged: bool,
    /// See [`worldcut_protocol::inventory::StoredHead::is_copy`].
    pub is_copy: bool,
    /// See [`worldcut_protocol::inventory::StoredHead::has_started_empty`].
    pub has_started_empty: bool,
    pub catalog: CatalogFile,
    pub recovery_file: RecoveryFile,
}

impl ClusterView {
    /// Reads what the store has saved on `disk`. `watermark` is the newest one in its frames.
    pub(super) fn open(
        store_id: NodeId,
        disk: Arc<dyn Disk>,
        watermark: Watermark,
    ) -> io::Result<Self> {
        Ok(Self {
            store_id,
            leader: None,
            first_outdated_time: None,
            is_status_due: false,
            placement: None,
            requirements: None,
            generation: watermark.generation,
            watermark,
            completions: Completions::default(),
            idle_tick: IdleTick::default(),
            is_diverged: false,
            is_copy: false,
            has_started_empty: false,
            recovery_file: RecoveryFile::open(disk.clone())?,
            catalog: CatalogFile::open(disk, watermark.complete > 0)?,
        })
    }

    /// Returns the requirements if they are [current](Requirements::is_current).
    pub(super) fn get_current_requirements(&self) -> Option<&Requirements> {
        self.requirements.as_ref().filter(|it| it.is_current(self.watermark))
    }

    /// Returns whether the store has adopted `directive`. [`Self::update_requirements`] must then follow.
    pub(super) fn follow_directive(
        &mut self,
        now: Time,
        from: NodeId,
        directive: Directive,
        effects: &mut Effects<StoreEvent>,
    ) -> bool {
        let get_order = |directive: &Directive| (directive.term, get_watermark(directive));
        let previous = self.leader.map(|(_, directive)| directive);
        let is_outdated = |previous: Directive| match directive.generation {
            // A leader that has found a fork withdraws its generation within its term.
            0 => directive.term < previous.term,
            _ => get_order(&directive) < get_order(&previous),
        };
        if let Some(Directive { term, .. }) = previous.filter(|it| is_outdated(*it)) {
            // Statuses go to `self.leader`, so `from` has no other evidence that it is outdated.
            let is_reverted =
                now > *self.first_outdated_time.get_or_insert(now) + REVERTED_LEADER_DELAY;
            if term >= directive.term + FORCED_TERM_STEP || is_reverted {
                effects.send(from, Message::Superseded { term });
            }
            return false;
        }
        self.is_status_due |= previous.is_none_or(|previous| previous.term < directive.term);
        (self.leader, self.first_outdated_time) = (Some((from, directive)), None);
        // A catalog reconstruction may choose any epoch of the inventory, so none is merged or dropped.
        self.requirements.take_if(|_| directive.generation == 0);
        if let Some(history) = self.catalog.get_history() {
            self.recovery_file.follow_directive(history, &directive);
        }
        true
    }

    /// Returns whether the store must adopt the placement `new`, and records whether it has diverged.
    pub(super) fn check_placement(&mut self, new: &Placement) -> bool {
        if !self.is_covered_by_number(new) {
            return false;
        }
        let relation = self.catalog.copy.compare(self.watermark.complete, &new.lineage);
        if relation == Relation::Diverged && !std::mem::replace(&mut self.is_diverged, true) {
            let (snapshot, history) = (self.watermark.complete, new.lineage.get_current().id);
            tracing::error!("keeping snapshot {snapshot}, which history {history} does not know");
        }
        let is_newer = self.placement.as_ref().is_none_or(|old| old.version < new.version);
        // `self.generation` never decreases, and has a meaning only in the history of `self.catalog`.
        // So the store stays in that history until the other one has reached its generation.
        let is_behind = new.generation < self.generation
            && self.catalog.get_history() != Some(new.lineage.get_current().id);
        relation == Relation::Covered && is_newer && !is_behind
    }

    /// [`Self::update_requirements`] must follow.
    pub(super) fn adopt_placement(
        &mut self,
        new: Arc<Placement>,
        effects: &mut Effects<StoreEvent>,
    ) {
        effects.topology = Some(new.topology.clone());
        self.generation = self.generation.max(new.generation);
        self.catalog.follow_placement(&new);
        self.catalog.poll(effects);
        (self.placement, self.is_diverged, self.is_status_due) = (Some(new), false, true);
    }

    /// A store that has lost its lineage can compare only numbers, and the open end of `placement`'s
    /// history would cover any. So this returns whether that history has reached the store's.
    fn is_covered_by_number(&self, placement: &Placement) -> bool {
        let Watermark { generation, complete, .. } = self.watermark;
        let has_reached = |(_, directive): (NodeId, Directive)| {
            directive.history == placement.lineage.get_current().id
                && directive.generation == generation
                && directive.complete >= complete
        };
        self.catalog.describe_loss().is_none()
            || complete < placement.first_epoch
            || self.leader.is_some_and(has_reached)
    }

    /// Returns the newest directive, if it is of the store's own history.
    pub(super) fn get_directive(&self) -> Option<Directive> {
        let (_, directive) = self.leader?;
        let is_own = self.catalog.get_history() == Some(directive.history);
        (is_own && directive.generation > 0).then_some(directive)
    }

    /// Adopts the newest directive, and its requirements if it names the placement that is here.
    pub(super) fn update_requirements(
        &mut self,
        now: Time,
        index: &mut Index,
        repairer: &mut Repairer,
    ) {
        let Some(directive) = self.get_directive() else { return };
        self.generation = self.generation.max(directive.generation);
        self.watermark = self.watermark.max(get_watermark(&directive));
        let Directive { history, complete, idle_tick, .. } = directive;
        // A leader with an outdated catalog can have the highest term.
        let old = self.idle_tick;
        if old.history != history || (old.snapshot, old.tick) < (complete, idle_tick) {
            self.idle_tick = IdleTick { history, snapshot: complete, tick: idle_tick };
        }
        let Some(placement) = &self.placement else { return };
        if directive.placement_version != placement.version {
            return;
        }
        let is_new =
            self.requirements.as_ref().is_none_or(|old| old.placement.version != placement.version);
        let mut requirements = match self.requirements.take() {
            Some(requirements) if has_same_replicas(&requirements.placement, placement) => {
                requirements
            }
            previous => {
                repairer.forget_unavailable_pins();
                let mut new =
                    Requirements::new(now, self.store_id, placement.clone(), directive.complete);
                previous.into_iter().for_each(|previous| new.inherit_ages(previous));
                new
            }
        };
        requirements.placement = placement.clone();
        requirements.is_confirmed = directive.is_confirmed;
        self.is_copy &= !directive.is_confirmed;
        self.has_started_empty &= !directive.is_confirmed;
        requirements.candidate = directive.candidate;
        repairer.is_schedule_due |= requirements.record_handoff(directive.complete);
        requirements.record_complete(now, directive.complete);
        self.completions.record_complete(placement.first_epoch, requirements.complete);
        if is_new {
            index.graphs.values_mut().for_each(|graph| requirements.check_pins(graph));
        }
        self.requirements = Some(requirements);
    }
}
