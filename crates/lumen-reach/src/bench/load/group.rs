//! The players of one worker, and their connections.

mod moves;
mod sockets;

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use worldcut_client::protocol::{ClientFrame, GatewayFrame};
use worldcut_client::selection::GatewayOrder;
use worldcut_protocol::ids::{NodeId, ObjectId, Role};

use self::moves::Move;
use super::Share;
use super::bot::{self, Chooser};
use super::link::{Delivery, GatewayAction, Gateways, Link, LinkEvent};
use super::live::LiveSchedule;
use super::player::{FollowUp, Player, Purpose, Request};
use super::recorder::Recorder;
use super::schedule::{Arrival, ArrivalKind};
use super::socket::append_text;
use crate::bench::recording::{Disruption, Rate};
use crate::game::actions::{Action, Loot};
use crate::workload::{Layout, Load, MixedAction};

/// The longest delays before a refused action or a failed connection is tried again.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(1);
/// A connection that has no `sync` after this time is replaced.
const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// How many of the world's players probe after an event. Every player probes after a rollback,
/// but an event without one must not add a burst of actions to the windows that count.
const MAX_EVENT_PROBES: u32 = 1_000;

struct PlayerSlot {
    player: Player,
    gateway_order: GatewayOrder,
    link: Option<Link>,
    pending_move: Option<Box<Move>>,
    /// Without a link: the earliest time of the next connection.
    connect_at: Instant,
}

enum Timer {
    Retry(Box<Request>),
    Resend { frame: String, sync_count: u64 },
}

pub struct PlayerGroup {
    pub recorder: Recorder,
    share: Share,
    layout: Layout,
    chooser: Chooser,
    gateways: Gateways,
    /// In order of rank.
    slots: Vec<PlayerSlot>,
    indices: HashMap<ObjectId, usize>,
    /// Keyed by due time and player index.
    timers: BTreeMap<(Instant, usize), Timer>,
    generator: Pcg64Mcg,
    maintained_at: Instant,
    /// Reused for the frames of one write.
    frames: Vec<u8>,
}

impl PlayerGroup {
    pub fn new(
        players: Vec<Player>,
        share: Share,
        layout: Layout,
        load: &Load,
        gateways: Gateways,
        recorder: Recorder,
    ) -> Self {
        let now = Instant::now();
        let mut generator =
            Pcg64Mcg::from_rng(&mut layout.create_generator(ObjectId(share.index.into())));
        let indices = players.iter().map(|player| player.character.id).zip(0..).collect();
        let create_slot = |player| {
            let gateway_order = gateways.create_order(&mut generator);
            PlayerSlot { player, gateway_order, link: None, pending_move: None, connect_at: now }
        };
        let slots = players.into_iter().map(create_slot).collect();
        Self {
            recorder,
            share,
            chooser: Chooser::new(&layout, load),
            gateways,
            indices,
            slots,
            timers: BTreeMap::new(),
            generator,
            layout,
            maintained_at: now,
            frames: Vec::new(),
        }
    }

    pub fn set_load(&mut self, load: &Load) {
        self.chooser = Chooser::new(&self.layout, load);
    }

    /// Returns how many of this worker's players the load has online. They are the first slots.
    fn get_online_count(&self) -> usize {
        self.share.count_ranks(self.chooser.load.players)
    }

    pub fn is_logged_in(&self) -> bool {
        self.slots[..self.get_online_count()].iter().all(|slot| slot.player.is_answered())
    }

    /// Returns the number of requests that are not yet durable.
    pub fn get_unfinished_count(&self) -> usize {
        let retries = self.timers.values().filter(|timer| matches!(timer, Timer::Retry(_)));
        let players = self.slots.iter().map(|slot| slot.player.get_unfinished_count());
        retries.count() + players.sum::<usize>()
    }

    /// Ends the recording. It includes any unfinished actions, whose effects would otherwise look
    /// like a wrong balance.
    pub fn finish_recording(mut self) -> Result<()> {
        let mut actions = self.slots.iter().flat_map(|slot| slot.player.list_unfinished_actions());
        actions.try_for_each(|action| self.recorder.record_action(action))?;
        self.recorder.finish(self.share)
    }

    pub fn handle_arrival(&mut self, Arrival { time_s, rank, kind }: Arrival) {
        let Some(index) = self.share.find_index(rank) else { return };
        match kind {
            ArrivalKind::Action => {
                self.recorder.record_expectation(Rate::Actions, time_s, 1.0);
                self.recorder.record_send_delay(time_s);
                let action = self.choose_action(index);
                self.schedule_request(index, Request::new(action, time_s, Purpose::Arrival));
            }
            ArrivalKind::Reconnect => {
                self.recorder.record_expectation(Rate::Reconnects, time_s, 1.0);
                self.slots[index].player.pending_reconnects_s.push(time_s);
                self.connect(index);
            }
        }
    }

    /// Sends what `schedule` has due at `time_s`. The first player sends all chat lines and quotes.
    pub fn send_live_load(&mut self, schedule: &mut LiveSchedule, time_s: f64) {
        while let Some((index, scheduled_s, input)) =
            schedule.pop_input(time_s, &mut self.generator)
        {
            if index < self.get_online_count() {
                self.recorder.record_send_delay(scheduled_s);
                self.slots[index].player.queue_input(input, scheduled_s, &mut self.recorder);
                self.send_frames(index);
            }
        }
        while let Some((scheduled_s, action)) = schedule.pop_action(time_s) {
            self.schedule_request(0, Request::new(action, scheduled_s, Purpose::Publication));
        }
    }

    /// A bot that cannot do what it drew loots instead, which also gives it an item.
    fn choose_action(&mut self, index: usize) -> Action {
        let kind = self.chooser.choose_kind(&mut self.generator);
        let action = if kind == MixedAction::Trade {
            self.choose_offer(index)
        } else {
            let actor = &mut self.slots[index].player.character;
            self.chooser.choose_action(kind, actor, &self.layout, &mut self.generator)
        };
        action.unwrap_or(Action::Loot(Loot {}))
    }

    /// The partner must accept, so it is one of this worker's online players.
    fn choose_offer(&mut self, index: usize) -> Option<Action> {
        let online_count = self.get_online_count();
        let actor = &self.slots[index].player.character;
        let target = self.chooser.choose_character(actor, &self.layout, &mut self.generator);
        let target = target.and_then(|target| self.indices.get(&target).copied());
        let partner_index = target.filter(|index| *index < online_count).or_else(|| {
            let other_count = (online_count as u32).saturating_sub(1);
            let other = self.chooser.ranks.choose_rank(other_count, &mut self.generator)?;
            let other = other as usize - 1;
            Some(other + usize::from(other >= index))
        })?;
        let slots = self.slots.get_disjoint_mut([index, partner_index]).ok()?;
        let [actor, partner] = slots.map(|slot| &mut slot.player.character);
        Some(bot::create_offer(actor, partner, &mut self.generator))
    }

    fn schedule_request(&mut self, index: usize, mut request: Request) {
        request.has_hot_target = self.chooser.has_hot_target(&request.action);
        self.recorder.update_counts(&request, |counts| counts.scheduled += 1);
        self.slots[index].player.queue_request(request);
        self.send_frames(index);
    }

    fn send_frames(&mut self, index: usize) {
        let PlayerSlot { player, link: Some(link), .. } = &mut self.slots[index] else { return };
        let mut resends = Vec::new();
        while let Some(frame) = player.poll_frame(&self.recorder) {
            append_text(&mut self.frames, &frame);
            if self.generator.random_bool(self.chooser.load.resend_fraction) {
                resends.push(Timer::Resend { frame, sync_count: player.sync_count });
            }
        }
        link.socket.send_frames(self.frames.drain(..).as_slice());
        resends.into_iter().for_each(|timer| self.start_timer(index, MAX_RESEND_DELAY, timer));
    }

    fn draw_deadline(&mut self, max_delay: Duration) -> Instant {
        Instant::now() + max_delay.mul_f64(self.generator.random())
    }

    fn start_timer(&mut self, index: usize, max_delay: Duration, timer: Timer) {
        let mut due = self.draw_deadline(max_delay);
        while self.timers.contains_key(&(due, index)) {
            due += Duration::from_nanos(1);
        }
        self.timers.insert((due, index), timer);
    }

    pub fn fire_timers(&mut self, now: Instant) {
        while let Some(entry) = self.timers.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((_, index), timer) = entry.remove_entry();
            let PlayerSlot { player, link, .. } = &mut self.slots[index];
            match (timer, link) {
                (Timer::Retry(request), _) => {
                    player.queue_request(*request);
                    self.send_frames(index);
                }
                (Timer::Resend { frame, sync_count }, Some(link))
                    if player.is_synced() && player.sync_count == sync_count =>
                {
                    link.send_frame(&frame);
                }
                (Timer::Resend { .. }, _) => {}
            }
        }
    }

    pub fn handle_delivery(&mut self, delivery: Delivery, now: Instant) -> Result<()> {
        let index = delivery.player_index;
        let Some(delivery) = self.advance_move(delivery, now)? else { return Ok(()) };
        let PlayerSlot { player, link, .. } = &mut self.slots[index];
        let Some(link) = link.as_ref().filter(|link| link.id == delivery.link_id) else {
            return Ok(());
        };
        let text = match delivery.event {
            LinkEvent::Frame(text) => text,
            LinkEvent::Opened => return Ok(()),
            LinkEvent::Closed => {
                self.handle_failure(index, now);
                return Ok(());
            }
        };
        let describe = || format!("cannot handle the frame {}", String::from_utf8_lossy(&text));
        let Some(frame) = GatewayFrame::decode(text.clone()).with_context(describe)? else {
            return Ok(());
        };
        self.gateways.record_frame(link, &frame, now);
        if let GatewayFrame::Affinity(hint) = frame {
            self.follow_hint(index, hint);
            return Ok(());
        }
        let is_view = matches!(frame, GatewayFrame::View(_));
        self.recorder.gateway = self.gateways.get_node(link);
        let mut follow_ups = Vec::new();
        player.handle_frame(frame, &mut self.recorder, &mut follow_ups).with_context(describe)?;
        for follow_up in follow_ups {
            match follow_up {
                FollowUp::Retry(request) => {
                    self.start_timer(index, MAX_RETRY_DELAY, Timer::Retry(request));
                }
                FollowUp::Accept(partner, accept) => {
                    let (action, time_s) = (Action::TradeAccept(accept), self.recorder.time_s);
                    let request = Request::new(action, time_s, Purpose::Acceptance);
                    self.schedule_request(self.indices[&partner], request);
                }
                // A bot's offer arrives as `Accept`. Any other is from a person who plays `demo`.
                FollowUp::Offer(accept) if self.indices.contains_key(&accept.from) => {}
                FollowUp::Offer(accept) => {
                    let (action, time_s) = (Action::TradeAccept(accept), self.recorder.time_s);
                    self.schedule_request(index, Request::new(action, time_s, Purpose::Acceptance));
                }
                FollowUp::Reconnect => self.handle_failure(index, now),
            }
        }
        if !is_view {
            self.send_frames(index);
        }
        Ok(())
    }

    /// Replaces a connection that worked at once, and one that did not after a delay.
    fn handle_failure(&mut self, index: usize, now: Instant) {
        let PlayerSlot { player, link: Some(link), .. } = &self.slots[index] else { return };
        self.gateways.record_close(link, now);
        match player.is_synced() {
            true => {
                self.recorder.record_closed_connection();
                self.connect(index)
            }
            false => self.disconnect(index, MAX_RETRY_DELAY),
        }
    }

    fn connect(&mut self, index: usize) {
        let slot = &mut self.slots[index];
        let mut link = self.gateways.open_link(index, slot.gateway_order.clone());
        link.send_frame(&slot.player.start_connection());
        (slot.link, slot.pending_move) = (Some(link), None);
    }

    fn disconnect(&mut self, index: usize, max_delay: Duration) {
        let connect_at = self.draw_deadline(max_delay);
        let slot = &mut self.slots[index];
        slot.player.handle_disconnect();
        (slot.link, slot.pending_move, slot.connect_at) = (None, None, connect_at);
    }

    /// Logs players in and out, and moves them off silent gateways.
    pub fn maintain_connections(&mut self, now: Instant) {
        let links = self.slots.iter().filter_map(|slot| slot.link.as_ref());
        let mut gateway_actions = self.gateways.assess_gateways(links, now);
        let (online_count, mut synced_count) = (self.get_online_count(), 0);
        for index in 0..self.slots.len() {
            let PlayerSlot { player, link, pending_move, connect_at, .. } = &mut self.slots[index];
            synced_count += u32::from(player.is_synced());
            let is_idle = player.get_unfinished_count() == 0;
            match link {
                _ if index >= online_count && is_idle && player.pending_reconnects_s.is_empty() => {
                    player.log_out();
                    (*link, *pending_move) = (None, None);
                }
                None if *connect_at <= now => self.connect(index),
                None => {}
                Some(link) => match link.gateway_index.map(|it| &mut gateway_actions[it]) {
                    Some(GatewayAction::Leave) => self.connect(index),
                    _ if !player.is_synced() && now - link.opened_at > SYNC_TIMEOUT => {
                        self.handle_failure(index, now);
                    }
                    Some(gateway_action @ GatewayAction::Ping) if player.is_synced() => {
                        link.send_frame(&ClientFrame::Ping.encode());
                        *gateway_action = GatewayAction::Stay;
                    }
                    _ => {}
                },
            }
        }
        let elapsed_s = (now - std::mem::replace(&mut self.maintained_at, now)).as_secs_f64();
        let count = f64::from(synced_count) * self.chooser.load.view_updates_per_s * elapsed_s;
        self.recorder.record_expectation(Rate::ViewUpdates, self.recorder.time_s, count);
    }

    /// Drops `fraction` of the clients that use one of the gateways in `nodes`, or if it has none,
    /// of those that play on one of its servers.
    pub fn drop_clients(&mut self, nodes: &[NodeId], fraction: f64, over_s: f64) {
        let has_gateway = nodes.iter().any(|node| node.role == Role::Gateway);
        for index in 0..self.slots.len() {
            let PlayerSlot { player, link: Some(link), .. } = &self.slots[index] else { continue };
            let node = match has_gateway {
                true => self.gateways.get_node(link),
                false => Some(NodeId::new(Role::Server, player.character.server)),
            };
            if node.is_some_and(|node| nodes.contains(&node))
                && self.generator.random_bool(fraction)
            {
                self.disconnect(index, Duration::from_secs_f64(over_s));
            }
        }
    }

    pub fn send_event_probes(&mut self, event_index: usize) {
        let (disruption, time_s) = (Disruption::Event(event_index), self.recorder.time_s);
        self.recorder.start_recovery(disruption, time_s);
        for index in 0..self.get_online_count().min(self.share.count_ranks(MAX_EVENT_PROBES)) {
            self.schedule_request(index, Request::create_probe(time_s, vec![disruption]));
        }
    }
}
