//! The client's side of the protocol, as a state machine without I/O.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::outcomes::{Notice, OutcomeEvent, OutcomeLog};
use crate::protocol::{
    Action, ActionResult, AffinityHint, ClientFrame, Durable, ErrorCode, GatewayError,
    GatewayFrame, Hello, InputFrame, Json, ResultFrame, SyncFrame,
};
use crate::subscription::{Registry, Subscription, SubscriptionOptions};
use crate::view::{Fragments, View, ViewError};

/// The most actions that a session sends ahead of its acknowledgement: half the gateway's limit.
const MAX_SENT_ACTIONS: usize = 8_192;

/// Numbers a session's actions in the order of submission, from 0. Unlike an action's `seq`, it
/// is never reused and survives a resubmission.
pub type ActionId = u64;

/// How a [`Session`] identifies itself and treats lost actions.
#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// The signed token that names the actor and its rights.
    pub token: String,
    /// An id that no earlier session of the actor has used, of at most 100 bytes.
    pub session_id: String,
    /// Whether a lost action is sent again instead of finishing as [`Outcome::Lost`].
    pub resubmit_lost: bool,
}

/// How an action ended. Only a restore or a lost history revises it; see [`OutcomeEvent`].
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// A complete snapshot holds this result, which may be a failure.
    Durable(ActionResult),
    /// The action has no effect, unless the history is lost later. It is safe to submit it again.
    Lost,
    /// The world has gone back to a snapshot from before the action started, so it has no effect.
    Revoked,
    /// The action may have taken effect, at most once.
    Unknown,
}

/// What a [`Session`] reports to the game.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The session takes actions again, after a connect or a rollback. With `restored`, an
    /// [`OutcomeEvent`] names each action that the world may now lack.
    Synced {
        /// The generation in which the world now runs.
        generation: u32,
        /// The snapshot to which the world has gone back, if that undid durable actions.
        restored: Option<u64>,
    },
    /// A result that a rollback can still undo.
    Provisional {
        /// The action.
        id: ActionId,
        /// What the action returned, and in which epoch.
        result: ActionResult,
    },
    /// The action's provisional result, of `epoch`, no longer counts. It may be confirmed again,
    /// or be replaced by another result.
    Voided {
        /// The action.
        id: ActionId,
        /// The epoch of the voided result.
        epoch: u64,
    },
    /// The action was lost, and [`SessionOptions::resubmit_lost`] queued it again.
    Resubmitted {
        /// The action.
        id: ActionId,
    },
    /// The action's first outcome, and its last `Event`.
    Finished {
        /// The action.
        id: ActionId,
        /// How it ended.
        outcome: Outcome,
    },
    /// A whole `update` frame: JSON text.
    Update(Bytes),
    /// The gateway stopped serving the connection. Reconnect unless [`ErrorCode::is_fatal`].
    Error(GatewayError),
}

/// A frame that contradicts earlier ones, which means that the cluster broke a promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    /// A `sync` frame reports a durable action as lost.
    #[error("sync has next_seq {next_seq}, but action {durable_seq} was durable")]
    DurableActionLost {
        /// The first action that the frame reports as lost.
        next_seq: u64,
        /// The action that was durable.
        durable_seq: u64,
    },
    /// A frame names an action that was never sent.
    #[error("the gateway reported on action {seq}, which was never sent")]
    UnsentAction {
        /// The action's sequence number.
        seq: u64,
    },
    /// A `durable` frame names an action that has no result.
    #[error("action {seq} became durable without a result")]
    MissingResult {
        /// The action's sequence number.
        seq: u64,
    },
    /// A view frame cannot be applied.
    #[error(transparent)]
    InvalidView(#[from] ViewError),
}

enum Progress {
    Pending,
    Provisional(ActionResult),
    Durable,
}

struct SentAction {
    id: ActionId,
    action: Json,
    /// The action cannot have started in an earlier epoch.
    earliest_epoch: u64,
    progress: Progress,
}

/// Numbers one actor's actions and tracks each to its [`Outcome`], across connections.
///
/// For each new connection, send the frame of [`Session::start_connection`] once the WebSocket
/// is open. Pass that connection's frames, and no older one's, to [`Session::handle_frame`].
/// After every input, drain [`Session::poll_frame`] and [`Session::poll_event`].
pub struct Session {
    options: SessionOptions,
    /// How often the session has expired. It distinguishes the ids sent in `hello`.
    restart_count: u32,
    resume: Option<String>,
    /// See [`Hello::expired_resume`].
    expired_resume: Option<String>,
    /// The generation of the last `sync`, while its connection is usable.
    generation: Option<u32>,
    /// The generation in which a move started, until the next `sync`.
    move_generation: Option<u32>,
    is_affinity_enabled: bool,
    /// Present if binary views are enabled.
    view: Option<View>,
    /// Present if view fragments are enabled.
    fragments: Option<Fragments>,
    ack_seq: u64,
    /// See [`Hello::durable_epoch`].
    durable_epoch: Option<u64>,
    /// The lowest epoch that the cluster can be in, given the frames so far.
    earliest_epoch: u64,
    next_id: ActionId,
    /// Every action below it has been sent at least once.
    first_unsent_id: ActionId,
    /// The actions from `ack_seq + 1` on.
    sent: VecDeque<SentAction>,
    unsent: VecDeque<(ActionId, Json)>,
    events: VecDeque<Event>,
    /// Present if the outcome stream is enabled.
    outcomes: Option<OutcomeLog>,
    pub(crate) subscriptions: Registry,
    last_input_number: u64,
    /// The newest input. It is sent again after each `sync`, and runs only if the world lacks it.
    input: Option<Json>,
    is_input_due: bool,
}

impl Session {
    /// Creates a session that has no connection yet.
    pub fn new(options: SessionOptions) -> Self {
        Self {
            options,
            restart_count: 0,
            resume: None,
            expired_resume: None,
            generation: None,
            move_generation: None,
            is_affinity_enabled: false,
            view: None,
            fragments: None,
            ack_seq: 0,
            durable_epoch: None,
            earliest_epoch: 0,
            next_id: 0,
            first_unsent_id: 0,
            sent: VecDeque::new(),
            unsent: VecDeque::new(),
            events: VecDeque::new(),
            outcomes: None,
            subscriptions: Registry::default(),
            last_input_number: 0,
            input: None,
            is_input_due: false,
        }
    }

    /// Replaces the token for later connections.
    pub fn set_token(&mut self, token: String) {
        self.options.token = token;
    }

    /// Asks later connections for [`GatewayFrame::Affinity`]; see [`Session::start_move`].
    pub fn enable_affinity(&mut self) {
        self.is_affinity_enabled = true;
    }

    /// Asks later connections for view differences, which arrive in binary WebSocket messages. Each
    /// still becomes an [`Event::Update`] with the whole view.
    pub fn enable_binary_views(&mut self) {
        self.view.get_or_insert_default();
    }

    /// Also lets a large binary view arrive in parts, so that a slow link does not seem silent.
    pub fn enable_view_fragments(&mut self) {
        self.enable_binary_views();
        self.fragments.get_or_insert_default();
    }

    /// Makes [`Session::poll_outcome`] return each later outcome and its revisions. The session then
    /// keeps 32 bytes for each finished action; see [`Session::forget_outcomes_before`].
    pub fn enable_outcome_stream(&mut self) {
        self.outcomes.get_or_insert_default();
    }

    /// Frees the memory of the finished actions below `action_id`, which then get no revision.
    pub fn forget_outcomes_before(&mut self, action_id: ActionId) {
        if let Some(outcomes) = &mut self.outcomes {
            outcomes.forget_outcomes_before(action_id);
        }
    }

    /// Queues an action. The caller bounds the queue, with [`Session::get_unfinished_count`].
    pub fn submit_action(&mut self, action: Json) -> ActionId {
        self.unsent.push_back((self.next_id, action));
        self.next_id += 1;
        self.next_id - 1
    }

    /// Replaces any unsent input, and returns the number by which views echo this one. Its JSON must
    /// have at most [`crate::protocol::MAX_INPUT_BYTES`].
    pub fn send_input(&mut self, input: Json) -> u64 {
        self.set_input(self.last_input_number + 1, input);
        self.last_input_number
    }

    pub(crate) fn set_input(&mut self, number: u64, input: Json) {
        (self.last_input_number, self.input, self.is_input_due) = (number, Some(input), true);
    }

    /// Starts a subscription. Dropping the result ends it.
    pub fn subscribe(&mut self, options: SubscriptionOptions) -> Subscription {
        let (subscription, sender) = Subscription::create_pair();
        self.subscriptions.add_subscription(options, sender);
        subscription
    }

    /// Returns the number of actions from the oldest one without an outcome to the newest.
    pub fn get_unfinished_count(&self) -> usize {
        self.sent.len() + self.unsent.len()
    }

    /// Returns whether the current connection has had its `sync` frame.
    pub fn is_synced(&self) -> bool {
        self.generation.is_some()
    }

    /// Abandons the previous connection, and returns the `hello` for a new one.
    pub fn start_connection(&mut self) -> ClientFrame {
        self.handle_disconnect();
        self.build_hello(None)
    }

    /// Returns the `hello` for an open WebSocket to the gateway of `hint`. Keep the previous
    /// connection open and unread until the first answer. If [`GatewayFrame::refuses_move`], call
    /// [`Session::cancel_move`]; otherwise continue on the new connection, with that answer.
    pub fn start_move(&mut self, hint: &AffinityHint) -> ClientFrame {
        self.move_generation = self.generation.take();
        self.build_hello(Some(hint.location))
    }

    /// Continues on the connection from before [`Session::start_move`].
    pub fn cancel_move(&mut self) {
        self.generation = self.move_generation.take();
    }

    fn build_hello(&self, location: Option<u16>) -> ClientFrame {
        ClientFrame::Hello(Hello {
            token: self.options.token.clone(),
            session: format!("{}.{}", self.options.session_id, self.restart_count),
            ack_seq: self.ack_seq,
            durable_epoch: self.durable_epoch,
            resume: self.resume.clone(),
            expired_resume: self.expired_resume.clone(),
            affinity: self.is_affinity_enabled,
            location,
            binary_views: self.view.is_some(),
            view_fragments: self.fragments.is_some(),
            heartbeats: false,
        })
    }

    /// Holds further actions back until the next `sync`.
    pub fn handle_disconnect(&mut self) {
        self.generation = None;
    }

    /// After an error the session has started afresh, as if it had expired: reconnect.
    pub fn handle_frame(&mut self, frame: GatewayFrame) -> Result<(), ProtocolError> {
        self.apply_frame(frame).inspect_err(|_| {
            self.apply_notice(Notice::HistoryLost);
            self.restart();
        })
    }

    /// Returns the next frame to send.
    pub fn poll_frame(&mut self) -> Option<ClientFrame> {
        let generation = self.generation?;
        let frame = self.subscriptions.poll_frame(generation);
        frame.or_else(|| self.poll_action(generation)).or_else(|| self.poll_input(generation))
    }

    fn poll_input(&mut self, generation: u32) -> Option<ClientFrame> {
        let input = self.input.as_ref().filter(|_| std::mem::take(&mut self.is_input_due))?.clone();
        Some(ClientFrame::Input(InputFrame { generation, number: self.last_input_number, input }))
    }

    fn poll_action(&mut self, generation: u32) -> Option<ClientFrame> {
        if self.sent.len() >= MAX_SENT_ACTIONS {
            return None;
        }
        let (id, action) = self.unsent.pop_front()?;
        self.first_unsent_id = self.first_unsent_id.max(id + 1);
        let frame = Action {
            generation,
            seq: self.get_next_seq(),
            ack_seq: self.ack_seq,
            action: action.clone(),
        };
        let earliest_epoch = self.earliest_epoch;
        self.sent.push_back(SentAction { id, action, earliest_epoch, progress: Progress::Pending });
        Some(ClientFrame::Action(frame))
    }

    /// Removes and returns the oldest event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Removes and returns the oldest event of the [outcome stream](Session::enable_outcome_stream).
    pub fn poll_outcome(&mut self) -> Option<OutcomeEvent> {
        self.outcomes.as_mut()?.pop_event()
    }

    /// Finishes every action: the sent ones as unknown, and the others as lost.
    pub fn close(&mut self) {
        self.subscriptions.close();
        self.restart();
        for (id, _) in std::mem::take(&mut self.unsent) {
            self.finish_action(id, Outcome::Lost, None);
        }
    }

    fn finish_action(&mut self, id: ActionId, outcome: Outcome, restored: Option<u64>) {
        if let Some(outcomes) = &mut self.outcomes {
            outcomes.add_event(OutcomeEvent { action_id: id, outcome: outcome.clone(), restored });
        }
        self.events.push_back(Event::Finished { id, outcome });
    }

    fn apply_notice(&mut self, notice: Notice) {
        (self.durable_epoch, self.resume, self.expired_resume) = (None, None, None);
        if let Some(outcomes) = &mut self.outcomes {
            outcomes.add_notice(notice);
        }
        // The world may have the first attempt of an action that waits for its resubmission.
        while let Notice::HistoryLost = notice
            && let Some((id, _)) = self.unsent.pop_front_if(|(id, _)| *id < self.first_unsent_id)
        {
            self.finish_action(id, Outcome::Unknown, None);
        }
    }

    fn get_next_seq(&self) -> u64 {
        self.ack_seq + 1 + self.sent.len() as u64
    }

    fn apply_frame(&mut self, frame: GatewayFrame) -> Result<(), ProtocolError> {
        match frame {
            GatewayFrame::Sync(sync) => self.handle_sync(sync)?,
            GatewayFrame::Result(result) => self.handle_result(result)?,
            GatewayFrame::Durable(durable) => self.handle_durable(durable)?,
            GatewayFrame::Error(error) => self.handle_error(error),
            GatewayFrame::Update(frame) => self.events.push_back(Event::Update(frame)),
            GatewayFrame::View(message) => {
                let frame = match &mut self.fragments {
                    Some(fragments) => fragments.add_message(message),
                    None => Some(message),
                };
                let update = self.view.as_mut().zip(frame);
                let update = update.map(|(view, frame)| view.convert_to_update(&frame));
                self.events.extend(update.transpose()?.map(Event::Update));
            }
            GatewayFrame::Changes(frame) => self.subscriptions.handle_frame(*frame),
            GatewayFrame::Pong | GatewayFrame::Affinity(_) => {}
        }
        Ok(())
    }

    fn handle_sync(&mut self, sync: SyncFrame) -> Result<(), ProtocolError> {
        let SyncFrame { generation, next_seq, restored, revoked_seq, resume, .. } = sync;
        // The previous connection may have ended within a frame.
        self.fragments.as_mut().map(std::mem::take);
        let previous = self.generation.or(self.move_generation);
        let is_patch = sync.lossless && previous.is_some_and(|previous| previous + 1 == generation);
        if (self.move_generation.take() == Some(generation) || is_patch) && restored.is_none() {
            self.requeue_overtaken(next_seq);
        } else {
            self.void_results();
        }
        if let Some(snapshot) = restored {
            self.apply_notice(Notice::Restored(snapshot));
            self.finish_sent(restored, |seq, action| {
                match action.earliest_epoch > snapshot || revoked_seq.is_some_and(|it| seq >= it) {
                    true => Outcome::Revoked,
                    false => Outcome::Unknown,
                }
            });
            self.earliest_epoch = snapshot.saturating_add(1);
        }
        self.remove_lost(next_seq)?;
        (self.generation, self.resume, self.expired_resume) =
            (Some(generation), Some(resume), None);
        self.subscriptions.handle_sync();
        self.is_input_due = true;
        self.events.push_back(Event::Synced { generation, restored });
        Ok(())
    }

    /// Queues the actions again that a move or a patch overtook on their way to the server. Without a
    /// rollback, they have never started, and the results of the earlier ones still hold.
    fn requeue_overtaken(&mut self, next_seq: u64) {
        while self.get_next_seq() > next_seq
            && let Some(sent) = self.sent.pop_back_if(|it| matches!(it.progress, Progress::Pending))
        {
            self.unsent.push_front((sent.id, sent.action));
        }
    }

    fn void_results(&mut self) {
        for action in &mut self.sent {
            if let Progress::Provisional(ActionResult { epoch, .. }) = action.progress {
                action.progress = Progress::Pending;
                self.events.push_back(Event::Voided { id: action.id, epoch });
            }
        }
    }

    /// Finishes or requeues the actions from `next_seq` on.
    fn remove_lost(&mut self, next_seq: u64) -> Result<(), ProtocolError> {
        let durable = self.sent.iter().rposition(|sent| matches!(sent.progress, Progress::Durable));
        let durable_seq = self.ack_seq + durable.map_or(0, |index| index as u64 + 1);
        if next_seq <= durable_seq {
            return Err(ProtocolError::DurableActionLost { next_seq, durable_seq });
        }
        if next_seq > self.get_next_seq() {
            return Err(ProtocolError::UnsentAction { seq: next_seq - 1 });
        }
        let lost = self.sent.split_off((next_seq - self.ack_seq - 1) as usize);
        for (index, SentAction { id, action, .. }) in lost.into_iter().enumerate() {
            if self.options.resubmit_lost {
                self.unsent.insert(index, (id, action));
                self.events.push_back(Event::Resubmitted { id });
            } else {
                self.finish_action(id, Outcome::Lost, None);
            }
        }
        Ok(())
    }

    fn handle_result(&mut self, frame: ResultFrame) -> Result<(), ProtocolError> {
        let ResultFrame { seq, result } = frame;
        self.earliest_epoch = self.earliest_epoch.max(result.epoch);
        if let Some(action) = self.find_unfinished(seq)?
            && !matches!(&action.progress, Progress::Provisional(known) if *known == result)
        {
            let id = action.id;
            action.progress = Progress::Provisional(result.clone());
            self.events.push_back(Event::Provisional { id, result });
        }
        Ok(())
    }

    fn handle_durable(&mut self, Durable { snapshot, seqs }: Durable) -> Result<(), ProtocolError> {
        self.earliest_epoch = self.earliest_epoch.max(snapshot.saturating_add(1));
        self.durable_epoch = self.durable_epoch.max(Some(snapshot));
        for seq in seqs {
            let Some(action) = self.find_unfinished(seq)? else { continue };
            let Progress::Provisional(result) = &action.progress else {
                return Err(ProtocolError::MissingResult { seq });
            };
            let (id, outcome) = (action.id, Outcome::Durable(result.clone()));
            action.progress = Progress::Durable;
            self.finish_action(id, outcome, None);
        }
        while self.sent.pop_front_if(|sent| matches!(sent.progress, Progress::Durable)).is_some() {
            self.ack_seq += 1;
        }
        Ok(())
    }

    fn handle_error(&mut self, error: GatewayError) {
        if error.history_lost {
            self.apply_notice(Notice::HistoryLost);
        }
        match error.code {
            ErrorCode::SessionExpired => self.restart(),
            _ => self.handle_disconnect(),
        }
        self.events.push_back(Event::Error(error));
    }

    /// Returns `None` if action `seq` is already durable.
    fn find_unfinished(&mut self, seq: u64) -> Result<Option<&mut SentAction>, ProtocolError> {
        let Some(index) = seq.checked_sub(self.ack_seq + 1) else { return Ok(None) };
        let action =
            self.sent.get_mut(index as usize).ok_or(ProtocolError::UnsentAction { seq })?;
        Ok(Some(action).filter(|action| !matches!(action.progress, Progress::Durable)))
    }

    /// Finishes every sent action, and numbers the next one from 1.
    fn finish_sent(
        &mut self,
        restored: Option<u64>,
        get_outcome: impl Fn(u64, &SentAction) -> Outcome,
    ) {
        for (action, seq) in std::mem::take(&mut self.sent).into_iter().zip(self.ack_seq + 1..) {
            if !matches!(action.progress, Progress::Durable) {
                self.finish_action(action.id, get_outcome(seq, &action), restored);
            }
        }
        // The next session has no record of the input, and would run it again.
        (self.ack_seq, self.input) = (0, None);
    }

    /// Continues under a new session id.
    fn restart(&mut self) {
        self.finish_sent(None, |_, _| Outcome::Unknown);
        self.restart_count += 1;
        // The cluster may now be in another history, whose epochs are lower.
        self.earliest_epoch = 0;
        (self.generation, self.move_generation) = (None, None);
        self.expired_resume = self.resume.take().or(self.expired_resume.take());
    }
}
