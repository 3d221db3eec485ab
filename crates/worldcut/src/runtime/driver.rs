//! The loop that connects a state machine to the clock, the transport and the job pools.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::node::{Effects, Job, JobClass, Node, NodeConfig};
use worldcut_protocol::protocol::admin::{AdminReply, AdminRequest};
use worldcut_protocol::protocol::telemetry::Telemetry;
use worldcut_protocol::protocol::trust::Trust;
use worldcut_protocol::protocol::{Lane, Message};

use super::builds::hash_executable;
use super::expiry::read_public_expiry;
use super::routing_majority::{Routing, RoutingReports};
use super::telemetry::TelemetryExchange;
use super::threads::{abort_on_panic, block_on, spawn_background_job, spawn_urgent_job};
use super::transport::{Delivery, Transport};
use super::{Credentials, FaultHooks};
use crate::cluster::format_machine;

/// The number of queued events at which their senders wait.
const EVENT_QUEUE_CAPACITY: usize = 4096;

/// How long a busy node is polled before its sockets are. A tick has dozens of short slices.
const YIELD_PERIOD: Duration = Duration::from_micros(500);

/// After a poll of this length, the sends of every poll are written at once for [`EAGER_FLUSH_TIME`].
/// The next poll may be as long, and they would wait for it.
const LONG_POLL_TIME: Duration = Duration::from_millis(5);
const EAGER_FLUSH_TIME: Duration = Duration::from_millis(250);

type ExitHook = Box<dyn Fn() + Send + Sync>;

static EXIT_HOOK: OnceLock<ExitHook> = OnceLock::new();

/// Makes this process call `hook` on a [`Message::Stop`], before it closes its listener. Tools take
/// a refused connection for an exit. Only the first call has an effect.
pub(crate) fn set_exit_hook(hook: ExitHook) {
    _ = EXIT_HOOK.set(hook);
}

/// Runs `node` on the calling thread until it receives [`Message::Stop`].
pub fn run_node<N: Node + 'static>(
    node: N,
    config: &NodeConfig,
    credentials: &Credentials,
    hooks: &FaultHooks,
) -> Result<()> {
    block_on(async {
        let driver = Driver::bind(node, config, credentials, hooks).await?;
        // Waking a task is cheaper than waking the main future, which costs one `epoll_wait`.
        Ok(tokio::task::spawn_local(driver.run(|_| {})).await?)
    })
}

/// Drives a node inside [`block_on`], where other tasks can share its thread.
pub struct Driver<N: Node> {
    node: N,
    id: NodeId,
    routing: Routing,
    routing_reports: RoutingReports,
    has_followed_leader: bool,
    start: Instant,
    transport: Transport,
    telemetry: TelemetryExchange,
    credentials: Credentials,
    /// The last trust that a gateway has received from a manager, until it is applied.
    pending_trust: Option<Trust>,
    effects: Effects<N::Event>,
    event_sender: mpsc::Sender<N::Event>,
    events: mpsc::Receiver<N::Event>,
}

impl<N: Node> Driver<N> {
    /// Opens the node's listener. A node with [`Role::Tool`] has none.
    pub async fn bind(
        mut node: N,
        config: &NodeConfig,
        credentials: &Credentials,
        hooks: &FaultHooks,
    ) -> Result<Self> {
        let (topology, settings) = (config.topology.clone(), &config.settings);
        let mut transport = Transport::new(config.id, topology, settings, credentials, hooks);
        if config.id.role != Role::Tool {
            transport.listen(settings.transport.listen_host).await?;
        }
        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        let (start, effects) = (Instant::now(), Effects::default());
        let credentials = credentials.clone();
        node.set_trust_hash(credentials.get_state().trust_hash);
        let routing = (settings.transport.mode, settings.transport.relay_count);
        let report = Telemetry {
            incarnation: config.incarnation,
            build: hash_executable()?,
            routing: Some(routing),
            public_expiry_unix_time_s: read_public_expiry(config),
            ..Telemetry::default()
        };
        let telemetry = TelemetryExchange::new(config.id, report);
        Ok(Self {
            node,
            id: config.id,
            routing,
            routing_reports: RoutingReports::default(),
            has_followed_leader: false,
            start,
            transport,
            telemetry,
            credentials,
            pending_trust: None,
            effects,
            event_sender,
            events,
        })
    }

    /// See [`Telemetry::disk_id`].
    pub(crate) fn set_disk_id(&mut self, disk_id: u64) {
        self.telemetry.set_disk_id(disk_id);
    }

    /// Returns the instant from which the node's times count.
    pub fn get_start(&self) -> std::time::Instant {
        self.start.into_std()
    }

    /// Returns a sender of inputs for [`Node::handle_event`].
    pub fn get_event_sender(&self) -> mpsc::Sender<N::Event> {
        self.event_sender.clone()
    }

    /// Runs the node until it receives [`Message::Stop`]. Calls `after_poll` after each
    /// [`Node::poll`]. A panic aborts the process.
    pub async fn run(mut self, after_poll: impl FnMut(&mut N)) {
        let mut future = pin!(self.run_loop(after_poll));
        poll_fn(|context| abort_on_panic(|| future.as_mut().poll(context))).await;
    }

    async fn run_loop(&mut self, mut after_poll: impl FnMut(&mut N)) {
        let mut timer = pin!(sleep_until(self.start));
        let (mut last_yield, mut eager_flush_end) = (self.start, Duration::ZERO);
        while self.handle_inputs().is_continue() {
            let now = self.start.elapsed();
            let next_poll = self.node.poll(now, &mut self.effects);
            after_poll(&mut self.node);
            let end = self.start.elapsed();
            if end - now > LONG_POLL_TIME {
                eager_flush_end = end + EAGER_FLUSH_TIME;
            }
            let must_flush = self.has_urgent_effects()
                || now < eager_flush_end && !self.effects.sends.is_empty();
            let has_handled_event = self.perform_effects();
            let is_busy = has_handled_event || next_poll <= now;
            let transport_deadline = self.transport.flush_port(is_busy && !must_flush);
            // The wait below runs no other task if an input is already queued.
            if must_flush {
                tokio::task::yield_now().await;
                last_yield = Instant::now();
            }
            if is_busy {
                if last_yield.elapsed() >= YIELD_PERIOD {
                    // This runs the ready tasks and polls the sockets.
                    tokio::task::yield_now().await;
                    last_yield = Instant::now();
                }
                continue;
            }
            let deadline =
                self.start.checked_add(next_poll).into_iter().chain(transport_deadline).min();
            let deadline = self.transport.prepare_wait(deadline);
            if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
                // After `Sleep::reset` to a later time, the runtime would still wake at the earlier one.
                timer.set(sleep_until(deadline));
            }
            tokio::select! {
                biased;
                () = self.transport.wait_for_input() => {}
                Some(event) = self.events.recv() => self.handle_event(event),
                () = &mut timer, if deadline.is_some() => {}
            }
            last_yield = Instant::now();
        }
    }

    /// Handles the inputs that are queued now, but not those that arrive meanwhile.
    fn handle_inputs(&mut self) -> ControlFlow<()> {
        let mut flow = ControlFlow::Continue(());
        let now = Instant::now();
        let time = now - self.start;
        let (node_count, mut new_routing) = (self.transport.count_nodes(), self.routing);
        self.transport.receive_all(now, |delivery| match delivery {
            Delivery::Message { from, message: Message::Stop }
                if matches!(from.role, Role::Tool | Role::Manager) =>
            {
                if let Some(hook) = EXIT_HOOK.get() {
                    hook();
                }
                flow = ControlFlow::Break(());
            }
            Delivery::Message { from, message: Message::Telemetry(report) } => {
                send_newer_trust(&self.credentials, from, report.trust_hash, &mut self.effects);
                if let (Role::Manager, Some(routing)) = (self.id.role, report.routing) {
                    self.routing_reports.record_routing(now, self.id, self.routing);
                    self.routing_reports.record_routing(now, from, routing);
                    if routing != self.routing
                        && let Some(majority) = self.routing_reports.find_majority(now, node_count)
                    {
                        new_routing = majority;
                        self.effects.send(from, Message::Routing(majority));
                    }
                }
                self.credentials.record_role(from, report.certificate.role);
                self.telemetry.record_report(from, *report);
            }
            Delivery::Message { from, message: Message::Trust { request_id, trust } } => {
                if (from.role, self.id.role) == (Role::Manager, Role::Gateway) {
                    self.pending_trust = Some(Trust::clone(&trust));
                }
                if let (true, Some(request_id)) =
                    (self.credentials.merge_received_trust(*trust), request_id)
                {
                    let reply =
                        AdminReply::Trust(self.credentials.get_trust_with_verifier().into());
                    self.effects.send(from, Message::AdminReply { request_id, reply });
                }
            }
            Delivery::Message {
                from,
                message: Message::AdminRequest { request_id, request: AdminRequest::GetTopology },
            } if self.id.role != Role::Manager => {
                let (routing, has_followed_leader) = (self.routing, self.has_followed_leader);
                let complete = self.node.get_complete_epoch();
                let reply = AdminReply::Routing { routing, has_followed_leader, complete };
                self.effects.send(from, Message::AdminReply { request_id, reply });
            }
            Delivery::Message { message: Message::Routing(routing), .. } => new_routing = routing,
            Delivery::Message { from, message } => {
                if let Message::GatewayStatus(status) = &message {
                    send_newer_trust(&self.credentials, from, status.trust_hash, &mut self.effects);
                }
                self.has_followed_leader |= matches!(message, Message::Directive(_));
                self.node.handle_message(time, from, message, &mut self.effects);
            }
            Delivery::Refusal(peer) => self.node.handle_refusal(time, peer),
            Delivery::ForeignPeer(peer) => self.node.handle_foreign_peer(time, peer),
            Delivery::Rejection(..) => {}
        });
        self.adopt_routing(new_routing);
        self.update_trust_hash();
        if let Some(world) = self.credentials.identity.get_world() {
            self.node.set_world(world);
        }
        self.node.set_transport_delay(self.transport.get_queue_delay());
        for _ in 0..self.events.len() {
            let Ok(event) = self.events.try_recv() else { break };
            self.node.handle_event(time, event, &mut self.effects);
        }
        flow
    }

    fn update_trust_hash(&mut self) {
        if self.id.role == Role::Manager {
            self.node.set_trust_hash(self.credentials.get_state().trust_hash);
        } else if let Some(trust) = self.pending_trust.take_if(|it| self.credentials.has_trust(it))
        {
            self.node.set_trust_hash(trust.compute_hash());
        }
    }

    fn adopt_routing(&mut self, routing @ (mode, relay_count): Routing) {
        if std::mem::replace(&mut self.routing, routing) != routing {
            tracing::warn!(
                "changing to transport.mode = {mode:?} and transport.relay_count = {relay_count}, \
                 which most nodes use"
            );
            self.transport.set_routing(routing);
            self.telemetry.set_routing(routing);
        }
    }

    fn handle_event(&mut self, event: N::Event) {
        self.node.handle_event(self.start.elapsed(), event, &mut self.effects);
    }

    /// A machine's name is never used again, so the revocation covers every serial.
    fn revoke_removed_machines(&mut self) {
        if !self.effects.removed_machines.is_empty() {
            let holders = self.effects.removed_machines.drain(..).map(format_machine);
            let revoked_serials = holders.map(|holder| (holder, u64::MAX)).collect();
            self.credentials.merge_trust(&Trust { revoked_serials, ..Trust::default() });
        }
    }

    /// Returns whether a server has counts, a part or a status to send, for which a round may wait.
    fn has_urgent_effects(&self) -> bool {
        let is_urgent =
            |message: &Message| matches!(message.get_lane(), Lane::Control | Lane::Archive);
        self.id.role == Role::Server
            && (!self.effects.batch_counts.is_empty()
                || self.effects.sends.iter().any(|(_, message)| is_urgent(message)))
    }

    /// Returns whether the node has handled the result of an inline job, and so needs a poll.
    fn perform_effects(&mut self) -> bool {
        let mut has_handled_event = false;
        while !self.effects.jobs.is_empty() {
            for Job { class, work } in std::mem::take(&mut self.effects.jobs) {
                let spawn_job = match class {
                    JobClass::Urgent => spawn_urgent_job,
                    JobClass::Background => spawn_background_job,
                    JobClass::Game => super::threads::spawn_game_job,
                    JobClass::Inline => {
                        self.handle_event(work());
                        has_handled_event = true;
                        continue;
                    }
                };
                let sender = self.get_event_sender();
                spawn_job(move || _ = sender.blocking_send(work()));
            }
        }
        self.credentials.identity.adopt_world(self.effects.world.take());
        self.revoke_removed_machines();
        if let Some(topology) = self.effects.topology.take() {
            self.transport.set_topology(topology);
        }
        let (now, mut reports) = (Instant::now(), Vec::new());
        for (to, message) in &mut self.effects.sends {
            let report = self.telemetry.take_report(now, *to, &self.node, &self.credentials);
            reports.extend(report.map(|report| (*to, report)));
            self.telemetry.complete_status(message, &self.credentials);
        }
        self.effects.sends.append(&mut reports);
        self.transport.send_messages(now, &mut self.effects.sends);
        self.effects.batch_counts.drain(..).for_each(|counts| self.transport.send_counts(&counts));
        has_handled_event
    }
}

/// Sends this manager's trust to `node`, unless that has reported its hash.
fn send_newer_trust<E>(
    credentials: &Credentials,
    node: NodeId,
    reported_hash: u64,
    effects: &mut Effects<E>,
) {
    if reported_hash != credentials.get_state().trust_hash {
        let trust = Box::new(credentials.get_trust());
        effects.send(node, Message::Trust { request_id: None, trust });
    }
}
