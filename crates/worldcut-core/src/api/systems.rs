//! The registration of systems: functions that run once per tick in every zone.

use std::any::type_name_of_val;

use worldcut_protocol::quarantine::HandlerId;
use worldcut_protocol::rows::{RowKey, tag};
use xxhash_rust::xxh3::xxh3_64;

use super::game::ZoneFunction;
use super::{Context, Game, MAX_VIEW_RADIUS, Result, Zone};

/// A patch step that fails in every tick is logged once a minute.
const STEP_WARNING_TICKS: u64 = 1_200;

pub(crate) struct System {
    pub run: ZoneFunction,
    /// Its [`HandlerId::tag`].
    pub tag: u32,
    /// The hash of its name, by which another build resumes an interrupted tick.
    pub name_hash: u64,
    /// An earlier release would have given it the tag of its index.
    pub is_unnamed: bool,
    /// The game registered it, so it may expect to see exactly the objects of its zone.
    pub(super) is_from_game: bool,
}

impl System {
    fn new(name: &str, tag: u32, run: impl Fn(&mut Zone) + Send + Sync + 'static) -> Self {
        Self {
            run: Box::new(run),
            tag,
            name_hash: xxh3_64(name.as_bytes()),
            is_unnamed: false,
            is_from_game: true,
        }
    }
}

impl Game {
    /// Registers a function that runs once per tick in every zone. The server serves the network
    /// only between two such calls, so each should take about a millisecond at most.
    ///
    /// No zone of a game with a system is split, unless it calls [`Game::allow_zone_splits`].
    /// If an earlier build split one, the system skips the shards with its cells until it is merged.
    ///
    /// Across patches, the system is identified by its Rust name, which all closures of one function
    /// share. [`Game::add_named_system`] gives it a name of its own.
    pub fn add_system(&mut self, system: impl Fn(&mut Zone) + Send + Sync + 'static) {
        let system = self.create_unnamed_system(type_name_of_val(&system), system);
        self.push_system(format!("system:{}", self.systems.len()), system);
    }

    /// Like [`Game::add_system`], with a `name` that identifies the system in every build. Operators
    /// see it as `system:NAME`.
    ///
    /// # Panics
    /// If another system has `name`.
    pub fn add_named_system(
        &mut self,
        name: &str,
        system: impl Fn(&mut Zone) + Send + Sync + 'static,
    ) {
        let system = System::new(name, HandlerId::compute_system_tag(name), system);
        self.push_system(format!("system:{name}"), system);
    }

    /// Registers a handler that runs once on each zone's object, to create what genesis would have
    /// created in a world that is older than this build. Operators see it as `step:NAME`.
    ///
    /// It runs in the zone's first tick under a build that has it, in a new world too. If it fails it
    /// has no effect, and runs again in the next tick. `name` identifies it in every later build.
    ///
    /// # Panics
    /// If another step has `name`.
    pub fn add_patch_step(
        &mut self,
        name: &str,
        step: impl Fn(&mut Context) -> Result<()> + Send + Sync + 'static,
    ) {
        let name = format!("step:{name}");
        let key = RowKey::new(tag::PATCH_STEP, xxh3_64(name.as_bytes()));
        let run_once = move |zone: &mut Zone| {
            let (object, tick) = (zone.get_zone_object(), zone.get_tick());
            if zone.dispatcher.shard.table.get_row(object, key).is_none() {
                let result = zone.run_handler(object, |context| {
                    context.write_row(key, &tick);
                    step(context)
                });
                if let Err(error) = result
                    && tick.is_multiple_of(STEP_WARNING_TICKS)
                {
                    tracing::warn!(%object, %error, "a patch step keeps failing");
                }
            }
        };
        let system = System::new(&name, HandlerId::compute_system_tag(&name), run_once);
        self.push_system(name, System { is_from_game: false, ..system });
    }

    /// Lets the engine split crowded zones although this game has systems.
    ///
    /// A system still runs once per tick for each zone, with the zone's object, and each object is
    /// still seen by one such run. But that run can be another zone's: a [`Zone`] has the objects
    /// that its shard holds. [`super::Context::get_shard`] gives the zone that an object is in.
    pub fn allow_zone_splits(&mut self) {
        self.has_allowed_splits = true;
    }

    pub(crate) fn allows_splits(&self) -> bool {
        !self.systems.iter().any(|system| self.needs_unsplit_zones(system))
    }

    pub(crate) fn needs_unsplit_zones(&self, system: &System) -> bool {
        system.is_from_game && !self.has_allowed_splits
    }

    /// Lets objects and players see up to `radius` around them, across zone borders: calls
    /// [`Zone::refresh_views`] 10 times a second, for up to 64 objects in a frame.
    pub fn enable_views(&mut self, radius: f32) {
        assert!(radius <= MAX_VIEW_RADIUS, "the view radius {radius} is above {MAX_VIEW_RADIUS}");
        let refresh_views = move |zone: &mut Zone| {
            // The shard's number spreads the zones of a server over both ticks.
            if zone.dispatcher.shard.is_period_due(2, zone.get_shard().0.into()) {
                zone.refresh_views(radius, 64);
            }
        };
        let system = self.create_unnamed_system("worldcut::views", refresh_views);
        self.push_system("views".into(), System { is_from_game: false, ..system });
    }

    /// Derives the tag from `rust_name` and the number of earlier systems with that name, so that a
    /// quarantine follows the system when a patch adds or removes others.
    fn create_unnamed_system(
        &self,
        rust_name: &str,
        run: impl Fn(&mut Zone) + Send + Sync + 'static,
    ) -> System {
        let system = System::new(rust_name, 0, run);
        let count = self.systems.iter().filter(|it| it.name_hash == system.name_hash).count();
        let tag = HandlerId::compute_system_tag(&format!("{rust_name}#{count}"));
        System { tag, is_unnamed: true, ..system }
    }

    fn push_system(&mut self, handler_name: String, system: System) {
        self.name_system(system.tag, handler_name);
        self.systems.push(system);
    }

    pub(super) fn name_system(&mut self, tag: u32, handler_name: String) {
        if let Some(other) = self.handler_names.insert(tag, handler_name.clone()) {
            panic!("{handler_name} is registered twice: {other} has its tag {tag}");
        }
    }
}
