//! The studio's back end: a service to which the zones push their outboxes, and which acknowledges them.

use serde::Deserialize;
use serde_json::{Value as Json, json};
use worldcut_client::{ActionId, Event, Outcome, Session};
use worldcut_core::gateway::Identity;
use worldcut_protocol::ids::{Epoch, ObjectId, ShardId, UniqueId};
use worldcut_protocol::protocol::session::Principal;

use crate::check::{Check, Checker, Violation};

#[derive(Deserialize)]
struct Push {
    shard: ShardId,
    events: Vec<PushedEvent>,
}

#[derive(Deserialize)]
struct PushedEvent {
    id: UniqueId,
    epoch: Epoch,
    value: Json,
}

#[derive(Default)]
pub(super) struct Consumer {
    /// The last `subscribe_events`.
    subscription: Option<ActionId>,
}

impl Consumer {
    pub(super) fn get_identity() -> Identity {
        Identity { actor: ObjectId::from_zone(ShardId(0)), principal: Principal::Service(1) }
    }

    pub(super) fn handle_event(
        &mut self,
        event: Event,
        session: &mut Session,
        checker: &mut Checker,
    ) -> Result<(), Violation> {
        let must_subscribe = match event {
            // A subscription outlasts reconnects and rollbacks, but not a restore of an earlier snapshot.
            Event::Synced { restored, .. } => self.subscription.is_none() || restored.is_some(),
            Event::Finished { id, outcome } => {
                self.subscription == Some(id)
                    && !matches!(outcome, Outcome::Durable(result) if result.value.is_ok())
            }
            // The next `sync` has no `restored`, although the world may lack the subscription.
            Event::Error(error) if error.history_lost => {
                self.subscription = None;
                false
            }
            Event::Update(frame) => return accept_update(&frame, session, checker),
            _ => false,
        };
        if must_subscribe {
            let action = json!({"kind": "subscribe_events"});
            self.subscription = Some(session.submit_action(action.into()));
        }
        Ok(())
    }
}

fn accept_update(
    frame: &[u8],
    session: &mut Session,
    checker: &mut Checker,
) -> Result<(), Violation> {
    let push = serde_json::from_slice::<Json>(frame)
        .and_then(|frame| Push::deserialize(&frame["event"]["value"]));
    let Push { shard, events } = push.map_err(|error| Check::ClientProtocol.fail(error))?;
    for PushedEvent { id, epoch, value } in &events {
        checker.check_pushed_event(*id, *epoch, &value.to_string())?;
    }
    let last = events.last().ok_or_else(|| Check::ClientProtocol.fail("a push has no event"))?;
    let action = json!({"kind": "acknowledge_events", "shard": shard, "acknowledged": last.id});
    session.submit_action(action.into());
    Ok(())
}
