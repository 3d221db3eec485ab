//! Sends each directive and placement to the nodes that wait for it, and heartbeats to the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::{Effects, Time};
use worldcut_protocol::placement::Placement;
use worldcut_protocol::protocol::Message;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use super::Event;
use super::observations::Observations;

/// The shortest time between two copies of a placement to one node of a small cluster.
const PLACEMENT_RESEND_DELAY: Duration = Duration::from_millis(200);

/// The same, to a node that is silent.
const SILENT_RESEND_DELAY: Duration = Duration::from_secs(2);

/// This many stores receive each completion at once, so that they expose a catalog that lacks it.
/// The rest receive it with the next heartbeat.
const NOTIFIED_STORE_COUNT: usize = 3;

/// Repeats of a placement are 1 ms apart for every this many nodes. Those that ask meanwhile share
/// one.
const NODES_PER_REPEAT_MS: u64 = 20;

/// Gateways come first, since players wait for their notices.
const ROLES: [Role; 3] = [Role::Gateway, Role::Server, Role::Store];

#[derive(Default)]
pub(super) struct Broadcaster {
    /// The directive of the last call of `poll`.
    directive: Option<Directive>,
    /// For each of [`ROLES`]. Any directive to all the nodes of a role counts as its heartbeat.
    next_heartbeat_times: [Time; ROLES.len()],
    placement_send_times: BTreeMap<NodeId, Time>,
    outdated_nodes: BTreeSet<NodeId>,
    next_repeat_time: Time,
    next_silent_send_time: Time,
}

impl Broadcaster {
    pub(super) fn schedule_immediate_heartbeat(&mut self) {
        self.next_heartbeat_times.fill(Time::ZERO);
    }

    /// Sends `placement` to a node whose status shows an older one, now or in a later `poll`.
    pub(super) fn resend_placement(
        &mut self,
        now: Time,
        node: NodeId,
        placement: &Arc<Placement>,
        effects: &mut Effects<Event>,
    ) {
        if self.directive.is_some_and(|last| last.placement_version < placement.version) {
            return;
        }
        // In a large cluster a status waits in two routers, and may be older than the placement.
        let delay = PLACEMENT_RESEND_DELAY + 2 * compute_repeat_spacing(placement);
        let last_time = self.placement_send_times.get(&node);
        if last_time.is_none_or(|time| now >= *time + delay) {
            self.outdated_nodes.insert(node);
            self.repeat_placement(now, placement, effects);
        }
    }

    /// Routers carry one copy of a message only for consecutive sends, so nothing comes in between.
    fn send_placement(
        &mut self,
        now: Time,
        nodes: impl Iterator<Item = NodeId>,
        placement: &Arc<Placement>,
        effects: &mut Effects<Event>,
    ) {
        for node in nodes {
            self.placement_send_times.insert(node, now);
            effects.send(node, Message::Placement(placement.clone()));
        }
    }

    /// Returns when the next repeat is due.
    fn repeat_placement(
        &mut self,
        now: Time,
        placement: &Arc<Placement>,
        effects: &mut Effects<Event>,
    ) -> Time {
        if self.outdated_nodes.is_empty() {
            return Time::MAX;
        } else if now < self.next_repeat_time {
            return self.next_repeat_time;
        }
        self.next_repeat_time = now + compute_repeat_spacing(placement);
        let nodes = std::mem::take(&mut self.outdated_nodes);
        self.send_placement(now, nodes.iter().copied(), placement, effects);
        for node in nodes {
            effects.sends.extend(self.directive.map(|last| (node, Message::Directive(last))));
        }
        Time::MAX
    }

    /// Sends `placement` to one silent node in each heartbeat period. A node that was down while
    /// this manager joined the cluster lacks its address, and so cannot ask for it.
    pub(super) fn send_to_silent_node(
        &mut self,
        now: Time,
        placement: &Arc<Placement>,
        is_silent: impl Fn(NodeId) -> bool,
        effects: &mut Effects<Event>,
    ) {
        if now < self.next_silent_send_time {
            return;
        }
        self.next_silent_send_time = now + HEARTBEAT_PERIOD;
        let nodes = placement.topology.nodes.keys().copied().filter(|node| is_silent(*node));
        let oldest = nodes.map(|node| (self.placement_send_times.get(&node).copied(), node)).min();
        if let Some((last_time, node)) = oldest
            && last_time.is_none_or(|time| now >= time + SILENT_RESEND_DELAY)
        {
            self.send_placement(now, [node].into_iter(), placement, effects);
        }
    }

    /// Returns the time of the next heartbeat.
    pub(super) fn poll(
        &mut self,
        now: Time,
        directive: Directive,
        placement: Option<&Arc<Placement>>,
        observed: &Observations,
        effects: &mut Effects<Event>,
    ) -> Time {
        let topology = observed.get_topology();
        // A new leader sends its placement only to those who need it, which their status shows.
        let last = self.directive.replace(directive).unwrap_or(directive);
        let new_placement = placement.filter(|new| new.version != last.placement_version);
        let is_handoff = placement.is_some_and(|placement| placement.handoff.is_some());
        // A gateway that only receives must stop answering pings, so that its clients leave.
        // It needs no directive to come back, since it then reports to every manager.
        let is_served =
            |node: &NodeId| node.role != Role::Gateway || !observed.health.is_lost(*node);
        if let Some(placement) = new_placement {
            let nodes = ROLES.into_iter().flat_map(|role| topology.list_nodes(role));
            self.send_placement(
                now,
                nodes.filter(|it| observed.health.is_up(*it)),
                placement,
                effects,
            );
        }
        for (role, heartbeat_time) in ROLES.into_iter().zip(&mut self.next_heartbeat_times) {
            let recipient_count = match now >= *heartbeat_time || new_placement.is_some() {
                true => usize::MAX,
                false => count_recipients(role, last, directive, is_handoff),
            };
            if recipient_count == usize::MAX {
                *heartbeat_time = now + HEARTBEAT_PERIOD;
            }
            for node in topology.list_nodes(role).take(recipient_count).filter(is_served) {
                effects.send(node, Message::Directive(directive));
            }
        }
        let deadline = placement.map_or(Time::MAX, |it| self.repeat_placement(now, it, effects));
        self.next_heartbeat_times.into_iter().fold(deadline, Time::min)
    }
}

fn compute_repeat_spacing(placement: &Placement) -> Duration {
    Duration::from_millis(placement.topology.nodes.len() as u64 / NODES_PER_REPEAT_MS)
}

/// Returns how many nodes with `role` need the difference between two directives at once.
fn count_recipients(role: Role, old: Directive, new: Directive, is_handoff: bool) -> usize {
    let is_completion = old.complete != new.complete;
    let Directive { cut, sealed, complete, tick, min_interval_ms, send_time, .. } = new;
    let is_instruction =
        new != Directive { cut, sealed, complete, tick, min_interval_ms, send_time, ..old };
    let min_interval = Duration::from_millis(min_interval_ms.into());
    match role {
        Role::Gateway if is_completion || old.is_running != new.is_running => usize::MAX,
        Role::Server if is_instruction || is_handoff && is_completion => usize::MAX,
        // Where completions are about as rare as heartbeats, a store that waited for the next
        // heartbeat would acknowledge most writes.
        Role::Store if is_completion && 2 * min_interval >= HEARTBEAT_PERIOD => usize::MAX,
        Role::Store if is_completion => NOTIFIED_STORE_COUNT,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use worldcut_protocol::topology::{Machine, Topology, WorldMap};

    use super::*;
    use crate::build_initial_placement;

    #[test]
    fn a_node_that_sends_a_status_for_every_round_gets_few_copies_of_a_placement() {
        let machines = vec![Machine { host: "host".into(), rack: 0 }];
        let topology = Arc::new(Topology::new(machines, WorldMap::new(1, 1), |_| 0));
        let placement = Arc::new(build_initial_placement(&topology, &Default::default()));
        let (mut broadcaster, mut effects) = (Broadcaster::default(), Effects::default());
        for now in (0..20).map(|index| Time::from_millis(15 * index)) {
            broadcaster.resend_placement(
                now,
                NodeId::new(Role::Server, 0),
                &placement,
                &mut effects,
            );
        }
        assert_eq!(effects.sends.len(), 2);
    }
}
