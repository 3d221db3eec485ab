//! The registry of a game's types, handlers and systems, and the identity of its build.

use std::any::TypeId;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use foldhash::fast::FixedState;
use serde_json::Value as Json;
use worldcut_protocol::codec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::handlers::{ActionHandler, Continuation, MessageHandler, TickHandler};
use super::systems::System;
use super::types::TypeEntry;
use super::{MAX_TAG, Zone};
use crate::compatibility::{Build, Layouts, Sampler, Signatures};

/// The engine's types that the type hash omits. Catalogs store that hash, so a type that the engine
/// adds must be listed, or a world that stopped without `down` would refuse the upgrade.
const UNHASHED_TAGS: &[u32] = &[
    MAX_TAG + 131,
    MAX_TAG + 147,
    MAX_TAG + 148,
    MAX_TAG + 149,
    MAX_TAG + 226,
    MAX_TAG + 227,
    MAX_TAG + 228,
    MAX_TAG + 229,
    MAX_TAG + 234,
];

/// The kind of the engine's own object in each zone. See [`super::ObjectId::from_zone`].
pub const ZONE_KIND: &str = "zone";

pub(super) type Map<K, V> = HashMap<K, V, FixedState>;
pub(super) type ZoneFunction = Box<dyn Fn(&mut Zone) + Send + Sync>;

/// A game: its stored types, handlers and systems.
///
/// Registration panics on a mistake that no input can cause, such as two types with one tag.
pub struct Game {
    parameters: Json,
    /// The engine's own types are registered, so no further one may have a tag above [`MAX_TAG`].
    pub(super) has_builtins: bool,
    pub(crate) types: Map<u32, TypeEntry>,
    /// The type that has each tag, and its name. An action's type is here, but not in `types`.
    pub(super) tag_owners: Map<u32, (TypeId, &'static str)>,
    /// By a component's tag: returns whether its key type represents a stored key.
    pub(super) key_checks: Map<u32, fn(u64) -> bool>,
    pub(crate) signatures: Signatures,
    /// The tags of the components that mirrors include.
    pub(crate) visible_tags: BTreeSet<u32>,
    /// The tags of the components that only their object's player sees.
    pub(crate) owner_only_tags: BTreeSet<u32>,
    pub(crate) view_names: super::view_names::ViewNames,
    pub(crate) view_policy: Option<super::ViewPolicy>,
    pub(super) actions: Map<&'static str, ActionHandler>,
    pub(super) rate_limited_actions: BTreeSet<&'static str>,
    pub(crate) inputs: Map<&'static str, ActionHandler>,
    /// What clients can subscribe to.
    pub(crate) sources: Vec<super::Source>,
    pub(crate) has_credit_handlers: bool,
    /// By message tag, then by kind; `None` matches every kind.
    pub(super) handlers: Map<u32, Vec<(Option<&'static str>, MessageHandler)>>,
    pub(super) continuations: Map<u32, Continuation>,
    /// By [`HandlerId::tag`].
    pub(super) tick_handlers: Map<u32, TickHandler>,
    /// By the tag of the job's input.
    pub(crate) jobs: Map<u32, super::jobs::JobFunction>,
    /// By tag.
    pub(super) resources: Map<u32, super::resources::ResourceType>,
    pub(super) metrics: Vec<worldcut_protocol::protocol::telemetry::GameMetric>,
    /// By keyed kind.
    pub(super) key_initializers: Map<&'static str, TickHandler>,
    /// By the tag of the indexed component.
    pub(super) indexes: Map<u32, Vec<super::ordered::IndexType>>,
    pub(crate) systems: Vec<System>,
    /// By [`HandlerId::compute_tick_tag`] of the spaces' kind.
    pub(crate) space_systems: Map<u32, Vec<super::SpaceSystem>>,
    /// What operators call each handler, by its [`HandlerId::tag`].
    pub(crate) handler_names: BTreeMap<u32, String>,
    pub(super) has_allowed_splits: bool,
    pub(super) has_allowed_lazy_loading: bool,
    /// The message tags of [`Game::declare_hot_handler`].
    pub(super) hot_handler_tags: BTreeSet<u32>,
    pub(crate) genesis: Option<ZoneFunction>,
    /// `None` turns the check of stored values off, as in a simulation.
    build: Option<Build>,
    pub(crate) executable_hash: Option<u64>,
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
            rate_limited_actions: BTreeSet::new(),
            inputs: Map::default(),
            sources: Vec::new(),
            has_credit_handlers: false,
            handlers: Map::default(),
            continuations: Map::default(),
            tick_handlers: Map::default(),
            jobs: Map::default(),
            resources: Map::default(),
            metrics: Vec::new(),
            key_initializers: Map::default(),
            indexes: Map::default(),
            systems: Vec::new(),
            space_systems: Map::default(),
            handler_names: BTreeMap::new(),
            has_allowed_splits: false,
            has_allowed_lazy_loading: false,
            hot_handler_tags: BTreeSet::new(),
            genesis: None,
            build: None,
            executable_hash: None,
            layouts: Layouts::new(),
            sampler: Sampler::default(),
        };
        super::stored::register_primitives(&mut game);
        super::repair::register_repairs(&mut game);
        super::builtin::register_builtins(&mut game);
        super::output::register_output(&mut game);
        super::presence::register_presence(&mut game);
        super::spaces::register_spaces(&mut game);
        game.add_type::<super::Credit>();
        game.add_type::<crate::world::ContinuationRetry>();
        super::resources::register_resources(&mut game);
        super::subscriptions::register_builtin_sources(&mut game);
        game.has_builtins = true;
        game
    }

    /// Returns the workload file with which the cluster was created.
    pub fn get_parameters(&self) -> &Json {
        &self.parameters
    }

    /// Sets the function that populates each zone of a new world. It may take as long as it needs.
    pub fn set_genesis(&mut self, genesis: impl Fn(&mut Zone) + Send + Sync + 'static) {
        self.genesis = Some(Box::new(genesis));
    }

    /// Identifies the program, after every type is registered. The command line calls it.
    #[doc(hidden)]
    pub fn set_build(&mut self, executable_hash: u64) {
        let is_hashed = |tag: &u32| !UNHASHED_TAGS.contains(tag);
        let types = self.types.iter().filter(|(tag, _)| is_hashed(tag));
        let types = BTreeSet::from_iter(types.map(|(tag, entry)| (tag, entry.version)));
        for (&tag, entry) in &self.types {
            let Some(tracer) = entry.tracer else { continue };
            let layout = (tracer.trace_layout)(&mut Default::default());
            self.sampler.add_type(tag, tracer, &layout);
            self.layouts.insert((tag, entry.version), layout);
        }
        let handlers = BTreeSet::from_iter(
            (self.handlers.iter().filter(|(tag, _)| is_hashed(tag)))
                .flat_map(|(tag, it)| it.iter().map(move |(kind, _)| (tag, kind))),
        );
        let tick_handlers = BTreeSet::from_iter(self.tick_handlers.keys().chain(self.jobs.keys()));
        let (mut layouts, mut signatures) = (self.layouts.clone(), self.signatures.clone());
        layouts.retain(|(tag, _), _| is_hashed(tag));
        signatures.sent_replies.retain(|tag, _| is_hashed(tag));
        signatures.received_replies.retain(|tag, _| is_hashed(tag));
        let interface = (types, &layouts, &signatures, handlers, tick_handlers);
        // Only the check of every shard, at a start of the whole world, compares sampled layouts.
        let seed = if layouts.values().all(|it| it.is_complete()) { 0 } else { executable_hash };
        self.executable_hash = Some(executable_hash);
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
}
