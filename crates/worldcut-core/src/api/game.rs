//! The registry of a game's types and handlers.

use std::any::{TypeId, type_name};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::panic::catch_unwind;

use foldhash::fast::FixedState;
use serde_json::Value as Json;
use worldcut_protocol::codec;
use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::Typed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::systems::System;
use super::{
    Blob, Component, Context, Error, Key, MAX_TAG, Message, Outcome, Result, Sender, Stored,
    TypedExt, Zone,
};
use crate::compatibility::{Build, Layouts, Sampler, Signatures, TypeTracer};

/// The kind of the engine's own object in each zone. See [`super::ObjectId::from_zone`].
pub const ZONE_KIND: &str = "zone";

type Map<K, V> = HashMap<K, V, FixedState>;
type MessageHandler = Box<dyn Fn(&mut Context, Typed) -> Result<()> + Send + Sync>;
type Continuation = Box<dyn Fn(&mut Context, Typed, Result<Typed>) -> Result<()> + Send + Sync>;
type ActionHandler = Box<dyn Fn(&mut Context, Json) -> Result<()> + Send + Sync>;
type TickHandler = Box<dyn Fn(&mut Context) -> Result<()> + Send + Sync>;
pub(super) type ZoneFunction = Box<dyn Fn(&mut Zone) + Send + Sync>;

/// What the engine knows about one of the game's stored types.
pub(crate) struct TypeEntry {
    id: TypeId,
    pub name: &'static str,
    pub version: u16,
    /// Fails unless the value decodes or upgrades.
    pub check_value: fn(Typed) -> Result<()>,
    pub convert_to_json: fn(Typed) -> Result<Vec<u8>>,
    /// `None` for a blob.
    pub tracer: Option<TypeTracer>,
}

impl TypeEntry {
    pub(crate) fn is_blob(&self) -> bool {
        self.tracer.is_none()
    }
}

/// A game: its stored types, handlers and systems.
///
/// Registration panics on a mistake that no input can cause, such as two types with one tag.
pub struct Game {
    parameters: Json,
    /// The engine's own types are registered, so no further one may have a tag above [`MAX_TAG`].
    has_builtins: bool,
    pub(crate) types: Map<u32, TypeEntry>,
    /// The type that has each tag, and its name. An action's type is here, but not in `types`.
    tag_owners: Map<u32, (TypeId, &'static str)>,
    /// By a component's tag: returns whether its key type represents a stored key.
    key_checks: Map<u32, fn(u64) -> bool>,
    pub(crate) signatures: Signatures,
    /// The tags of the components that mirrors include.
    pub(crate) visible_tags: BTreeSet<u32>,
    /// The tags of the components that only their object's player sees.
    pub(crate) owner_only_tags: BTreeSet<u32>,
    pub(crate) view_names: super::view_names::ViewNames,
    pub(crate) view_policy: Option<super::ViewPolicy>,
    actions: Map<&'static str, ActionHandler>,
    /// By message tag, then by kind; `None` matches every kind.
    handlers: Map<u32, Vec<(Option<&'static str>, MessageHandler)>>,
    continuations: Map<u32, Continuation>,
    /// By [`HandlerId::tag`].
    tick_handlers: Map<u32, TickHandler>,
    pub(crate) systems: Vec<System>,
    /// What operators call each handler, by its [`HandlerId::tag`].
    pub(crate) handler_names: BTreeMap<u32, String>,
    pub(super) has_allowed_splits: bool,
    pub(crate) genesis: Option<ZoneFunction>,
    /// `None` turns the check of stored values off, as in a simulation.
    build: Option<Build>,
    /// The layouts of `types`, once `build` is set.
    pub(crate) layouts: Layouts,
    pub(crate) sampler: Sampler,
}

impl Game {
    /// Creates a game that has only the engine's built-in operator actions.
    pub fn new(parameters: Json) -> Self {
        let mut game = Self {
            parameters,
            has_builtins: false,
            types: Map::default(),
            tag_owners: Map::default(),
            key_checks: Map::default(),
            signatures: Signatures::default(),
            visible_tags: BTreeSet::new(),
            owner_only_tags: BTreeSet::new(),
            view_names: Default::default(),
            view_policy: None,
            actions: Map::default(),
            handlers: Map::default(),
            continuations: Map::default(),
            tick_handlers: Map::default(),
            systems: Vec::new(),
            handler_names: BTreeMap::new(),
            has_allowed_splits: false,
            genesis: None,
            build: None,
            layouts: Layouts::new(),
            sampler: Sampler::default(),
        };
        super::stored::register_primitives(&mut game);
        super::repair::register_repairs(&mut game);
        super::builtin::register_builtins(&mut game);
        super::output::register_output(&mut game);
        super::presence::register_presence(&mut game);
        game.has_builtins = true;
        game
    }

    /// Returns the workload file with which the cluster was created.
    pub fn get_parameters(&self) -> &Json {
        &self.parameters
    }

    /// Registers a stored type that no other registration names, such as an item's data.
    pub fn add_type<T: Stored>(&mut self) {
        self.check_tag::<T>();
        let check_value = |value: Typed| value.decode::<T>().map(drop);
        self.claim_tag::<T>(
            T::TAG,
            T::VERSION,
            Some(TypeTracer::new::<T>()),
            check_value,
            |value| {
                serde_json::to_vec(&value.decode::<T>()?)
                    .map_err(|error| Error::new(Error::INTERNAL, error.to_string()))
            },
        );
    }

    /// Registers a component type, so that objects can store it.
    pub fn add_component<C: Component>(&mut self) {
        const { assert!(C::TAG <= MAX_TAG, "the tag of a component is above MAX_TAG") };
        self.add_type::<C>();
        self.key_checks.insert(C::TAG, |key| C::Key::from_u64(key).to_u64() == key);
        let key_name = C::Key::STORED_NAME.map(|name| ((C::TAG, C::VERSION), name.to_owned()));
        self.signatures.keys.extend(key_name);
        const { assert!(!(C::VISIBLE && C::OWNER_ONLY), "a visible component is not owner_only") };
        self.visible_tags.extend(C::VISIBLE.then_some(C::TAG));
        self.owner_only_tags.extend(C::OWNER_ONLY.then_some(C::TAG));
        if C::VISIBLE || C::OWNER_ONLY {
            self.view_names.add_component(C::TAG, type_name::<C>());
        }
    }

    /// Registers a blob type, so that objects can store it.
    pub fn add_blob<B: Blob>(&mut self) {
        const { assert!(B::TAG <= MAX_TAG, "the tag of a blob is above MAX_TAG") };
        let convert_to_json = |value: Typed| Ok(Json::from(value.bytes.0).to_string().into());
        self.claim_tag::<B>(B::TAG, 0, None, |_| Ok(()), convert_to_json);
    }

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
                let action = parse_action(&fields).map_err(|error| {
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

    /// Sets the function that populates each zone of a new world. It may take as long as it needs.
    pub fn set_genesis(&mut self, genesis: impl Fn(&mut Zone) + Send + Sync + 'static) {
        self.genesis = Some(Box::new(genesis));
    }

    /// Identifies the program, after every type is registered. The command line calls it.
    #[doc(hidden)]
    pub fn set_build(&mut self, executable_hash: u64) {
        let types = BTreeSet::from_iter(self.types.iter().map(|(tag, entry)| (tag, entry.version)));
        for (&tag, entry) in &self.types {
            let Some(tracer) = entry.tracer else { continue };
            let layout = (tracer.trace_layout)(&mut Default::default());
            self.sampler.add_type(tag, tracer, &layout);
            self.layouts.insert((tag, entry.version), layout);
        }
        let handlers = BTreeSet::from_iter(
            (self.handlers.iter())
                .flat_map(|(tag, it)| it.iter().map(move |(kind, _)| (tag, kind))),
        );
        let tick_handlers = BTreeSet::from_iter(self.tick_handlers.keys());
        let interface = (types, &self.layouts, &self.signatures, handlers, tick_handlers);
        // Only the check of every shard, at a start of the whole world, compares sampled layouts.
        let seed =
            if self.layouts.values().all(|it| it.is_complete()) { 0 } else { executable_hash };
        self.build = Some(Build {
            program_hash: xxh3_64_with_seed(
                self.parameters.to_string().as_bytes(),
                executable_hash,
            ),
            type_hash: xxh3_64_with_seed(&codec::encode(&interface), seed),
        });
    }

    #[doc(hidden)]
    pub fn get_build(&self) -> Option<Build> {
        self.build
    }

    /// Returns the type's name and the JSON form of a stored row of the component with `tag`. The
    /// name has its module path only if another type shares it.
    #[doc(hidden)]
    pub fn decode_component(&self, tag: u32, row: &[u8]) -> Result<(&'static str, Vec<u8>)> {
        let json = self.convert_to_json(Typed::from_row(tag, row)?)?;
        let path = self.types[&tag].name;
        let name = super::shorten_type_name(path);
        // The engine's own types are never components.
        let mut others =
            self.types.iter().filter(|(other, _)| **other != tag && **other <= MAX_TAG);
        let is_shared = others.any(|(_, entry)| super::shorten_type_name(entry.name) == name);
        Ok((if is_shared { path } else { name }, json))
    }

    /// Fails if the component with `tag` could not address a row with `key`.
    pub(crate) fn check_key(&self, tag: u32, key: u64) -> Result<()> {
        match self.key_checks.get(&tag) {
            Some(&is_valid) if !catch_unwind(|| is_valid(key)).unwrap_or(false) => Err(Error::new(
                Error::UNREADABLE,
                format!("its key type cannot hold the key {key}"),
            )),
            _ => Ok(()),
        }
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

    /// Panics unless `T` has registered `tag` through `method`. The next build's check would refuse
    /// a world with a value of it.
    pub(crate) fn assert_registered<T: 'static>(&self, tag: u32, method: &str) {
        let name = type_name::<T>();
        assert!(self.check_tag_owner::<T>(tag), "call `game.{method}::<{name}>` before storing it");
    }

    /// Returns whether objects of `kind`, or of some kind if that is `None`, handle message `tag`.
    pub(crate) fn has_handler(&self, tag: u32, kind: Option<&str>) -> bool {
        let mut handlers = self.handlers.get(&tag).into_iter().flatten();
        handlers.any(|(handled, _)| handled.zip(kind).is_none_or(|(handled, kind)| handled == kind))
    }

    pub(crate) fn has_continuation(&self, tag: u32) -> bool {
        self.continuations.contains_key(&tag)
    }

    fn name_handler<M: Message>(&mut self) {
        self.handler_names.insert(M::TAG, super::shorten_type_name(type_name::<M>()).into());
    }

    fn claim_tag<T: 'static>(
        &mut self,
        tag: u32,
        version: u16,
        tracer: Option<TypeTracer>,
        check_value: fn(Typed) -> Result<()>,
        convert_to_json: fn(Typed) -> Result<Vec<u8>>,
    ) {
        let (id, name) = (TypeId::of::<T>(), type_name::<T>());
        let entry = TypeEntry { id, name, version, check_value, convert_to_json, tracer };
        self.reserve_tag::<T>(tag);
        self.types.entry(tag).or_insert(entry);
    }

    /// Panics if another type has `tag`.
    fn reserve_tag<T: 'static>(&mut self, tag: u32) {
        let (id, name) = (TypeId::of::<T>(), type_name::<T>());
        let (owner_id, owner_name) = *self.tag_owners.entry(tag).or_insert((id, name));
        assert!(owner_id == id, "{name} and {owner_name} both have tag {tag}");
    }

    /// Panics if `T` has a tag that is reserved for the engine, and is not the engine's type.
    fn check_tag<T: Stored>(&self) {
        if T::TAG > MAX_TAG && self.has_builtins {
            let owner = self.types.get(&T::TAG).map(|entry| entry.id);
            let name = type_name::<T>();
            assert!(owner == Some(TypeId::of::<T>()), "the tag of {name} is above MAX_TAG");
        }
    }

    /// Panics if values of `T` could be mistaken for those of the type that registered `tag`.
    /// Returns whether `T` is that type.
    pub(crate) fn check_tag_owner<T: 'static>(&self, tag: u32) -> bool {
        let name = type_name::<T>();
        let Some(owner) = self.types.get(&tag) else {
            assert!(tag <= MAX_TAG, "the tag of {name} is above MAX_TAG");
            return false;
        };
        assert!(owner.id == TypeId::of::<T>(), "{name} and {} both have tag {tag}", owner.name);
        true
    }

    /// Encodes `value` into `buffer`, unless another type has registered its tag.
    pub(crate) fn encode_value<'a, T: Stored>(
        &self,
        value: &T,
        buffer: &'a mut Vec<u8>,
    ) -> Typed<'a> {
        self.check_tag_owner::<T>(T::TAG);
        let encoded = Typed::encode(value, buffer);
        self.sampler.observe_value(encoded);
        encoded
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
        let reject = |message: String| Error::new(Error::INVALID_ACTION, message);
        let mut fields: serde_json::Map<String, Json> = serde_json::from_slice(json)
            .map_err(|error| reject(format!("an action must be a JSON object: {error}")))?;
        let kind = fields.remove("kind").unwrap_or_default();
        let handler = kind.as_str().and_then(|kind| self.actions.get(kind));
        handler.ok_or_else(|| reject(format!("unknown action kind {kind}")))?(
            context,
            fields.into(),
        )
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
        self.tick_handlers.get(&tag).map_or(Ok(()), |handler| context.call_game(tag, handler))
    }

    pub(crate) fn convert_to_json(&self, value: Typed) -> Result<Vec<u8>> {
        let entry = self.types.get(&value.tag).ok_or_else(|| {
            Error::new(Error::UNREADABLE, format!("no registered type has tag {}", value.tag))
        })?;
        (entry.convert_to_json)(value)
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

/// Parses an action's `fields`. The error names the field at fault.
fn parse_action<M: Message>(
    fields: &Json,
) -> Result<M, serde_path_to_error::Error<serde_json::Error>> {
    // A unit struct deserializes from null, not from an object.
    let unit = (size_of::<M>() == 0).then(|| M::deserialize(Json::Null).ok()).flatten();
    // Tracking the path allocates, so only a failed parse is repeated with it.
    let action = unit.or_else(|| M::deserialize(fields).ok());
    action.map_or_else(|| serde_path_to_error::deserialize(fields), Ok)
}
