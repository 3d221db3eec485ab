//! The configuration in a cluster directory, which operators edit by hand.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};
use toml_edit::{DocumentMut, TableLike};
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

use super::config_keys::{has_engine_key, normalize_name};
use super::node_configs::list_node_configs;
use super::{Cluster, Config, Shape, read_file, write_durably};

pub(super) const CONFIG_FILE: &str = "worldcut.toml";
/// `[cluster]` as it was at creation. A directory of an earlier release gets it at its next `up`.
pub(super) const SHAPE_FILE: &str = "shape.json";
/// The last configuration that the engine and the game accepted.
const VALID_CONFIG_FILE: &str = "run/valid-config.toml";

/// Returns `None` if `directory` has no configuration file.
pub(crate) fn find_config(directory: &Path) -> Result<Option<Config>> {
    let path = directory.join(CONFIG_FILE);
    super::is_present(&path)?.then(|| Config::load(path)).transpose()
}

/// Writes the configuration of a new cluster, unless that would replace a different one.
pub(super) fn create_config(directory: &Path, config: &Config) -> Result<()> {
    ensure!(
        find_config(directory)?.is_none_or(|existing| existing.to_toml() == config.to_toml()),
        "{} exists, and differs from the new cluster's configuration; remove it, or run `up` \
         without --workload to use it",
        directory.join(CONFIG_FILE).display()
    );
    write_config(directory, config)?;
    write_shape(directory, config.get_shape())
}

/// Ignores an edit of `[cluster]`, so that it neither keeps a crashed node from restarting nor
/// reaches the game or a backup. [`Cluster::check_config_file`] refuses it.
pub(super) fn load_config(directory: &Path, topology: &Topology) -> Result<Config> {
    let config = Config::load(directory.join(CONFIG_FILE))
        .or_else(|error| load_valid_config(directory, topology, &error, |_| Ok(())).ok_or(error))?;
    let path = directory.join(SHAPE_FILE);
    let shape = match config.get_shape() {
        _ if path.try_exists()? => serde_json::from_str(&read_file(&path)?)
            .with_context(|| format!("invalid {}", path.display()))?,
        shape => shape.with_map(topology.map),
    };
    match compare_shapes(config.get_shape(), shape) {
        Ok(()) => Ok(config),
        Err(error) => {
            eprintln!("warning: {error}");
            config.with_shape(shape)
        }
    }
}

/// Returns the configuration to use instead of one with `error`, so that a typo disables neither
/// commands nor restarts. If only another binary accepts the last valid version, as during a patch,
/// it is the one with which this binary's nodes run. No older version is ever used.
fn load_valid_config(
    directory: &Path,
    topology: &Topology,
    error: &anyhow::Error,
    validate: impl Fn(&Config) -> Result<()>,
) -> Option<Config> {
    let parse_valid = |text: &String| Config::parse(text).ok().filter(|it| validate(it).is_ok());
    let config = (read_file(&directory.join(VALID_CONFIG_FILE)).iter().find_map(parse_valid))
        .or_else(|| list_node_configs(directory, topology).iter().find_map(parse_valid))?;
    eprintln!("warning: using the last valid version of {CONFIG_FILE}: {error:#}");
    Some(config)
}

/// Keeps the comments and formatting of the keys that do not change.
pub(crate) fn write_config(directory: &Path, config: &Config) -> Result<()> {
    let (path, new_text) = (directory.join(CONFIG_FILE), config.to_toml());
    let old_text = match find_config(directory)? {
        None => return write_durably(&path, &new_text),
        Some(existing) if existing.to_toml() == new_text => return Ok(()),
        Some(_) => read_file(&path)?,
    };
    let mut document: DocumentMut = old_text.parse()?;
    let (mut old, new): (Table, Table) = (old_text.parse()?, new_text.parse()?);
    let new = copy_key_spelling(&old, new);
    // A new section gets a header, and not the inline form.
    for (name, _) in new.iter().filter(|(_, value)| value.is_table()) {
        document.entry(name).or_insert(toml_edit::table());
        old.entry(name).or_insert(Table::new().into());
    }
    update_table(document.as_table_mut(), &old, &new)?;
    write_durably(&path, &document.to_string())
}

/// Returns `new`, whose engine keys are in lower case, with those keys spelled as in `old`.
fn copy_key_spelling(old: &Table, mut new: Table) -> Table {
    let mut spelled = Table::new();
    for (name, old_section) in old {
        let normalized = normalize_name(name);
        if has_engine_key(old_section, &normalized)
            && let (Value::Table(old_section), Some(Value::Table(new_section))) =
                (old_section, new.get_mut(&normalized))
        {
            let take_entry =
                |key: &String| Some((key.clone(), new_section.remove(&normalize_name(key))?));
            let section = Table::from_iter(old_section.keys().filter_map(take_entry));
            spelled.insert(name.clone(), section.into());
        }
    }
    // The remaining keys of a section join its first spelling.
    for (name, value) in new {
        let section = spelled.iter_mut().find(|(spelling, _)| normalize_name(spelling) == name);
        match (section, value) {
            (Some((_, Value::Table(section))), Value::Table(added)) => section.extend(added),
            (_, value) => _ = spelled.insert(name, value),
        }
    }
    spelled
}

/// Changes `target`, whose values are `old`, to `new`.
fn update_table(target: &mut dyn TableLike, old: &Table, new: &Table) -> Result<()> {
    old.keys().filter(|key| !new.contains_key(*key)).for_each(|key| _ = target.remove(key));
    for (key, value) in new.iter().filter(|(key, value)| old.get(*key) != Some(value)) {
        let item = target.entry(key).or_insert(toml_edit::Item::None);
        match (item.as_table_like_mut(), old.get(key), value) {
            (Some(table), Some(Value::Table(old)), Value::Table(new)) => {
                update_table(table, old, new)?;
            }
            _ => {
                let mut new_value: toml_edit::Value = value.to_string().parse()?;
                if let Some(old_value) = item.as_value() {
                    new_value.decor_mut().clone_from(old_value.decor());
                }
                *item = new_value.into();
            }
        }
    }
    Ok(())
}

fn write_shape(directory: &Path, shape: Shape) -> Result<()> {
    write_durably(&directory.join(SHAPE_FILE), &serde_json::to_string_pretty(&shape)?)
}

fn compare_shapes(actual: Shape, expected: Shape) -> Result<()> {
    let (actual, expected) =
        (Table::try_from(actual.with_defaults())?, Table::try_from(expected.with_defaults())?);
    for (key, value) in &expected {
        ensure!(
            actual[key] == *value,
            "cluster.{key} in {CONFIG_FILE} is {}, but the cluster was created with {value}, and \
             [cluster] cannot change; undo the edit, and use `server add` or `machine add`",
            actual[key]
        );
    }
    Ok(())
}

impl Cluster {
    /// Records the configuration if it passes `validate`, and else uses the last valid version.
    pub(crate) fn with_valid_config(mut self, validate: impl Fn(&Config) -> Result<()>) -> Self {
        let (path, text) = (self.directory.join(VALID_CONFIG_FILE), self.config.to_toml());
        let recorded_text = read_file(&path).unwrap_or_default();
        match validate(&self.config).and_then(|()| self.check_tls_paths(&recorded_text)) {
            Ok(()) if recorded_text == text => {}
            // A full disk must not keep nodes from starting.
            Ok(()) => _ = write_durably(&path, &text),
            Err(error) => {
                let topology = self.get_topology();
                if let Some(config) =
                    load_valid_config(&self.directory, &topology, &error, validate)
                {
                    self.config = config.into();
                }
            }
        }
        self
    }

    /// Fails if a TLS setting has changed from a file that this host has to one that it lacks.
    fn check_tls_paths(&self, recorded_text: &str) -> Result<()> {
        let Ok(recorded) = Config::parse(recorded_text) else { return Ok(()) };
        for ((key, new), (_, old)) in list_tls_paths(&self.config).zip(list_tls_paths(&recorded)) {
            if let (Some(new), Some(old)) = (new, old) {
                ensure!(new.exists() || !old.exists(), "{key} {} does not exist", new.display());
            }
        }
        Ok(())
    }

    /// Returns the configuration that a node would get if it started now. A supervisor outlives the
    /// restarts that apply an edit.
    pub(crate) fn read_current_config(&self) -> Config {
        load_config(&self.directory, &self.get_topology()).unwrap_or_else(|error| {
            tracing::warn!("keeping the configuration of this process's start: {error:#}");
            Config::clone(&self.config)
        })
    }

    /// Fails if the engine refuses the file, or `[cluster]` was edited.
    pub(crate) fn check_config_file(&self) -> Result<()> {
        let config = Config::load(self.directory.join(CONFIG_FILE))?;
        compare_shapes(config.get_shape(), self.config.get_shape())
    }

    /// Writes [`SHAPE_FILE`] in a directory of an earlier release.
    pub(crate) fn record_shape(&self) {
        let is_recorded = super::is_present(&self.directory.join(SHAPE_FILE)).unwrap_or(true);
        if !is_recorded && self.check_config_file().is_ok() {
            // A full disk must not keep nodes from starting.
            let written = write_shape(&self.directory, self.config.get_shape());
            written.unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }
}

fn list_tls_paths(config: &Config) -> impl Iterator<Item = (&str, &Option<PathBuf>)> {
    let Settings { gateway, manager, .. } = config.get_settings();
    [
        ("gateway.tls_certificate", &gateway.tls_certificate),
        ("gateway.tls_key", &gateway.tls_key),
        ("manager.tls_certificate", &manager.tls_certificate),
        ("manager.tls_key", &manager.tls_key),
    ]
    .into_iter()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::cluster::node_configs::{record_node_config, simulate_node_start};

    const TEXT: &str = "# Staging\n[cluster]\nmachines = 1 # one host\nservers = 2\n";

    fn refuse_rules(config: &Config) -> Result<()> {
        ensure!(config.get_parameters().get("rules").is_none(), "unknown section rules");
        Ok(())
    }

    #[test]
    fn a_handwritten_file_keeps_its_keys_and_comments() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join(CONFIG_FILE);
        fs::write(&path, TEXT)?;
        let mut changed = Config::parse(TEXT)?;
        changed.apply_overrides(&["snapshot.interval_ms=90", "seed=2"])?;
        assert!(Cluster::create(&directory, &changed).is_err());
        let mut cluster = Cluster::create(&directory, &Config::parse(TEXT)?)?;
        assert_eq!(read_file(&path)?, TEXT);
        cluster.save_config(changed.clone())?;
        assert_eq!(read_file(&path)?, format!("seed = 2\n{TEXT}\n[snapshot]\ninterval_ms = 90\n"));
        Ok(())
    }

    #[test]
    fn an_override_keeps_the_comments_and_spelling_of_every_key() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join(CONFIG_FILE);
        let text = format!(
            "{TEXT}# a\n[Snapshot] # b\n# c\nInterval-Ms = 20 # d\n[Store]\nfold_percent = 90 # e\n"
        );
        fs::write(&path, &text)?;
        let mut config = Config::parse(&text)?;
        config.apply_overrides(&["snapshot.interval_ms=25"])?;
        write_config(directory.path(), &config)?;
        assert_eq!(read_file(&path)?, text.replace("20", "25"));
        config.apply_overrides(&["snapshot.rewrite_mib_per_s=32"])?;
        write_config(directory.path(), &config)?;
        assert_eq!(Config::load(&path)?, config);
        Ok(())
    }

    #[test]
    fn a_binary_skips_a_configuration_that_only_another_binary_has_accepted() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let expected = Config::parse(TEXT)?;
        let cluster = Cluster::create(&directory, &expected)?.with_valid_config(refuse_rules);
        simulate_node_start(&cluster, "server-0".parse().unwrap())?;
        fs::write(directory.path().join(CONFIG_FILE), format!("{TEXT}[rules]\ntax = 1"))?;
        Cluster::open(&directory)?.with_valid_config(|_| Ok(()));
        assert_eq!(*Cluster::open(&directory)?.with_valid_config(refuse_rules).config, expected);
        Ok(())
    }

    #[test]
    fn a_binary_that_refuses_the_current_configuration_revives_no_earlier_one() -> Result<()> {
        let directory = tempfile::tempdir()?;
        Cluster::create(&directory, &Config::parse(TEXT)?)?.with_valid_config(|_| Ok(()));
        let text = format!("{TEXT}[rules]\ntax = 1");
        fs::write(directory.path().join(CONFIG_FILE), &text)?;
        Cluster::open(&directory)?.with_valid_config(|_| Ok(()));
        let cluster = Cluster::open(&directory)?.with_valid_config(refuse_rules);
        assert_eq!(*cluster.config, Config::parse(&text)?);
        Ok(())
    }

    #[test]
    fn the_record_of_a_stopped_or_remote_node_revives_no_configuration() -> Result<()> {
        let record_remote_start =
            |cluster: &Cluster, node| record_node_config(&cluster.directory, node, &cluster.config);
        for record_start in [simulate_node_start, record_remote_start] {
            let directory = tempfile::tempdir()?;
            let cluster =
                Cluster::create(&directory, &Config::parse(TEXT)?)?.with_valid_config(refuse_rules);
            record_start(&cluster, "server-1".parse().unwrap())?;
            cluster.stop_all()?;
            // The patch runs with a new value and a new key, and never starts server-1.
            let text = format!("seed = 2\n{TEXT}[rules]\ntax = 1");
            fs::write(directory.path().join(CONFIG_FILE), &text)?;
            Cluster::open(&directory)?.with_valid_config(|_| Ok(()));
            let reverted = Cluster::open(&directory)?.with_valid_config(refuse_rules);
            assert_eq!(reverted.config.get_parameters()["seed"], 2);
            assert_eq!(*reverted.config, Config::parse(&text)?);
        }
        Ok(())
    }

    #[test]
    fn a_mistyped_certificate_path_is_not_used() -> Result<()> {
        let directory = tempfile::tempdir()?;
        Cluster::create(&directory, &Config::parse(TEXT)?)?;
        let [expected, mistyped] = ["public.pem", "pubilc.pem"].map(|it| directory.path().join(it));
        fs::write(&expected, "")?;
        for path in [&expected, &mistyped] {
            let text =
                format!("{TEXT}[gateway]\ntls_certificate = {path:?}\ntls_key = {expected:?}");
            fs::write(directory.path().join(CONFIG_FILE), text)?;
            let cluster = Cluster::open(&directory)?.with_valid_config(|_| Ok(()));
            assert_eq!(
                cluster.config.get_settings().gateway.tls_certificate.as_ref(),
                Some(&expected)
            );
        }
        Ok(())
    }

    #[test]
    fn an_edit_of_the_cluster_section_is_refused_and_has_no_effect() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let config = Config::parse(TEXT)?;
        Cluster::create(&directory, &config)?;
        let check_edit = |old: &str, new: &str| {
            fs::write(directory.path().join(CONFIG_FILE), TEXT.replace(old, new))?;
            let cluster = Cluster::open(&directory)?;
            assert_eq!(
                cluster.config.get_shape().with_defaults(),
                config.get_shape().with_defaults()
            );
            cluster.record_shape();
            cluster.check_config_file()
        };
        let error = check_edit("machines = 1", "machines = 3").unwrap_err();
        assert!(error.to_string().contains("cluster.machines in worldcut.toml is 3"), "{error}");
        check_edit("servers", "shards_per_server = 16\nservers")?;
        // As in a directory of an earlier release.
        fs::remove_file(directory.path().join(SHAPE_FILE))?;
        assert!(check_edit("servers = 2", "servers = 4").is_err());
        check_edit("Staging", "Production")?;
        assert!(check_edit("machines = 1", "machines = 3").is_err());
        Ok(())
    }
}
