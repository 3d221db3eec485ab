//! The keys of client tokens: who can sign, rotation, and the upgrade from a shared secret.

use std::path::PathBuf;

use serde_json::Value;
use worldcut::cluster::{Cluster, Signal};
use worldcut::token::TokenKey;
use worldcut_protocol::ids::Role;

use super::revocations::{renew_host, start_one_host};
use super::*;
use crate::support::connect_to_gateway;

/// A player's HS256 token for actor 0 until the year 2100, under [`SECRET`], from another library.
const HS256_TOKEN: &str = "\
    eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiIwIiwicHJpbmNpcGFsIjoicGxheWVyIiwiZXhwIjo0MTAyNDQ0ODAwfQ.\
    4c9GpsTOLDkxlMZvFc2VckzfhIgR5JG_dnklQfi73l4";
const SECRET: &str = "0123456789abcdef0123456789abcdef";
/// The same with EdDSA and without `kid`, for [`PUBLIC_KEY`].
const EDDSA_TOKEN: &str = "\
    eyJhbGciOiJFZERTQSJ9.eyJzdWIiOiIwIiwicHJpbmNpcGFsIjoicGxheWVyIiwiZXhwIjo0MTAyNDQ0ODAwfQ.\
    fufLFxoHC9FDM5GKo3gA9H67qy31CDh_vTleIhmIm-sT6cv_K5J7q8mfmzQix_8AuEeu_fewIdqDVTSAbjnPCg";
const PUBLIC_KEY: &str = "-----BEGIN PUBLIC KEY-----
MCowBQYDK2VwAyEAqIs+9bunm4vwFPK+YERofpuAIcUTycm8i2kdyLjmCPk=
-----END PUBLIC KEY-----
";

fn get_path(holder: &TestCluster, name: &str) -> PathBuf {
    holder.get_directory().join("credentials").join(name)
}

fn issue_token(holder: &TestCluster) -> String {
    holder.run_command("token --actor 0").trim().into()
}

#[track_caller]
fn expect_refusal(cluster: &TestCluster, token: &str, expected: &str) {
    let error = cluster.find_token_refusal(token).expect("a gateway has accepted the token");
    assert!(error.message.contains(expected), "{error:?}");
}

fn get_name(key: &Value) -> String {
    key["name"].as_str().unwrap().into()
}

#[test]
fn a_removed_host_cannot_sign_a_players_token() {
    let cluster = TestCluster::start("--set cluster.machines=3");
    let name = get_name(&cluster.run_json("machine add"));
    let host = issue_directory(&cluster, &format!("--machine {name}"));
    cluster.run_command(&format!("machine remove {name}"));
    assert_revoked(&host);

    host.expect_error("token --actor 0", FORBIDDEN);
    assert!(!get_path(&host, "token.secret").exists());
    assert!(TokenKey::load(&host.get_directory().join("credentials")).unwrap().is_none());

    // The host's owner can still give it keys, which no gateway knows.
    fs::write(get_path(&host, "token.secret"), SECRET).unwrap();
    expect_refusal(&cluster, &issue_token(&host), "has no token.secret");
    expect_refusal(&cluster, EDDSA_TOKEN, "no active key");
    cluster.connect_with_token(&issue_token(&cluster));
}

#[test]
fn a_revoked_operators_tokens_are_refused() {
    let (authority, host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice");
    assert!(!get_path(&alice, "token.key").exists());
    let [payer, payee] = authority.find_characters();
    alice.connect_player(&payer).pay_durably(&payee, 3);
    host.expect_error("credentials token-key rotate", FORBIDDEN);

    let bob = issue_directory(&authority, "--operator bob");
    let name = get_name(&bob.run_json("credentials token-key rotate"));
    let revoke_holder = |holder| {
        let output = authority.build_command(&format!("credentials revoke {holder}")).output();
        let log = String::from_utf8(output.as_ref().unwrap().stderr.clone()).unwrap();
        expect_success(output.unwrap());
        log
    };
    assert!(!revoke_holder("alice").contains("token-key"));
    expect_refusal(&authority, &issue_token(&alice), "the certificate of alice is revoked");
    alice.expect_error("credentials token-key rotate", "no manager has confirmed the new key");
    expect_refusal(&authority, &issue_token(&alice), "the certificate of alice is revoked");

    // The login service may use bob's key, so only a note says that it needs retiring.
    let command = format!("credentials token-key retire {name}");
    assert!(revoke_holder("bob").contains(&command));
    authority.run_command(&command);
    expect_refusal(&authority, &issue_token(&bob), "is retired");
}

#[test]
#[should_panic(expected = "a gateway has accepted the token")]
fn known_issue_a_revoked_operator_cannot_sign_with_the_shared_secret() {
    let authority = TestCluster::new();
    authority.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    fs::write(get_path(&authority, "token.secret"), SECRET).unwrap();
    let host = issue_directory(&authority, "--machine machine-0");
    start_hosts(std::slice::from_ref(&host));
    let alice = issue_directory(&authority, "--operator alice");
    authority.run_command("credentials revoke alice");
    expect_refusal(&authority, &issue_token(&alice), "revoked");
}

#[test]
fn a_rotation_reaches_every_gateway_and_outlasts_an_outdated_directory() {
    let operator = initialize_cluster();
    let hosts =
        [0, 1, 2, 3, 4].map(|i| issue_directory(&operator, &format!("--machine machine-{i}")));
    let outdated = TestCluster::new();
    copy_directory(&operator.get_directory(), &outdated.get_directory());
    start_hosts(&hosts);
    let old_name = get_name(&operator.run_json("credentials token-key list")[0]);
    let old_token = issue_token(&outdated);
    let gateways = [0, 1, 2, 3, 4]
        .map(|i| operator.get_node(&format!("gateway-{i}"))["url"].as_str().unwrap().to_owned());
    let is_accepted = |gateway: &String, token: &str| connect_to_gateway(gateway, token).is_ok();
    let [payer, payee] = operator.find_characters();
    // This token will be retired, so the player cannot reconnect, and needs a gateway that stays up.
    let token = operator.run_command(&format!("token --actor {}", payer["id"].as_str().unwrap()));
    let player = connect_to_gateway(&gateways[0], token.trim()).unwrap();

    operator.run_command("credentials token-key rotate");
    let new_token = issue_token(&operator);
    for token in [&old_token, &new_token] {
        assert!(gateways.iter().all(|gateway| is_accepted(gateway, token)));
    }
    operator.expect_error("credentials token-key retire token-0", &old_name);
    hosts[4].run_command("down --machine machine-4");
    operator.run_command(&format!("credentials token-key retire {old_name}"));
    assert!(!gateways[..4].iter().any(|gateway| is_accepted(gateway, &old_token)));
    player.pay_durably(&payee, 7);

    hosts[4].run_command("up --detach --machine machine-4");
    wait_until(|| !is_accepted(&gateways[4], &old_token));
    assert!(gateways.iter().all(|gateway| is_accepted(gateway, &new_token)));

    let old_key = get_path(&outdated, "token.key");
    outdated.expect_error(&format!("credentials token-key add {}", old_key.display()), "retired");
    operator.connect_with_token(&issue_token(&outdated));
}

#[test]
fn a_retired_key_is_not_reported_as_added_if_the_managers_answer_late() {
    let (authority, host) = start_one_host();
    let outdated = issue_directory(&authority, "--operator bob");
    let name = get_name(&authority.run_json("credentials token-key list")[0]);
    authority.run_command(&format!("credentials token-key retire {name}"));
    let nodes = Cluster::open(host.get_directory()).unwrap();
    let signal_managers = |signal| {
        for manager in nodes.get_topology().list_nodes(Role::Manager) {
            nodes.signal_node(manager, signal).unwrap();
        }
    };

    signal_managers(Signal::STOP);
    let key = get_path(&authority, "token.key");
    let command = format!("credentials token-key add {}", key.display());
    std::thread::scope(|scope| {
        scope.spawn(|| outdated.expect_error(&command, "is retired"));
        // The command records the key's new owner after its first request has timed out.
        let trust_path = get_path(&outdated, "trust.json");
        wait_until(|| fs::read_to_string(&trust_path).unwrap().contains(r#""bob""#));
        signal_managers(Signal::CONT);
    });
}

#[test]
fn a_login_service_moves_from_the_secret_to_its_own_key() {
    let operator = TestCluster::new();
    operator.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    // These are the credentials of an earlier release.
    for name in ["token.key", "trust.json", "../trust-copy.json"] {
        fs::remove_file(get_path(&operator, name)).unwrap();
    }
    fs::write(get_path(&operator, "token.secret"), SECRET).unwrap();
    let [host, outdated] = [(); 2].map(|()| issue_directory(&operator, "--machine machine-0"));
    start_hosts(std::slice::from_ref(&host));
    for token in [HS256_TOKEN, &issue_token(&operator), &issue_token(&host)] {
        operator.connect_with_token(token);
    }

    let path = operator.get_directory().join("login.pem");
    fs::write(&path, PUBLIC_KEY).unwrap();
    operator.run_command(&format!("credentials token-key add {}", path.display()));
    for token in [HS256_TOKEN, EDDSA_TOKEN] {
        operator.connect_with_token(token);
    }
    operator.run_command("credentials token-key retire token.secret");
    expect_refusal(&operator, HS256_TOKEN, "token.secret is retired");
    host.expect_error("token --actor 0", FORBIDDEN);
    assert!(!get_path(&issue_directory(&operator, "--operator alice"), "token.secret").exists());

    // Neither a renewal nor an outdated directory undoes any of it.
    operator.run_command("down");
    renew_host(&operator, &host);
    expect_success(super::revocations::install_directory(&outdated, &host));
    start_hosts(std::slice::from_ref(&host));
    expect_refusal(&operator, HS256_TOKEN, "token.secret is retired");
    for token in [EDDSA_TOKEN, &issue_token(&operator)] {
        operator.connect_with_token(token);
    }
}

#[test]
fn a_restore_keeps_the_tokens_of_the_given_keys_only() {
    let (original, backup) = (TestCluster::start(""), tempfile::tempdir().unwrap());
    let location = backup.path().display();
    original.run_command("snapshot create");
    original.run_command(&format!("backup push {location}"));
    let original_token = issue_token(&original);
    original.run_command("down");
    let [key_path, secret_path] =
        [("login.pem", PUBLIC_KEY), ("secret", SECRET)].map(|(name, text)| {
            let path = original.get_directory().join(name);
            fs::write(&path, text).unwrap();
            path.display().to_string()
        });

    let (restored, restore) = (TestCluster::new(), format!("backup restore {location}"));
    let private_path = get_path(&original, "token.key").display().to_string();
    for (options, expected) in [
        (format!("--token-secret {key_path}"), "is a public key"),
        (format!("--token-secret {private_path}"), "use --token-key"),
        (format!("--token-key {secret_path}"), "expected an Ed25519 key"),
    ] {
        restored.expect_error(&format!("{restore} {options}"), expected);
    }
    restored.run_command(&format!("{restore} --token-key {key_path} --token-secret {secret_path}"));
    restored.run_command("up --detach");
    for token in [HS256_TOKEN, EDDSA_TOKEN, &issue_token(&restored)] {
        restored.connect_with_token(token);
    }
    expect_refusal(&restored, &original_token, "no active key");
}

#[test]
fn a_retirement_fails_while_a_running_gateway_cannot_apply_it() {
    let operator = &initialize_cluster();
    let hosts =
        [0, 1, 2, 3, 4].map(|i| issue_directory(operator, &format!("--machine machine-{i}")));
    start_hosts(&hosts);
    let url = operator.get_node("gateway-4")["url"].as_str().unwrap().to_owned();
    let (name, token) =
        (get_name(&operator.run_json("credentials token-key list")[0]), issue_token(operator));
    operator.run_command("credentials token-key rotate");
    connect_to_gateway(&url, &token).unwrap();

    // Each reload on that host now blocks in `open`, as it would on a hung disk.
    let (path, saved_path) = ["ca.pem", "saved"].map(|it| get_path(&hosts[4], it)).into();
    fs::rename(&path, &saved_path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let command = format!("credentials token-key retire {name}");
    let output = operator.build_command(&command).output().unwrap();

    // A writer that closes the pipe ends the blocked reads.
    let pipe = fs::OpenOptions::new().read(true).write(true).open(&path).unwrap();
    fs::rename(&saved_path, &path).unwrap();
    drop(pipe);
    crate::support::expect_failure(output, "may be serving clients without it: gateway-4");
    operator.run_command(&command);
    assert!(connect_to_gateway(&url, &token).is_err_and(|it| it.message.contains("is retired")));
}
