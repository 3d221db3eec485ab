//! P5: what clients were told, compared with what the snapshots hold.

use std::collections::{BTreeMap, BTreeSet};

use worldcut_client::{ActionResult, ErrorCode, Event, Outcome, ProtocolError};
use worldcut_protocol::ids::{Epoch, Generation, ItemId, NodeId, ObjectId};
use worldcut_protocol::lineage::HistoryId;
use worldcut_protocol::placement::Placement;

use super::catalog::Catalog;
use super::{Check, Snapshot, Violation, ensure};
use crate::game::{self, ActionIndex, Change, Effect};
use crate::plan::Plan;

/// The position of an event in the order in which the clients saw all events.
type Order = u64;

/// The connection on which an action was sent.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub gateway: NodeId,
    open_order: Order,
}

#[derive(Default)]
struct Action {
    player: usize,
    sent: Option<(Origin, Generation, Order)>,
    /// A snapshot that holds an effect of the action.
    saved_epoch: Option<Epoch>,
    /// The client was told that the action has no effect, now or later.
    is_void: bool,
}

/// A client received a successful result.
struct Observation {
    action: ActionIndex,
    gateway: NodeId,
    generation: Generation,
    order: Order,
}

pub(crate) struct History {
    order: Order,
    actions: Vec<Action>,
    /// The generation of each player's last `sync`.
    generations: Vec<Generation>,
    observations: Vec<Observation>,
    /// The actions that were revoked by the `sync` that is being processed.
    revoked: Vec<ActionIndex>,
    /// The durable actions that each player expects to be in the world, with their results.
    confirmed: Vec<Vec<(ActionIndex, ActionResult)>>,
    /// The actions that each player was told are lost, on any branch, since its last lost history.
    lost: Vec<Vec<ActionIndex>>,
    has_forked: bool,
    /// The newest history that may lack durable actions.
    last_restore: Option<HistoryId>,
    /// The players whose last `sync` may be of a branch that the cluster has left. It cannot answer for them.
    forked_players: BTreeSet<usize>,
    /// The first generation that has begun since the cluster last left a branch.
    generation_after_fork: Option<Generation>,
    /// An operator has kicked or banned a player.
    pub(super) has_sanctions: bool,
    /// The action whose result first showed each id.
    issued_ids: BTreeMap<game::NewId, ActionIndex>,
    /// The last `restored` that each player has received in a `sync`.
    pub restored_snapshots: BTreeMap<usize, Epoch>,
    /// The outcome of each action that has one.
    pub outcomes: BTreeMap<ActionIndex, Outcome>,
    /// Objects that results named, which may never have become durable.
    pub chests: Vec<ObjectId>,
}

impl History {
    pub(super) fn new(player_count: usize) -> Self {
        Self {
            order: 0,
            actions: Vec::new(),
            generations: vec![0; player_count],
            observations: Vec::new(),
            revoked: Vec::new(),
            confirmed: vec![Vec::new(); player_count],
            lost: vec![Vec::new(); player_count],
            has_forked: false,
            last_restore: None,
            forked_players: BTreeSet::new(),
            generation_after_fork: None,
            has_sanctions: false,
            issued_ids: BTreeMap::new(),
            restored_snapshots: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            chests: Vec::new(),
        }
    }

    pub fn open_connection(&self, gateway: NodeId) -> Origin {
        Origin { gateway, open_order: self.order }
    }

    pub fn add_action(&mut self, player: usize) -> ActionIndex {
        self.actions.push(Action { player, ..Action::default() });
        self.actions.len() - 1
    }

    pub fn has_result(&self, action: ActionIndex) -> bool {
        self.observations.iter().any(|observation| observation.action == action)
    }

    /// Records that `player` has seen the result of `action`, in a frame or in a subscribed row.
    pub fn record_observation(&mut self, player: usize, gateway: NodeId, action: ActionIndex) {
        self.order += 1;
        let (generation, order) = (self.generations[player], self.order);
        self.observations.push(Observation { action, gateway, generation, order });
    }

    pub fn record_send(&mut self, index: ActionIndex, origin: Origin) {
        let action = &mut self.actions[index];
        action.sent = Some((origin, self.generations[action.player], self.order));
    }

    /// What a client was told of an unsaved action holds only on the branch that told it. The client's
    /// next `sync` is compared with it.
    pub(super) fn record_fork(&mut self) {
        self.has_forked = true;
        self.leave_branch();
        self.observations.clear();
        for action in &mut self.actions {
            (action.saved_epoch, action.is_void) = (None, false);
        }
    }

    fn leave_branch(&mut self) {
        self.forked_players.extend(0..self.generations.len());
        self.generation_after_fork = None;
    }

    /// After a fork, any restore may continue a snapshot of another branch.
    pub(super) fn record_generation(&mut self, placement: &Placement) {
        let restore = placement.lineage.find_last_restore().map(|it| it.id);
        if std::mem::replace(&mut self.last_restore, restore) != restore && self.has_forked {
            self.leave_branch();
        }
        self.generation_after_fork.get_or_insert(placement.generation);
    }

    /// A session that finds a durable action missing starts afresh, as if it had expired.
    pub fn check_protocol_error(
        &mut self,
        player: usize,
        error: &ProtocolError,
    ) -> Result<(), Violation> {
        let is_expiry = matches!(error, ProtocolError::DurableActionLost { .. });
        let is_forked = self.forked_players.contains(&player);
        ensure!(is_expiry && is_forked, ClientProtocol, "player {player}: {error}");
        self.record_lost_history(player);
        Ok(())
    }

    fn record_lost_history(&mut self, player: usize) {
        self.confirmed[player].clear();
        for action in self.lost[player].drain(..) {
            self.outcomes.insert(action, Outcome::Unknown);
        }
    }

    /// Compares what a `sync` leaves `player` believing with `world`.
    fn check_sync(
        &mut self,
        player: usize,
        restored: Option<Epoch>,
        world: &Snapshot,
        catalog: &Catalog,
    ) -> Result<(), Violation> {
        let snapshot = restored.unwrap_or(Epoch::MAX);
        for (action, result) in self.confirmed[player].extract_if(.., |it| it.1.epoch > snapshot) {
            if result.start_epoch > snapshot {
                self.revoked.push(action);
                continue;
            }
            // It was under way in the restored snapshot, so it loses its result and finishes again.
            // If the client's branch had abandoned that epoch, it may have finished there already.
            let is_finished =
                catalog.get_snapshot(snapshot).is_some_and(|it| it.get_effect(action).is_some());
            ensure!(
                world.has_started(action)
                    && (!is_finished || catalog.is_abandoned_on_other_branch(snapshot)),
                LostAction,
                "action {action} started before restored {snapshot}, but was not under way there"
            );
        }
        let epoch = world.epoch;
        for action in self.revoked.drain(..) {
            ensure!(
                !world.has_started(action),
                LostAction,
                "restored {restored:?} revokes action {action}, which is in snapshot {epoch}"
            );
        }
        for &action in &self.lost[player] {
            ensure!(
                !world.has_started(action),
                LostAction,
                "snapshot {epoch} has action {action}, which player {player} still takes for lost"
            );
        }
        for &(action, _) in &self.confirmed[player] {
            ensure!(
                world.get_effect(action).is_some(),
                DurableResult,
                "snapshot {epoch} lacks durable action {action}, but restored is {restored:?}"
            );
        }
        Ok(())
    }

    /// `actions` maps the session's action ids to indices.
    pub(super) fn check_event(
        &mut self,
        player: usize,
        gateway: NodeId,
        actions: &[ActionIndex],
        event: Event,
        catalog: &Catalog,
    ) -> Result<(), Violation> {
        match event {
            Event::Synced { generation, restored } => {
                self.generations[player] = generation;
                self.restored_snapshots.extend(restored.map(|snapshot| (player, snapshot)));
                let world = catalog.find_head(generation).ok_or_else(|| {
                    Check::ClientProtocol.fail(format!("generation {generation} has no snapshot"))
                })?;
                self.check_sync(player, restored, world, catalog)?;
                if self.generation_after_fork.is_some_and(|first| generation >= first) {
                    self.forked_players.remove(&player);
                }
            }
            Event::Provisional { id, result } => {
                let action = actions[id as usize];
                if let Some(effect) = parse_effect(&result)? {
                    self.record_observation(player, gateway, action);
                    self.check_new_id(action, &effect)?;
                }
            }
            Event::Finished { id, outcome } => {
                self.check_outcome(actions[id as usize], &outcome, catalog)?;
                self.outcomes.insert(actions[id as usize], outcome);
            }
            Event::Error(error) if error.history_lost && self.forked_players.contains(&player) => {
                self.record_lost_history(player);
            }
            Event::Error(error) if error.code == ErrorCode::Unauthorized && self.has_sanctions => {}
            // Each player has one session, and this is its newest connection.
            Event::Error(error) => {
                ensure!(
                    error.code == ErrorCode::Overloaded,
                    ClientProtocol,
                    "player {player}: {error}"
                )
            }
            Event::Voided { .. } | Event::Resubmitted { .. } | Event::Update(_) => {}
        }
        Ok(())
    }

    fn check_new_id(&mut self, action: ActionIndex, effect: &Effect) -> Result<(), Violation> {
        let Some(id) = effect.new_id else { return Ok(()) };
        let first = *self.issued_ids.entry(id).or_insert(action);
        ensure!(first == action, IdReuse, "actions {first} and {action} both got {id:?}");
        if let game::NewId::Object(chest) = id {
            self.chests.push(chest);
        }
        Ok(())
    }

    fn check_outcome(
        &mut self,
        index: ActionIndex,
        outcome: &Outcome,
        catalog: &Catalog,
    ) -> Result<(), Violation> {
        match outcome {
            Outcome::Durable(result) => {
                let (epoch, effect) = (result.epoch, parse_effect(result)?);
                let snapshot = catalog.list_snapshots(epoch).next().ok_or_else(|| {
                    let detail = format!("action {index} is durable before snapshot {epoch}");
                    Check::DurableResult.fail(detail)
                })?;
                let saved = snapshot.get_effect(index);
                ensure!(
                    saved == effect.as_ref(),
                    DurableResult,
                    "action {index} is durable with {result:?}, but snapshot {} has {saved:?}",
                    snapshot.epoch
                );
                self.actions[index].is_void = effect.is_none();
                self.confirmed[self.actions[index].player]
                    .extend(effect.map(|_| (index, result.clone())));
            }
            Outcome::Lost => {
                self.actions[index].is_void = true;
                self.lost[self.actions[index].player].push(index);
            }
            Outcome::Revoked => self.revoked.push(index),
            Outcome::Unknown => {
                let player = self.actions[index].player;
                let restore = catalog.get_placement().and_then(|it| it.lineage.find_last_restore());
                ensure!(
                    self.forked_players.contains(&player)
                        || restore.is_some_and(|it| it.first_generation > self.generations[player]),
                    ClientProtocol,
                    "the outcome of action {index} is unknown, although nothing was restored \
                     since the last sync of player {player}"
                );
            }
        }
        self.check_void_action(index)
    }

    fn check_void_action(&self, index: ActionIndex) -> Result<(), Violation> {
        let Action { is_void, saved_epoch, .. } = self.actions[index];
        let Some(epoch) = saved_epoch else { return Ok(()) };
        ensure!(
            !is_void,
            LostAction,
            "action {index} was lost or failed, but is in snapshot {epoch}"
        );
        Ok(())
    }

    pub(super) fn check_snapshot(
        &mut self,
        snapshot: &Snapshot,
        parent: Option<&Snapshot>,
    ) -> Result<(), Violation> {
        let epoch = snapshot.epoch;
        for &index in snapshot.actions.keys() {
            self.actions[index].saved_epoch.get_or_insert(epoch);
            self.check_void_action(index)?;
        }
        check_descent(snapshot, parent)?;
        self.check_causality(snapshot)
    }

    /// An action depends on every result that its gateway had delivered when it was sent, and on
    /// every result that any gateway had delivered when its connection opened.
    fn check_causality(&self, snapshot: &Snapshot) -> Result<(), Violation> {
        let Snapshot { epoch, generation, .. } = *snapshot;
        let unsaved = self.observations.iter().filter(|observation| {
            observation.generation == generation
                && snapshot.get_effect(observation.action).is_none()
        });
        for &Observation { action: cause, gateway, order, .. } in unsaved {
            for &index in snapshot.actions.keys() {
                let Some((origin, send_generation, send_order)) = self.actions[index].sent else {
                    return Err(Check::LostAction.fail(format!("action {index} was never sent")));
                };
                let seen_order =
                    if origin.gateway == gateway { send_order } else { origin.open_order };
                ensure!(
                    send_generation != generation || seen_order < order,
                    ClientCausality,
                    "snapshot {epoch} has action {index}, but not the result of action {cause}, \
                     which a client saw first"
                );
            }
        }
        Ok(())
    }

    /// Every durable result has been compared with its saved copy, so summing the saved ones also
    /// covers the actions whose outcome a restore left unknown.
    pub(super) fn check_balances(&self, plan: &Plan, snapshot: &Snapshot) -> Result<(), Violation> {
        let mut gold: BTreeMap<_, _> =
            plan.list_player_objects().map(|id| (id, game::INITIAL_GOLD)).collect();
        let mut item_counts = BTreeMap::<(ItemId, ObjectId), i64>::new();
        for (index, trace) in &snapshot.actions {
            let effect = trace.effect.as_ref().ok_or_else(|| {
                Check::Liveness.fail(format!("action {index} started, but has no result"))
            })?;
            for change in &effect.changes {
                match *change {
                    Change::Gold(player, amount) => *gold.entry(player).or_default() += amount,
                    Change::Item(player, item, count) => {
                        *item_counts.entry((item, player)).or_default() += count;
                    }
                }
            }
        }
        item_counts.retain(|_, count| *count != 0);
        let saved_items = snapshot.item_owners.iter().map(|(item, owner)| ((*item, *owner), 1));
        let saved_items: BTreeMap<_, _> = saved_items.collect();
        ensure!(gold == snapshot.gold, Balances, "expected {gold:?}, found {:?}", snapshot.gold);
        ensure!(
            item_counts == saved_items,
            Balances,
            "expected {item_counts:?}, found {saved_items:?}"
        );
        Ok(())
    }
}

/// Checks that `snapshot` has every step that `parent` has.
pub(crate) fn check_descent(
    snapshot: &Snapshot,
    parent: Option<&Snapshot>,
) -> Result<(), Violation> {
    for (index, earlier) in parent.into_iter().flat_map(|parent| &parent.actions) {
        let (epoch, later) = (snapshot.epoch, snapshot.actions.get(index));
        ensure!(
            later.is_some_and(|later| later.extends(earlier)),
            DurableResult,
            "action {index} was saved as {earlier:?}, but snapshot {epoch} has {later:?}"
        );
    }
    Ok(())
}

/// Returns `None` if the action failed.
fn parse_effect(result: &ActionResult) -> Result<Option<Effect>, Violation> {
    let effect = result.value.as_ref().ok().map(|json| json.parse()).transpose();
    effect.map_err(|error| Check::ClientProtocol.fail(format!("{result:?} is invalid: {error}")))
}
