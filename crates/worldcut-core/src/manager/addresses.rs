//! Chooses the addresses at which a manager reaches other nodes.
//!
//! They normally come from its catalog. But a catalog cannot advance without them, so two sources
//! take precedence until it has caught up: a newer placement from the leader, and the hosts that an
//! operator has given a stopped cluster.

use std::sync::Arc;

use super::catalog::{Catalog, Change};
use crate::placement::Placement;
use crate::topology::{Hosts, Topology};

pub(super) struct Addresses {
    /// The topology that the transport has.
    pub topology: Arc<Topology>,
    /// The same, before `new_hosts` were applied to it.
    source: Arc<Topology>,
    new_hosts: Hosts,
    announced_placement: Option<Arc<Placement>>,
}

impl Addresses {
    pub(super) fn new(topology: Arc<Topology>, has_new_hosts: bool) -> Self {
        let new_hosts = if has_new_hosts { topology.list_hosts() } else { Hosts::new() };
        Self { source: topology.clone(), topology, new_hosts, announced_placement: None }
    }

    pub(super) fn handle_placement(&mut self, placement: Arc<Placement>) {
        self.announced_placement = Some(placement);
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
        if Arc::ptr_eq(&placement.topology, &self.source) {
            return None;
        }
        self.source = placement.topology.clone();
        let topology =
            self.source.with_hosts(&self.new_hosts).map_or(self.source.clone(), Arc::new);
        (std::mem::replace(&mut self.topology, topology.clone()) != topology).then_some(topology)
    }
}
