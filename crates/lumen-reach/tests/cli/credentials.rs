//! Certificates for machines and operators: roles, revocation, rotation and expiry.

mod admin_tokens;
mod rejections;
mod revocations;
mod rotations;
mod token_keys;

use std::fs;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::http::{find_endpoint, send_request};
use crate::support::{TestCluster, WORKLOAD, copy_directory, expect_success, wait_until};

const FORBIDDEN: &str = "needs an operator's certificate";

/// Returns an operator's directory for five machines, of which the last has no manager.
fn initialize_cluster() -> TestCluster {
    let (operator, hosts) = (TestCluster::new(), ["127.0.0.1"; 5].join(","));
    let mut init =
        operator.build_command(&format!("init --hosts {hosts} --set manager.voter_count=3"));
    expect_success(init.args(["--workload", WORKLOAD]).output().unwrap());
    operator
}

fn issue_directory(operator: &TestCluster, options: &str) -> TestCluster {
    let (holder, output_directory) = (TestCluster::new(), tempfile::tempdir().unwrap());
    let command =
        format!("credentials issue {options} --output {}", output_directory.path().display());
    let entry = operator.run_json(&command)[0].take();
    fs::rename(entry["directory"].as_str().unwrap(), holder.get_directory()).unwrap();
    holder
}

fn start_hosts(hosts: &[TestCluster]) {
    std::thread::scope(|scope| {
        for (index, host) in hosts.iter().enumerate() {
            scope
                .spawn(move || host.run_command(&format!("up --detach --machine machine-{index}")));
        }
    });
}

#[track_caller]
fn assert_revoked(holder: &TestCluster) {
    let output = holder.build_command("--json status").output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(log.contains("is revoked") || log.contains("not a member"), "{log}");
}

#[test]
fn a_machine_cannot_administer_the_world_and_is_revoked_by_its_removal() {
    let operator = initialize_cluster();
    let hosts = [0, 1, 2, 3, 4].map(|index| {
        let lifetime = if index == 4 { "10days" } else { "100days" };
        issue_directory(&operator, &format!("--machine machine-{index} --lifetime {lifetime}"))
    });
    start_hosts(&hosts);
    let id = operator.run_json("snapshot create --name kept")["id"].take();
    for host in [&hosts[0], &hosts[4]] {
        assert_eq!(host.run_json("status")["state"], "running");
        for verb in ["restore", "delete"] {
            host.expect_error(&format!("snapshot {verb} {id}"), FORBIDDEN);
        }
        for command in [
            "down",
            "machine remove machine-1",
            "server drain server-1",
            "credentials rotate",
            "resource show drops",
        ] {
            host.expect_error(command, FORBIDDEN);
        }
        for name in ["admin-token", "authority.key"] {
            assert!(!host.get_directory().join("credentials").join(name).exists(), "{name}");
        }
    }
    let backup = tempfile::tempdir().unwrap();
    let push = format!("backup push {}", backup.path().display());
    hosts[4].expect_error(&push, "a manager's certificate");
    assert_eq!(backup.path().read_dir().unwrap().count(), 0);
    hosts[0].run_command(&push);
    let expected = "the cluster certificate of store-4, gateway-4 expires at";
    wait_until(|| operator.run_command("status").contains(expected));

    operator.run_command("machine remove machine-4");
    assert_revoked(&hosts[4]);
    let second = issue_directory(&operator, "--operator second");
    second.run_command("snapshot create");
    operator.run_command("credentials revoke second");

    let (url, token) = find_endpoint(&operator);
    let restore = send_request("POST", &format!("{url}/api/snapshots/{id}/restore"), &token, "");
    assert_eq!(restore.0, 200, "{}", restore.1);
    operator.run_command("down");
    start_hosts(&hosts[..4]);
    assert_revoked(&second);
    issue_directory(&operator, "--operator second").run_command(&format!("snapshot delete {id}"));
}

/// Gives `cluster` the credentials of an earlier release, which discarded the authority's key.
fn write_shared_certificate(cluster: &TestCluster) -> anyhow::Result<()> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.distinguished_name.push(DnType::CommonName, "worldcut cluster authority");
    let generate_key = || KeyPair::generate_for(&rcgen::PKCS_ED25519);
    let (authority, key) =
        (CertifiedIssuer::self_signed(parameters, generate_key()?)?, generate_key()?);
    let member = CertificateParams::new(["member.worldcut.invalid".to_owned()])?;
    let directory = cluster.get_directory().join("credentials");
    fs::write(directory.join("ca.pem"), authority.pem())?;
    fs::write(directory.join("member.pem"), member.signed_by(&key, &authority)?.pem())?;
    fs::write(directory.join("member.key"), key.serialize_pem())?;
    fs::write(directory.join("token.secret"), "7".repeat(64))?;
    for name in ["identity.pem", "token.key", "trust.json", "../trust-copy.json"] {
        fs::remove_file(directory.join(name))?;
    }
    Ok(fs::remove_file(directory.join("authority.key"))?)
}

#[test]
fn copies_of_a_shared_certificate_are_replaced_without_a_restart() {
    let operator = initialize_cluster();
    write_shared_certificate(&operator).unwrap();
    let [leaked, hosts @ ..] = [(); 6].map(|()| {
        let copy = TestCluster::new();
        copy_directory(&operator.get_directory(), &copy.get_directory());
        copy
    });
    start_hosts(&hosts);
    let [payer, payee] = leaked.find_characters();
    let player = operator.connect_player(&payer);
    operator.expect_error("credentials issue --output unused", "credentials rotate");

    operator.run_command("credentials rotate");
    for (index, host) in hosts.iter().enumerate() {
        let issued = issue_directory(&operator, &format!("--machine machine-{index}"));
        fs::remove_dir_all(host.get_directory().join("credentials")).unwrap();
        copy_directory(&issued.get_directory().join("credentials"), &host.get_directory());
    }
    hosts[4].run_command("down --machine machine-4");
    operator.run_command("credentials retire");
    assert_revoked(&leaked);
    player.pay_durably(&payee, 7);
    assert_eq!(operator.get_gold_gain(&payee), 7);
    assert_eq!(operator.run_json("status")["generation"], 1);
    hosts[0].expect_error("snapshot create", FORBIDDEN);

    // This host has missed the retirement, and gets it from the leader.
    hosts[4].run_command("up --detach --machine machine-4");
    let read_trust =
        |it: &TestCluster| fs::read(it.get_directory().join("credentials/trust.json")).unwrap();
    wait_until(|| read_trust(&hosts[4]) == read_trust(&operator));
    let certificates = operator.run_json("credentials list");
    assert_eq!([&certificates[3]["role"], &certificates[4]["role"]], ["manager", "machine"]);
}
