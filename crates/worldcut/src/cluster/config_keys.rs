//! Keeps a setting that is misspelled or misplaced from passing as one of the game's parameters.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::{Result, bail, ensure};
use serde_json::{Map, Value as Json, json};
use toml::{Table, Value};
use worldcut_protocol::settings::Settings;

use super::{Config, Shape};

/// The most edits between a section's name and a misspelling of it.
const MAX_EDIT_DISTANCE: usize = 2;

/// The engine's sections, and the keys of each.
static SECTIONS: LazyLock<BTreeMap<String, Map<String, Json>>> = LazyLock::new(|| {
    let mut sections = json!(Settings::default());
    sections["cluster"] = json!(Shape::default());
    serde_json::from_value(sections).expect("each section is a struct")
});

pub(super) fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase().replace('-', "_")
}

/// Returns whether `value` is a table with a key of the engine's `section`.
pub(super) fn has_engine_key(value: &Value, section: &str) -> bool {
    let (Some(table), Some(keys)) = (value.as_table(), SECTIONS.get(section)) else { return false };
    table.keys().any(|key| keys.contains_key(&normalize_name(key)))
}

/// Converts the engine's sections and their keys to lower case. A section such as `[Store]` remains
/// the game's if it has none of the engine's keys.
pub(super) fn normalize_keys(table: Table) -> Result<Table> {
    let (engine, mut normalized): (Table, Table) =
        table.into_iter().partition(|(name, value)| has_engine_key(value, &normalize_name(name)));
    for (name, entries) in engine {
        let name = normalize_name(&name);
        let Value::Table(section) = normalized.entry(&name).or_insert(Table::new().into()) else {
            bail!("{name} is given both as a value and as a section");
        };
        for (key, value) in entries.try_into::<Table>()? {
            let key = normalize_name(&key);
            ensure!(section.insert(key.clone(), value).is_none(), "{name}.{key} is given twice");
        }
    }
    Ok(normalized)
}

/// Returns the path of a key in `value` that names a TLS certificate or key.
fn find_tls_key(path: &str, value: &Value) -> Option<String> {
    match value {
        Value::Table(table) => {
            table.iter().find_map(|(key, value)| find_tls_key(&format!("{path}.{key}"), value))
        }
        Value::Array(values) => values.iter().find_map(|value| find_tls_key(path, value)),
        _ => {
            let letters = path.to_lowercase().replace(|c: char| !c.is_alphanumeric(), "");
            (letters.contains("tlscert") || letters.contains("tlskey")).then(|| path.to_owned())
        }
    }
}

/// Returns the engine's section of which the game's parameter `name` is evidently a misspelling.
fn find_intended_section(name: &str, value: &Value) -> Option<&'static String> {
    SECTIONS.keys().find(|section| {
        let distance = strsim::osa_distance(section, &normalize_name(name));
        (1..=MAX_EDIT_DISTANCE).contains(&distance) && has_engine_key(value, section)
    })
}

impl Config {
    /// Removes the misspellings of the engine's sections, which have no effect on the engine. One
    /// with a TLS key stays, because the gateways would otherwise serve plain `ws://`.
    pub(crate) fn remove_misspelled_sections(self) -> Result<Self> {
        let mut table: Table = self.to_toml().parse()?;
        for (name, value) in &self.get_parameter_table() {
            if find_intended_section(name, value).is_some() && find_tls_key(name, value).is_none() {
                table.remove(name);
            }
        }
        Self::parse(&table.to_string())
    }

    /// Fails if one of the game's parameters was evidently meant as a setting. Only what starts
    /// nodes calls it, so such a cluster can still be stopped, backed up and restored.
    pub(crate) fn check_misplaced_settings(&self) -> Result<()> {
        let has_gateway_tls = self.get_settings().gateway.tls_certificate.is_some();
        for (name, value) in &self.get_parameter_table() {
            if !has_gateway_tls && let Some(path) = find_tls_key(name, value) {
                bail!(
                    "{path} is not a setting, so gateways would serve plain ws://; set \
                     gateway.tls_certificate and gateway.tls_key, or rename it if it is the game's"
                );
            }
            if let Some(intended) = find_intended_section(name, value) {
                bail!(
                    "[{name}] has a key of [{intended}], which has no effect there; correct the \
                     section's name, or rename that key if it is the game's"
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_config(text: &str) -> Result<Config> {
        let config = Config::parse(&format!("{text}\n[cluster]\nmachines = 1\nservers = 1"))?;
        config.check_misplaced_settings().map(|()| config)
    }

    #[test]
    fn letter_case_does_not_matter_in_a_setting() {
        let expected = parse_config("[gateway]\ntls_certificate = 'a'\ntls_key = 'B'").unwrap();
        for text in [
            "[Gateway]\ntls_certificate = 'a'\ntls_key = 'B'",
            "[GATEWAY]\nTLS_Certificate = 'a'\n[gateway]\ntls-key = 'B'",
        ] {
            assert_eq!(parse_config(text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn a_misplaced_setting_is_an_error_that_names_it() {
        for (text, expected) in [
            ("tls_certificate = 'a'", "tls_certificate is not a setting"),
            ("'gateway.tls_key' = 'a'", "gateway.tls_key is not a setting"),
            ("[network.gateway]\nTLS_KEY = 'a'", "network.gateway.TLS_KEY"),
            ("[tls]\ncertificate = 'a'", "tls.certificate"),
            ("[[gateways]]\ntls_key = 'a'", "gateways.tls_key"),
            ("[server]\ntls_key = 'a'", "tls_key"),
            ("[Gateway]\nmax_connections = 1\ncolor = 2", "color"),
            ("[Snapshots]\ninterval_ms = 1", "[snapshot]"),
            ("snapshot.interval_ms = 1\nSnapshot.interval_ms = 2", "given twice"),
        ] {
            let error = parse_config(text).unwrap_err();
            assert!(error.to_string().contains(expected), "{text}: {error}");
        }
    }

    #[test]
    fn a_game_keeps_its_own_sections() {
        let text = "Store.Price = 5\nbilling.tls_key = 'a'\ngateway.tls_certificate = 'b'";
        let parameters = parse_config(text).unwrap().get_parameters();
        assert_eq!(parameters["Store"]["Price"], 5);
        assert_eq!(parameters["billing"]["tls_key"], "a");
    }
}
