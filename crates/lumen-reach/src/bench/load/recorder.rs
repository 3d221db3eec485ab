//! Collects what the players of one worker see.

use std::fmt::Display;

use anyhow::Result;
use worldcut_client::{ActionResult, GatewayError};
use worldcut_protocol::ids::{Epoch, Generation, NodeId, ObjectId};

use super::player::{Purpose, Request};
use super::{Share, bot};
use crate::bench::cohorts::Cohort;
use crate::bench::latency::WINDOW_S;
use crate::bench::recording::{
    ActionCounts, ActionRecord, ClientSummary, Disruption, Entry, Interval, Rate, RecordingWriter,
    Recovery,
};
use crate::bench::saturation::ThreadMeter;
use crate::game::actions::Action;

/// A result within this time counts toward the rate of the second that scheduled it, so that a
/// burst at the edge of the steady state is not missed. A later one counts when it arrives.
const MAX_PROMPT_RESULT_S: f64 = 1.0;

pub struct Recorder {
    /// The time of the input that is being handled.
    pub time_s: f64,
    /// The generation of the `sync` that is being handled.
    pub synced_generation: Generation,
    /// The sender of the frame that is being handled.
    pub gateway: Option<NodeId>,
    /// Explains a login that does not finish.
    pub last_error: Option<GatewayError>,
    duration_s: f64,
    summary: ClientSummary,
    thread_meter: ThreadMeter,
    writer: RecordingWriter,
}

impl Recorder {
    pub fn new(writer: RecordingWriter, duration_s: f64) -> Self {
        let (time_s, summary) = (f64::NEG_INFINITY, ClientSummary::default());
        Self {
            time_s,
            synced_generation: 0,
            gateway: None,
            last_error: None,
            duration_s,
            summary,
            thread_meter: ThreadMeter::default(),
            writer,
        }
    }

    pub fn finish(mut self, share: Share) -> Result<()> {
        self.summary.usage.index = share.index;
        self.writer.append_entry(&Entry::Clients(share, Box::new(self.summary)))?;
        self.writer.finish()
    }

    pub fn add_violation(&mut self, rule: &str, actor: ObjectId, problem: impl Display) {
        let example = format_args!("character {actor} at {:.3} s: {problem}", self.time_s);
        self.summary.violations.add_violation(rule, example);
    }

    pub fn record_unfinished(&mut self, action_count: usize, overrun_s: f64) {
        let example = format_args!(
            "{action_count} actions were not durable {overrun_s:.0} s after the load ended"
        );
        self.summary.violations.add_violation("unfinished_actions", example);
    }

    /// Returns the newest snapshot that any player has had a `durable` notice of.
    pub fn get_newest_durable(&self) -> Epoch {
        self.summary.newest_durable.values().copied().max().unwrap_or(0)
    }

    pub fn record_durable_snapshot(&mut self, generation: Generation, snapshot: Epoch) {
        let newest = self.summary.newest_durable.entry(generation).or_default();
        if snapshot > *newest {
            *newest = snapshot;
            self.summary.newest_durable_times_s.insert(generation, self.time_s);
        }
    }

    pub fn record_closed_connection(&mut self) {
        self.summary.close_times_s.push(self.time_s);
    }

    pub fn record_action(&mut self, record: ActionRecord) -> Result<()> {
        self.writer.append_entry(&Entry::Action(record))
    }

    /// Calls `update` if the report counts `request`.
    pub fn update_counts(&mut self, request: &Request, update: impl FnOnce(&mut ActionCounts)) {
        if is_counted(request) {
            update(&mut self.summary.actions);
        }
    }

    pub fn record_expectation(&mut self, rate: Rate, time_s: f64, count: f64) {
        self.summary.rates.add_counts(rate, time_s, count, 0.0);
    }

    /// Records that an action of `scheduled_s` is handled now.
    pub fn record_send_delay(&mut self, scheduled_s: f64) {
        if scheduled_s >= 0.0 {
            let window = self.summary.usage.windows.entry((scheduled_s / WINDOW_S) as u32);
            window.or_default().send_delays.record(self.time_s - scheduled_s);
        }
    }

    pub fn record_thread_usage(&mut self) {
        if (0.0..self.duration_s).contains(&self.time_s) {
            let window = self.summary.usage.windows.entry((self.time_s / WINDOW_S) as u32);
            self.thread_meter.update_window(self.time_s, window.or_default());
        }
    }

    pub fn record_attainment(&mut self, rate: Rate, scheduled_s: f64) {
        self.summary.rates.add_counts(rate, scheduled_s, 0.0, 1.0);
    }

    /// Records that an input's echo, a chat line or a quote of `scheduled_s` has arrived.
    pub fn record_live_latency(&mut self, cohort: Cohort, scheduled_s: f64) {
        if (0.0..self.duration_s).contains(&scheduled_s) {
            let index = (scheduled_s / WINDOW_S) as u32;
            self.summary.cohorts.record_latency(cohort, index, self.time_s - scheduled_s);
        }
    }

    pub fn record_chat_gap(&mut self) {
        self.summary.chat_gap_count += u64::from(self.time_s >= 0.0);
    }

    pub fn record_view_update(&mut self) {
        self.summary.rates.add_counts(Rate::ViewUpdates, self.time_s, 0.0, 1.0);
    }

    pub fn record_gateway_move(&mut self) {
        self.summary.gateway_move_count += 1;
    }

    pub fn record_reconnect(&mut self, scheduled_s: f64) {
        self.summary.rates.add_counts(Rate::Reconnects, scheduled_s, 0.0, 1.0);
    }

    pub fn record_first_result(&mut self, request: &Request) {
        let time_s = self.time_s;
        if request.purpose == Purpose::Arrival {
            let is_prompt = time_s - request.scheduled_s < MAX_PROMPT_RESULT_S;
            let counted_s = if is_prompt { request.scheduled_s } else { time_s };
            self.summary.rates.add_counts(Rate::Actions, counted_s, 0.0, 1.0);
        }
        self.update_recoveries(request, |recovery| recovery.result_times_s.push(time_s));
    }

    /// `result_s` is when `result` arrived as a provisional one. `was_connected` says that the
    /// player has been connected since `request` was scheduled.
    pub fn record_durable(
        &mut self,
        request: &Request,
        result: ActionResult,
        result_s: f64,
        was_connected: bool,
    ) {
        let time_s = self.time_s;
        self.update_recoveries(request, |recovery| recovery.durable_times_s.push(time_s));
        if !is_counted(request) {
            return;
        }
        self.summary.actions.durable += 1;
        match result.value {
            Ok(_) => self.summary.actions.succeeded += 1,
            Err(error) => *self.summary.failures.entry(error.code).or_default() += 1,
        }
        let index = (request.window_s.min(self.duration_s.next_down()) / WINDOW_S) as u32;
        let [result_latency_s, latency_s] = [result_s, time_s].map(|it| it - request.scheduled_s);
        if let Action::Move(_) = request.action {
            self.summary.cohorts.record_latency(Cohort::Moves, index, result_latency_s);
        } else if bot::is_economic(&request.action) {
            let window = self.summary.windows.entry(index).or_default();
            window.result.record(result_latency_s);
            window.durable.record(latency_s);
            let cohorts = [
                self.gateway.map(Cohort::Gateway),
                request.has_hot_target.then_some(Cohort::HotObjects),
                was_connected.then_some(Cohort::ConnectedClients),
            ];
            for cohort in cohorts.into_iter().flatten() {
                self.summary.cohorts.record_latency(cohort, index, latency_s);
            }
        }
    }

    /// For a rollback, each player calls this at its `sync`.
    pub fn start_recovery(&mut self, disruption: Disruption, start_s: f64) {
        let recovery = self.summary.recoveries.entry(disruption);
        let recovery = recovery.or_insert_with(|| Recovery { start_s, ..Recovery::default() });
        recovery.start_s = recovery.start_s.min(start_s);
        if let Disruption::Rollback(_) = disruption {
            recovery.sync_times_s.push(self.time_s);
        }
    }

    /// Records that the rollback to `generation` undid a result that had arrived at `result_s`.
    pub fn record_undone(&mut self, generation: Generation, result_s: f64) {
        if let Some(recovery) = self.summary.recoveries.get_mut(&Disruption::Rollback(generation)) {
            let instant = Interval::new(result_s, result_s);
            recovery.undone = Some(recovery.undone.map_or(instant, |undone| undone.cover(instant)));
        }
    }

    fn update_recoveries(&mut self, request: &Request, update: impl Fn(&mut Recovery)) {
        if let Purpose::Probe(disruptions) = &request.purpose {
            for disruption in disruptions {
                update(self.summary.recoveries.entry(*disruption).or_default());
            }
        }
    }
}

fn is_counted(request: &Request) -> bool {
    request.scheduled_s >= 0.0 && matches!(request.purpose, Purpose::Arrival | Purpose::Acceptance)
}
