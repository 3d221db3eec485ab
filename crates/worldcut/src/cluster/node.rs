//! The main function of a node's process.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use worldcut_core::api::Game;
use worldcut_core::defect::Defects;
use worldcut_core::disk::Disk;
use worldcut_core::ids::{Incarnation, NodeId, Role};
use worldcut_core::manager::{Manager, ManagerOptions};
use worldcut_core::node::NodeConfig;
use worldcut_core::server::Server;
use worldcut_core::store::Store;

use super::identity::ExcludedNode;
use super::{Cluster, FAULT_HOOKS_MARKER_FILE, create_directory};
use crate::admin::{AdminClient, build_router, build_server};
use crate::gateway::run_gateway;
use crate::runtime::{FaultHooks, FileDisk, bind_public_listener, run_node, run_server};

const CREATION_POLL_PERIOD: Duration = Duration::from_millis(100);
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
/// leader's view of a node is about the running process or about a killed predecessor.
fn generate_incarnation() -> Incarnation {
    rand::random::<u64>() << PID_BITS | u64::from(std::process::id())
}

pub(super) fn get_incarnation_pid(incarnation: Incarnation) -> u32 {
    (incarnation % (1 << PID_BITS)) as u32
}

impl Cluster {
    /// Runs a node in this process, until a tool asks it to stop. Only servers call `build_game`.
    pub(crate) fn run_node(
        &self,
        options: NodeOptions,
        build_game: impl FnOnce() -> Result<Game>,
    ) -> Result<()> {
        let id = options.name;
        self.check_node_exists(id)?;
        if !self.get_lock(id).acquire()? {
            // A supervisor and an operator's command may start the same node at once.
            tracing::info!(node = %id, "already running");
            return Ok(());
        }
        #[cfg(target_os = "linux")]
        crate::runtime::tuning::tune_process(id, &self.get_topology())?;
        create_directory(&self.get_data_directory(id))?;
        let hooks = match self.directory.join(FAULT_HOOKS_MARKER_FILE).exists() {
            true => FaultHooks::watch_file(self.get_faults_path(id))?,
            false => FaultHooks::default(),
        };
        let config = NodeConfig {
            id,
            incarnation: generate_incarnation(),
            topology: self.get_topology(),
            settings: self.config.get_settings().clone(),
            defects: Defects::default(),
        };
        tracing::info!(node = %id, pid = std::process::id(), "starting");

        let foreign_credentials = self.identify_data_directory(id)?;
        let credentials = foreign_credentials.as_ref().unwrap_or(&self.credentials);
        match id.role {
            _ if foreign_credentials.is_some() => {
                run_node(ExcludedNode, &config, credentials, &hooks)?
            }
            Role::Server => {
                let mut server = Server::new(config.clone(), Arc::new(build_game()?));
                if self.read_origin()?.is_some() {
                    server.set_origin_reader(self.build_origin_reader());
                }
                self.watch_handlers(&mut server, &config)?;
                run_server(server, &config, credentials, &hooks)?;
            }
            Role::Store => {
                let store = Store::open(config.clone(), self.open_disk(id, &hooks)?);
                self.run_store(
                    store.context("cannot open the archive")?,
                    &config,
                    credentials,
                    &hooks,
                )?;
            }
            Role::Manager => {
                let manager = self.open_manager(config.clone(), options, &hooks)?;
                self.spawn_admin_thread(&config)?;
                run_node(manager, &config, credentials, &hooks)?;
            }
            Role::Gateway => run_gateway(&config, credentials, &hooks, self.token_key.clone())?,
            Role::Tool => bail!("{id} is not a node that can be run"),
        }
        tracing::info!(node = %id, "stopping at an operator's request");
        self.mark_stopped(id)
    }

    fn open_disk(&self, id: NodeId, hooks: &FaultHooks) -> Result<Arc<dyn Disk>> {
        Ok(Arc::new(FileDisk::open(&self.get_data_directory(id), hooks)?))
    }

    fn open_manager(
        &self,
        config: NodeConfig,
        options: NodeOptions,
        hooks: &FaultHooks,
    ) -> Result<Manager> {
        let disk = self.open_disk(config.id, hooks)?;
        // A manager without a world could carry one world's log to the managers of another. After
        // the loss of every catalog, only the stores have the id.
        self.credentials.identity.set_source_roles(match options.forced_voters {
            Some(_) => &[Role::Manager, Role::Store],
            None => &[Role::Manager],
        });
        let options = ManagerOptions {
            may_create_world: !self.is_world_created()?,
            unix_time_ms: hooks.get_wall_time().duration_since(SystemTime::UNIX_EPOCH)?.as_millis()
                as u64,
            forced_voters: options.forced_voters.map(FromIterator::from_iter),
            origin: self.read_origin()?,
            node_allocator: Some(Arc::new(self.clone())),
            has_new_hosts: super::load_topology(&self.directory)?.has_new_hosts,
        };
        Manager::open(config, disk, options).context("cannot open the catalog")
    }

    /// Starts the part of a manager's process that acts as a tool, away from its state machine.
    fn spawn_admin_thread(&self, config: &NodeConfig) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(bind_public_listener(config))?;
        let admin = runtime.block_on(self.connect_admin())?;
        let router = build_router(self.clone(), admin.clone(), config.id);
        runtime.spawn(build_server(listener, router, &config.settings.manager)?);

        let cluster = self.clone();
        std::thread::Builder::new().name("admin".into()).spawn(move || {
            runtime.block_on(cluster.record_world_creation(&admin));
            runtime.block_on(std::future::pending::<()>());
        })?;
        Ok(())
    }

    /// Writes the marker on this manager's machine, whether or not an `up` is waiting there.
    async fn record_world_creation(&self, admin: &AdminClient) {
        while !self.is_world_id_recorded().unwrap_or(false) {
            tokio::time::sleep(CREATION_POLL_PERIOD).await;
            if admin.list_snapshots().await.is_ok_and(|snapshots| !snapshots.is_empty())
                && let Err(error) = self.mark_world_created()
            {
                tracing::error!("{error:#}");
                tokio::time::sleep(MARKER_RETRY_PERIOD).await;
            }
        }
    }
}
