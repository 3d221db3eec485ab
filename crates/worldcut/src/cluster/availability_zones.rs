//! Labels machines with availability zones. A zone is a rack with a name in `manager.zone_names`.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use utoipa::ToSchema;
use worldcut_protocol::failure_domains::has_racks;
use worldcut_protocol::names::join_names;
use worldcut_protocol::protocol::admin::ZoneLossForecast;

use super::{Config, Membership};

/// With fewer zones, one of them has the majority of the voters and of each replica group.
const MIN_ZONE_COUNT: usize = 3;

/// The worst effects that the loss of any one availability zone would have on the cluster as it is now.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ZoneLossReport {
    /// Whether machines have zones or racks. Otherwise each machine counts as a zone.
    pub has_zones: bool,
    /// The number of zones.
    pub zone_count: usize,
    /// The zone with the most machines.
    pub largest_zone: String,
    /// Whether a majority of the voting managers would remain.
    pub keeps_manager_quorum: bool,
    /// Whether two replicas of every shard would remain.
    pub keeps_replica_quorums: bool,
    /// The memory that the other machines would lack for the zone's shards.
    pub missing_memory_bytes: u64,
    /// The disk space that the other machines would lack for three replicas of every shard.
    pub missing_disk_bytes: u64,
    /// Each of those shortages, and what to add.
    pub shortages: Vec<String>,
    /// The verdict in one line.
    pub summary: String,
}

impl From<ZoneLossForecast> for ZoneLossReport {
    fn from(forecast: ZoneLossForecast) -> Self {
        let ZoneLossForecast { has_zones, zone_count, .. } = forecast;
        let verdict = match forecast.shortages.is_empty() {
            true => "would fit in memory, on disk and in the quorums",
            false => "would not fit",
        };
        let summary = match has_zones {
            true => format!("the loss of one of {zone_count} zones {verdict}"),
            false => format!("no zones are labelled; the loss of one machine {verdict}"),
        };
        Self {
            has_zones,
            zone_count,
            largest_zone: forecast.largest_zone,
            keeps_manager_quorum: forecast.keeps_manager_quorum,
            keeps_replica_quorums: forecast.keeps_replica_quorums,
            missing_memory_bytes: forecast.missing_memory_bytes,
            missing_disk_bytes: forecast.missing_disk_bytes,
            shortages: forecast.shortages,
            summary,
        }
    }
}

impl Config {
    /// Makes a new cluster put machine `k` in `zones[k]`. It must follow all overrides.
    pub(crate) fn assign_zones(&mut self, zones: &[String]) -> Result<()> {
        let (zone_count, machine_count) = (zones.len(), self.get_shape().machines as usize);
        ensure!(
            zones.is_empty() || zone_count == machine_count,
            "--zones has {zone_count} entries; expected one for each of the {machine_count} hosts"
        );
        let (mut names, mut racks) = (Vec::new(), Vec::new());
        for zone in zones.iter().map(|zone| zone.trim()) {
            ensure!(!zone.is_empty(), "--zones has an empty name for machine-{}", racks.len());
            let rack = names.iter().position(|name| *name == zone).unwrap_or(names.len());
            names.extend((rack == names.len()).then_some(zone));
            racks.push(rack as u32);
        }
        // A backup's configuration has the names of another cluster's zones.
        let has_stale_names = !self.get_settings().manager.zone_names.is_empty()
            && self.get_shape().machines_per_rack.unwrap_or(1) == 1;
        if !names.is_empty() || has_stale_names {
            self.apply_overrides(&[format!("manager.zone_names={}", toml::Value::from(names))])?;
        }
        self.racks = racks;
        Ok(())
    }
}

impl Membership<'_> {
    /// Returns a warning if a new cluster on several hosts would not survive the loss of a zone.
    pub(crate) fn describe_zone_risk(&self) -> Option<String> {
        let topology = self.cluster.get_topology();
        let mut racks = Vec::from_iter(topology.machines.values().map(|machine| machine.rack));
        racks.sort_unstable();
        let mut sizes = Vec::from_iter(racks.chunk_by(PartialEq::eq).map(<[u32]>::len));
        sizes.sort_unstable();
        let is_labelled = !self.cluster.get_config().get_settings().manager.zone_names.is_empty();
        if !is_labelled && !has_racks(&topology.machines) {
            return (topology.count_hosts() > MIN_ZONE_COUNT).then(|| {
                "the hosts have no availability zones, so hosts that fail together may hold two \
                 replicas of a shard, or most of the managers; name each host's zone with --zones"
                    .into()
            });
        }
        // A store takes up to a third more than its share, so that groups span zones.
        let smaller_count: usize = sizes.iter().rev().skip(MIN_ZONE_COUNT - 1).sum();
        (4 * smaller_count < racks.len() || 2 * sizes.last()? > racks.len()).then(|| {
            format!(
                "the zones have {} hosts, so the loss of one can stop the world; use three or more \
                 zones of about equal size",
                join_names(sizes)
            )
        })
    }

    /// Returns the rack of a new machine, or `None` if it gets one of its own.
    pub(crate) fn resolve_rack(
        &self,
        zone: Option<&str>,
        rack: Option<u32>,
    ) -> Result<Option<u32>> {
        let names = &self.cluster.get_config().get_settings().manager.zone_names;
        let Some(zone) = zone else {
            ensure!(
                rack.is_some() || names.is_empty(),
                "this cluster has zones, so a machine needs --zone with one of {names:?}"
            );
            return Ok(rack);
        };
        let index = names.iter().position(|name| name == zone).with_context(|| {
            format!(
                "--zone is {zone:?}, but manager.zone_names is {names:?}; append a new zone to that \
                 setting first"
            )
        })?;
        Ok(Some(index as u32))
    }
}
