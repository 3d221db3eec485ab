//! Chooses the ports of new nodes.
//!
//! A node keeps its port for life, also while its cluster is stopped, so probing for a free port is
//! not enough when many clusters share a machine. Each one reserves blocks of loopback ports in a
//! per-user registry: a directory of symbolic links from a block's first port to the cluster
//! directory. Deleting the cluster directory frees its blocks.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::num::NonZeroU16;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use worldcut_protocol::ids::Role;
use worldcut_protocol::settings::Settings;
use worldcut_protocol::topology::Topology;

/// Without `transport.first_port`, a real machine's ports are taken in order from this one.
const DEFAULT_FIRST_PORT: u16 = 7400;
/// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
const LOOPBACK_PORTS: Range<u16> = 16384..32768;
const BLOCK_SIZE: u16 = 32;
const SHARED_DIRECTORY: &str = "/tmp";

pub(super) struct PortAllocator {
    registry: PathBuf,
    owner: PathBuf,
    first_port: Option<NonZeroU16>,
    gateway_port: Option<NonZeroU16>,
    manager_port: Option<NonZeroU16>,
    loopback_ports: Range<u16>,
    used_host_ports: BTreeSet<(String, u16)>,
}

impl PortAllocator {
    /// `owner` is the cluster directory, which must exist.
    pub(super) fn new(owner: &Path, settings: &Settings) -> Self {
        let name = format!("worldcut-ports-{}", rustix::process::getuid().as_raw());
        // Clusters with different values of `TMPDIR` share the loopback ports.
        let is_writable =
            rustix::fs::access(SHARED_DIRECTORY, rustix::fs::Access::WRITE_OK).is_ok();
        let parent = if is_writable { SHARED_DIRECTORY.into() } else { std::env::temp_dir() };
        Self {
            registry: parent.join(name),
            owner: owner.into(),
            first_port: settings.transport.first_port,
            gateway_port: settings.gateway.port,
            manager_port: settings.manager.port,
            loopback_ports: 0..0,
            used_host_ports: BTreeSet::new(),
        }
    }

    /// Keeps the ports of `topology` from being allocated again.
    pub(super) fn exclude_topology(&mut self, topology: &Topology) {
        for address in topology.nodes.values() {
            let host = &topology.machines[&address.machine].host;
            let ports = address.public_port.into_iter().chain([address.port]);
            self.used_host_ports.extend(ports.map(|port| (host.clone(), port)));
        }
    }

    /// Returns the port for the clients of a new node, if its `role` has any.
    pub(super) fn allocate_public_port(&mut self, host: &str, role: Role) -> Result<Option<u16>> {
        let chosen_port = match role {
            Role::Gateway => self.gateway_port,
            Role::Manager => self.manager_port,
            _ => return Ok(None),
        };
        match chosen_port {
            Some(port) => self.allocate_in_order(host, port.get(), [None; 2]).map(Some),
            None => self.allocate_port(host).map(Some),
        }
    }

    fn allocate_in_order(
        &mut self,
        host: &str,
        first_port: u16,
        reserved_ports: [Option<NonZeroU16>; 2],
    ) -> Result<u16> {
        let is_reserved = |port: u16| reserved_ports.contains(&NonZeroU16::new(port));
        let mut ports = (first_port..=u16::MAX).filter(|port| !is_reserved(*port));
        let port = ports.find(|port| self.used_host_ports.insert((host.into(), *port)));
        port.with_context(|| format!("{host} has no unused port from {first_port} on"))
    }

    /// Returns the port on which a new node listens for other nodes.
    pub(super) fn allocate_port(&mut self, host: &str) -> Result<u16> {
        if self.first_port.is_some() || !is_loopback(host) {
            let first_port = self.first_port.map_or(DEFAULT_FIRST_PORT, NonZeroU16::get);
            // The host may get its gateway or a manager later.
            return self.allocate_in_order(
                host,
                first_port,
                [self.gateway_port, self.manager_port],
            );
        }
        loop {
            match self.loopback_ports.next() {
                Some(port) => return Ok(port),
                None => self.loopback_ports = self.reserve_block()?,
            }
        }
    }

    fn reserve_block(&self) -> Result<Range<u16>> {
        let describe_failure = || format!("cannot reserve ports in {}", self.registry.display());
        fs::create_dir_all(&self.registry).with_context(describe_failure)?;
        let lock = File::open(&self.registry).with_context(describe_failure)?;
        lock.lock()?;

        // A random start keeps clusters apart that use different registries.
        let mut first_ports: Vec<_> = LOOPBACK_PORTS.step_by(BLOCK_SIZE.into()).collect();
        let start_index = rand::random_range(0..first_ports.len());
        first_ports.rotate_left(start_index);
        for first_port in first_ports {
            let block = first_port..first_port + BLOCK_SIZE;
            let link = self.registry.join(first_port.to_string());
            let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
            // A link whose directory cannot be examined may belong to a stopped cluster.
            if !super::is_present(&link).unwrap_or(true) && block.clone().all(is_free) {
                super::remove_if_present(&link)?;
                std::os::unix::fs::symlink(&self.owner, link).with_context(describe_failure)?;
                return Ok(block);
            }
        }
        anyhow::bail!(
            "no free ports in {LOOPBACK_PORTS:?}; delete unused cluster directories, listed in {}",
            self.registry.display()
        )
    }
}

pub(super) fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_clusters_get_disjoint_ports() {
        let owner = tempfile::tempdir().unwrap();
        let allocate_ports = || {
            let mut allocator = PortAllocator::new(owner.path(), &Settings::default());
            Vec::from_iter((0..300).map(|_| allocator.allocate_port("127.0.0.1").unwrap()))
        };
        let ports: BTreeSet<u16> = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..6).map(|_| scope.spawn(allocate_ports)));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        assert_eq!(ports.len(), 6 * 300);
    }

    #[test]
    fn each_real_host_counts_from_the_first_port() {
        let mut allocator = PortAllocator::new(Path::new("unused"), &Settings::default());
        let ports = ["a", "b", "a"].map(|host| allocator.allocate_port(host).unwrap());
        assert_eq!(ports, [7400, 7400, 7401]);
    }

    #[test]
    fn chosen_ports_go_to_their_roles_until_none_is_left() {
        let mut settings = Settings::default();
        settings.transport.first_port = NonZeroU16::new(65_533);
        settings.gateway.port = NonZeroU16::new(65_534);
        settings.manager.port = NonZeroU16::new(80);
        let mut allocator = PortAllocator::new(Path::new("unused"), &settings);
        assert_eq!([(); 2].map(|()| allocator.allocate_port("a").unwrap()), [65_533, 65_535]);
        let roles = [Role::Gateway, Role::Manager, Role::Manager, Role::Store];
        let ports = roles.map(|role| allocator.allocate_public_port("a", role).unwrap());
        assert_eq!(ports, [Some(65_534), Some(80), Some(81), None]);
        let error = allocator.allocate_port("a").unwrap_err();
        assert_eq!(error.to_string(), "a has no unused port from 65533 on");
    }
}
