//! Drives the `worldcut` binary as an operator does: real processes, sockets and disks.

mod addresses;
mod availability_zones;
mod backup;
mod configuration;
mod credentials;
mod histories;
mod hosts;
mod http;
mod identity;
mod interruptions;
mod lifecycle;
mod machine_changes;
mod membership;
mod monitoring;
mod object_history;
mod objects;
mod patches;
mod players;
mod prewritten_logs;
mod repair;
mod repair_plans;
mod replicas;
mod restarts;
mod routing;
mod services;
mod shutdown;
mod snapshots;
mod streams;
mod supervision;
mod support;
mod termination;
mod transfer_histories;
mod transfers;
mod upgrade;
mod zones;

#[test]
fn every_setting_is_documented() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/configuration.md");
    let page = std::fs::read_to_string(path).unwrap();
    let settings = serde_json::json!(worldcut_protocol::settings::Settings::default());
    for (section, keys) in settings.as_object().unwrap() {
        for key in keys.as_object().unwrap().keys() {
            assert!(page.contains(&format!("| `{section}.{key}` |")), "{section}.{key} is missing");
        }
    }
}
