//! The workload file and its `--set` overrides.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use worldcut_protocol::ids::MAX_SHARD_COUNT;
use worldcut_protocol::settings::{HEARTBEAT_PERIOD, Settings, VOTER_COUNTS};
use worldcut_protocol::topology::WorldMap;

use super::config_keys::normalize_keys;

const MAX_MACHINE_COUNT: u32 = 4096;

/// The `[cluster]` section: the size of a new cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    /// The number of machines.
    pub machines: u32,
    /// The number of servers on all machines together.
    pub servers: u32,
    /// Without it, every machine is a rack of its own.
    pub machines_per_rack: Option<u32>,
    /// The number of shards that each server starts with; `None` means the default.
    pub shards_per_server: Option<u32>,
    /// This many of the first machines get no server, which leaves them to managers.
    #[serde(default)]
    pub serverless_machines: u32,
}

impl Shape {
    /// Returns the map of a world of this size.
    pub fn get_map(&self) -> WorldMap {
        WorldMap::new(self.servers, self.get_shards_per_server())
    }

    /// Returns the index of the rack of `machine`.
    pub fn get_rack(&self, machine: u32) -> u32 {
        machine / self.machines_per_rack.unwrap_or(1)
    }

    /// Returns the machine of a new cluster's server number `server_index`.
    pub fn get_server_machine(&self, server_index: u32) -> u32 {
        self.serverless_machines + server_index % (self.machines - self.serverless_machines)
    }

    /// Returns `shards_per_server`, or its default.
    pub fn get_shards_per_server(&self) -> u32 {
        self.shards_per_server.unwrap_or(WorldMap::get_default_shards_per_server(self.servers))
    }

    /// Returns the same shape without omitted keys.
    pub(super) fn with_defaults(self) -> Self {
        let machines_per_rack = self.machines_per_rack.or(Some(1));
        Self { machines_per_rack, shards_per_server: Some(self.get_shards_per_server()), ..self }
    }

    /// Sets the keys that define the map. An omitted one stays omitted if its default is right.
    pub(crate) fn with_map(mut self, map: WorldMap) -> Self {
        self.servers = map.get_initial_server_count();
        if self.get_map() != map {
            self.shards_per_server = Some(map.get_shards_per_server());
        }
        self
    }

    fn check_ranges(&self) -> Result<()> {
        let max_shards = MAX_SHARD_COUNT as u32;
        for (key, value, max) in [
            ("machines", self.machines, MAX_MACHINE_COUNT),
            ("machines_per_rack", self.machines_per_rack.unwrap_or(1), MAX_MACHINE_COUNT),
            ("shards_per_server", self.get_shards_per_server(), max_shards),
            ("servers", self.servers, max_shards / self.get_shards_per_server().max(1)),
        ] {
            ensure!((1..=max).contains(&value), "cluster.{key} is {value}; expected 1 to {max}");
        }
        let Self { serverless_machines, machines, .. } = self;
        ensure!(
            serverless_machines < machines,
            "cluster.serverless_machines is {serverless_machines}; expected fewer than cluster.machines, {machines}"
        );
        Ok(())
    }
}

/// A validated workload file: the cluster's shape, the engine's settings and the game's parameters.
///
/// It keeps only the keys that were given, so that omitted settings follow the binary's defaults.
#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    table: Table,
    shape: Shape,
    settings: Settings,
    /// The rack of each machine of a new cluster. If it is empty, `shape` decides.
    pub(super) racks: Vec<u32>,
}

impl Config {
    /// Reads and validates the TOML file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path);
        let text = text.with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid workload {}", path.display()))
    }

    /// Parses and validates the TOML in `text`.
    pub fn parse(text: &str) -> Result<Self> {
        Self::from_table(text.parse()?)
    }

    fn from_table(table: Table) -> Result<Self> {
        #[derive(Deserialize)]
        struct ShapeSection {
            cluster: Shape,
        }

        let table = normalize_keys(table)?;
        let shape = deserialize_table::<ShapeSection>(table.clone())?.cluster;
        shape.check_ranges()?;
        let settings: Settings = deserialize_table(split_settings(&table).0)?;
        let min_timeout_ms = 2 * HEARTBEAT_PERIOD.as_millis() as u64;
        ensure!(
            settings.failure.timeout_ms >= min_timeout_ms,
            "failure.timeout_ms is {}; expected at least two of the leader's heartbeat periods, {min_timeout_ms}",
            settings.failure.timeout_ms
        );
        if let Some(voter_count) = settings.manager.voter_count {
            let (min, max) = VOTER_COUNTS.into_inner();
            ensure!(
                VOTER_COUNTS.contains(&voter_count),
                "manager.voter_count is {voter_count}; expected {min} to {max}"
            );
        }
        if let Some(url) = &settings.gateway.public_url {
            let scheme = url.split_once("://").map(|(scheme, _)| scheme);
            ensure!(
                matches!(scheme, Some("ws" | "wss")),
                "gateway.public_url is {url:?}; expected a URL that starts with ws:// or wss://"
            );
        }
        Ok(Self { table, shape, settings, racks: Vec::new() })
    }

    /// Applies `KEY=VALUE` overrides in order. `KEY` is a dotted path in which a number indexes an
    /// array. `VALUE` is a TOML value, or else a bare string. An error leaves `self` unchanged.
    pub fn apply_overrides(&mut self, overrides: &[impl AsRef<str>]) -> Result<()> {
        let mut root = Value::Table(self.table.clone());
        for text in overrides.iter().map(AsRef::as_ref) {
            apply_override(&mut root, text).with_context(|| format!("invalid --set {text}"))?;
        }
        *self = Self::from_table(root.try_into()?).context("invalid --set")?;
        Ok(())
    }

    /// Replaces the `[cluster]` section.
    pub(crate) fn with_shape(mut self, shape: Shape) -> Result<Self> {
        self.table.insert("cluster".into(), Value::try_from(shape)?);
        Self::from_table(self.table)
    }

    /// Returns the `[cluster]` section.
    pub fn get_shape(&self) -> Shape {
        self.shape
    }

    /// Returns the engine's settings, with defaults for those that are not set.
    pub fn get_settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns the game's parameters: every key outside the sections of [`Settings`].
    pub fn get_parameters(&self) -> serde_json::Value {
        serde_json::json!(self.get_parameter_table())
    }

    pub(super) fn get_parameter_table(&self) -> Table {
        split_settings(&self.table).1
    }

    /// Returns TOML text that [`Self::parse`] accepts.
    pub fn to_toml(&self) -> String {
        self.table.to_string()
    }
}

/// Returns the sections of [`Settings`], and all other keys.
fn split_settings(table: &Table) -> (Table, Table) {
    let sections = serde_json::json!(Settings::default());
    table.clone().into_iter().partition(|(key, _)| sections.get(key).is_some())
}

fn deserialize_table<T: DeserializeOwned>(table: Table) -> Result<T> {
    table.try_into().map_err(|error| anyhow!(error.to_string().trim_end().replace('\n', " ")))
}

fn apply_override(root: &mut Value, text: &str) -> Result<()> {
    let (path, value) = text.split_once('=').context("expected KEY=VALUE")?;
    let mut target = root;
    for key in path.split('.').map(str::trim) {
        ensure!(!key.is_empty(), "the key has an empty component");
        target = match target {
            Value::Table(table) => table.entry(key).or_insert_with(|| Table::new().into()),
            Value::Array(array) => {
                let length = array.len();
                let element = key.parse().ok().and_then(|index: usize| array.get_mut(index));
                element.with_context(|| format!("{key} is not an array index below {length}"))?
            }
            scalar => bail!("the parent of {key} has type {}, not table", scalar.type_str()),
        };
    }
    *target = value.trim().parse().unwrap_or_else(|_| value.trim().into());
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const WORKLOAD: &str = "[cluster]\nmachines = 2\nservers = 3\n[[event]]\nat_s = 1\n";

    #[test]
    fn a_byte_order_mark_and_crlf_change_nothing() {
        let text = format!("\u{feff}{}", WORKLOAD.replace('\n', "\r\n"));
        assert_eq!(Config::parse(&text).unwrap(), Config::parse(WORKLOAD).unwrap());
    }

    #[test]
    fn overrides_reach_settings_and_parameters() {
        let mut config = Config::parse(WORKLOAD).unwrap();
        let overrides =
            ["snapshot.interval_ms=300_000", "name=a=b", "load.mix={pay=1.0}", "event.0.at_s=2.5"];
        config.apply_overrides(&overrides).unwrap();
        assert_eq!(config.get_settings().snapshot.interval_ms, 300_000);
        let expected = json!({
            "cluster": {"machines": 2, "servers": 3},
            "name": "a=b",
            "load": {"mix": {"pay": 1.0}},
            "event": [{"at_s": 2.5}],
        });
        assert_eq!(config.get_parameters(), expected);
        assert_eq!(Config::parse(&config.to_toml()).unwrap(), config);
    }

    #[test]
    fn servers_skip_the_serverless_machines() {
        let mut config = Config::parse(WORKLOAD).unwrap();
        config.apply_overrides(&["cluster.machines=5", "cluster.serverless_machines=3"]).unwrap();
        assert_eq!([0, 1, 2].map(|index| config.get_shape().get_server_machine(index)), [3, 4, 3]);
    }

    #[test]
    fn an_invalid_override_names_its_key() {
        for (text, expected) in [
            ("snapshot.intervall_ms=5", "intervall_ms"),
            ("snapshot.interval_ms=soon", "snapshot.interval_ms"),
            ("cluster.racks=2", "racks"),
            ("cluster.servers=0", "cluster.servers"),
            ("cluster.servers=100000", "cluster.servers"),
            ("cluster.shards_per_server=0", "cluster.shards_per_server"),
            ("cluster.serverless_machines=2", "cluster.serverless_machines"),
            ("cluster.servers.count=1", "type integer"),
            ("failure.timeout_ms=0", "failure.timeout_ms"),
            ("manager.voter_count=6", "manager.voter_count"),
            ("gateway.public_url=https://example.com", "gateway.public_url"),
            ("event.1.at_s=1", "index below 1"),
            ("seed", "KEY=VALUE"),
        ] {
            let error = Config::parse(WORKLOAD).unwrap().apply_overrides(&[text]).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{text}: {error:#}");
        }
    }
}
