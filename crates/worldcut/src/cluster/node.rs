//! The main function of a node's process.

mod disk_id;
mod quarantine;
mod retirement;
mod signals;
mod store;
mod topology_follower;

use std::net::{TcpListener, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use worldcut_core::api::Game;
use worldcut_core::server::Server;
use worldcut_manager::{Manager, ManagerOptions};
use worldcut_protocol::defect::Defects;
use worldcut_protocol::ids::{Incarnation, NodeId, Role};
use worldcut_protocol::node::NodeConfig;
use worldcut_protocol::topology::Topology;
use worldcut_store::Store;

use super::identity::ExcludedNode;
use super::node_configs::record_node_config;
use super::{Cluster, FAULT_HOOKS_MARKER_FILE, create_directory, is_present};
use crate::admin::{AdminClient, build_router, build_server};
use crate::gateway::run_gateway;
use crate::runtime::{
    Driver, FaultHooks, FileDisk, bind_public_listener, block_on, run_node, run_server,
    set_exit_hook, set_stop_hook,
};

const CREATION_POLL_PERIOD: Duration = Duration::from_millis(100);
const DIRECTORY_CHECK_PERIOD: Duration = Duration::from_secs(1);
const MARKER_RETRY_PERIOD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub(crate) struct NodeOptions {
    pub name: NodeId,
    /// For `manager recover`: the surviving managers, which become the only voters
    #[arg(long, value_delimiter = ',', hide = true)]
    forced_voters: Option<Vec<NodeId>>,
}

/// Linux pids have at most this many bits.
const PID_BITS: u32 = 22;

/// Returns a random incarnation whose low bits are the pid, so that `up` can tell whether the
/// leader's status of a node is about the running process or about a killed predecessor.
fn generate_incarnation() -> Incarnation {
    rand::random::<u64>() << PID_BITS | u64::from(std::process::id())
}

pub(super) fn get_incarnation_pid(incarnation: Incarnation) -> u32 {
    (incarnation % (1 << PID_BITS)) as u32
}

/// The process of one node, of any role.
#[derive(Clone)]
pub(crate) struct NodeProcess {
    cluster: Cluster,
    config: NodeConfig,
    hooks: FaultHooks,
}

impl NodeProcess {
    /// Runs a node in this process, until a tool asks it to stop. Only servers call `build_game`.
    pub(crate) fn run(
        cluster: &Cluster,
        options: NodeOptions,
        build_game: impl FnOnce() -> Result<Game>,
    ) -> Result<()> {
        let id = options.name;
        cluster.check_node_exists(id)?;
        let machine = cluster.get_topology().nodes[&id].machine;
        signals::handle_signals(cluster.supervisors.clone(), machine)?;
        if !cluster.directory.get_lock(id).acquire()? {
            tracing::info!(node = %id, "already running");
            return Ok(());
        }
        #[cfg(target_os = "linux")]
        crate::runtime::tuning::tune_process(id, &cluster.get_topology())?;
        // A quorum hides the page faults of a store or a follower.
        #[cfg(target_os = "linux")]
        if matches!(id.role, Role::Server | Role::Gateway) {
            crate::runtime::purges::start_purge_thread()?;
        }
        create_directory(&cluster.get_data_directory(id))?;
        // A full disk must not keep the node from starting.
        _ = record_node_config(&cluster.directory, id, &cluster.config);
        let hooks = match is_present(&cluster.directory.join(FAULT_HOOKS_MARKER_FILE))? {
            true => FaultHooks::watch_file(cluster.get_faults_path(id))?,
            false => FaultHooks::default(),
        };
        let config = NodeConfig {
            id,
            incarnation: generate_incarnation(),
            topology: cluster.get_topology(),
            settings: cluster.get_routing_record().build_node_settings(),
            defects: Defects::default(),
        };
        tracing::info!(node = %id, pid = std::process::id(), "starting");

        let process = Self { cluster: cluster.clone(), config, hooks };
        let hook_process = process.clone();
        set_stop_hook(Box::new(move || hook_process.prepare_machine_stop()));
        let supervisors = cluster.supervisors.clone();
        // A node whose supervisor hangs must keep its listener. The call below reports any error.
        set_exit_hook(Box::new(move || _ = supervisors.disable_restarts(machine)));
        process.run_role(options, build_game)?;
        tracing::info!(node = %id, "stopping at an operator's request");
        let (topology, neighbors) = process.disable_restarts()?;
        // `down` stops the managers first, and then still needs the gateways.
        match id.role {
            Role::Manager => Ok(()),
            _ => cluster.supervisors.stop_nodes(&topology, &neighbors),
        }
    }

    /// Also stops the neighbors that do not listen yet, since a tool takes those for stopped.
    fn prepare_machine_stop(&self) -> Result<()> {
        let (topology, mut neighbors) = self.disable_restarts()?;
        neighbors.retain(|node| {
            matches!(self.cluster.get_pid(*node), Ok(Some(_)))
                && topology.nodes.get(node).is_some_and(|address| {
                    let host =
                        self.cluster.get_listen_host(&topology.machines[&address.machine].host);
                    // A node listens only on its host's first address.
                    let first = (host, address.port).to_socket_addrs().into_iter().flatten().next();
                    first.is_some_and(|it| TcpListener::bind(it).is_ok())
                })
        });
        self.cluster.supervisors.stop_nodes(&topology, &neighbors)
    }

    /// A request to stop is for a whole machine. Its sender cannot reach a node that waits for its
    /// restart, and may not know one that was added since it read the topology. Returns the
    /// machine's other nodes, and a topology that has them even if the machine was removed.
    fn disable_restarts(&self) -> Result<(Topology, Vec<NodeId>)> {
        let Self { cluster, config: NodeConfig { id, topology, .. }, .. } = self;
        let machine = topology.nodes[id].machine;
        cluster.supervisors.disable_restarts(machine)?;
        cluster.reload_topology().unwrap_or_else(|error| tracing::warn!("{error:#}"));
        let topology = Topology::clone(topology).union(&cluster.get_topology());
        let is_neighbor = |node: &NodeId| node != id && topology.nodes[node].machine == machine;
        let neighbors = Vec::from_iter(topology.nodes.keys().copied().filter(is_neighbor));
        Ok((topology, neighbors))
    }

    fn run_role(
        &self,
        options: NodeOptions,
        build_game: impl FnOnce() -> Result<Game>,
    ) -> Result<()> {
        let Self { cluster, config, hooks } = self;
        let id = config.id;
        let foreign_credentials = cluster.get_identity().identify_data_directory(id)?;
        let credentials = foreign_credentials.as_ref().unwrap_or(&cluster.credentials);
        match id.role {
            _ if foreign_credentials.is_some() => {
                run_node(ExcludedNode, config, credentials, hooks)?
            }
            Role::Server => {
                let mut server = Server::new(config.clone(), Arc::new(build_game()?));
                if cluster.directory.read_origin()?.is_some() {
                    server.set_origin_reader(cluster.directory.build_origin_reader());
                }
                self.watch_handlers(&mut server)?;
                let process = self.clone();
                server.set_retirement_hook(Box::new(move || process.retire_server()));
                self.spawn_retirement_watcher()?;
                run_server(server, config, credentials, hooks)?;
            }
            Role::Store => {
                let disk = self.open_disk()?;
                let directory = disk.clone_directory()?;
                let store = Store::open(config.clone(), disk);
                let store = store.context("cannot open the archive")?;
                self.cluster.directory.record_engine_version(config.id);
                self.run_store(store, directory)?;
            }
            Role::Manager => {
                let manager = self.open_manager(options)?;
                self.spawn_admin_thread()?;
                block_on(async {
                    let mut driver = Driver::bind(manager, config, credentials, hooks).await?;
                    driver.set_disk_id(self.compute_disk_id()?);
                    anyhow::Ok(tokio::task::spawn_local(driver.run(|_| {})).await?)
                })?;
            }
            Role::Gateway => {
                self.spawn_topology_poller()?;
                run_gateway(config, credentials, hooks, cluster.keyring.clone())?;
            }
            Role::Tool => bail!("{id} is not a node that can be run"),
        }
        Ok(())
    }

    fn open_disk(&self) -> Result<Arc<FileDisk>> {
        let (id, path) = (self.config.id, self.cluster.get_data_directory(self.config.id));
        let disk = FileDisk::open(&path, &self.hooks)?;
        let disk = Arc::new(if id.role == Role::Manager { disk.with_reserve() } else { disk });
        let watched_disk = disk.clone();
        // The next start reads the new directory, as after a volume was mounted late.
        std::thread::Builder::new().name("data-directory".into()).spawn(move || {
            while !watched_disk.is_replaced() {
                std::thread::sleep(DIRECTORY_CHECK_PERIOD);
            }
            tracing::error!(node = %id, "exiting, because {} is now another directory", path.display());
            std::process::exit(1);
        })?;
        Ok(disk)
    }

    fn open_manager(&self, options: NodeOptions) -> Result<Manager> {
        let disk = self.open_disk()?;
        // A manager without a world could carry one world's log to the managers of another. After
        // the loss of every catalog, only the stores have the id.
        self.cluster.credentials.identity.set_source_roles(match options.forced_voters {
            Some(_) => &[Role::Manager, Role::Store],
            None => &[Role::Manager],
        });
        let hooks = self.hooks.clone();
        let read_clock = move || {
            let time = hooks.get_wall_time().duration_since(SystemTime::UNIX_EPOCH);
            time.unwrap_or_default().as_millis() as u64
        };
        let options = ManagerOptions {
            may_create_world: !self.cluster.directory.is_world_created()?,
            unix_time_ms: read_clock(),
            wall_clock: Some(Arc::new(read_clock)),
            forced_voters: options.forced_voters.map(FromIterator::from_iter),
            origin: self.cluster.directory.read_origin()?,
            node_allocator: Some(Arc::new(self.cluster.clone())),
            has_new_hosts: super::load_topology(&self.cluster.directory)?.has_new_hosts,
        };
        Manager::open(self.config.clone(), disk, options).context("cannot open the catalog")
    }

    /// Starts the part of a manager's process that acts as a tool, away from its state machine.
    fn spawn_admin_thread(&self) -> Result<()> {
        let config = &self.config;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(bind_public_listener(config))?;
        let admin = runtime.block_on(self.cluster.connect_admin())?;
        let router = build_router(self.cluster.clone(), admin.clone(), config.id);
        runtime.spawn(build_server(listener, router, &config.settings.manager)?);

        let process = self.clone();
        std::thread::Builder::new().name("admin".into()).spawn(move || {
            runtime.block_on(process.record_world_creation(&admin));
            runtime.block_on(std::future::pending::<()>());
        })?;
        Ok(())
    }

    /// Writes the marker on this manager's machine, whether or not an `up` is waiting there.
    async fn record_world_creation(&self, admin: &AdminClient) {
        while !self.cluster.directory.is_world_id_recorded().unwrap_or(false) {
            tokio::time::sleep(CREATION_POLL_PERIOD).await;
            if admin.list_snapshots().await.is_ok_and(|snapshots| !snapshots.is_empty())
                && let Err(error) = self.cluster.get_identity().mark_world_created()
            {
                tracing::error!("{error:#}");
                tokio::time::sleep(MARKER_RETRY_PERIOD).await;
            }
        }
    }
}
