//! What clients can subscribe to: their own assets, ranges of an object's rows, and topics.

use std::any::{TypeId, type_name};
use std::cell::Cell;

use serde::Serialize;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::protocol::session::feed::MAX_NAME_BYTES;
use worldcut_protocol::rows::{RowKey, Typed, tag};

use super::output::encode_json;
use super::{Component, Context, Error, Game, Key, Result, TypedExt};
use crate::world::Object;

type Rule = Box<dyn Fn(&Target) -> bool + Send + Sync>;

/// Something that a client can subscribe to by its `name`.
pub(crate) struct Source {
    pub name: &'static str,
    pub kind: SourceKind,
    /// The [`worldcut_protocol::quarantine::HandlerId::tag`] of its rule and of its rows' serializers.
    pub tag: u32,
    /// Without one, only the object's own client may subscribe.
    pub rule: Option<Rule>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SourceKind {
    /// Those of the main pocket, by currency.
    Balances,
    /// Those of the main pocket, by id.
    Items,
    /// The rows of the component with this tag.
    Component(u32),
    /// The messages of this type.
    Topic(TypeId),
}

impl SourceKind {
    pub(crate) fn get_row_tag(self) -> Option<u32> {
        match self {
            Self::Balances => Some(tag::BALANCE),
            Self::Items => Some(tag::ITEM),
            Self::Component(type_tag) => Some(tag::FIRST_COMPONENT + type_tag),
            Self::Topic(_) => None,
        }
    }
}

pub(super) fn register_builtin_sources(game: &mut Game) {
    game.add_source("balances", SourceKind::Balances, None);
    game.add_source("items", SourceKind::Items, None);
}

/// The object to which a client subscribes, as the subscription's rule sees it.
pub struct Target<'a> {
    pub(crate) id: ObjectId,
    pub(crate) kind: &'a str,
    pub(crate) object: &'a Object,
    pub(crate) subscriber: ObjectId,
    pub(crate) has_read_subscriber: &'a Cell<bool>,
}

impl Target<'_> {
    /// Returns the object's id.
    pub fn get_id(&self) -> ObjectId {
        self.id
    }

    /// Returns the kind with which the object was created.
    pub fn get_kind(&self) -> &str {
        self.kind
    }

    /// Returns the subscriber's actor. A rule that calls this runs for each subscriber, and any
    /// other one only once for each gateway.
    pub fn get_subscriber(&self) -> ObjectId {
        self.has_read_subscriber.set(true);
        self.subscriber
    }

    /// Returns a row of any of the object's components.
    pub fn find<C: Component>(&self, key: C::Key) -> Option<C> {
        let row = self.object.get_row(RowKey::new(tag::FIRST_COMPONENT + C::TAG, key.to_u64()))?;
        Typed::from_row(C::TAG, row).ok()?.decode().ok()
    }
}

impl Game {
    /// Lets clients subscribe, under `name`, to a range of the rows of `C` in any object for which
    /// `rule` returns true. The rule runs before each change is sent, and false ends the subscription.
    pub fn add_subscription<C: Component>(
        &mut self,
        name: &'static str,
        rule: impl Fn(&Target) -> bool + Send + Sync + 'static,
    ) {
        self.add_component::<C>();
        self.add_source(name, SourceKind::Component(C::TAG), Some(Box::new(rule)));
    }

    /// Lets clients subscribe, under `name`, to the messages of type `M` that an object passes to
    /// [`Context::publish_to_topic`]. `rule` is as in [`Game::add_subscription`].
    pub fn add_topic<M: Serialize + 'static>(
        &mut self,
        name: &'static str,
        rule: impl Fn(&Target) -> bool + Send + Sync + 'static,
    ) {
        assert!(self.find_topic::<M>().is_none(), "{} has two topics", type_name::<M>());
        self.add_source(name, SourceKind::Topic(TypeId::of::<M>()), Some(Box::new(rule)));
    }

    fn add_source(&mut self, name: &'static str, kind: SourceKind, rule: Option<Rule>) {
        assert!(name.len() <= MAX_NAME_BYTES, "the name {name} has over {MAX_NAME_BYTES} bytes");
        assert!(self.find_source(name).is_none(), "subscription {name} is registered twice");
        let tag = self.reserve_handler_name(format!("subscription:{name}"));
        self.sources.push(Source { name, kind, tag, rule });
    }

    /// Returns the index in `sources`.
    pub(crate) fn find_source(&self, name: &str) -> Option<usize> {
        self.sources.iter().position(|source| source.name == name)
    }

    fn find_topic<M: 'static>(&self) -> Option<usize> {
        self.sources.iter().position(|source| source.kind == SourceKind::Topic(TypeId::of::<M>()))
    }
}

impl Context<'_> {
    /// Sends `message` to the subscribers of this object's topic of type `M`, if the handler commits.
    /// It is provisional and is never saved. Its JSON is limited to [`super::MAX_EVENT_BYTES`].
    pub fn publish_to_topic<M: Serialize + 'static>(&mut self, message: M) -> Result<()> {
        let source_index = self.game.find_topic::<M>().ok_or_else(|| {
            let message = format!("call `game.add_topic::<{}>` first", type_name::<M>());
            Error::new(Error::UNSUPPORTED, message)
        })?;
        let json = encode_json(&message)?;
        self.executor.staging.topic_messages.push((self.id, source_index, json.into()));
        Ok(())
    }
}
