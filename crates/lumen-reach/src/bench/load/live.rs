//! The load of the workload's `[live]` table: inputs, chat lines and quotes, and their subscribers.
//!
//! Chat lines and quotes carry their scheduled time, so each subscriber measures their latency.

use std::collections::{BTreeSet, VecDeque};

use rand::{Rng, RngExt};
use worldcut_client::{Changes, Json, Session, Subscription, SubscriptionOptions};
use worldcut_protocol::ids::ObjectId;

use super::recorder::Recorder;
use crate::bench::cohorts::Cohort;
use crate::bench::recording::Rate;
use crate::game::actions::{Action, Move};
use crate::game::social::{ChatLine, PLAZA, Quote, Say, SetQuote};
use crate::workload::Live;

/// The distance along each axis that a player's inputs cover at most in a second.
const MAX_SPEED: f64 = 8.0;
/// The quotes use this many prices.
const PRICE_COUNT: u64 = 100;
/// A player remembers this many chat lines, to detect a repeated one.
const MAX_RECENT_LINE_COUNT: usize = 256;

/// Evenly spaced events, which start with the warm-up and fall due whatever the cluster does.
struct FixedRateTimer {
    rate_per_s: f64,
    /// The number of the next event. Event 0 is at the end of the warm-up.
    next_index: i64,
}

impl FixedRateTimer {
    fn new(rate_per_s: f64, warmup_s: f64) -> Self {
        Self { rate_per_s, next_index: -(rate_per_s * warmup_s) as i64 }
    }

    /// Returns the number and the time of the next event, if it is due at `time_s`.
    fn pop_event(&mut self, time_s: f64) -> Option<(i64, f64)> {
        let event = (self.next_index, self.next_index as f64 / self.rate_per_s);
        (self.rate_per_s > 0.0 && event.1 < time_s).then(|| {
            self.next_index += 1;
            event
        })
    }
}

/// What one worker sends.
pub struct LiveSchedule {
    /// The players take turns, so each sends at the workload's rate and in another phase.
    inputs: FixedRateTimer,
    player_count: usize,
    max_step: f32,
    lines: FixedRateTimer,
    quotes: FixedRateTimer,
    warmup_s: f64,
}

impl LiveSchedule {
    /// Only a worker that `is_publisher` sends chat lines and quotes.
    pub fn new(live: Live, player_count: usize, is_publisher: bool, warmup_s: f64) -> Self {
        let share = f64::from(u8::from(is_publisher && player_count > 0));
        Self {
            inputs: FixedRateTimer::new(live.inputs_per_s * player_count as f64, warmup_s),
            player_count,
            max_step: (MAX_SPEED / live.inputs_per_s) as f32,
            lines: FixedRateTimer::new(live.chat_lines_per_s * share, warmup_s),
            quotes: FixedRateTimer::new(live.quotes_per_s * share, warmup_s),
            warmup_s,
        }
    }

    /// Returns the index of a player whose input is due, its scheduled time, and the input.
    pub fn pop_input(
        &mut self,
        time_s: f64,
        generator: &mut impl Rng,
    ) -> Option<(usize, f64, Json)> {
        let (index, scheduled_s) = self.inputs.pop_event(time_s)?;
        let [x, y] = [(); 2].map(|()| generator.random_range(-self.max_step..self.max_step));
        let input = Json::from_value(&Action::Move(Move { x, y, is_relative: true }));
        let player_index = index.rem_euclid(self.player_count as i64) as usize;
        Some((player_index, scheduled_s, input.expect("an input is valid JSON")))
    }

    /// Returns the scheduled time and the action of a chat line or a quote that is due.
    pub fn pop_action(&mut self, time_s: f64) -> Option<(f64, Action)> {
        if let Some((_, scheduled_s)) = self.lines.pop_event(time_s) {
            let text = encode_time(scheduled_s, self.warmup_s).to_string();
            return Some((scheduled_s, Action::Say(Say { text })));
        }
        let (index, scheduled_s) = self.quotes.pop_event(time_s)?;
        let price = (index.cast_unsigned() % PRICE_COUNT) as u32;
        let quantity = encode_time(scheduled_s, self.warmup_s);
        Some((scheduled_s, Action::SetQuote(SetQuote { price, quantity })))
    }
}

/// Returns a positive number of microseconds.
fn encode_time(time_s: f64, warmup_s: f64) -> u64 {
    ((time_s + warmup_s + 1.0) * 1e6) as u64
}

/// One player's inputs and subscriptions.
#[derive(Default)]
pub struct LivePlayer {
    warmup_s: f64,
    /// The number and the scheduled time of each input that no view has echoed.
    unechoed_inputs: VecDeque<(u64, f64)>,
    assets: Vec<Subscription>,
    chat: Option<Subscription>,
    /// The encoded times of the last chat lines since a gap.
    recent_lines: BTreeSet<u64>,
    quotes: Option<Subscription>,
    /// The first changes of `quotes` have been read. Their rows are not new.
    has_quotes: bool,
}

impl LivePlayer {
    /// The players with the lowest `rank_fraction` subscribe.
    pub fn new(live: Live, rank_fraction: f64, warmup_s: f64, session: &mut Session) -> Self {
        let mut subscribe =
            |fraction, options| (rank_fraction < fraction).then(|| session.subscribe(options));
        let assets = ["balances", "items"].map(SubscriptionOptions::new);
        let [chat, quotes] =
            ["chat", "quotes"].map(|it| SubscriptionOptions::new(it).with_object(PLAZA));
        Self {
            warmup_s,
            assets: assets
                .into_iter()
                .flat_map(|it| subscribe(live.asset_subscriber_fraction, it))
                .collect(),
            chat: subscribe(live.chat_subscriber_fraction, chat),
            quotes: subscribe(live.quote_subscriber_fraction, quotes),
            ..Self::default()
        }
    }

    pub fn record_input(&mut self, number: u64, scheduled_s: f64, recorder: &mut Recorder) {
        recorder.record_expectation(Rate::Inputs, scheduled_s, 1.0);
        self.unechoed_inputs.push_back((number, scheduled_s));
    }

    /// An input that a later one has overtaken counts until the view of that one.
    pub fn record_echo(&mut self, echoed_number: Option<u64>, recorder: &mut Recorder) {
        while let Some((_, scheduled_s)) =
            self.unechoed_inputs.pop_front_if(|it| Some(it.0) <= echoed_number)
        {
            recorder.record_live_latency(Cohort::Inputs, scheduled_s);
            recorder.record_attainment(Rate::Inputs, scheduled_s);
        }
    }

    pub fn read_changes(
        &mut self,
        actor: ObjectId,
        recorder: &mut Recorder,
    ) -> serde_json::Result<()> {
        let warmup_s = self.warmup_s;
        let decode_time = |time_us: u64| time_us as f64 / 1e6 - warmup_s - 1.0;
        for subscription in &mut self.assets {
            poll_changes(subscription, actor, recorder);
        }
        while let Some(changes) =
            self.chat.as_mut().and_then(|it| poll_changes(it, actor, recorder))
        {
            if changes.has_gap {
                self.recent_lines.clear();
                recorder.record_chat_gap();
            }
            // A person who plays `demo` can say anything.
            let lines = changes.messages.iter().map(Json::parse::<ChatLine>);
            for time_us in lines.flatten().flat_map(|line| line.text.parse()) {
                recorder.record_live_latency(Cohort::ChatLines, decode_time(time_us));
                if !self.recent_lines.insert(time_us) {
                    recorder.add_violation("subscription", actor, "a chat line has arrived twice");
                }
                if self.recent_lines.len() > MAX_RECENT_LINE_COUNT {
                    self.recent_lines.pop_first();
                }
            }
        }
        if let Some(changes) = self.quotes.as_mut().and_then(|it| poll_changes(it, actor, recorder))
            && std::mem::replace(&mut self.has_quotes, true)
        {
            for json in changes.rows.values() {
                let Quote { quantity, .. } = json.parse()?;
                recorder.record_live_latency(Cohort::Quotes, decode_time(quantity));
            }
        }
        Ok(())
    }
}

fn poll_changes(
    subscription: &mut Subscription,
    actor: ObjectId,
    recorder: &mut Recorder,
) -> Option<Changes> {
    let changes = subscription.poll_changes()?;
    changes.error.iter().for_each(|error| recorder.add_violation("subscription", actor, error));
    Some(changes)
}
