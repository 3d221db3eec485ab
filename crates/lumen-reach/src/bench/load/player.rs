//! One player's session: submits its requests, resubmits the lost ones, and records each outcome.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use anyhow::Result;
use foldhash::quality::FixedState;
use worldcut_client::protocol::{AffinityHint, ClientFrame, GatewayFrame, ResultFrame};
use worldcut_client::view::View;
use worldcut_client::{ActionId, ActionResult, ErrorCode, Event, Json, Outcome, Session};
use worldcut_protocol::ids::{Epoch, Generation, ObjectId};
use worldcut_protocol::topology::WorldMap;

use super::bot::{self, Character};
use super::live::LivePlayer;
use super::recorder::Recorder;
use crate::bench::check::session::SessionChecker;
use crate::bench::recording::{ActionRecord, Disruption, Gain};
use crate::game::actions::{Action, Inspect, OfferReceipt, TradeAccept};

/// Within the SDK's window, so that each submission is sent at once, in the generation recorded.
const MAX_UNFINISHED_ACTIONS: usize = 8_000;

/// An action that the player wants done, however many submissions that takes.
#[derive(Clone, Debug)]
pub struct Request {
    pub action: Action,
    pub scheduled_s: f64,
    /// Selects the latency window: the scheduled time, or that of a rollback that interrupted it.
    pub window_s: f64,
    pub purpose: Purpose,
    pub has_had_result: bool,
    pub has_hot_target: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Purpose {
    /// One of the workload's `actions_per_s`.
    Arrival,
    /// The second half of a trade.
    Acceptance,
    /// A chat line or a quote. Its subscribers measure its latency.
    Publication,
    /// An `inspect` after a login or these disruptions. It is in no count or latency figure.
    Probe(Vec<Disruption>),
    /// A submission that was refused as `overloaded`; a copy carries the request on.
    Refused,
}

impl Request {
    pub fn new(action: Action, scheduled_s: f64, purpose: Purpose) -> Self {
        Self {
            action,
            scheduled_s,
            window_s: scheduled_s,
            purpose,
            has_had_result: false,
            has_hot_target: false,
        }
    }

    pub fn create_probe(time_s: f64, disruptions: Vec<Disruption>) -> Self {
        Self::new(Action::Inspect(Inspect {}), time_s, Purpose::Probe(disruptions))
    }
}

struct Submission {
    request: Request,
    generation: Generation,
    floor: Epoch,
    sent_s: f64,
    /// The epoch and arrival time of the newest result.
    result: Option<(Epoch, f64)>,
}

/// What a player needs its worker to do.
pub enum FollowUp {
    /// Queue the request again after a short delay.
    Retry(Box<Request>),
    /// Have this character accept the player's offer.
    Accept(ObjectId, TradeAccept),
    /// The player has received this offer.
    Offer(TradeAccept),
    Reconnect,
}

pub struct Player {
    pub character: Character,
    /// Changes with each `sync`, after which a `seq` can mean another action.
    pub sync_count: u64,
    map: WorldMap,
    session: Session,
    view: View,
    live: LivePlayer,
    checker: SessionChecker,
    /// That of the last `sync`; `None` before the first one of a login.
    generation: Option<Generation>,
    /// The time of the first `sync` since the last disconnect. A move is no disconnect.
    connected_s: Option<f64>,
    backlog: VecDeque<Request>,
    submissions: BTreeMap<ActionId, Submission>,
    /// The scheduled times of the workload's reconnects that have no `sync` yet.
    pub pending_reconnects_s: Vec<f64>,
}

impl Player {
    pub fn new(
        character: Character,
        mut session: Session,
        live: LivePlayer,
        map: WorldMap,
    ) -> Self {
        session.enable_affinity();
        session.enable_binary_views();
        Self {
            character,
            sync_count: 0,
            map,
            session,
            view: View::default(),
            live,
            checker: SessionChecker::default(),
            generation: None,
            connected_s: None,
            backlog: VecDeque::new(),
            submissions: BTreeMap::new(),
            pending_reconnects_s: Vec::new(),
        }
    }

    pub fn is_synced(&self) -> bool {
        self.session.is_synced()
    }

    pub fn get_unfinished_count(&self) -> usize {
        self.backlog.len() + self.submissions.len()
    }

    /// Lists the economic actions that have no outcome yet. A snapshot may hold any of them.
    pub fn list_unfinished_actions(&self) -> impl Iterator<Item = ActionRecord> {
        let economic = self.submissions.values().filter(|it| bot::is_economic(&it.request.action));
        economic.map(|submission| ActionRecord {
            actor: self.character.id,
            counterparty: bot::get_counterparty(&submission.request.action),
            gain: Gain::default(),
            generation: submission.generation,
            floor: submission.floor,
            epoch: None,
        })
    }

    /// Returns whether the player is logged in and has a result for every request.
    pub fn is_answered(&self) -> bool {
        let mut submissions = self.submissions.values();
        self.is_synced() && self.backlog.is_empty() && submissions.all(|it| it.result.is_some())
    }

    pub fn start_connection(&mut self) -> String {
        self.connected_s = None;
        self.session.start_connection().encode()
    }

    pub fn start_move(&mut self, hint: &AffinityHint) -> String {
        self.session.start_move(hint).encode()
    }

    pub fn cancel_move(&mut self) {
        self.session.cancel_move();
    }

    pub fn handle_disconnect(&mut self) {
        self.connected_s = None;
        self.session.handle_disconnect();
    }

    pub fn log_out(&mut self) {
        self.handle_disconnect();
        self.generation = None;
    }

    pub fn queue_request(&mut self, request: Request) {
        self.backlog.push_back(request);
    }

    pub fn queue_input(&mut self, input: Json, scheduled_s: f64, recorder: &mut Recorder) {
        self.live.record_input(self.session.send_input(input), scheduled_s, recorder);
    }

    /// Returns the session's next frame, or else that of the next queued request.
    pub fn poll_frame(&mut self, recorder: &Recorder) -> Option<String> {
        let frame = self.session.poll_frame().or_else(|| self.submit_request(recorder))?;
        if let ClientFrame::Action(action) = &frame {
            self.checker.observe_submission(action.seq);
        }
        Some(frame.encode())
    }

    fn submit_request(&mut self, recorder: &Recorder) -> Option<ClientFrame> {
        let has_capacity = self.session.get_unfinished_count() < MAX_UNFINISHED_ACTIONS;
        let generation = self.generation.filter(|_| has_capacity && self.is_synced())?;
        let request = self.backlog.pop_front()?;
        let action = Json::from_value(&request.action).expect("an action is valid JSON");
        let (floor, sent_s) = (recorder.get_newest_durable(), recorder.time_s);
        let submission = Submission { request, generation, floor, sent_s, result: None };
        self.submissions.insert(self.session.submit_action(action), submission);
        self.session.poll_frame()
    }

    pub fn handle_frame(
        &mut self,
        frame: GatewayFrame,
        recorder: &mut Recorder,
        follow_ups: &mut Vec<FollowUp>,
    ) -> Result<()> {
        // The session would also convert the view to JSON, which no bot reads.
        if let GatewayFrame::View(frame) = &frame {
            match self.view.apply_frame(frame) {
                Ok(()) => recorder.record_view_update(),
                Err(error) => recorder.add_violation("view", self.character.id, error),
            }
            self.live.record_echo(self.view.get_input_number(), recorder);
            return Ok(());
        }
        if let GatewayFrame::Changes(_) = frame {
            self.session.handle_frame(frame)?;
            return Ok(self.live.read_changes(self.character.id, recorder)?);
        }
        self.inspect_frame(&frame, recorder);
        let is_restored = matches!(&frame, GatewayFrame::Sync(sync) if sync.restored.is_some());
        if let Err(error) = self.session.handle_frame(frame) {
            recorder.add_violation("protocol", self.character.id, error);
            self.checker = SessionChecker::default();
            follow_ups.push(FollowUp::Reconnect);
        }
        while let Some(event) = self.session.poll_event() {
            match event {
                Event::Synced { generation, .. } => self.handle_sync(generation, recorder),
                Event::Provisional { id, result } => {
                    follow_ups.extend(self.handle_result(id, &result, recorder)?);
                }
                Event::Finished { id, outcome } => {
                    if outcome == Outcome::Unknown && !is_restored {
                        let problem = "an action is neither durable nor lost";
                        recorder.add_violation("unknown_outcome", self.character.id, problem);
                    }
                    self.handle_outcome(id, outcome, recorder)?;
                }
                Event::Update(frame) => {
                    recorder.record_view_update();
                    follow_ups.extend(bot::parse_offer(&frame).map(FollowUp::Offer));
                }
                Event::Error(error) => {
                    if error.code == ErrorCode::SessionExpired {
                        self.checker = SessionChecker::default();
                    }
                    // A `replaced` can overtake the close of a connection that the player left.
                    if matches!(error.code, ErrorCode::Malformed | ErrorCode::SessionExpired) {
                        recorder.add_violation("gateway_error", self.character.id, &error);
                    }
                    recorder.last_error = Some(error);
                    follow_ups.push(FollowUp::Reconnect);
                }
                Event::Voided { .. } | Event::Resubmitted { .. } => {}
            }
        }
        Ok(())
    }

    /// Shows `frame` to the checker and the recorder before the session acts on it.
    fn inspect_frame(&mut self, frame: &GatewayFrame, recorder: &mut Recorder) {
        let checked = match frame {
            GatewayFrame::Sync(sync) => {
                recorder.synced_generation = sync.generation;
                if self.generation.is_some_and(|generation| generation < sync.generation) {
                    let unanswered = self.submissions.values().find(|it| it.result.is_none());
                    let stall_s = unanswered.map_or(recorder.time_s, |it| it.sent_s);
                    for disruption in self.list_rollbacks(sync.generation) {
                        recorder.start_recovery(disruption, stall_s);
                    }
                }
                self.checker.observe_sync(sync.generation, sync.next_seq, sync.restored.is_some())
            }
            GatewayFrame::Result(ResultFrame { seq, result }) => {
                let value = result.value.as_ref().map(Json::as_str).map_err(|error| &error.code);
                self.checker.observe_result(
                    *seq,
                    result.epoch,
                    FixedState::default().hash_one(value),
                )
            }
            GatewayFrame::Durable(durable) => {
                recorder.record_durable_snapshot(self.generation.unwrap_or(0), durable.snapshot);
                let mut seqs = durable.seqs.iter();
                seqs.try_for_each(|seq| self.checker.observe_durable(durable.snapshot, *seq))
            }
            _ => Ok(()),
        };
        if let Err((rule, example)) = checked {
            recorder.add_violation(rule, self.character.id, example);
        }
    }

    /// Lists the rollbacks between the player's last `sync` and `generation`.
    fn list_rollbacks(&self, generation: Generation) -> Vec<Disruption> {
        (self.generation.unwrap_or(generation) + 1..=generation).map(Disruption::Rollback).collect()
    }

    fn handle_sync(&mut self, generation: Generation, recorder: &mut Recorder) {
        self.sync_count += 1;
        self.connected_s.get_or_insert(recorder.time_s);
        self.pending_reconnects_s.drain(..).for_each(|time_s| recorder.record_reconnect(time_s));
        let backlog = self.backlog.make_contiguous();
        backlog.sort_by(|first, second| first.scheduled_s.total_cmp(&second.scheduled_s));
        let rollbacks = self.list_rollbacks(generation);
        if !rollbacks.is_empty() {
            let submitted = self.submissions.values_mut().map(|submission| &mut submission.request);
            submitted.chain(&mut self.backlog).for_each(|it| it.window_s = recorder.time_s);
        }
        if self.generation.replace(generation) != Some(generation) {
            self.queue_request(Request::create_probe(recorder.time_s, rollbacks));
        }
    }

    fn handle_result(
        &mut self,
        id: ActionId,
        result: &ActionResult,
        recorder: &mut Recorder,
    ) -> Result<Option<FollowUp>> {
        let submission = self.submissions.get_mut(&id).expect("the session reports live actions");
        match submission.result {
            // The gateway repeats results after each `sync`.
            Some((epoch, _)) if epoch == result.epoch => return Ok(None),
            Some((_, result_s)) => recorder.record_undone(self.generation.unwrap_or(0), result_s),
            None => {}
        }
        submission.result = Some((result.epoch, recorder.time_s));
        let request = &mut submission.request;
        let value = match &result.value {
            _ if request.purpose == Purpose::Refused => return Ok(None),
            Err(error) if error.code == "overloaded" => {
                recorder.update_counts(request, |counts| counts.overloaded += 1);
                let retry = Box::new(request.clone());
                request.purpose = Purpose::Refused;
                return Ok(Some(FollowUp::Retry(retry)));
            }
            value => value,
        };
        if !std::mem::replace(&mut request.has_had_result, true) {
            recorder.record_first_result(request);
        }
        let Ok(value) = value else { return Ok(None) };
        self.character.apply_result(&request.action, value, self.map)?;
        let Action::TradeOffer(offer) = &request.action else { return Ok(None) };
        let accept =
            TradeAccept { from: self.character.id, offer: value.parse::<OfferReceipt>()?.offer };
        Ok(Some(FollowUp::Accept(offer.to, accept)))
    }

    fn handle_outcome(
        &mut self,
        id: ActionId,
        outcome: Outcome,
        recorder: &mut Recorder,
    ) -> Result<()> {
        let submission = self.submissions.remove(&id).expect("an action finishes once");
        let Submission { request, generation, floor, result: seen_result, .. } = submission;
        if outcome != Outcome::Lost && bot::is_economic(&request.action) {
            let (epoch, gain) = match &outcome {
                Outcome::Durable(ActionResult { epoch, value: Ok(value), .. }) => {
                    (Some(*epoch), bot::read_gain(&request.action, value)?)
                }
                Outcome::Durable(failure) => (Some(failure.epoch), Gain::default()),
                _ => (None, Gain::default()),
            };
            let (actor, counterparty) = (self.character.id, bot::get_counterparty(&request.action));
            let record = ActionRecord { actor, counterparty, gain, generation, floor, epoch };
            recorder.record_action(record)?;
        }
        let result_s = seen_result.map(|(_, result_s)| result_s);
        if let (Outcome::Durable(result), Some(result_s)) = (outcome, result_s) {
            let was_connected =
                self.connected_s.is_some_and(|time_s| time_s <= request.scheduled_s);
            recorder.record_durable(&request, result, result_s, was_connected);
        } else if request.purpose != Purpose::Refused {
            if let Some(result_s) = result_s {
                recorder.record_undone(recorder.synced_generation, result_s);
            }
            recorder.update_counts(&request, |counts| counts.lost += 1);
            self.queue_request(request);
        }
        Ok(())
    }
}
