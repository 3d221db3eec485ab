//! The clients of a [`TestWorld`]: one session for each actor.

use serde::Serialize;
use serde_json::Value as Json;
use worldcut_client::view::View;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, Role};
use worldcut_protocol::protocol::session::{
    ConnectionId, EventKind, RequestKind, ResultKind, SavedResult, SessionRequest,
};

use super::{Principal, TestWorld};
use crate::api::{Error, Result};
use crate::gateway::view_relay::ViewRelay;

/// Identifies an action that a test has submitted.
#[derive(Clone, Copy, Debug)]
pub struct ActionId {
    actor: ObjectId,
    /// An index into [`Client::actions`].
    index: usize,
}

/// What a client knows about one of its actions.
#[derive(Clone, Debug, PartialEq)]
pub enum ActionState {
    /// It has started, and waits for a message.
    Pending,
    /// It has a result, which a rollback can still undo or change.
    Provisional(Result<Json>),
    /// A snapshot holds its result.
    Durable(Result<Json>),
    /// A rollback has undone it. It has no effect, now or later.
    Lost,
}

pub(super) struct Client {
    principal: Principal,
    /// Every action in order of submission. A lost one is `None`.
    actions: Vec<Option<Action>>,
    next_seq: u64,
    updates: Vec<Json>,
    view_relay: ViewRelay,
    view: View,
}

struct Action {
    seq: u64,
    result: Option<(Epoch, Result<Json>)>,
}

impl TestWorld {
    /// Connects a client with a token for `actor`. An action connects a player if none is.
    ///
    /// # Panics
    /// If `actor` does not exist.
    pub fn connect_client(&mut self, actor: ObjectId, principal: Principal) {
        let client = Client {
            principal,
            actions: Vec::new(),
            next_seq: 1,
            updates: Vec::new(),
            view_relay: ViewRelay::new(true),
            view: View::default(),
        };
        self.clients.entry(actor).or_insert(client).principal = principal;
        assert!(self.attach_client(actor), "actor {actor} does not exist");
    }

    /// Connects a player unless `actor` has a client.
    pub(super) fn connect_player(&mut self, actor: ObjectId) {
        if !self.clients.contains_key(&actor) {
            self.connect_client(actor, Principal::Player);
        }
    }

    /// Closes the connection of the client of `actor`, and forgets that client and its actions.
    pub fn disconnect_client(&mut self, actor: ObjectId) {
        self.send_request(actor, RequestKind::Detach);
        self.clients.remove(&actor);
    }

    /// Runs the first step of `action`, whose JSON form has a `kind`, on `actor`.
    pub fn submit_action(&mut self, actor: ObjectId, action: impl Serialize) -> ActionId {
        self.connect_player(actor);
        let client = self.get_client(actor);
        let (seq, index) = (client.next_seq, client.actions.len());
        client.next_seq += 1;
        client.actions.push(Some(Action { seq, result: None }));
        let json = serde_json::to_vec(&action).expect("the action has a JSON form").into();
        let exists = self.send_request(actor, RequestKind::Action { seq, ack_seq: 0, json });
        assert!(exists, "actor {actor} does not exist");
        ActionId { actor, index }
    }

    /// Submits `action`, delivers all messages, and returns its result.
    pub fn run_action(&mut self, actor: ObjectId, action: impl Serialize) -> Result<Json> {
        let id = self.submit_action(actor, action);
        self.deliver_all_messages();
        match self.get_action_state(id) {
            ActionState::Provisional(result) => result,
            state => panic!("the action is {state:?} with no message in flight"),
        }
    }

    /// Returns what the client of action `id` knows of it.
    pub fn get_action_state(&self, id: ActionId) -> ActionState {
        let Some(action) = &self.clients[&id.actor].actions[id.index] else {
            return ActionState::Lost;
        };
        match action.result.clone() {
            None => ActionState::Pending,
            Some((epoch, result)) if epoch <= self.executor.complete => {
                ActionState::Durable(result)
            }
            Some((_, result)) => ActionState::Provisional(result),
        }
    }

    /// Returns the `update` frames that the client of `actor` has received since the last call.
    pub fn take_updates(&mut self, actor: ObjectId) -> Vec<Json> {
        std::mem::take(&mut self.get_client(actor).updates)
    }

    /// Voids every provisional result, and asks the world which actions it still has.
    pub(crate) fn attach_all_clients(&mut self) {
        for actor in Vec::from_iter(self.clients.keys().copied()) {
            let complete = self.executor.complete;
            for action in self.get_client(actor).actions.iter_mut().flatten() {
                action.result.take_if(|(epoch, _)| *epoch > complete);
            }
            if self.attach_client(actor) {
                self.send_request(actor, RequestKind::Query { first_seq: 1, count: u32::MAX });
            } else {
                for action in &mut self.get_client(actor).actions {
                    action.take_if(|action| action.result.is_none());
                }
            }
        }
    }

    /// Passes what handlers have sent to the clients.
    pub(super) fn route_events(&mut self) {
        for (gateway, event) in std::mem::take(&mut self.executor.events) {
            self.executor.unanswered_checks.record_answer(gateway, self.executor.tick);
            let Some(client) = self.clients.get_mut(&ObjectId(event.connection.counter)) else {
                continue;
            };
            // Another zone has sent a keyframe since this stream's last frame. A gateway does the same.
            if let EventKind::View { actor, sequence, frame } = &event.kind
                && client.view_relay.relay_frame(*sequence, frame.clone()).is_none()
            {
                self.shards[event.shard.to_index()].views.reset_stream(*actor);
                continue;
            }
            client.handle_event(event.kind);
        }
    }

    fn get_client(&mut self, actor: ObjectId) -> &mut Client {
        self.clients.get_mut(&actor).expect("a client is connected to the actor")
    }

    fn attach_client(&mut self, actor: ObjectId) -> bool {
        let principal = self.get_client(actor).principal;
        self.attach_session(actor, String::new(), principal)
    }

    /// Returns whether `actor` exists.
    pub(crate) fn attach_session(
        &mut self,
        actor: ObjectId,
        session: String,
        principal: Principal,
    ) -> bool {
        self.send_request(
            actor,
            RequestKind::Attach {
                session,
                ack_seq: 0,
                durable_epoch: Default::default(),
                resume: None,
                expired_resume: None,
                ancestors: Vec::new(),
                principal,
                moved_from: None,
            },
        )
    }

    /// Returns whether `actor` exists.
    pub(crate) fn send_request(&mut self, actor: ObjectId, kind: RequestKind) -> bool {
        let Some(shard) = self.find_shard(actor) else { return false };
        let connection = ConnectionId { term: 1, counter: actor.0 };
        let request = SessionRequest { shard, actor, connection, kind };
        let gateway = NodeId::new(Role::Gateway, 0);
        self.run_system(shard, |zone| zone.dispatcher.serve_session_request(gateway, &request));
        true
    }
}

impl Client {
    fn handle_event(&mut self, event: EventKind) {
        let parse = |json: &[u8]| serde_json::from_slice::<Json>(json).expect("it is JSON");
        match event {
            EventKind::Attached { next_seq, .. } => {
                self.next_seq = next_seq;
                for action in &mut self.actions {
                    action.take_if(|action| action.seq >= next_seq);
                }
            }
            EventKind::Result { seq, result: SavedResult { epoch, kind, json, .. } } => {
                let json = parse(&json);
                let get_text = |key: &str| json[key].as_str().unwrap_or_default().to_owned();
                let error = Error::new(get_text("code"), get_text("message"));
                let action = self.actions.iter_mut().flatten().rfind(|action| action.seq == seq);
                let result = match kind {
                    ResultKind::Value => Ok(json),
                    ResultKind::Error => Err(error),
                    ResultKind::ValueError => Ok(Json::Null),
                };
                action.expect("only a submitted action has a result").result =
                    Some((epoch, result));
            }
            EventKind::Update { json, .. } => self.updates.push(parse(&json)),
            EventKind::View { frame, .. } => {
                let update = self.view.convert_to_update(&frame).expect("no frame is lost");
                self.updates.push(parse(&update));
            }
            EventKind::CheckConnection { .. }
            | EventKind::Moved
            | EventKind::Departed
            | EventKind::Destroyed => {}
            event => panic!("a test client got {event:?}"),
        }
    }
}
