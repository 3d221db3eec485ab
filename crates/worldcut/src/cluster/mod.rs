//! A cluster directory, and the processes that run from it.
//!
//! | Path | Contents |
//! |---|---|
//! | `worldcut.toml` | The workload file with its overrides. |
//! | `shape.json` | Its `[cluster]` section at creation. |
//! | `topology.json` | Machines, nodes and ports. It is written last, so it marks a whole directory. |
//! | `credentials/` | TLS credentials, the token key and the admin token, for the owner only. |
//! | `world-created` | The world's id, once a snapshot has completed: empty disks now mean lost data. |
//! | `origin.json` | Present if the world came from a backup. |
//! | `data/NODE/` | What a store or manager keeps, and nothing else. |
//! | `logs/NODE.log` | Standard output and standard error. |
//! | `run/` | Lock files, and markers of the nodes that an operator has stopped. |

mod certificates;
mod config;
pub(crate) mod config_file;
mod config_keys;
mod handlers;
mod identity;
mod lifecycle;
mod lock;
mod membership;
mod node;
mod origin;
mod ports;
mod processes;
mod quarantine;
mod recovery;
mod replacement;
mod restart;
mod splits;
mod status;
pub(crate) mod supervisor;
mod topology_file;
mod topology_sync;
mod trace;

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use config::{Config, Shape};
pub use handlers::HandlerSummary;
pub use lifecycle::Readiness;
pub(crate) use node::NodeOptions;
pub use rustix::process::Signal;
pub use splits::{CellReport, SplitReport};
pub use status::{NodeDetails, NodeReport, State, Status};
pub use trace::{AwaitedStep, SlowSnapshot, TraceReport};
use worldcut_client::ClientOptions;
use worldcut_core::gateway::format_gateway_url;
use worldcut_core::ids::{NodeId, ObjectId, Role};
use worldcut_core::protocol::session::Principal;
use worldcut_core::topology::{Machine, MachineIndex, Topology, WorldMap};

use self::ports::PortAllocator;
use self::topology_file::StoredTopology;
use self::topology_sync::{load_topology, write_topology};
use crate::admin::AdminClient;
use crate::runtime::credentials::files::{ADMIN_TOKEN_FILE, AUTHORITY_FILE, read_optional_file};
use crate::runtime::tls::load_client_config;
use crate::runtime::{Credentials, write_durably};
use crate::token::TokenKey;

const TOPOLOGY_FILE: &str = "topology.json";
const WORLD_MARKER_FILE: &str = "world-created";
/// Present while the directory is being created, and so after an interrupted creation.
const CREATION_MARKER_FILE: &str = "creating";
const FAULT_HOOKS_MARKER_FILE: &str = "run/fault-hooks";
const DEMO_MARKER_FILE: &str = "run/demo";
const CREDENTIALS_DIRECTORY: &str = "credentials";
pub(crate) const LOOPBACK_HOST: &str = "127.0.0.1";
pub(crate) const DEFAULT_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// An open cluster directory. Clones share their state.
#[derive(Clone)]
pub struct Cluster {
    directory: PathBuf,
    executable: PathBuf,
    config: Arc<Config>,
    topology: Arc<Mutex<Arc<Topology>>>,
    credentials: Credentials,
    token_key: TokenKey,
    children: Arc<processes::Children>,
}

impl Cluster {
    /// Returns whether `directory` holds a cluster.
    pub fn exists(directory: &Path) -> bool {
        directory.join(TOPOLOGY_FILE).exists()
    }

    /// Creates a cluster whose machines are all simulated on this one, on loopback.
    pub fn create(directory: impl AsRef<Path>, config: &Config) -> Result<Self> {
        let hosts = vec![LOOPBACK_HOST.to_owned(); config.get_shape().machines as usize];
        Self::create_on_hosts(directory, config, &hosts)
    }

    /// Creates a cluster with one machine on each of `hosts`.
    pub fn create_on_hosts(
        directory: impl AsRef<Path>,
        config: &Config,
        hosts: &[String],
    ) -> Result<Self> {
        config.check_misplaced_settings()?;
        let server_count = config.get_shape().servers;
        Self::create_with_files(directory.as_ref(), config, hosts, server_count, |_| Ok(()))
    }

    /// `write_files` adds to the directory before it counts as a cluster.
    fn create_with_files(
        directory: &Path,
        config: &Config,
        hosts: &[String],
        server_count: u32,
        write_files: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<Self> {
        hosts.iter().try_for_each(|host| check_host(host))?;
        let directory = create_directory(directory)?;
        let lock = File::open(&directory)?;
        lock.lock()?;
        let marker_path = directory.join(CREATION_MARKER_FILE);
        if marker_path.exists() && !Self::exists(&directory) && !directory.join("data").exists() {
            let _ = fs::remove_dir_all(directory.join(CREDENTIALS_DIRECTORY));
            remove_if_present(&directory.join(origin::ORIGIN_FILE))?;
        }
        for name in [TOPOLOGY_FILE, WORLD_MARKER_FILE, CREDENTIALS_DIRECTORY, "data"] {
            let path = directory.join(name);
            ensure!(!path.exists(), "cannot create a cluster, because {} exists", path.display());
        }
        let topology = build_topology(&directory, config, server_count, hosts)?;
        config_file::create_config(&directory, config)?;
        write_durably(&marker_path, "")?;
        generate_credentials(&directory.join(CREDENTIALS_DIRECTORY))?;
        write_files(&directory)?;
        write_topology(&directory, &StoredTopology { topology, has_new_hosts: false })?;
        remove_if_present(&marker_path)?;
        Self::open(directory)
    }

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
        let config = config_file::load_config(&directory, topology.map)?;
        let credentials = Credentials::load(&credentials_directory)?;
        let world = identity::read_world_id(&directory.join(WORLD_MARKER_FILE))?;
        credentials.identity.adopt_world(world);
        Ok(Self {
            executable: std::env::current_exe()?,
            config: Arc::new(config),
            topology: Arc::new(Mutex::new(Arc::new(topology))),
            credentials,
            token_key: TokenKey::load(&credentials_directory)?,
            children: Arc::default(),
            directory,
        })
    }

    /// Runs nodes with `executable` instead of this program. It must call [`crate::Cli::run`].
    pub fn with_executable(self, executable: impl Into<PathBuf>) -> Self {
        Self { executable: executable.into(), ..self }
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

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

    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("data/{node}"))
    }

    pub fn get_log_path(&self, node: impl std::fmt::Display) -> PathBuf {
        self.directory.join(format!("logs/{node}.log"))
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

    pub(crate) fn disable_demo_controls(&self) -> Result<()> {
        remove_if_present(&self.directory.join(DEMO_MARKER_FILE))
    }

    pub(crate) fn is_demo(&self) -> bool {
        self.directory.join(DEMO_MARKER_FILE).exists()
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

    /// Returns a public name that no other cluster has.
    pub(crate) fn read_id(&self) -> Result<String> {
        let path = self.directory.join(CREDENTIALS_DIRECTORY).join(AUTHORITY_FILE);
        Ok(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(read_file(&path)?.as_bytes())))
    }

    pub(crate) fn check_started(&self) -> Result<()> {
        ensure!(!self.is_stopped()?, "no node is running; start them with `up`");
        Ok(())
    }

    /// Returns a client token that is valid for a day.
    pub fn issue_token(&self, actor: ObjectId, principal: Principal) -> Result<String> {
        self.issue_token_with_lifetime(actor, principal, DEFAULT_TOKEN_LIFETIME)
    }

    pub fn issue_token_with_lifetime(
        &self,
        actor: ObjectId,
        principal: Principal,
        lifetime: Duration,
    ) -> Result<String> {
        Ok(self.token_key.issue_token(actor, principal, lifetime))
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
        let tls_config =
            certificate.filter(|path| path.exists()).map(load_client_config).transpose()?;
        Ok(ClientOptions { tls_config, ..ClientOptions::new(self.list_gateway_urls(), token) })
    }

    fn format_gateway_url(&self, topology: &Topology, gateway: NodeId) -> String {
        format_gateway_url(topology, &self.config.get_settings().gateway, gateway)
    }

    pub async fn connect_admin(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(self.get_topology(), &self.credentials))
    }
}

pub fn format_machine(machine: MachineIndex) -> String {
    format!("machine-{machine}")
}

fn check_host(host: &str) -> Result<()> {
    let is_name =
        !host.is_empty() && host.chars().all(|c| c.is_alphanumeric() || ".-_".contains(c));
    let is_address = host.parse::<std::net::IpAddr>().is_ok();
    ensure!(is_name || is_address, "{host:?} is not a host name or an IP address without a port");
    Ok(())
}

fn build_topology(
    directory: &Path,
    config: &Config,
    server_count: u32,
    hosts: &[String],
) -> Result<Topology> {
    let shape = config.get_shape();
    let voter_count = config.get_settings().manager.get_voter_count(hosts.len());
    let build_machine =
        |(index, host): (_, &String)| Machine { host: host.clone(), rack: shape.get_rack(index) };
    let machines = (0..).zip(hosts).map(build_machine).collect();
    // A world from a backup has the map of a cluster with another number of servers.
    let layout = WorldMap::new(server_count, 1);
    let mut topology = Topology::with_voter_count(machines, layout, voter_count, |_| 0);
    topology.map = shape.get_map();
    let mut ports = PortAllocator::new(directory);
    for (node, address) in &mut topology.nodes {
        if node.role == Role::Server {
            address.machine = shape.get_server_machine(node.index);
        }
        for port in address.public_port.iter_mut().chain([&mut address.port]) {
            *port = ports.allocate_port(&hosts[address.machine as usize])?;
        }
    }
    Ok(topology)
}

fn generate_credentials(directory: &Path) -> Result<()> {
    DirBuilder::new().mode(0o700).create(directory)?;
    Credentials::generate(directory)?;
    TokenKey::generate(directory)?;
    write_durably(&directory.join(ADMIN_TOKEN_FILE), &format!("{:032x}", rand::random::<u128>()))
}

/// Returns the canonical path.
fn create_directory(path: &Path) -> Result<PathBuf> {
    let created = fs::create_dir_all(path).and_then(|()| path.canonicalize());
    created.with_context(|| format!("cannot create directory {}", path.display()))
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
