//! What a revoked operator or a machine can do with its files, and what commands say of expiry.

use std::process::{Command, Output};
use std::time::Duration;

use serde_json::json;
use worldcut::token::{Principal, TokenKey};
use worldcut_client::{Client, ClientOptions, Outcome};
use worldcut_protocol::ids::ObjectId;

use super::*;
use crate::support::expect_failure;

const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the directories of the authority and of one running machine.
pub(super) fn start_one_host() -> (TestCluster, TestCluster) {
    let authority = TestCluster::new();
    authority.run_command(&format!("init --workload {WORKLOAD} --hosts 127.0.0.1"));
    let host = issue_directory(&authority, "--machine machine-0");
    start_hosts(std::slice::from_ref(&host));
    (authority, host)
}

pub(super) fn renew_host(authority: &TestCluster, host: &TestCluster) {
    expect_success(install_directory(&issue_directory(authority, "--machine machine-0"), host));
}

pub(super) fn install_directory(issued: &TestCluster, host: &TestCluster) -> Output {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/install-directory");
    let mut command = Command::new("sh");
    command.args(["-c", r#"tar -c -C "$1" . | sh "$0" "$2""#, script]);
    command.arg(issued.get_directory()).arg(host.get_directory()).output().unwrap()
}

#[test]
fn a_revocation_outlasts_a_renewal_and_the_loss_of_its_file() {
    let (authority, host) = start_one_host();
    let [alice, bob] =
        ["alice", "bob"].map(|name| issue_directory(&authority, &format!("--operator {name}")));
    alice.run_command("credentials revoke bob");
    alice.run_command("down");
    // An earlier release kept no copy.
    fs::remove_file(host.get_directory().join("trust-copy.json")).ok();
    renew_host(&authority, &host);
    host.run_command("up --detach --machine machine-0");
    assert_revoked(&bob);

    alice.run_command("down");
    let path = host.get_directory().join("credentials/trust.json");
    fs::write(&path, "").unwrap();
    host.expect_error("up --detach --machine machine-0", "trust.json");
    fs::remove_file(path).unwrap();
    host.run_command("up --detach --machine machine-0");
    assert_revoked(&bob);

    // Each of the two directories learns of the other's revocation from the managers.
    for revoker in [&alice, &authority, &alice] {
        let bob = issue_directory(&authority, "--operator bob");
        bob.run_command("snapshot create");
        revoker.run_command("credentials revoke bob");
        assert_revoked(&bob);
    }
}

#[test]
fn an_operator_keeps_no_rights_through_an_authority_of_her_own() {
    let (authority, host) = start_one_host();
    let [alice, bob] =
        ["alice", "bob"].map(|name| issue_directory(&authority, &format!("--operator {name}")));
    let [alias_of_alice, alias_of_bob] = [&alice, &bob].map(|operator| {
        operator.run_command("credentials rotate");
        issue_directory(operator, "--operator alias")
    });
    authority.run_command("credentials revoke alice");
    assert_revoked(&alice);
    assert_revoked(&alias_of_alice);
    alias_of_bob.run_command("snapshot create");

    authority.run_command("credentials rotate");
    bob.run_command("credentials rotate");
    renew_host(&authority, &host);
    authority.run_command("credentials retire");
    assert_revoked(&bob);
    let carol = issue_directory(&authority, "--operator carol");
    carol.expect_error("credentials revoke operator", "an authority that is in use");
}

#[test]
fn only_a_valid_operators_certificate_gives_an_operators_token() {
    let (authority, host) = start_one_host();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let gateway = authority.run_json("status")["gateways"][0].as_str().unwrap().to_owned();
    let connect_client = |token: &str| {
        let mut options = ClientOptions::new(vec![gateway.clone()], token.trim().into());
        options.connect_timeout = TIMEOUT;
        runtime.block_on(Client::connect(options))
    };
    let expect_refusal = |token: &str, expected: &str| {
        let error = connect_client(token).err().expect("the token is accepted").to_string();
        assert!(error.contains(expected), "{error}");
    };
    let key = TokenKey::load(&authority.get_directory().join("credentials")).unwrap().unwrap();
    expect_refusal(&key.issue_token(ObjectId(0), Principal::Operator, TIMEOUT), "signature");
    connect_client(&key.issue_token(ObjectId(0), Principal::Service(1), TIMEOUT)).unwrap();
    host.expect_error("token --actor 0 --operator", FORBIDDEN);

    let alice = issue_directory(&authority, "--operator alice");
    let token = alice.run_command("token --actor 0 --operator");
    let client = connect_client(&token).unwrap();
    let outcome = runtime.block_on(async {
        client.submit(&json!({"kind": "loot"})).await.unwrap().wait_for_outcome().await
    });
    assert!(matches!(outcome, Outcome::Durable(_)), "{outcome:?}");
    authority.run_command("credentials revoke alice");
    let error = runtime.block_on(async {
        let receive_error = async {
            loop {
                if let Err(error) = client.receive_event().await {
                    return error;
                }
            }
        };
        tokio::time::timeout(TIMEOUT, receive_error).await.unwrap()
    });
    assert!(error.to_string().contains("alice is revoked"), "{error}");
    expect_refusal(&token, "alice is revoked");
}

#[test]
fn commands_report_the_expiry_of_an_operators_certificate() {
    let (authority, _host) = start_one_host();
    let alice = issue_directory(&authority, "--operator alice --lifetime 1day");
    let output = alice.build_command("status").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("of alice, expires at"), "{output:?}");
    assert!(expect_success(output).contains("running"));

    let bob = issue_directory(&authority, "--operator bob --lifetime 1s");
    let run_status = || bob.build_command("status").output().unwrap();
    wait_until(|| !String::from_utf8_lossy(&run_status().stdout).contains("running"));
    expect_failure(run_status(), "error: this directory's certificate, of bob, expired at");
}

#[test]
fn a_renewal_without_a_leader_keeps_the_role_manager() {
    let operator = initialize_cluster();
    issue_directory(&operator, "--machine machine-4 --manager");
    let renewed = issue_directory(&operator, "--machine machine-4");
    let cluster = worldcut::cluster::Cluster::open(renewed.get_directory()).unwrap();
    assert_eq!(cluster.get_certificates().get_certificate().role.get_name(), "manager");
}

#[test]
fn no_log_level_writes_a_token() {
    let cluster = TestCluster::new();
    let mut command = cluster.build_command("up --detach --set cluster.machines=1");
    command.args(["--workload", WORKLOAD]).env("WORLDCUT_LOG", "trace,tungstenite::protocol=trace");
    expect_success(command.output().unwrap());
    let [payer, payee] = cluster.find_characters();
    cluster.connect_player(&payer).pay_durably(&payee, 1);
    cluster.run_command("down");
    let log = fs::read(cluster.get_directory().join("logs/gateway-0.log")).unwrap();
    let log = String::from_utf8_lossy(&log);
    assert!(log.contains("TRACE"), "the log level is not in effect");
    // How every token starts, as text and in hexadecimal.
    for prefix in ["eyJ0eXAi", "eyJhbGci", "65794a3065584169", "65794a6862476369"] {
        assert!(!log.contains(prefix), "the log has {prefix}");
    }
}

/// Adds `added_count` machines, and removes machine-3 as an interrupted command of an earlier release
/// did: without a record or a revocation. Returns the directories of the cluster and of that machine.
fn remove_machine_without_record(added_count: usize) -> (TestCluster, TestCluster) {
    let cluster = TestCluster::start("--set cluster.machines=3");
    (0..added_count).for_each(|_| _ = cluster.run_command("machine add"));
    let host = issue_directory(&cluster, "--machine machine-3");
    cluster.run_command("machine remove machine-3");
    cluster.run_command("down");
    let directory = cluster.get_directory();
    for entry in directory.join("data").read_dir().unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("manager-") {
            fs::remove_dir_all(entry.path()).unwrap();
        } else {
            // A store's checkpoint of the catalog has the record too.
            _ = fs::remove_file(entry.path().join("recovery"));
        }
    }
    for name in ["credentials/trust.json", "trust-copy.json"] {
        fs::remove_file(directory.join(name)).unwrap();
    }
    cluster.run_command("up --detach --no-wait");
    cluster.run_command("manager recover");
    (cluster, host)
}

fn is_accepted(host: &TestCluster) -> bool {
    host.build_command("snapshot list").output().unwrap().status.success()
}

#[test]
fn the_leader_revokes_a_machine_that_left_the_topology_without_a_record() {
    let (_cluster, host) = remove_machine_without_record(2);
    wait_until(|| !is_accepted(&host));
    assert_revoked(&host);
}

#[test]
fn a_name_stays_unused_after_a_removal_that_left_no_record() {
    // A directory has either issued the machine's certificate, or run its nodes.
    for absent_file in ["run/store-3.lock", "run/machine-3.issued"] {
        let (cluster, host) = remove_machine_without_record(1);
        fs::remove_file(cluster.get_directory().join(absent_file)).unwrap();
        assert_eq!(cluster.run_json("machine add")["name"], "machine-4", "without {absent_file}");
        wait_until(|| !is_accepted(&host));
        assert_revoked(&host);
    }
}

#[test]
#[should_panic(expected = "the removed machine keeps its certificate")]
fn known_issue_the_leader_revokes_the_highest_machine_that_left_without_a_record() {
    let (cluster, host) = remove_machine_without_record(1);
    cluster.run_command("snapshot create");
    assert!(!is_accepted(&host), "the removed machine keeps its certificate");
}

#[test]
fn a_new_host_refuses_a_token_secret_that_was_replaced_before_it() {
    let operator = initialize_cluster();
    let secret_path = operator.get_directory().join("credentials/token.secret");
    fs::write(&secret_path, "6".repeat(64)).unwrap();
    let outdated = issue_directory(&operator, "--machine machine-0");
    fs::write(&secret_path, "7".repeat(64)).unwrap();
    for _ in 0..2 {
        let host = issue_directory(&operator, "--machine machine-0");
        let output = install_directory(&outdated, &host);
        assert!(!output.status.success(), "the host has installed the replaced token.secret");
        let replaced =
            fs::read_to_string(host.get_directory().join("credentials/replaced-secrets"));
        assert_eq!(replaced.unwrap().trim().len(), 64, "the current secret is listed too");
    }
}
