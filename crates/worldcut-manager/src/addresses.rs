//! Chooses the addresses at which a manager reaches other nodes.
//!
//! They normally come from its catalog. But a catalog cannot advance without them, so two sources
//! take precedence until it has caught up: a newer placement from the leader, and the hosts that an
//! operator has given a stopped cluster. The first leader commits its own such hosts before it does
//! anything else, and the other managers then discard theirs.

use std::sync::Arc;

use worldcut_protocol::placement::Placement;
use worldcut_protocol::topology::{Hosts, Topology};

use super::catalog::{Catalog, Change};

pub(super) struct Addresses {
    /// The topology that the transport has.
    pub topology: Arc<Topology>,
    /// The same, before `new_hosts` were applied to it. `None` after they were discarded.
    source: Option<Arc<Topology>>,
    new_hosts: Hosts,
    announced_placement: Option<Arc<Placement>>,
}

impl Addresses {
    pub(super) fn new(topology: Arc<Topology>, has_new_hosts: bool) -> Self {
        let new_hosts = if has_new_hosts { topology.list_hosts() } else { Hosts::new() };
        Self { source: Some(topology.clone()), topology, new_hosts, announced_placement: None }
    }

    pub(super) fn handle_placement(&mut self, placement: Arc<Placement>) {
        self.adopt_leader_hosts(&placement.topology);
        self.announced_placement = Some(placement);
    }

    /// Discards the new hosts, given the `topology` of a running leader. Otherwise a typo in this
    /// manager's directory would be committed whenever it is next elected.
    pub(super) fn adopt_leader_hosts(&mut self, topology: &Topology) {
        let new_hosts = std::mem::take(&mut self.new_hosts);
        if !new_hosts.is_empty() && topology.with_hosts(&new_hosts).is_some() {
            tracing::warn!("ignoring `machine readdress`: the leader has committed other hosts");
            self.source = None;
        }
    }

    /// Returns the change that must be committed before any node or tool receives `catalog`.
    pub(super) fn plan_change(&self, catalog: &Catalog) -> Option<Change> {
        let placement = catalog.placement.as_ref().filter(|_| !self.new_hosts.is_empty())?;
        placement.topology.with_hosts(&self.new_hosts)?;
        Some(Change::SetHosts(self.new_hosts.clone()))
    }

    /// Returns the transport's next topology, if it changes. A restarted manager has no `catalog`.
    pub(super) fn update_topology(&mut self, catalog: Option<&Catalog>) -> Option<Arc<Topology>> {
        if let Some(catalog) = catalog.filter(|catalog| catalog.placement.is_some()) {
            self.announced_placement.take_if(|it| it.version <= catalog.get_placement_version());
            if self.plan_change(catalog).is_none() {
                self.new_hosts.clear();
            }
        }
        let placement =
            self.announced_placement.as_ref().or_else(|| catalog?.placement.as_ref())?;
        if self.source.as_ref().is_some_and(|source| Arc::ptr_eq(source, &placement.topology)) {
            return None;
        }
        let source = self.source.insert(placement.topology.clone());
        let topology = source.with_hosts(&self.new_hosts).map_or(source.clone(), Arc::new);
        (std::mem::replace(&mut self.topology, topology.clone()) != topology).then_some(topology)
    }
}
