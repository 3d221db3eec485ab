//! The workload file: the cluster, the world, its load over time and the faults to inject.
//!
//! `workloads/format.toml` documents every key.

mod dungeons;
mod event;
mod layout;
mod live;
mod load;
mod population;
#[cfg(test)]
mod tests;
mod zipf;

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
pub use dungeons::Dungeons;
pub use event::{Event, EventKind, Target};
pub use layout::Layout;
pub use live::Live;
pub use load::{Burst, Hotspot, Load, MixedAction, Phase};
pub use population::{Population, TargetChoice};
use serde::{Deserialize, Deserializer, Serialize};
use worldcut::cluster::Shape;
pub use zipf::ZipfRanks;

/// A validated workload file.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub warmup_s: f64,
    #[serde(default)]
    pub duration_s: f64,
    #[serde(default)]
    pub game_logic: GameLogic,
    pub cluster: Shape,
    pub world: World,
    /// The load before the first phase. See [`Workload::get_load`].
    #[serde(default)]
    pub load: Load,
    #[serde(default)]
    pub live: Live,
    #[serde(default)]
    pub dungeons: Dungeons,
    /// In order of `at_s`.
    #[serde(default, rename = "phase")]
    pub phases: Vec<Phase>,
    /// In order of `at_s`.
    #[serde(default, rename = "event")]
    pub events: Vec<Event>,
}

/// How a server runs its `tick_cpu_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GameLogic {
    /// In systems of at most a millisecond.
    #[default]
    Sliced,
    /// In one system for all its zones.
    Indivisible,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct World {
    pub objects: u64,
    /// Weights; they need not add up to 1.
    pub kind_mix: BTreeMap<Kind, f64>,
    pub payload_mean_bytes: f64,
    pub payload_sigma: f64,
    pub payload_max_bytes: u32,
    pub payload_compression_ratio: f64,
    pub items_per_object: f64,
    pub items_by_kind: BTreeMap<Kind, f64>,
    /// The small component rows of each character.
    pub components_per_character: u32,
    pub placement_zipf: PlacementZipf,
    /// The share of objects that are created at a uniformly random point of their zone.
    pub positioned_fraction: f64,
}

impl Default for World {
    fn default() -> Self {
        Self {
            objects: 0,
            kind_mix: BTreeMap::new(),
            payload_mean_bytes: 0.0,
            payload_sigma: 0.0,
            payload_max_bytes: 1 << 20,
            payload_compression_ratio: 1.0,
            items_per_object: 0.0,
            items_by_kind: BTreeMap::new(),
            components_per_character: 0,
            placement_zipf: PlacementZipf::default(),
            positioned_fraction: 0.0,
        }
    }
}

/// Server `k`'s share of objects, or of players, is proportional to `(k + 1)^-exponent`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementZipf {
    pub objects: f64,
    pub players: f64,
}

/// The kind of a game object. Kinds that an action accepts together are adjacent, so that a range
/// such as `Kind::Chest..=Kind::BankAccount` names them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    #[default]
    Character,
    Shop,
    Chest,
    BankAccount,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Character, Self::Shop, Self::Chest, Self::BankAccount];

    /// Returns the name under which the engine knows the kind.
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Character => "character",
            Self::Shop => "shop",
            Self::Chest => "chest",
            Self::BankAccount => "bank_account",
        }
    }

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|kind| kind.get_name() == name)
    }
}

impl Workload {
    /// Parses and validates the text of a workload file.
    pub fn from_toml(text: &str) -> Result<Self> {
        Self::parse(text.parse::<toml::Table>()?)
    }

    /// Parses and validates a `toml::Table` or a `&serde_json::Value`. The error names the key.
    pub fn parse<'de>(source: impl Deserializer<'de>) -> Result<Self> {
        let mut workload: Self = serde_path_to_error::deserialize(source).map_err(|error| {
            let cause = error.inner().to_string();
            anyhow!("workload key `{}`: {}", error.path(), cause.lines().next().unwrap_or(""))
        })?;
        workload.validate()?;
        workload.phases.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
        workload.events.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
        Ok(workload)
    }

    /// Returns the load at `time_s` after the end of the warm-up, without the burst factor.
    pub fn get_load(&self, time_s: f64) -> Load {
        let mut load = self.load.clone();
        for phase in self.phases.iter().take_while(|phase| phase.at_s <= time_s) {
            phase.apply(&mut load, time_s);
        }
        load
    }

    /// Returns the highest number of players at any time.
    pub fn get_max_player_count(&self) -> u32 {
        self.phases.iter().filter_map(|phase| phase.players).fold(self.load.players, u32::max)
    }

    /// Returns the hot set of `[load]` and of every phase.
    pub fn list_hotspots(&self) -> impl Iterator<Item = &Hotspot> {
        let later = self.phases.iter().filter_map(|phase| phase.hotspot.as_ref());
        std::iter::once(&self.load.hotspot).chain(later)
    }

    fn validate(&self) -> Result<()> {
        check_non_negative("warmup_s", self.warmup_s)?;
        check_non_negative("duration_s", self.duration_s)?;
        validate_shape(&self.cluster)?;
        self.world.validate()?;
        self.live.validate()?;
        self.dungeons.validate()?;
        ensure!(
            self.live.inputs_per_s == 0.0 || self.load.view_updates_per_s > 0.0,
            "`live.inputs_per_s` needs `load.view_updates_per_s`, since views echo the inputs"
        );
        let added = self.events.iter().filter(|event| event.kind == EventKind::AddServer {});
        let server_count = self.cluster.servers + added.count() as u32;
        let mut load = self.load.clone();
        load.validate(server_count).context("in [load]")?;
        for (index, phase) in self.phases.iter().enumerate() {
            phase.apply(&mut load, f64::INFINITY);
            check_non_negative("at_s", phase.at_s)
                .and(check_non_negative("ramp_s", phase.ramp_s))
                .and(load.validate(server_count))
                .with_context(|| format!("in phase[{index}]"))?;
        }
        for (index, event) in self.events.iter().enumerate() {
            let result = event.validate(&self.cluster, server_count);
            result.with_context(|| format!("in event[{index}]"))?;
        }
        let character_count = layout::count_characters(self);
        let player_count = self.get_max_player_count();
        ensure!(
            u64::from(player_count) <= character_count,
            "`players` is {player_count}, but the world has only {character_count} characters"
        );
        let other_count = (self.world.objects - character_count) as f64;
        let movable_count = (other_count * self.world.positioned_fraction).round();
        let phase_counts = self.phases.iter().filter_map(|phase| phase.moving_objects);
        let moving_count = phase_counts.fold(self.load.moving_objects, u32::max);
        ensure!(
            f64::from(moving_count) <= movable_count,
            "`moving_objects` is {moving_count}, but `world.positioned_fraction` puts only \
             {movable_count} objects other than characters on the map"
        );
        Ok(())
    }
}

fn validate_shape(shape: &Shape) -> Result<()> {
    for (key, count) in [
        ("cluster.machines", Some(shape.machines)),
        ("cluster.servers", Some(shape.servers)),
        ("cluster.machines_per_rack", shape.machines_per_rack),
        ("cluster.shards_per_server", shape.shards_per_server),
    ] {
        check_range(key, count.unwrap_or(1).into(), 1.0, 4096.0)?;
    }
    Ok(())
}

impl World {
    /// Returns the mean number of items of a new object of `kind`.
    pub fn get_mean_item_count(&self, kind: Kind) -> f64 {
        self.items_by_kind.get(&kind).copied().unwrap_or(self.items_per_object)
    }

    fn validate(&self) -> Result<()> {
        check_range("world.objects", self.objects as f64, 1.0, u32::MAX.into())?;
        check_weights("world.kind_mix", self.kind_mix.values())?;
        let max_bytes = f64::from(self.payload_max_bytes);
        check_range("world.payload_max_bytes", max_bytes, 0.0, f64::from(15 << 20))?;
        check_range("world.payload_mean_bytes", self.payload_mean_bytes, 0.0, max_bytes)?;
        check_range("world.payload_sigma", self.payload_sigma, 0.0, 10.0)?;
        check_range("world.payload_compression_ratio", self.payload_compression_ratio, 1.0, 100.0)?;
        check_range("world.items_per_object", self.items_per_object, 0.0, 10_000.0)?;
        for count in self.items_by_kind.values() {
            check_range("world.items_by_kind", *count, 0.0, 10_000.0)?;
        }
        let component_count = self.components_per_character.into();
        check_range("world.components_per_character", component_count, 0.0, 10_000.0)?;
        check_fraction("world.positioned_fraction", self.positioned_fraction)?;
        check_exponent("world.placement_zipf.objects", self.placement_zipf.objects)?;
        check_exponent("world.placement_zipf.players", self.placement_zipf.players)
    }
}

fn check_range(key: &str, value: f64, min: f64, max: f64) -> Result<()> {
    ensure!((min..=max).contains(&value), "`{key}` is {value}, but must be from {min} to {max}");
    Ok(())
}

fn check_non_negative(key: &str, value: f64) -> Result<()> {
    check_range(key, value, 0.0, 1e9)
}

fn check_fraction(key: &str, value: f64) -> Result<()> {
    check_range(key, value, 0.0, 1.0)
}

fn check_exponent(key: &str, value: f64) -> Result<()> {
    check_range(key, value, 0.0, 10.0)
}

fn check_weights<'a>(key: &str, weights: impl Iterator<Item = &'a f64> + Clone) -> Result<()> {
    weights.clone().try_for_each(|weight| check_non_negative(key, *weight))?;
    ensure!(weights.sum::<f64>() > 0.0, "`{key}` must have a weight above 0");
    Ok(())
}
