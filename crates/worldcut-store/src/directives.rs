//! Follows the leader's directives and placements, unless they are of another history.

use std::sync::Arc;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::inventory::{IdleTick, Relation};
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::{FORCED_TERM_STEP, Message};

use super::frame::Watermark;
use super::requirements::{Requirements, has_same_replicas};
use super::{Store, StoreEvent};

fn get_watermark(directive: &Directive) -> Watermark {
    let Directive { generation, complete, placement_version, .. } = *directive;
    Watermark { generation, complete, placement_version }
}

impl Store {
    pub(super) fn handle_directive(
        &mut self,
        now: Time,
        from: NodeId,
        directive: Directive,
        effects: &mut Effects<StoreEvent>,
    ) {
        let get_order = |directive: &Directive| (directive.term, get_watermark(directive));
        let previous = self.leader.map(|(_, directive)| directive);
        let is_outdated = |previous: Directive| match directive.generation {
            // A leader that has found a fork withdraws its generation within its term.
            0 => directive.term < previous.term,
            _ => get_order(&directive) < get_order(&previous),
        };
        if let Some(Directive { term, .. }) = previous.filter(|it| is_outdated(*it)) {
            if term >= directive.term + FORCED_TERM_STEP {
                effects.send(from, Message::Superseded { term });
            }
            return;
        }
        self.is_status_due |= previous.is_none_or(|previous| previous.term < directive.term);
        self.leader = Some((from, directive));
        // A recovery may choose any epoch of the inventory, so none is merged or dropped meanwhile.
        self.requirements.take_if(|_| directive.generation == 0);
        if let Some(history) = self.catalog.get_history() {
            self.recovery_file.follow_directive(history, &directive);
        }
        self.update_requirements(now);
    }

    pub(super) fn handle_placement(
        &mut self,
        now: Time,
        new: Arc<Placement>,
        effects: &mut Effects<StoreEvent>,
    ) {
        if self.must_read_before_adopting(now, &new) || !self.is_covered_by_number(&new) {
            return;
        }
        let relation = self.catalog.copy.compare(self.watermark.complete, &new.lineage);
        if relation == Relation::Diverged && !std::mem::replace(&mut self.is_diverged, true) {
            let (snapshot, history) = (self.watermark.complete, new.lineage.get_current().id);
            tracing::error!("keeping snapshot {snapshot}, which history {history} does not know");
        }
        let is_newer = self.placement.as_ref().is_none_or(|old| old.version < new.version);
        // The store's generation cannot go back, so it keeps reporting the history that this is of.
        let is_behind = new.generation < self.generation
            && self.catalog.get_history() != Some(new.lineage.get_current().id);
        if relation == Relation::Covered && is_newer && !is_behind {
            self.is_diverged = false;
            effects.topology = Some(new.topology.clone());
            if self.placement.as_ref().is_some_and(|old| old.generation < new.generation) {
                self.yield_to_rollback(now);
            }
            self.generation = self.generation.max(new.generation);
            self.discard_void_layers(now, &new);
            self.catalog.follow_placement(&new);
            self.catalog.poll(effects);
            let writes = self.pending_writes.take_authorized(&new);
            self.placement = Some(new);
            self.is_status_due = true;
            self.update_requirements(now);
            for (server, write) in writes {
                self.handle_write(now, server, write, effects);
            }
        }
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
    fn update_requirements(&mut self, now: Time) {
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
                self.repairer.forget_unavailable_pins();
                let mut new =
                    Requirements::new(now, self.config.id, placement.clone(), directive.complete);
                previous.into_iter().for_each(|previous| new.inherit_ages(previous));
                new
            }
        };
        requirements.placement = placement.clone();
        self.is_repair_due |= requirements.record_handoff(directive.complete);
        requirements.record_complete(now, directive.complete);
        self.completions.record_complete(placement.first_epoch, requirements.complete);
        if is_new {
            self.index.graphs.values_mut().for_each(|graph| requirements.check_pins(graph));
        }
        self.requirements = Some(requirements);
    }
}
