//! The checker: compares what the clients saw with the stored snapshots and with the promises.

pub mod assets;
pub mod pace;
pub mod recount;
pub mod session;
pub mod timeline;

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::{Deserialize, Serialize};

/// Broken rules. One defect can break a rule a million times, so each keeps one example.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(BTreeMap<String, (String, u64)>);

impl Violations {
    pub fn add_violation(&mut self, rule: &str, example: impl Display) {
        self.0.entry(rule.to_owned()).or_insert_with(|| (example.to_string(), 0)).1 += 1;
    }

    pub fn add_violations(&mut self, other: &Self) {
        for (rule, (example, count)) in &other.0 {
            self.0.entry(rule.clone()).or_insert_with(|| (example.clone(), 0)).1 += count;
        }
    }

    /// Returns one line for each rule, which starts with the rule's name and a colon.
    pub fn list_descriptions(&self) -> Vec<String> {
        let describe = |(rule, (example, count)): (&String, &(String, u64))| match count {
            1 => format!("{rule}: {example}"),
            _ => format!("{rule}: {example} (and {} more)", count - 1),
        };
        self.0.iter().map(describe).collect()
    }

    #[cfg(test)]
    pub fn list_rules(&self) -> Vec<&str> {
        self.0.keys().map(String::as_str).collect()
    }
}
