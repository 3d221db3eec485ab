//! A cluster directory that is driven through the binary, and a player.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use worldcut::cluster::{Cluster, Signal};
use worldcut::runtime::Faults;
use worldcut_client::ClientError;
use worldcut_client::protocol::GatewayError;
use worldcut_client::{ActionHandle, Client, ClientOptions, Outcome};

pub const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cli/workload.toml");
/// Only a hang reaches it.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Stops its nodes and deletes its directory when it is dropped.
pub struct TestCluster(TempDir);

impl TestCluster {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// Runs `up --detach` with the test workload and `options`.
    pub fn start(options: &str) -> Self {
        let cluster = Self::new();
        let mut command = cluster.build_command(&format!("up --detach {options}"));
        expect_success(command.args(["--workload", WORKLOAD]).output().unwrap());
        cluster
    }

    /// Stops the nodes, but keeps the directory, which reserves the ports that a copy of it uses too.
    pub fn stop_nodes(&self) {
        Cluster::open(self.get_directory()).unwrap().stop_all().unwrap();
    }

    pub fn get_directory(&self) -> PathBuf {
        self.0.path().join("cluster")
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_worldcut"));
        command.args(arguments.split_whitespace()).arg("--dir").arg(self.get_directory());
        command
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub fn run_command(&self, arguments: &str) -> String {
        expect_success(self.build_command(arguments).output().unwrap())
    }

    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(&format!("--json {arguments}"))).unwrap()
    }

    /// Runs a command that must fail with `expected` in its error message.
    #[track_caller]
    pub fn expect_error(&self, arguments: &str, expected: &str) {
        expect_failure(self.build_command(arguments).output().unwrap(), expected);
    }

    pub fn list_nodes(&self) -> Vec<Value> {
        self.run_json("status")["nodes"].as_array().unwrap().clone()
    }

    pub fn get_node(&self, name: &str) -> Value {
        self.list_nodes().into_iter().find(|node| node["name"] == name).unwrap()
    }

    /// Sends SIGKILL, and like `kill -9` does not wait for the processes to exit.
    pub fn kill_nodes(&self, is_target: impl Fn(&Value) -> bool) {
        let cluster = Cluster::open(self.get_directory()).unwrap();
        for node in self.list_nodes().iter().filter(|node| is_target(node)) {
            let id = node["name"].as_str().unwrap().parse().unwrap();
            cluster.signal_node(id, Signal::KILL).unwrap();
        }
    }

    /// Replaces the faults of node `name`. Only nodes that start after the first call apply them.
    pub fn set_faults(&self, name: &str, faults: &Faults) {
        let (cluster, node) = (Cluster::open(self.get_directory()).unwrap(), name.parse().unwrap());
        cluster.enable_fault_hooks().unwrap();
        faults.write_file(&cluster.get_faults_path(node), cluster.get_pid(node).unwrap()).unwrap();
    }

    /// Waits until node `name` has logged an effect of the field `hook` of its [`Faults`].
    pub fn wait_for_fault_effect(&self, name: &str, hook: &str) {
        let path = Cluster::open(self.get_directory()).unwrap().get_log_path(name);
        let line = format!("the fault hook {hook} has taken effect");
        wait_until(|| std::fs::read_to_string(&path).is_ok_and(|log| log.contains(&line)));
    }

    /// Creates a snapshot and exports it.
    pub fn export_world(&self) -> Vec<Value> {
        self.export_snapshot(&self.run_json("snapshot create")["id"])
    }

    pub fn export_snapshot(&self, id: &Value) -> Vec<Value> {
        let lines = self.run_command(&format!("snapshot export {id} --no-payload"));
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Returns two characters on different servers.
    pub fn find_characters(&self) -> [Value; 2] {
        let mut characters = self.export_world();
        characters.retain(|record| record["kind"] == "character");
        let other = characters.iter().find(|other| other["server"] != characters[0]["server"]);
        [characters[0].clone(), other.unwrap().clone()]
    }

    pub fn get_object(&self, id: &Value) -> Value {
        self.export_world().into_iter().find(|record| record["id"] == *id).unwrap()
    }

    /// Returns how much gold the object of the export record `before` has gained since.
    pub fn get_gold_gain(&self, before: &Value) -> i64 {
        self.get_object(&before["id"])["gold"].as_i64().unwrap() - before["gold"].as_i64().unwrap()
    }

    pub fn connect_player(&self, character: &Value) -> Player {
        self.connect_client(&format!("--actor {}", character["id"].as_str().unwrap()))
    }

    pub fn connect_client(&self, token_options: &str) -> Player {
        let token = self.run_command(&format!("token {token_options}"));
        self.connect_with_token(token.trim())
    }

    pub fn connect_with_token(&self, token: &str) -> Player {
        self.try_connect(token).unwrap()
    }

    /// Returns the error with which a gateway refuses a login of `character`.
    pub fn find_refusal(&self, character: &Value) -> Option<GatewayError> {
        let token =
            self.run_command(&format!("token --actor {}", character["id"].as_str().unwrap()));
        self.find_token_refusal(token.trim())
    }

    pub fn find_token_refusal(&self, token: &str) -> Option<GatewayError> {
        self.try_connect(token).err()
    }

    fn try_connect(&self, token: &str) -> Result<Player, GatewayError> {
        let gateways = serde_json::from_value(self.run_json("status")["gateways"].take()).unwrap();
        try_connect(ClientOptions::new(gateways, token.into()))
    }
}

/// Opens a connection that the client keeps even if the gateway at `url` is slow.
pub fn connect_to_gateway(url: &str, token: &str) -> Result<Player, GatewayError> {
    let options = ClientOptions::new(vec![url.into()], token.into());
    try_connect(ClientOptions { silence_timeout: TIMEOUT, ..options })
}

fn try_connect(options: ClientOptions) -> Result<Player, GatewayError> {
    let options = ClientOptions { resubmit_lost: true, connect_timeout: TIMEOUT, ..options };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    match runtime.block_on(Client::connect(options)) {
        Ok(client) => Ok(Player { client, runtime }),
        Err(ClientError::Refused(error)) => Err(error),
        Err(error) => panic!("{error}"),
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if let Ok(cluster) = Cluster::open(self.get_directory()) {
            cluster.stop_all().unwrap();
        }
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("the logs are in {}", self.get_directory().display());
        }
    }
}

pub struct Player {
    client: Client,
    runtime: Runtime,
}

impl Player {
    /// Returns once the payment has a provisional result.
    pub fn start_payment(&self, to: &Value, amount: u64) -> ActionHandle {
        self.run_with_timeout(async {
            let action = json!({"kind": "pay", "to": to["id"], "amount": amount});
            let mut handle = self.client.submit(&action).await.unwrap();
            match handle.wait_for_result().await {
                Some(result) => _ = result.value.unwrap(),
                None => panic!("{action} ended as {:?}", handle.wait_for_outcome().await),
            }
            handle
        })
    }

    pub fn pay_durably(&self, to: &Value, amount: u64) {
        let outcome = self.run_with_timeout(self.start_payment(to, amount).wait_for_outcome());
        assert!(
            matches!(&outcome, Outcome::Durable(result) if result.value.is_ok()),
            "{outcome:?}"
        );
    }

    /// Returns the value of an action that must succeed, once it is durable.
    pub fn run_action(&self, action: &Value) -> Value {
        let submit = async { self.client.submit(action).await.unwrap().wait_for_outcome().await };
        match self.run_with_timeout(submit) {
            Outcome::Durable(result) => json!(result.value.unwrap()),
            outcome => panic!("{action} ended as {outcome:?}"),
        }
    }

    /// Returns whether the session still works: `action` gets a result, which may be a failure.
    pub fn has_result(&self, action: &Value) -> bool {
        let submit = async { self.client.submit(action).await.ok()?.wait_for_result().await };
        self.run_with_timeout(submit).is_some()
    }

    /// Returns whether the provisional result of `action` is a failure.
    pub fn is_refused(&self, action: &Value) -> bool {
        let submit = async { self.client.submit(action).await.unwrap().wait_for_result().await };
        self.run_with_timeout(submit).unwrap().value.is_err()
    }

    /// Mints an item and some gold, and returns the item's id.
    pub fn mint_item(&self) -> String {
        self.run_action(&json!({"kind": "loot"}))["items"][0].as_str().unwrap().into()
    }

    fn run_with_timeout<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(async { tokio::time::timeout(TIMEOUT, future).await.unwrap() })
    }
}

#[track_caller]
pub fn expect_success(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn expect_failure(output: Output, expected: &str) {
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && error.contains(expected), "{}: {error}", output.status);
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn copy_directory(source: &Path, target: &Path) {
    expect_success(Command::new("cp").arg("-Rp").args([source, target]).output().unwrap());
}
