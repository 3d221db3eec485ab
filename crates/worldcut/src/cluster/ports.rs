//! Chooses the ports of new nodes.
//!
//! A node keeps its port for life, also while its cluster is stopped, so probing for a free port is
//! not enough when many clusters share a machine. Each one reserves blocks of loopback ports in a
//! per-user registry: a directory of symbolic links from a block's first port to the cluster
//! directory. Deleting the cluster directory frees its blocks.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use worldcut_protocol::topology::Topology;

/// The ports of a real machine, taken in order.
const HOST_PORTS: Range<u16> = 7400..16384;
/// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
const LOOPBACK_PORTS: Range<u16> = 16384..32768;
const BLOCK_SIZE: u16 = 32;

pub(super) struct PortAllocator {
    registry: PathBuf,
    owner: PathBuf,
    loopback_ports: Range<u16>,
    used_host_ports: BTreeSet<(String, u16)>,
}

impl PortAllocator {
    /// `owner` is the cluster directory, which must exist.
    pub(super) fn new(owner: &Path) -> Self {
        let name = format!("worldcut-ports-{}", rustix::process::getuid().as_raw());
        Self {
            registry: std::env::temp_dir().join(name),
            owner: owner.into(),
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

    pub(super) fn allocate_port(&mut self, host: &str) -> Result<u16> {
        if !is_loopback(host) {
            let port =
                { HOST_PORTS }.find(|port| self.used_host_ports.insert((host.into(), *port)));
            return port.with_context(|| format!("{host} has no unused port in {HOST_PORTS:?}"));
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
            let mut allocator = PortAllocator::new(owner.path());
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
        let mut allocator = PortAllocator::new(Path::new("unused"));
        let ports = ["a", "b", "a"].map(|host| allocator.allocate_port(host).unwrap());
        assert_eq!(ports, [7400, 7400, 7401]);
    }
}
