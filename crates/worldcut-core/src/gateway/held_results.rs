//! Lets a result share one packet with its `durable` notice.
//!
//! A packet to a client costs more than all the rest of a gateway's work on an action. So a gateway
//! with thousands of results a second holds each small one until its socket has another frame, if
//! notices have been following soon enough. `journal/decisions/gateway-cost.md` has the measurements.

use std::time::Duration;

use worldcut_client::protocol::GatewayFrame;
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;
use worldcut_protocol::settings::GatewaySettings;

use super::rate_meter::RateMeter;
use super::{Output, SocketId};

/// Results may wait this long for each one that the gateway sends in a second: 20 ms when their
/// packets take a tenth of its thread.
const DELAY_PER_RESULT_RATE: Duration = Duration::from_micros(2);
/// A few clients that each wait for a result before their next action have a high rate only
/// because nothing delays them.
const DELAY_PER_CONNECTION: Duration = Duration::from_micros(20);
/// A result waits for its notice for at most this many times `gateway.max_linger_us`.
const MAX_HELD_PASS_COUNT: u32 = 10;
/// A larger value would leave little space in a packet, and must count among the unsent bytes.
const MAX_VALUE_BYTES: usize = 512;
/// The weight of a new sample in the mean time from a result to its notice is one in this many.
const SMOOTHING_DIVISOR: u32 = 4;

pub struct HeldResults {
    max_delay: Duration,
    /// How many results and connections each one counts as. Only the simulator sets more than 1.
    pub load_factor: u32,
    result_rate: RateMeter,
    /// The epoch and the time of one result that is not durable yet.
    sampled_result: Option<(Epoch, Time)>,
    mean_notice_delay: Duration,
    /// Each with the time at which it was first held, oldest first.
    results: Vec<(Time, SocketId, Output)>,
    /// Reused: the sockets that are written to in any case, in ascending order.
    written_sockets: Vec<SocketId>,
}

impl HeldResults {
    pub fn new(now: Time, settings: &GatewaySettings) -> Self {
        let max_delay = Duration::from_micros(settings.max_linger_us) * MAX_HELD_PASS_COUNT;
        Self {
            max_delay,
            load_factor: 1,
            result_rate: RateMeter::new(now),
            sampled_result: None,
            mean_notice_delay: max_delay,
            results: Vec::new(),
            written_sockets: Vec::new(),
        }
    }

    pub fn get_held_count(&self) -> usize {
        self.results.len()
    }

    /// Removes the results that can wait from `outputs`, and prepends those that are due. Each
    /// socket's outputs keep their order.
    pub fn exchange_outputs(
        &mut self,
        now: Time,
        connection_count: u32,
        outputs: &mut Vec<(SocketId, Output)>,
    ) {
        let delay = self.choose_delay(now, connection_count, outputs);
        if delay.is_zero() && self.results.is_empty() {
            return;
        }
        let is_due = |start: Time| now >= start + delay;
        let new = outputs.iter().filter(|(_, output)| is_due(now) || !is_small_result(output));
        let old = self.results.iter().take_while(|(start, ..)| is_due(*start));
        self.written_sockets.clear();
        self.written_sockets.extend(new.map(|it| it.0).chain(old.map(|it| it.1)));
        self.written_sockets.sort_unstable();
        let is_written = |socket| self.written_sockets.binary_search(&socket).is_ok();
        let held = outputs.extract_if(.., |(socket, _)| !is_written(*socket));
        self.results.extend(held.map(|(socket, output)| (now, socket, output)));
        if !self.written_sockets.is_empty() {
            let released = self.results.extract_if(.., |(_, socket, _)| is_written(*socket));
            outputs.splice(..0, released.map(|(_, socket, output)| (socket, output)));
        }
    }

    /// Returns how long a result may wait, which is zero unless its notice is likely to come first.
    fn choose_delay(
        &mut self,
        now: Time,
        connection_count: u32,
        outputs: &[(SocketId, Output)],
    ) -> Duration {
        let mut result_count = 0;
        for (_, output) in outputs {
            match output {
                Output::Frame(GatewayFrame::Result(frame)) => {
                    result_count += 1;
                    self.sampled_result.get_or_insert((frame.result.epoch, now));
                }
                Output::Frame(GatewayFrame::Durable(durable)) => {
                    let sample = self.sampled_result.take_if(|it| it.0 <= durable.snapshot);
                    if let Some((_, time)) = sample {
                        let old_sum = self.mean_notice_delay * (SMOOTHING_DIVISOR - 1);
                        let notice_delay = (now - time).min(2 * self.max_delay);
                        self.mean_notice_delay = (old_sum + notice_delay) / SMOOTHING_DIVISOR;
                    }
                }
                _ => {}
            }
        }
        let delay = (DELAY_PER_RESULT_RATE * self.result_rate.measure_rate(now, result_count))
            .min(DELAY_PER_CONNECTION * connection_count)
            .saturating_mul(self.load_factor)
            .min(self.max_delay);
        let is_stalled = self.sampled_result.is_some_and(|(_, time)| now - time > 2 * delay);
        if is_stalled || self.mean_notice_delay >= delay { Duration::ZERO } else { delay }
    }
}

fn is_small_result(output: &Output) -> bool {
    let Output::Frame(GatewayFrame::Result(frame)) = output else { return false };
    frame.result.value.as_ref().is_ok_and(|value| value.as_str().len() <= MAX_VALUE_BYTES)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, VecDeque};

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;
    use worldcut_client::protocol::{ActionResult, Durable, ResultFrame};

    use super::*;

    const MAX_DELAY_MS: u64 = 50;

    /// Plays 2 s in steps of 1 ms, in which a result is durable after its second's `notice_delays_ms`. Checks
    /// that each socket gets its outputs in order. Returns the writes for each result, and the
    /// longest delay of an output in ms.
    fn simulate_load(
        results_per_ms: u64,
        connection_count: u32,
        notice_delays_ms: [u64; 2],
    ) -> (f64, u64) {
        let (start, mut rng) = (Time::ZERO, Pcg64::seed_from_u64(1));
        let settings = GatewaySettings { max_linger_us: 100 * MAX_DELAY_MS, ..Default::default() };
        let mut held = HeldResults::new(start, &settings);
        let mut expected = BTreeMap::<SocketId, VecDeque<(u64, Output)>>::new();
        let mut notices = BTreeMap::<u64, Vec<_>>::new();
        let (mut write_count, mut max_delay_ms) = (0, 0);
        for time_ms in 0..2_000 + notice_delays_ms[1] + MAX_DELAY_MS {
            let mut outputs = notices.remove(&time_ms).unwrap_or_default();
            for seq in (0..results_per_ms).filter(|_| time_ms < 2_000) {
                let socket = SocketId(rng.random_range(0..connection_count).into());
                let value = Ok(serde_json::from_str("1").unwrap());
                let result =
                    ActionResult { start_epoch: time_ms, epoch: time_ms, value, value_error: None };
                outputs.push((
                    socket,
                    Output::Frame(GatewayFrame::Result(ResultFrame { seq, result })),
                ));
                let notice = GatewayFrame::Durable(Durable { snapshot: time_ms, seqs: vec![seq] });
                notices
                    .entry(time_ms + notice_delays_ms[time_ms as usize / 1_000])
                    .or_default()
                    .push((socket, Output::Frame(notice)));
            }
            for (socket, output) in &outputs {
                expected.entry(*socket).or_default().push_back((time_ms, output.clone()));
            }
            let now = start + Duration::from_millis(time_ms);
            held.exchange_outputs(now, connection_count, &mut outputs);
            outputs.sort_by_key(|(socket, _)| *socket);
            write_count += outputs.chunk_by(|a, b| a.0 == b.0).count();
            for (socket, output) in outputs {
                let (sent_ms, first) = expected.get_mut(&socket).unwrap().pop_front().unwrap();
                assert_eq!(output, first);
                assert!(sent_ms == time_ms || is_small_result(&output));
                max_delay_ms = max_delay_ms.max(time_ms - sent_ms);
            }
        }
        assert!(expected.values().all(VecDeque::is_empty));
        (write_count as f64 / (2_000 * results_per_ms) as f64, max_delay_ms)
    }

    #[test]
    fn a_busy_gateway_sends_a_result_with_its_notice() {
        let (writes_per_result, max_delay_ms) = simulate_load(20, 5_000, [15; 2]);
        assert!(writes_per_result < 1.2, "{writes_per_result}");
        assert_eq!(max_delay_ms, 15);
    }

    #[test]
    fn a_held_result_is_sent_at_the_limit_if_saving_stops() {
        assert_eq!(simulate_load(50, 5_000, [15, 3_000]).1, MAX_DELAY_MS);
    }

    #[test]
    fn no_result_waits_at_a_low_rate_or_for_few_clients_or_for_a_late_notice() {
        for (results_per_ms, connection_count, notice_delay_ms) in
            [(2, 5_000, 15), (50, 100, 15), (50, 5_000, 60), (50, 5_000, 3_000)]
        {
            let (_, max_delay_ms) =
                simulate_load(results_per_ms, connection_count, [notice_delay_ms; 2]);
            assert_eq!(max_delay_ms, 0, "{results_per_ms} results/ms, {connection_count} clients");
        }
    }
}
