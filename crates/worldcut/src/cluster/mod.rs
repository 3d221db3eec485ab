//! Creates a cluster directory, and starts, changes and stops the cluster that runs from it.
//!
//! [`Cluster`] is an open directory: its configuration, topology, credentials and local processes. It
//! lends one type for each further job, such as [`Certificates`], [`Membership`] and [`Operations`].
//! `directory` has the layout of the files, `supervisor` starts and stops this host's processes, and
//! `node` is the `main` of each.

mod availability_zones;
mod certificates;
mod config;
pub(crate) mod config_file;
mod config_keys;
mod creation;
pub(crate) mod destruction;
mod directory;
mod engine_version;
mod environment;
mod handlers;
mod identity;
mod lifecycle;
mod local_nodes;
mod lock;
mod membership;
mod node;
mod node_configs;
mod operations;
mod origin;
mod patch;
mod patch_executables;
mod ports;
mod recovery;
mod replaced_secrets;
mod restart;
mod routing;
mod splits;
mod status;
pub(crate) mod supervisor;
mod token_keys;
mod topology_file;
mod topology_sync;
mod trace;

use std::fs::{self};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use availability_zones::ZoneLossReport;
pub use certificates::Certificates;
pub use config::{Config, Shape};
pub(crate) use environment::CommandEnvironment;
pub use handlers::HandlerSummary;
pub use identity::WorldIdentity;
pub(crate) use lifecycle::Readiness;
pub use lifecycle::Startup;
pub use membership::Membership;
pub(crate) use node::{NodeOptions, NodeProcess};
pub use operations::Operations;
pub(crate) use origin::InheritedTokenKeys;
pub(crate) use patch_executables::PatchExecutables;
pub use rustix::process::Signal;
pub use splits::{CellReport, SplitReport};
pub use status::{NodeDetails, NodeReport, State, Status, StatusReader};
pub use trace::{AwaitedStep, SlowSnapshot, TraceReport};
use worldcut_client::ClientOptions;
use worldcut_core::gateway::format_gateway_url;
pub use worldcut_operations::format_machine;
pub(crate) use worldcut_operations::membership::LOOPBACK_HOST;
use worldcut_protocol::ids::{Epoch, NodeId, ObjectId, Role};
use worldcut_protocol::protocol::session::Principal;
use worldcut_protocol::topology::{MachineIndex, Topology};

use self::directory::{
    CREDENTIALS_DIRECTORY, ClusterDirectory, DEMO_MARKER_FILE, FAULT_HOOKS_MARKER_FILE,
    TOPOLOGY_FILE, WORLD_MARKER_FILE,
};
use self::routing::RoutingRecord;
use self::supervisor::SupervisorClient;
use self::topology_sync::load_topology;
use crate::admin::AdminClient;
use crate::runtime::credentials::files::{ADMIN_TOKEN_FILE, TRUST_COPY_FILE, read_optional_file};
use crate::runtime::tls::load_client_config;
use crate::runtime::{Credentials, write_durably};
use crate::token::Keyring;

pub(crate) const DEFAULT_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// An open cluster directory. Clones share their state.
#[derive(Clone)]
pub struct Cluster {
    pub(crate) directory: ClusterDirectory,
    pub(crate) supervisors: SupervisorClient,
    config: Arc<Config>,
    topology: Arc<Mutex<Arc<Topology>>>,
    credentials: Credentials,
    keyring: Keyring,
}

impl Cluster {
    /// Returns whether `directory` holds a cluster. One that cannot be examined does, so that
    /// [`Self::open`] reports the error.
    pub fn exists(directory: &Path) -> bool {
        is_present(&directory.join(TOPOLOGY_FILE)).unwrap_or(true)
    }

    /// Reads the configuration, topology and credentials in `directory`. It starts nothing.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        ensure!(
            Self::exists(directory),
            "{} is not a cluster directory: it has no {TOPOLOGY_FILE}; create it with `up` or `init`",
            directory.display()
        );
        let directory = directory.canonicalize()?;
        for name in ["logs", "run"] {
            create_directory(&directory.join(name))?;
        }
        let credentials_directory = directory.join(CREDENTIALS_DIRECTORY);
        let topology = load_topology(&directory)?.topology;
        let config = config_file::load_config(&directory, &topology)?;
        let trust_copy_path = Some(directory.join(TRUST_COPY_FILE));
        let credentials =
            Credentials::load_with_trust_copy(&credentials_directory, trust_copy_path)?;
        let world = identity::read_world_id(&directory.join(WORLD_MARKER_FILE))?;
        credentials.identity.adopt_world(world);
        let directory = ClusterDirectory(directory);
        Ok(Self {
            supervisors: SupervisorClient::new(directory.clone())?,
            config: Arc::new(config),
            topology: Arc::new(Mutex::new(Arc::new(topology))),
            keyring: Keyring::load(&credentials_directory, credentials.clone())?,
            credentials,
            directory,
        })
    }

    /// Runs nodes with `executable` instead of this program. It must call [`crate::Cli::run`].
    pub fn with_executable(mut self, executable: impl Into<PathBuf>) -> Self {
        self.supervisors = self.supervisors.with_executable(executable.into());
        self
    }

    /// Like [`Self::with_executable`], but also for the clones of this value.
    pub fn set_executable(&self, executable: impl Into<PathBuf>) {
        self.supervisors.set_executable(executable.into());
    }

    /// Returns the canonical path of the cluster directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the configuration, as it was last read or saved.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Replaces the configuration. Each node reads it when it next starts.
    pub fn save_config(&mut self, config: Config) -> Result<()> {
        ensure!(
            config.get_shape() == self.config.get_shape(),
            "[cluster] cannot change in an existing cluster; use `server add` or `machine add`"
        );
        config.check_misplaced_settings()?;
        config_file::write_config(&self.directory, &config)?;
        self.config = Arc::new(config);
        Ok(())
    }

    /// Returns the last known topology. [`Self::refresh_topology`] asks the leader for it.
    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.lock().unwrap().clone()
    }

    /// Returns the nodes of `machine`, or of all machines, managers first.
    pub fn list_nodes(&self, machine: Option<MachineIndex>) -> Result<Vec<NodeId>> {
        let topology = self.get_topology();
        if let Some(machine) = machine {
            let name = format_machine(machine);
            ensure!(topology.machines.contains_key(&machine), "the cluster has no {name}");
        }
        let nodes = topology.nodes.iter();
        let nodes = nodes.filter(|(_, address)| machine.is_none_or(|m| m == address.machine));
        Ok(nodes.map(|(node, _)| *node).collect())
    }

    pub(crate) fn check_node_exists(&self, node: NodeId) -> Result<()> {
        ensure!(self.get_topology().nodes.contains_key(&node), "the cluster has no node {node}");
        Ok(())
    }

    /// Returns whether every machine is simulated on this one.
    pub fn is_on_loopback(&self) -> bool {
        self.get_topology().machines.values().all(|machine| ports::is_loopback(&machine.host))
    }

    /// Returns the directory in which `node` keeps its data.
    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("data/{node}"))
    }

    /// Returns the file that has the standard output and standard error of `node`.
    pub fn get_log_path(&self, node: impl std::fmt::Display) -> PathBuf {
        self.directory.get_log_path(node)
    }

    /// Makes the nodes that are started from now on read the file of [`Self::get_faults_path`].
    pub fn enable_fault_hooks(&self) -> Result<()> {
        write_durably(&self.directory.join(FAULT_HOOKS_MARKER_FILE), "")
    }

    /// Returns the file from which `node` reads its [`crate::runtime::Faults`], if hooks are on.
    pub fn get_faults_path(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("run/{node}.faults"))
    }

    /// Lets the dashboard kill servers, until the next `up` command.
    pub fn enable_demo_controls(&self) -> Result<()> {
        write_durably(&self.directory.join(DEMO_MARKER_FILE), "")
    }

    /// Returns the bearer token of the HTTP admin API and the dashboard.
    pub fn read_admin_token(&self) -> Result<String> {
        let path = self.directory.join(CREDENTIALS_DIRECTORY).join(ADMIN_TOKEN_FILE);
        read_optional_file(&path)?
            .with_context(|| format!("{} is missing or empty", path.display()))
    }

    /// Returns the credentials for requests on behalf of the bearer of `token`, if it is valid.
    pub(crate) fn verify_admin_token(&self, token: &str) -> Option<Credentials> {
        self.credentials.with_admin_token(token)
    }

    pub(crate) fn check_started(&self) -> Result<()> {
        ensure!(!self.is_stopped()?, "no node is running; start them with `up`");
        Ok(())
    }

    /// Returns a client token that is valid for a day.
    pub fn issue_token(&self, actor: ObjectId, principal: Principal) -> Result<String> {
        self.issue_token_with_lifetime(actor, principal, DEFAULT_TOKEN_LIFETIME)
    }

    /// Returns a client token that is valid for `lifetime`.
    pub fn issue_token_with_lifetime(
        &self,
        actor: ObjectId,
        principal: Principal,
        lifetime: Duration,
    ) -> Result<String> {
        if principal == Principal::Operator {
            self.get_certificates().check_operator("token --operator")?;
        }
        self.keyring.issue_token(actor, principal, lifetime)
    }

    /// Returns the URL of each gateway, in index order.
    pub fn list_gateway_urls(&self) -> Vec<String> {
        let topology = self.get_topology();
        let format_url = |node| self.format_gateway_url(&topology, node);
        topology.list_nodes(Role::Gateway).map(format_url).collect()
    }

    /// Returns the options of a client with `token`, which trusts `gateway.tls_certificate` if
    /// this host has that file.
    pub fn build_client_options(&self, token: String) -> Result<ClientOptions> {
        let certificate = self.config.get_settings().gateway.tls_certificate.as_deref();
        let tls_config = certificate
            .filter(|path| is_present(path).unwrap_or(true))
            .map(load_client_config)
            .transpose()?;
        Ok(ClientOptions { tls_config, ..ClientOptions::new(self.list_gateway_urls(), token) })
    }

    fn format_gateway_url(&self, topology: &Topology, gateway: NodeId) -> String {
        format_gateway_url(topology, &self.config.get_settings().gateway, gateway)
    }

    /// Returns a client of the managers, with this directory's credentials.
    pub async fn connect_admin(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(self.get_topology(), &self.credentials))
    }

    /// Runs `action` exactly once, and returns a snapshot in which it is durable. It disturbs no
    /// client, and needs an operator's certificate.
    pub async fn run_operator_action(&self, action: serde_json::Value) -> Result<Epoch> {
        self.get_certificates().check_operator(action["kind"].as_str().unwrap_or_default())?;
        self.connect_admin().await?.run_action(&action).await
    }

    /// Returns the servers of `machine`.
    pub fn list_servers(&self, machine: MachineIndex) -> Result<Vec<NodeId>> {
        let nodes = self.list_nodes(Some(machine))?.into_iter();
        Ok(nodes.filter(|node| node.role == Role::Server).collect())
    }

    /// See [`Certificates`].
    pub fn get_certificates(&self) -> Certificates<'_> {
        Certificates { cluster: self }
    }

    /// See [`WorldIdentity`].
    pub fn get_identity(&self) -> WorldIdentity<'_> {
        WorldIdentity { cluster: self }
    }

    /// See [`Startup`].
    pub fn get_startup(&self) -> Startup<'_> {
        Startup { cluster: self }
    }

    /// See [`Membership`].
    pub fn get_membership(&self) -> Membership<'_> {
        Membership { cluster: self }
    }

    /// See [`Operations`].
    pub fn get_operations(&self) -> Operations<'_> {
        Operations { cluster: self }
    }

    /// See [`RoutingRecord`].
    fn get_routing_record(&self) -> RoutingRecord<'_> {
        RoutingRecord { cluster: self }
    }

    /// See [`StatusReader`].
    pub fn get_status_reader(&self) -> StatusReader<'_> {
        StatusReader { cluster: self }
    }
}

fn check_host(host: &str) -> Result<()> {
    let is_name =
        !host.is_empty() && host.chars().all(|c| c.is_alphanumeric() || ".-_".contains(c));
    let is_address = host.parse::<std::net::IpAddr>().is_ok();
    ensure!(is_name || is_address, "{host:?} is not a host name or an IP address without a port");
    Ok(())
}

/// Returns the canonical path.
fn create_directory(path: &Path) -> Result<PathBuf> {
    let created = fs::create_dir_all(path).and_then(|()| path.canonicalize());
    created.with_context(|| format!("cannot create directory {}", path.display()))
}

/// Unlike [`Path::exists`], it does not take an error for absence.
fn is_present(path: &Path) -> Result<bool> {
    match path.try_exists() {
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(false),
        result => result.with_context(|| format!("cannot access {}", path.display())),
    }
}

fn read_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn remove_if_present(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}
