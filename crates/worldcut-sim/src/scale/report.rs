//! Collects the durations, CPU times and message volumes of a measurement.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use serde::Serialize;
use worldcut_protocol::codec;
use worldcut_protocol::ids::{Epoch, Generation, NodeId, Role};
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::control::Directive;
use worldcut_protocol::protocol::traffic::{Payload, Traffic};
use worldcut_protocol::protocol::{Lane, Message};
use worldcut_protocol::router::Endpoint;

/// What [`super::measure_scale`] found. Volumes are means for one complete snapshot.
#[derive(Debug, Serialize)]
pub struct ScaleReport {
    pub snapshot_count: usize,
    pub rollback_count: u64,
    pub placement_count: u64,
    /// From the announcement of a cut until the last gateway knows that it is complete.
    pub median_round_ms: f64,
    /// The median of the time from a server's cut until it reports its part: the trace's `seal`.
    pub median_seal_ms: f64,
    /// The medians of the times from the announcement of a cut until the last server has cut, until
    /// it has reported its part, and until the leader announces the completion.
    pub median_step_ends_ms: [f64; 3],
    /// The same as `median_round_ms` from the cut before, which is the longest that a result waits
    /// for `durable`: its median and its maximum.
    pub median_wait_ms: f64,
    pub max_wait_ms: f64,
    /// The longest time between two completions. It includes the detection of a failure.
    pub max_pause_ms: f64,
    /// One entry for each of [`super::ScaleOptions::events`].
    pub events: Vec<EventReport>,
    /// The cores that the median and the busiest machine, and thread of each kind, used.
    pub cores: BTreeMap<String, [f64; 2]>,
    /// The longest time that a thread of each kind spent on one input.
    pub max_step_ms: BTreeMap<String, f64>,
    /// The connections that the median and the busiest machine have opened or accepted since they
    /// started.
    pub connection_counts: [f64; 2],
    /// The packets from other machines that the median and the busiest machine received for each snapshot,
    /// over routers and directly. TCP's own acknowledgements are not simulated.
    pub routed_packet_counts: [f64; 2],
    pub direct_packet_counts: [f64; 2],
    /// What the managers sent and received.
    pub manager: Volume,
    /// What all nodes sent, divided by the number of servers.
    pub per_server: BTreeMap<&'static str, Volume>,
}

/// What happened from one event until the next, or until the end of the measurement.
#[derive(Debug, Serialize)]
pub struct EventReport {
    pub rollback_count: u64,
    /// The longest time in which no further completion reached the last gateway.
    pub max_pause_ms: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Volume {
    pub message_count: f64,
    pub byte_count: f64,
}

impl Volume {
    fn add_message(&mut self, byte_count: usize) {
        self.message_count += 1.0;
        self.byte_count += byte_count as f64;
    }

    fn divide_by(self, divisor: f64) -> Self {
        Self {
            message_count: round_value(self.message_count / divisor),
            byte_count: round_value(self.byte_count / divisor),
        }
    }
}

#[derive(Default)]
struct ThreadUsage {
    machine: usize,
    total: Duration,
    max_step: Duration,
}

#[derive(Default)]
pub(super) struct Measurement {
    first_directive: Option<Directive>,
    last_directive: Directive,
    /// The time of each event, and the generation then.
    events: Vec<(Time, Generation)>,
    cut_times: BTreeMap<Epoch, Time>,
    /// When the first and the last gateway learned of each completion.
    completion_times: BTreeMap<Epoch, [Time; 2]>,
    /// When each server first reported each part, counted from its own cut.
    part_ages: HashMap<(NodeId, Epoch), Duration>,
    /// See [`ScaleReport::median_step_ends_ms`].
    step_end_times: BTreeMap<Epoch, [Time; 3]>,
    /// For each machine, the routed and the direct packets.
    packet_counts: BTreeMap<usize, [u32; 2]>,
    gateway_epochs: HashMap<NodeId, Epoch>,
    threads: HashMap<Endpoint, ThreadUsage>,
    manager: Volume,
    volumes: BTreeMap<&'static str, Volume>,
    buffer: Vec<u8>,
}

impl Measurement {
    pub(super) fn record_step(&mut self, thread: Endpoint, machine: usize, cost: Duration) {
        let usage = self.threads.entry(thread).or_default();
        *usage =
            ThreadUsage { machine, total: usage.total + cost, max_step: usage.max_step.max(cost) };
    }

    pub(super) fn record_event(&mut self, now: Time) {
        self.events.push((now, self.last_directive.generation));
    }

    pub(super) fn record_packet(&mut self, machine: usize, is_direct: bool) {
        self.packet_counts.entry(machine).or_default()[usize::from(is_direct)] += 1;
    }

    pub(super) fn record_message(
        &mut self,
        now: Time,
        (from, to): (NodeId, NodeId),
        message: &Message,
    ) {
        match message {
            // Routers carry one copy or a difference, so its size for each receiver says nothing.
            Message::Placement(_) => return,
            Message::Directive(directive) => {
                self.first_directive.get_or_insert(*directive);
                if directive.complete > self.last_directive.complete {
                    self.step_end_times.entry(directive.complete).or_default()[2] = now;
                }
                self.last_directive = *directive;
                let lead_time = directive.scheduled_time.saturating_sub(directive.send_time);
                self.cut_times.entry(directive.scheduled_cut).or_insert(now + lead_time);
            }
            Message::ServerStatus(status) => {
                for part in &status.parts {
                    if let Entry::Vacant(entry) = self.part_ages.entry((from, part.epoch)) {
                        let [cut, seal, _] = self.step_end_times.entry(part.epoch).or_default();
                        (*cut, *seal) =
                            (now.saturating_sub(*entry.insert(part.age)).max(*cut), now);
                    }
                }
            }
            _ => {}
        }
        self.buffer.clear();
        codec::encode_into(message, &mut self.buffer);
        self.volumes.entry(classify_message(message)).or_default().add_message(self.buffer.len());
        if from.role == Role::Manager || to.role == Role::Manager {
            self.manager.add_message(self.buffer.len());
        }
    }

    pub(super) fn record_completion(&mut self, now: Time, gateway: NodeId, complete: Epoch) {
        let known = self.gateway_epochs.entry(gateway).or_insert(complete);
        if complete > *known {
            *known = complete;
            self.completion_times.entry(complete).or_insert([now; 2])[1] = now;
        }
    }

    fn build_event_reports(&self, end_time: Time) -> Vec<EventReport> {
        let last_end = (end_time, self.last_directive.generation);
        let ends = self.events.iter().copied().skip(1).chain([last_end]);
        Vec::from_iter(self.events.iter().zip(ends).map(|(start, end)| {
            let mut times = Vec::from_iter(self.completion_times.values().map(|[_, last]| *last));
            times.retain(|time| (start.0..end.0).contains(time));
            times.extend([start.0, end.0]);
            times.sort_unstable();
            let max_pause = times.windows(2).map(|pair| pair[1] - pair[0]).max();
            EventReport {
                rollback_count: u64::from(end.1 - start.1),
                max_pause_ms: convert_to_ms(max_pause.unwrap_or_default()),
            }
        }))
    }

    /// Returns `None` if fewer than two snapshots have completed in `period`.
    pub(super) fn build_report(
        self,
        period: Range<Time>,
        server_count: u32,
        connection_counts: &[u32],
    ) -> Option<ScaleReport> {
        let duration = period.end - period.start;
        let measure_delay = |epoch: &Epoch, [_, time]: &[Time; 2]| {
            Some(convert_to_ms(*time - *self.cut_times.get(epoch)?))
        };
        let completions = self.completion_times.iter();
        let rounds = completions.clone().filter_map(|(epoch, times)| measure_delay(epoch, times));
        let pairs = completions.clone().zip(completions.skip(1));
        let waits =
            pairs.clone().filter_map(|((epoch, _), (_, times))| measure_delay(epoch, times));
        let [median_wait_ms, max_wait_ms] = summarize_values(waits)?;
        let pauses = pairs.map(|((_, earlier), (_, later))| later[0].saturating_sub(earlier[0]));

        let mut totals = BTreeMap::<String, Vec<Duration>>::new();
        let mut machine_totals = vec![Duration::ZERO; connection_counts.len()];
        let mut max_step_ms = BTreeMap::<String, f64>::new();
        for (thread, usage) in &self.threads {
            let kind = match thread {
                Endpoint::Node(node) => format!("{:?}", node.role).to_lowercase(),
                Endpoint::Router(_) => "router".into(),
            };
            machine_totals[usage.machine] += usage.total;
            totals.entry(kind.clone()).or_default().push(usage.total);
            let step_ms = max_step_ms.entry(kind).or_default();
            *step_ms = step_ms.max(convert_to_ms(usage.max_step));
        }
        totals.insert("machine".into(), machine_totals);
        let cores = totals.into_iter().map(|(kind, totals)| {
            Some((kind, summarize_values(totals.iter().map(|it| it.div_duration_f64(duration)))?))
        });

        let (first, last) = (self.first_directive?, self.last_directive);
        let snapshot_count = self.completion_times.len();
        let divisor = snapshot_count as f64 * f64::from(server_count);
        let measure_step = |index: usize| {
            let ends = self.step_end_times.iter().filter(|(_, times)| !times.contains(&Time::ZERO));
            let delays = ends
                .filter_map(|(epoch, times)| times[index].checked_sub(*self.cut_times.get(epoch)?));
            summarize_values(delays.map(convert_to_ms)).map_or(0.0, |[median, _]| median)
        };
        let count_packets = |index: usize| {
            summarize_values(
                self.packet_counts.values().map(|it| f64::from(it[index]) / snapshot_count as f64),
            )
        };
        Some(ScaleReport {
            events: self.build_event_reports(period.end),
            median_step_ends_ms: [0, 1, 2].map(measure_step),
            routed_packet_counts: count_packets(0)?,
            direct_packet_counts: count_packets(1)?,
            snapshot_count,
            rollback_count: u64::from(last.generation - first.generation),
            placement_count: last.placement_version - first.placement_version,
            median_round_ms: summarize_values(rounds)?[0],
            median_seal_ms: summarize_values(self.part_ages.into_values().map(convert_to_ms))?[0],
            median_wait_ms,
            max_wait_ms,
            max_pause_ms: convert_to_ms(pauses.max()?),
            cores: cores.collect::<Option<_>>()?,
            max_step_ms,
            connection_counts: summarize_values(connection_counts.iter().copied().map(f64::from))?,
            manager: self.manager.divide_by(snapshot_count as f64),
            per_server: self.volumes.iter().map(|(k, v)| (*k, v.divide_by(divisor))).collect(),
        })
    }
}

fn round_value(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

fn convert_to_ms(duration: Duration) -> f64 {
    round_value(duration.as_secs_f64() * 1e3)
}

/// Returns the median and the maximum.
fn summarize_values(values: impl Iterator<Item = f64>) -> Option<[f64; 2]> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    Some([*values.get(values.len() / 2)?, *values.last()?].map(round_value))
}

fn classify_message(message: &Message) -> &'static str {
    match message {
        Message::Traffic(Traffic { payload, .. }) => match payload {
            Payload::Batch { is_retransmission: false, .. } => "batches",
            Payload::Batch { .. } => "retransmissions",
            _ => "acknowledgements",
        },
        Message::ServerStatus(_) => "statuses",
        Message::BatchTotal(_) => "totals",
        Message::Write(_) | Message::Written(_) => "archive",
        _ if message.get_lane() == Lane::Control => "other_control",
        _ => "other",
    }
}
