//! Subscriptions and inputs in a [`TestWorld`].

use serde::Serialize;
use serde_json::Value as Json;
use worldcut_protocol::ids::{NodeId, ObjectId, Role};
use worldcut_protocol::protocol::session::feed::{FeedContent, FeedRequest};
use worldcut_protocol::protocol::session::{ConnectionId, EventKind, RequestKind, SessionRequest};

use super::TestWorld;
use crate::api::{Error, Result};

impl TestWorld {
    /// Returns what the client of `subscriber` would see of subscription `name` of `object`: a JSON
    /// object with the rows by their keys, or an array with a topic's messages of the last 10 s.
    pub fn read_subscription(
        &mut self,
        subscriber: ObjectId,
        object: ObjectId,
        name: &str,
    ) -> Result<Json> {
        let missing = || Error::new(Error::NOT_FOUND, format!("object {object} does not exist"));
        let shard = self.find_shard(object).ok_or_else(missing)?;
        self.last_feed_attempt += 1;
        let kind = RequestKind::Feed(Box::new(FeedRequest {
            name: name.into(),
            keys: 0..=u64::MAX,
            attempt: self.last_feed_attempt,
            needs_keyframe: true,
            is_closing: false,
            requester: subscriber,
            subscribers: vec![subscriber],
        }));
        // No actor has this id, so the later frames reach no client.
        let connection = ConnectionId::from_feed(u64::MAX);
        let request = SessionRequest { shard, actor: object, connection, kind };
        let answer = self.run_system(shard, |zone| {
            zone.dispatcher.serve_session_request(NodeId::new(Role::Gateway, 0), &request);
            zone.dispatcher.executor.events.pop()
        });
        let Some(EventKind::Feed(frame)) = answer.map(|(_, event)| event.kind) else {
            panic!("object {object} has not answered the subscription");
        };
        let parse = |json: &[u8]| serde_json::from_slice::<Json>(json).expect("it is JSON");
        match frame.content {
            FeedContent::Rows(rows) => Ok(Json::from_iter(
                rows.into_iter().filter_map(|(key, json)| Some((key.to_string(), parse(&json?)))),
            )),
            FeedContent::Messages { messages, .. } => {
                Ok(messages.iter().map(|it| parse(it)).collect())
            }
            FeedContent::Withheld => Err(Error::new(
                Error::FORBIDDEN,
                format!("the rule of {name} refuses {subscriber}"),
            )),
            FeedContent::Error { code, message } => Err(Error::new(code, message)),
        }
    }

    /// Runs `input`, whose JSON form has a `kind`, on `actor`, and returns its number. A failure is
    /// among [`TestWorld::take_updates`].
    pub fn send_input(&mut self, actor: ObjectId, input: impl Serialize) -> u64 {
        self.connect_player(actor);
        self.last_input_number += 1;
        let number = self.last_input_number;
        let json = serde_json::to_vec(&input).expect("the input has a JSON form").into();
        let exists =
            self.send_request(actor, RequestKind::Input { number, is_repeat: false, json });
        assert!(exists, "actor {actor} does not exist");
        number
    }
}
