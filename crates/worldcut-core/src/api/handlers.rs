//! The registration of a game's handlers, and their lookup for an action, a message or a tick.

mod action_fields;
mod rate_limits;

use std::any::type_name;

use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::Typed;

use self::action_fields::Fields;
pub(super) use self::action_fields::split_kind;
use super::{Context, Error, Game, Message, Outcome, Result, Sender, Stored, TypedExt};

pub(super) type MessageHandler = Box<dyn Fn(&mut Context, Typed) -> Result<()> + Send + Sync>;
pub(super) type Continuation =
    Box<dyn Fn(&mut Context, Typed, Result<Typed>) -> Result<()> + Send + Sync>;
pub(super) type ActionHandler = Box<dyn Fn(&mut Context, Fields) -> Result<()> + Send + Sync>;
pub(crate) type TickHandler = Box<dyn Fn(&mut Context) -> Result<()> + Send + Sync>;

impl Game {
    /// Registers an action that any client can send as `{"kind": name, ...}`. The other fields
    /// deserialize into `M`, and the handler runs on the object that the client's token names.
    pub fn add_action<M: Message>(
        &mut self,
        name: &'static str,
        handler: impl Fn(&mut Context, M) -> Outcome<M> + Send + Sync + 'static,
    ) {
        self.check_tag::<M>();
        self.reserve_tag::<M>(M::TAG);
        self.name_handler::<M>();
        self.add_type::<M::Reply>();
        let handler: ActionHandler = Box::new(move |context, fields| {
            context.call_game(M::TAG, |context| {
                let action = fields.parse_action().map_err(|error| {
                    Error::new(Error::INVALID_ACTION, format!("invalid {name} action: {error}"))
                })?;
                handler(context, action).map(drop)
            })
        });
        assert!(self.actions.insert(name, handler).is_none(), "action {name} is registered twice");
    }

    /// Like [`Game::add_action`], but only service and operator tokens may send it.
    pub fn add_service_action<M: Message>(
        &mut self,
        name: &'static str,
        handler: impl Fn(&mut Context, M) -> Outcome<M> + Send + Sync + 'static,
    ) {
        self.add_action(name, move |context, action| match context.get_sender() {
            Sender::Service(_) | Sender::Operator => handler(context, action),
            _ => Err(Error::new(Error::FORBIDDEN, format!("{name} needs a service token"))),
        });
    }

    /// Like [`Game::add_action`], but only operator tokens may send it.
    pub fn add_operator_action<M: Message>(
        &mut self,
        name: &'static str,
        handler: impl Fn(&mut Context, M) -> Outcome<M> + Send + Sync + 'static,
    ) {
        self.add_action(name, move |context, action| match context.get_sender() {
            Sender::Operator => handler(context, action),
            _ => Err(Error::new(Error::FORBIDDEN, format!("{name} needs an operator token"))),
        });
    }

    /// Registers the handler with which objects of `kind` answer requests and timers of type `M`.
    pub fn add_handler<M: Message>(
        &mut self,
        kind: &'static str,
        handler: impl Fn(&mut Context, M) -> Outcome<M> + Send + Sync + 'static,
    ) {
        self.insert_handler(Some(kind), handler);
    }

    /// Registers the handler for `M` on objects whose kind has none of its own.
    pub fn add_default_handler<M: Message>(
        &mut self,
        handler: impl Fn(&mut Context, M) -> Outcome<M> + Send + Sync + 'static,
    ) {
        self.insert_handler(None, handler);
    }

    /// Registers what runs when a [`Context::call_then`] with continuation `C` gets its reply `R`.
    pub fn add_continuation<C: Message, R: Stored>(
        &mut self,
        handler: impl Fn(&mut Context, C, Result<R>) -> Outcome<C> + Send + Sync + 'static,
    ) {
        self.add_type::<C>();
        self.add_type::<R>();
        self.name_handler::<C>();
        self.signatures.sent_replies.insert(C::TAG, C::Reply::TAG);
        self.signatures.received_replies.insert(C::TAG, R::TAG);
        let handler: Continuation = Box::new(move |context, continuation, reply| {
            context.call_game(C::TAG, |context| {
                let reply = reply.and_then(|reply| reply.decode());
                handler(context, continuation.decode()?, reply).map(drop)
            })
        });
        let is_new = self.continuations.insert(C::TAG, handler).is_none();
        assert!(is_new, "continuation {} is registered twice", type_name::<C>());
    }

    /// Registers what runs on each tick for objects of `kind` that called [`Context::set_ticking`].
    pub fn add_tick_handler(
        &mut self,
        kind: &'static str,
        handler: impl Fn(&mut Context) -> Result<()> + Send + Sync + 'static,
    ) {
        let tag = HandlerId::compute_tick_tag(kind);
        if let Some(other) = self.handler_names.insert(tag, format!("tick:{kind}")) {
            panic!("the tick handler of {kind} is registered twice: {other} has its tag {tag}");
        }
        self.tick_handlers.insert(tag, Box::new(handler));
    }

    /// Registers a handler of the engine itself, on every kind. Operators cannot quarantine it, so
    /// its message is never dropped.
    pub(super) fn add_engine_handler<M: Message>(
        &mut self,
        handler: fn(&mut Context, M) -> Outcome<M>,
    ) {
        self.add_type::<M>();
        self.add_type::<M::Reply>();
        let handler: MessageHandler =
            Box::new(move |context, message| handler(context, message.decode()?).map(drop));
        assert!(self.handlers.insert(M::TAG, vec![(None, handler)]).is_none());
    }

    /// Like [`Self::add_engine_handler`], for a continuation.
    pub(super) fn add_engine_continuation<C: Message, R: Stored>(
        &mut self,
        handler: fn(&mut Context, C, Result<R>) -> Outcome<C>,
    ) {
        self.add_type::<C>();
        let handler: Continuation = Box::new(move |context, continuation, reply| {
            handler(context, continuation.decode()?, reply.and_then(|reply| reply.decode()))
                .map(drop)
        });
        assert!(self.continuations.insert(C::TAG, handler).is_none());
    }

    /// Fails unless continuation `C` is registered. Request `M` would otherwise take effect, and
    /// its reply be lost.
    pub(crate) fn check_continuation<M: Message, C: Message>(&self) -> Result<()> {
        if self.has_continuation(C::TAG) {
            return Ok(());
        }
        let (continuation, request) = (type_name::<C>(), type_name::<M>());
        let message = format!("continuation {continuation} of {request} is not registered");
        Err(Error::new(Error::UNSUPPORTED, message))
    }

    /// Returns whether objects of `kind`, or of some kind if that is `None`, handle message `tag`.
    pub(crate) fn has_handler(&self, tag: u32, kind: Option<&str>) -> bool {
        let mut handlers = self.handlers.get(&tag).into_iter().flatten();
        handlers.any(|(handled, _)| handled.zip(kind).is_none_or(|(handled, kind)| handled == kind))
    }

    pub(crate) fn has_continuation(&self, tag: u32) -> bool {
        self.continuations.contains_key(&tag)
    }

    pub(super) fn name_handler<M: Message>(&mut self) {
        self.handler_names.insert(M::TAG, super::shorten_type_name(type_name::<M>()).into());
    }

    fn insert_handler<M: Message>(
        &mut self,
        kind: Option<&'static str>,
        handler: impl Fn(&mut Context, M) -> Outcome<M> + Send + Sync + 'static,
    ) {
        self.add_type::<M>();
        self.name_handler::<M>();
        self.add_type::<M::Reply>();
        self.signatures.sent_replies.insert(M::TAG, M::Reply::TAG);
        let handlers = self.handlers.entry(M::TAG).or_default();
        let is_new = handlers.iter().all(|(other, _)| *other != kind);
        assert!(is_new, "the handler of {} for {kind:?} is registered twice", type_name::<M>());
        handlers.push((
            kind,
            Box::new(move |cx, message| {
                cx.call_game(M::TAG, |cx| handler(cx, message.decode()?).map(drop))
            }),
        ));
        handlers.sort_by_key(|(kind, _)| kind.is_none());
    }

    pub(crate) fn run_action(&self, context: &mut Context, json: &[u8]) -> Result<()> {
        let (handler, fields) = split_kind(&self.actions, "action", json)?;
        handler(context, fields)
    }

    pub(crate) fn run_handler(&self, context: &mut Context, message: Typed) -> Result<()> {
        let kind = context.get_kind();
        let mut handlers = self.handlers.get(&message.tag).into_iter().flatten();
        match handlers.find(|(handled, _)| handled.is_none_or(|handled| handled == kind)) {
            Some((_, handler)) => handler(context, message),
            None => Err(self.describe_missing_handler(context, message.tag)),
        }
    }

    pub(crate) fn run_continuation(
        &self,
        context: &mut Context,
        continuation: Typed,
        reply: Result<Typed>,
    ) -> Result<()> {
        match self.continuations.get(&continuation.tag) {
            Some(handler) => handler(context, continuation, reply),
            None => Err(self.describe_missing_handler(context, continuation.tag)),
        }
    }

    pub(crate) fn run_tick_handler(&self, context: &mut Context) -> Result<()> {
        let tag = context.shard.table.get_tick_tag(context.object);
        // Nobody would read the error, whose text costs more than a simple handler.
        if (HandlerId { object: context.id, tag }).is_quarantined(&context.executor.quarantined) {
            return Ok(());
        }
        self.tick_handlers.get(&tag).map_or(Ok(()), |handler| context.call_game(tag, handler))
    }

    fn describe_missing_handler(&self, context: &Context, tag: u32) -> Error {
        let path = self.types.get(&tag).map_or("an unregistered message", |entry| entry.name);
        let name = super::shorten_type_name(path);
        let (id, kind) = (context.get_id(), context.get_kind());
        Error::new(
            Error::UNSUPPORTED,
            format!("object {id} is a {kind}, and does not handle {name}"),
        )
    }
}
