//! Creates a cluster directory, so that an interrupted creation can be repeated.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use worldcut_protocol::failure_domains::{choose_spread_machines, has_racks};
use worldcut_protocol::ids::Role;
use worldcut_protocol::topology::{Machine, Topology, WorldMap};

use super::certificates::create_trust_copy;
use super::directory::{
    CREATION_MARKER_FILE, CREDENTIALS_DIRECTORY, TOPOLOGY_FILE, WORLD_MARKER_FILE,
};
use super::ports::PortAllocator;
use super::topology_file::StoredTopology;
use super::topology_sync::write_topology;
use super::{
    Cluster, Config, LOOPBACK_HOST, check_host, config_file, create_directory, is_present, origin,
    read_file, remove_if_present,
};
use crate::runtime::credentials::admin_token::generate_cluster_token;
use crate::runtime::credentials::files::ADMIN_TOKEN_FILE;
use crate::runtime::{Credentials, write_durably};
use crate::token::TokenKey;

/// The contents of the creation marker while `backup restore` writes the directory.
const RESTORE_MARKER_TEXT: &str = "backup restore\n";

impl Cluster {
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
        Self::create_with_files(directory.as_ref(), config, hosts, server_count, None, &[])
    }

    /// `origin_files` has the paths and contents that a world from a backup adds to the directory.
    /// Gateways accept the tokens of `public_keys`, besides those of the new `token.key`.
    pub(super) fn create_with_files(
        directory: &Path,
        config: &Config,
        hosts: &[String],
        server_count: u32,
        origin_files: Option<Vec<(PathBuf, String)>>,
        public_keys: &[String],
    ) -> Result<Self> {
        hosts.iter().try_for_each(|host| check_host(host))?;
        let directory = create_directory(directory)?;
        let lock = File::open(&directory)?;
        lock.lock()?;
        let marker_path = directory.join(CREATION_MARKER_FILE);
        if is_present(&marker_path)?
            && !Self::exists(&directory)
            && !is_present(&directory.join("data"))?
        {
            ensure!(
                origin_files.is_some() || read_file(&marker_path)? != RESTORE_MARKER_TEXT,
                "{} has an unfinished `backup restore`; repeat that, or delete the directory to \
                 create a new world",
                directory.display()
            );
            let _ = fs::remove_dir_all(directory.join(CREDENTIALS_DIRECTORY));
            remove_if_present(&directory.join(origin::ORIGIN_FILE))?;
        }
        for name in [TOPOLOGY_FILE, WORLD_MARKER_FILE, CREDENTIALS_DIRECTORY, "data"] {
            let path = directory.join(name);
            ensure!(
                !is_present(&path)?,
                "cannot create a cluster, because {} exists",
                path.display()
            );
        }
        let topology = build_topology(&directory, config, server_count, hosts)?;
        write_durably(&marker_path, if origin_files.is_some() { RESTORE_MARKER_TEXT } else { "" })?;
        config_file::create_config(&directory, config)?;
        generate_credentials(&directory.join(CREDENTIALS_DIRECTORY), public_keys)?;
        create_trust_copy(&directory)?;
        for (path, text) in origin_files.into_iter().flatten() {
            write_durably(&directory.join(path), &text)?;
        }
        write_topology(&directory, &StoredTopology { topology, has_new_hosts: false })?;
        remove_if_present(&marker_path)?;
        Self::open(directory)
    }
}

fn build_topology(
    directory: &Path,
    config: &Config,
    server_count: u32,
    hosts: &[String],
) -> Result<Topology> {
    let shape = config.get_shape();
    let voter_count = config.get_settings().manager.get_voter_count(hosts.len());
    let build_machine = |(index, host): (u32, &String)| {
        let rack = config.racks.get(index as usize).copied().unwrap_or(shape.get_rack(index));
        Machine { host: host.clone(), rack }
    };
    let machines = (0..).zip(hosts).map(build_machine).collect();
    // A world from a backup has the map of a cluster with another number of servers.
    let layout = WorldMap::new(server_count, 1);
    let mut topology = Topology::with_voter_count(machines, layout, voter_count, |_| 0);
    topology.map = shape.get_map();
    if !has_racks(&topology.machines) && shape.serverless_machines == 0 {
        // The first hosts are likely to share an availability zone.
        let manager_count = topology.list_nodes(Role::Manager).count();
        let machines = choose_spread_machines(&topology.machines, manager_count);
        let managers = topology.nodes.iter_mut().filter(|(node, _)| node.role == Role::Manager);
        managers.zip(machines).for_each(|((_, address), machine)| address.machine = machine);
    }
    let mut ports = PortAllocator::new(directory, config.get_settings());
    for (node, address) in &mut topology.nodes {
        if node.role == Role::Server {
            address.machine = shape.get_server_machine(node.index);
        }
        let host = &hosts[address.machine as usize];
        address.public_port = ports.allocate_public_port(host, node.role)?;
        address.port = ports.allocate_port(host)?;
    }
    Ok(topology)
}

fn generate_credentials(directory: &Path, public_keys: &[String]) -> Result<()> {
    DirBuilder::new().mode(0o700).create(directory)?;
    let (credentials, key) = (Credentials::generate(directory)?, TokenKey::generate()?);
    key.save(directory)?;
    credentials.add_token_key(key.get_public_key())?;
    public_keys.iter().try_for_each(|public_key| credentials.add_token_key(public_key))?;
    write_durably(&directory.join(ADMIN_TOKEN_FILE), &generate_cluster_token())
}
