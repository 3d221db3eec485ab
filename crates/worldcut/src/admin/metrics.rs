//! Prometheus metrics, computed from the status that every node already sends to the leader.
//!
//! Only the leader exports the cluster's series, so scraping all managers counts nothing twice,
//! and a thousand servers need no listener or scrape target of their own.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus, NodeStatus};
use worldcut_protocol::protocol::latency::{LATENCY_BOUNDS_MS, LatencyHistogram};
use worldcut_protocol::protocol::trace::Lateness;

use super::overview::list_replica_health;
use crate::cluster::{HandlerSummary, format_machine};
use crate::runtime::expiry::list_expiries;

const TICK_GAP_BOUNDS_MS: [u32; 8] = [52, 55, 60, 75, 100, 200, 500, 1000];
const RECENT_ROLLBACK_AGE: Duration = Duration::from_mins(10);

/// A metric's name, type and help text, and a function that returns its value if it has one.
struct Metric<T>(&'static str, MetricType, &'static str, fn(&T) -> Option<f64>);

#[rustfmt::skip]
const CLUSTER_METRICS: &[Metric<ClusterStatus>] = &[
    Metric("generation", Gauge, "The current generation; each rollback, patch and cold start increments it",
        |status| Some(status.placement.as_ref()?.generation.into())),
    Metric("recent_rollbacks", Gauge, "The generations of the last 10 minutes that may have undone an action",
        |status| Some(count_recent_rollbacks(status) as f64)),
    Metric("warnings", Gauge, "The conditions in `status` that need an operator",
        |status| Some(status.warnings.len() as f64)),
    Metric("gateways_up", Gauge, "The gateways that report to the leader",
        |status| Some(count_gateways(status) as f64)),
    Metric("certificate_expiry_timestamp_seconds", Gauge, "When the first certificate of any node expires",
        |status| Some(list_expiries(status).map(|(.., time_s)| time_s).min()? as f64)),
    Metric("snapshots_completed", Counter, "Snapshots that have completed",
        |status| Some(status.completed_count as f64)),
    Metric("snapshot_id", Gauge, "The newest complete snapshot",
        |status| Some(status.newest_complete_snapshot as f64)),
    Metric("snapshot_age_seconds", Gauge, "The time since a snapshot last completed",
        |status| Some(status.milliseconds_since_snapshot as f64 / 1e3)),
    Metric("idle", Gauge, "Whether no snapshot is taken because nothing changes",
        |status| Some(status.is_idle.into())),
    Metric("backup_age_seconds", Gauge, "The time since the newest backup was last known to be current",
        |status| Some(status.backup_age_ms? as f64 / 1e3)),
    Metric("snapshot_duration_seconds", Gauge, "From the newest snapshot's cut until it was durable",
        |status| Some(f64::from(status.recent_snapshots.last()?.duration_ms) / 1e3)),
    Metric("snapshot_bytes", Gauge, "The size of the newest snapshot's changes",
        |status| Some(status.recent_snapshots.last()?.byte_count as f64)),
    Metric("snapshot_in_flight_messages", Gauge, "The in-flight messages in the newest snapshot",
        |status| Some(status.recent_snapshots.last()?.in_flight_count as f64)),
    Metric("objects", Gauge, "The objects in the newest snapshot",
        |status| Some(status.recent_snapshots.last()?.object_count as f64)),
    Metric("gold_supply", Gauge, "The gold in the newest snapshot",
        |status| Some(status.recent_snapshots.last()?.gold_supply as f64)),
    Metric("zones", Gauge, "The availability zones or racks; absent if each machine is its own",
        |status| Some(status.zone_loss.as_ref().filter(|it| it.has_zones)?.zone_count as f64)),
    Metric("zone_loss_keeps_quorums", Gauge, "Whether the managers and every replica group would keep a quorum after the loss of any zone",
        |status| status.zone_loss.as_ref().map(|it| (it.keeps_manager_quorum && it.keeps_replica_quorums).into())),
    Metric("zone_loss_missing_memory_bytes", Gauge, "The most memory that would be missing after the loss of a zone",
        |status| Some(status.zone_loss.as_ref()?.missing_memory_bytes as f64)),
    Metric("zone_loss_missing_disk_bytes", Gauge, "The most disk space that three replicas would lack after the loss of a zone",
        |status| Some(status.zone_loss.as_ref()?.missing_disk_bytes as f64)),
    Metric("replica_groups_degraded", Gauge, "Replica groups with a store that is down, failing or incomplete",
        |status| Some(list_replica_health(status).iter().filter(|group| group.intact_count < group.store_count || group.lacks_transfers).count() as f64)),
    Metric("replica_groups_below_quorum", Gauge, "Replica groups that keep snapshots from completing",
        |status| Some(list_replica_health(status).iter().filter(|group| group.intact_count < group.quorum).count() as f64)),
];

#[rustfmt::skip]
const NODE_METRICS: &[Metric<NodeStatus>] = &[
    Metric("node_up", Gauge, "Whether the node reports to the leader",
        |node| (!node.is_switched_off).then_some(node.is_up.into())),
    Metric("server_shards", Gauge, "The shards that the server owns",
        |node| Some(node.server.as_ref()?.shards.len() as f64)),
    Metric("server_objects", Gauge, "The objects in the server's shards",
        |node| Some(node.server.as_ref()?.shards.iter().map(|shard| f64::from(shard.object_count)).sum())),
    Metric("server_live_bytes", Gauge, "The size of the rows that the server has in memory",
        |node| Some(node.server.as_ref()?.shards.iter().map(|shard| shard.live_bytes as f64).sum())),
    Metric("server_nonresident_objects", Gauge, "The objects whose cold rows are not in memory",
        |node| Some(node.server.as_ref()?.residency.nonresident_count as f64)),
    Metric("server_max_resident_bytes", Gauge, "The size of rows above which the server evicts, or 0",
        |node| Some(node.server.as_ref()?.residency.max_resident_bytes as f64)),
    Metric("server_evictions", Counter, "Objects whose cold rows the server has evicted",
        |node| Some(node.server.as_ref()?.residency.eviction_count as f64)),
    Metric("server_miss_wait_seconds", Counter, "The time that work has waited for objects",
        |node| Some(node.server.as_ref()?.residency.miss_latencies_ms.iter().map(|(ms, count)| f64::from(*ms) / 1e3 * *count as f64).sum())),
    Metric("server_misses", Counter, "Objects that work has waited for",
        |node| Some(node.server.as_ref()?.residency.miss_latencies_ms.iter().map(|(_, count)| *count as f64).sum())),
    Metric("server_busy_ratio", Gauge, "The fraction of the last second spent in game logic",
        |node| Some(node.server.as_ref()?.busy_fraction.into())),
    Metric("server_ticks", Counter, "Ticks",
        |node| Some(node.server.as_ref()?.tick_count as f64)),
    Metric("server_messages", Counter, "Messages sent to other servers",
        |node| Some(node.server.as_ref()?.cross_server_message_count as f64)),
    Metric("server_migrations", Counter, "Objects sent to other servers",
        |node| Some(node.server.as_ref()?.migration_count as f64)),
    Metric("server_overloaded", Counter, "Actions and requests refused as overloaded",
        |node| Some(node.server.as_ref()?.overloaded_count as f64)),
    Metric("server_changed_bytes", Counter, "The size of the row values that handlers changed",
        |node| Some(node.server.as_ref()?.changed_bytes as f64)),
    Metric("store_disk_bytes", Gauge, "The size of the store's files",
        |node| Some(node.store.as_ref()?.disk_bytes as f64)),
    Metric("store_free_bytes", Gauge, "The free space of the store's file system",
        |node| Some(node.store.as_ref()?.free_bytes? as f64)),
    Metric("store_written_bytes", Counter, "Bytes written, compaction and repair included",
        |node| Some(node.store.as_ref()?.written_bytes as f64)),
    Metric("store_repaired_bytes", Counter, "Bytes copied from other stores to restore a replica",
        |node| Some(node.store.as_ref()?.repaired_bytes as f64)),
    Metric("store_corrupt_blocks", Counter, "Blocks that failed a read or their checksum",
        |node| Some(node.store.as_ref()?.corrupt_block_count as f64)),
    Metric("store_disk_failing", Gauge, "Whether the store's last write failed",
        |node| Some(node.store.as_ref()?.disk_error.is_some().into())),
    Metric("store_transfer_bytes", Gauge, "The size of the store's transfer log",
        |node| Some(node.store.as_ref()?.transfer_log.disk_bytes as f64)),
    Metric("store_transfers_lack_space", Gauge, "Whether transfer records expire for lack of disk space",
        |node| Some(node.store.as_ref()?.transfer_log.lacks_space.into())),
    Metric("store_damaged_transfer_segments", Gauge, "Segments of the transfer log that await a repair",
        |node| Some(node.store.as_ref()?.transfer_log.damaged_segment_count.into())),
    Metric("gateway_connections", Gauge, "Connected clients",
        |node| Some(node.gateway?.connection_count.into())),
];

#[rustfmt::skip]
const HANDLER_METRICS: &[Metric<HandlerSummary>] = &[
    Metric("handler_runs", Counter, "Runs of the handler on all servers",
        |handler| Some(handler.run_count as f64)),
    Metric("handler_errors", Counter, "Runs that returned an error or panicked",
        |handler| Some(handler.error_count as f64)),
    Metric("handler_busy_seconds", Counter, "The tick threads' time in the handler",
        |handler| Some(handler.busy_seconds)),
    Metric("handler_quarantined", Gauge, "Whether the handler is quarantined on any object",
        |handler| Some(handler.is_quarantined().into())),
];

#[rustfmt::skip]
const TRACE_METRICS: &[Metric<Lateness>] = &[
    Metric("snapshots_awaiting", Gauge, "Snapshots of the last minute whose latest machine and step this was",
        |lateness| Some(lateness.awaited_count.into())),
    Metric("snapshot_lateness_seconds", Gauge, "The last minute's mean of what the step added to the machine's delay against the median server",
        |lateness| Some(f64::from(lateness.mean_ms) / 1e3)),
];

/// Returns how many gateways are up.
pub(super) fn count_gateways(status: &ClusterStatus) -> usize {
    status.nodes.iter().filter(|(id, node)| id.role == Role::Gateway && node.is_up).count()
}

fn count_recent_rollbacks(status: &ClusterStatus) -> usize {
    let times = status.list_lossy_rollbacks().map(|it| Duration::from_millis(it.unix_time_ms));
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    times.filter(|time| now.abs_diff(*time) < RECENT_ROLLBACK_AGE).count()
}

/// Returns the metrics that `manager` exports. `status` is `None` if no leader answers.
pub(super) fn encode_metrics(
    manager: NodeId,
    mut status: Option<ClusterStatus>,
) -> anyhow::Result<String> {
    // The last report of a node that is down describes what others have taken over.
    for node in status.iter_mut().flat_map(|it| it.nodes.values_mut()).filter(|it| !it.is_up) {
        (node.server, node.store, node.gateway) = (None, None, None);
    }
    let mut registry = Registry::with_prefix("worldcut");
    registry.register_collector(Box::new(Scrape { manager, status }));
    let mut output = String::new();
    text::encode(&mut output, &registry)?;
    Ok(output)
}

#[derive(Debug)]
struct Scrape {
    manager: NodeId,
    status: Option<ClusterStatus>,
}

impl Collector for Scrape {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let led = self.status.as_ref().filter(|status| status.leader == self.manager);
        for (name, help, value) in [
            ("manager_has_leader", "Whether this manager reaches a leader", self.status.is_some()),
            ("manager_is_leader", "Whether this manager is the leader", led.is_some()),
        ] {
            encoder.encode_descriptor(name, help, None, Gauge)?.encode_gauge(&u32::from(value))?;
        }
        let Some(status) = led else { return Ok(()) };
        encode_state(&mut encoder, &status.state)?;
        encode_save_stall(&mut encoder, status)?;
        encode_tick_gaps(&mut encoder, status)?;
        encode_durable_latencies(&mut encoder, status)?;
        encode_trace(&mut encoder, status)?;
        for Metric(name, metric_type, help, get_value) in CLUSTER_METRICS {
            let mut metric = encoder.encode_descriptor(name, help, None, *metric_type)?;
            get_value(status)
                .map_or(Ok(()), |value| encode_value(&mut metric, *metric_type, value))?;
        }
        let handlers = HandlerSummary::list_from_status(status);
        for Metric(name, metric_type, help, get_value) in HANDLER_METRICS {
            let mut metric = encoder.encode_descriptor(name, help, None, *metric_type)?;
            for (handler, value) in handlers.iter().filter_map(|it| Some((it, get_value(it)?))) {
                let labels = [("handler", handler.name.clone()), ("tag", handler.tag.to_string())];
                encode_value(&mut metric.encode_family(&labels)?, *metric_type, value)?;
            }
        }
        for it in &status.game_metrics {
            let (name, metric_type) =
                (format!("game_{}", it.name), if it.is_counter { Counter } else { Gauge });
            encode_value(
                &mut encoder.encode_descriptor(&name, &it.help, None, metric_type)?,
                metric_type,
                it.value,
            )?;
        }
        for Metric(name, metric_type, help, get_value) in NODE_METRICS {
            let mut metric = encoder.encode_descriptor(name, help, None, *metric_type)?;
            for (id, value) in
                status.nodes.iter().filter_map(|(id, node)| Some((id, get_value(node)?)))
            {
                let labels = [("node", id.to_string()), ("role", id.role.get_name().into())];
                encode_value(&mut metric.encode_family(&labels)?, *metric_type, value)?;
            }
        }
        Ok(())
    }
}

fn encode_value(metric: &mut MetricEncoder, metric_type: MetricType, value: f64) -> fmt::Result {
    match metric_type {
        Counter => metric.encode_counter::<NoLabelSet, _, f64>(&value, None),
        _ => metric.encode_gauge(&value),
    }
}

fn encode_state(encoder: &mut DescriptorEncoder, state: &ClusterState) -> fmt::Result {
    let mut metric =
        encoder.encode_descriptor("state", "1 for the cluster's state", None, Gauge)?;
    for (name, is_current) in [
        ("starting", *state == ClusterState::Starting),
        ("running", *state == ClusterState::Running),
        ("recovering", *state == ClusterState::Recovering),
        ("blocked", matches!(state, ClusterState::Blocked { .. })),
    ] {
        metric.encode_family(&[("state", name)])?.encode_gauge(&u32::from(is_current))?;
    }
    Ok(())
}

fn encode_save_stall(encoder: &mut DescriptorEncoder, status: &ClusterStatus) -> fmt::Result {
    let help = "Present while the world runs and a snapshot is overdue";
    let mut metric = encoder.encode_descriptor("not_saving", help, None, Gauge)?;
    let Some(stall) = &status.save_stall else { return Ok(()) };
    let labels = [("cause", stall.cause.get_name()), ("action", stall.cause.get_action())];
    metric.encode_family(&labels)?.encode_gauge(&1_u32)
}

fn encode_trace(encoder: &mut DescriptorEncoder, status: &ClusterStatus) -> fmt::Result {
    let help = "The last minute's mean duration of a snapshot's step, for the median server";
    let mut metric = encoder.encode_descriptor("snapshot_step_seconds", help, None, Gauge)?;
    for (step, duration_ms) in &status.trace.step_durations_ms {
        let labels = [("step", step.get_name())];
        metric.encode_family(&labels)?.encode_gauge(&(f64::from(*duration_ms) / 1e3))?;
    }
    for Metric(name, metric_type, help, get_value) in TRACE_METRICS {
        let mut metric = encoder.encode_descriptor(name, help, None, *metric_type)?;
        for (machine, steps) in &status.trace.machines {
            for (step, value) in steps.iter().filter_map(|(step, it)| Some((step, get_value(it)?)))
            {
                let labels =
                    [("machine", format_machine(*machine)), ("step", step.get_name().into())];
                encode_value(&mut metric.encode_family(&labels)?, *metric_type, value)?;
            }
        }
    }
    Ok(())
}

fn encode_tick_gaps(encoder: &mut DescriptorEncoder, status: &ClusterStatus) -> fmt::Result {
    let (name, help) =
        ("server_tick_gap_seconds", "From the start of one tick to that of the next");
    let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for (id, load) in status.nodes.iter().filter_map(|(id, node)| Some((id, node.server.as_ref()?)))
    {
        let (mut counts, mut sum_s) = ([0; TICK_GAP_BOUNDS_MS.len() + 1], 0.0);
        for &(gap_ms, count) in &load.tick_gaps_ms {
            counts[TICK_GAP_BOUNDS_MS.partition_point(|bound_ms| *bound_ms < gap_ms)] += count;
            sum_s += f64::from(gap_ms) * count as f64 / 1e3;
        }
        encode_histogram(&mut metric, *id, &TICK_GAP_BOUNDS_MS, &counts, sum_s)?;
    }
    Ok(())
}

fn encode_durable_latencies(
    encoder: &mut DescriptorEncoder,
    status: &ClusterStatus,
) -> fmt::Result {
    let (name, help) = (
        "gateway_durable_latency_seconds",
        "From the arrival of an action at the gateway until its `durable` notice",
    );
    let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for (id, gateway) in status.nodes.iter().filter_map(|(id, node)| Some((id, node.gateway?))) {
        let LatencyHistogram { counts, sum_us } = gateway.durable_latencies;
        encode_histogram(&mut metric, *id, &LATENCY_BOUNDS_MS, &counts, sum_us as f64 / 1e6)?;
    }
    Ok(())
}

/// `counts` has one count for each of `bounds_ms`, and one for the values above them all.
fn encode_histogram(
    metric: &mut MetricEncoder,
    node: NodeId,
    bounds_ms: &[u32],
    counts: &[u64],
    sum_s: f64,
) -> fmt::Result {
    let bounds = bounds_ms.iter().map(|bound_ms| f64::from(*bound_ms) / 1e3).chain([f64::MAX]);
    let buckets = Vec::from_iter(bounds.zip(counts.iter().copied()));
    let labels = [("node", node.to_string())];
    let mut family = metric.encode_family(&labels)?;
    family.encode_histogram::<NoLabelSet>(sum_s, counts.iter().sum(), &buckets, None)
}
