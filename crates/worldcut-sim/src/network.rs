//! Decides whether and when each message arrives.

use std::collections::BTreeMap;
use std::time::Duration;

use worldcut_protocol::ids::NodeId;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::Lane;

use crate::random::{Latency, Random};

/// The smallest delay, so that an exchange of messages always advances the clock.
const MIN_DELAY: Duration = Duration::from_micros(20);

/// TCP's first retransmission timeout, which doubles with each further loss of a segment.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(30);

/// What the network does to every message, outages aside.
#[derive(Clone, Copy, Debug)]
pub struct NetworkProfile {
    /// Each message has its own delay, so messages are reordered.
    pub latency: Latency,
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// A duplicate arrives up to this long after the original, which may span a rollback.
    pub duplicate_delay_limit: Duration,
}

impl NetworkProfile {
    pub const RELIABLE: Self = Self {
        latency: Latency::without_outliers(Duration::from_micros(500)),
        loss_probability: 0.0,
        duplicate_probability: 0.0,
        duplicate_delay_limit: Duration::ZERO,
    };
}

/// Interrupts the messages from `senders` to `receivers`.
#[derive(Clone, Debug)]
pub struct Outage {
    pub senders: Vec<NodeId>,
    pub receivers: Vec<NodeId>,
    pub is_two_way: bool,
    /// The only affected lane, or `None` for all lanes.
    pub lane: Option<Lane>,
    /// Messages arrive when the outage ends, as on a TCP connection that survives it.
    pub is_buffered: bool,
}

impl Outage {
    /// Returns an outage that drops every message between two sets of nodes.
    pub fn between(senders: Vec<NodeId>, receivers: Vec<NodeId>) -> Self {
        Self { senders, receivers, is_two_way: true, lane: None, is_buffered: false }
    }

    fn interrupts(&self, from: NodeId, to: NodeId, lane: Lane) -> bool {
        let connects = |from, to| self.senders.contains(&from) && self.receivers.contains(&to);
        self.lane.is_none_or(|affected| affected == lane)
            && (connects(from, to) || self.is_two_way && connects(to, from))
    }
}

/// Delays or loses the messages from `senders` to `receivers`.
#[derive(Clone, Debug, Default)]
pub struct Congestion {
    pub senders: Vec<NodeId>,
    pub receivers: Vec<NodeId>,
    pub delay: Duration,
    pub loss_probability: f64,
    /// As on a TCP connection, a lost message is sent again, and later ones on its link wait for it.
    pub is_retransmitted: bool,
}

/// A sender, a receiver and a lane.
type Link = (NodeId, NodeId, Lane);

pub(crate) struct Network {
    pub profile: NetworkProfile,
    /// Each outage with its end time.
    outages: Vec<(Outage, Time)>,
    congestions: Vec<(Congestion, Time)>,
    /// When the last retransmission on each link succeeds.
    retransmission_times: BTreeMap<Link, Time>,
    /// If present, links keep their order as TCP does, and this has the last arrival on each.
    last_arrivals: Option<BTreeMap<Link, Time>>,
}

impl Network {
    pub fn new(profile: NetworkProfile) -> Self {
        Self {
            profile,
            outages: Vec::new(),
            congestions: Vec::new(),
            retransmission_times: BTreeMap::new(),
            last_arrivals: None,
        }
    }

    pub fn enable_fifo_links(&mut self) {
        self.last_arrivals = Some(BTreeMap::new());
    }

    pub fn start_outage(&mut self, outage: Outage, end_time: Time) {
        self.outages.push((outage, end_time));
    }

    pub fn start_congestion(&mut self, congestion: Congestion, end_time: Time) {
        self.congestions.push((congestion, end_time));
    }

    /// Returns when a message that is sent `now` arrives, or `None` if it is lost.
    pub fn draw_arrival(&mut self, now: Time, link: Link, random: &mut Random) -> Option<Time> {
        let mut arrival = self.find_local_arrival(now, link)?;
        if link.0 == link.1 {
            return Some(arrival);
        }
        self.congestions.retain(|(_, end_time)| *end_time > now);
        for (congestion, _) in &self.congestions {
            if !congestion.senders.contains(&link.0) || !congestion.receivers.contains(&link.1) {
                continue;
            }
            if congestion.is_retransmitted {
                let time = self.retransmission_times.entry(link).or_default();
                if *time < arrival {
                    let losses =
                        (0..8).take_while(|_| random.draw_bool(congestion.loss_probability));
                    *time = arrival + RETRANSMISSION_TIMEOUT * ((1 << losses.count()) - 1);
                }
                arrival = *time;
            } else if random.draw_bool(congestion.loss_probability) {
                return None;
            }
            arrival += congestion.delay;
        }
        let is_lost = random.draw_bool(self.profile.loss_probability);
        let arrival = (!is_lost).then(|| arrival + self.profile.latency.draw_delay(random))?;
        let Some(last_arrivals) = &mut self.last_arrivals else { return Some(arrival) };
        let last_arrival = last_arrivals.entry(link).or_default();
        *last_arrival = arrival.max(*last_arrival);
        Some(*last_arrival)
    }

    /// The same within a host, where only outages apply.
    pub fn find_local_arrival(&mut self, now: Time, (from, to, lane): Link) -> Option<Time> {
        self.outages.retain(|(_, end_time)| *end_time > now);
        let mut departure = now;
        for (outage, end_time) in &self.outages {
            if from != to && outage.interrupts(from, to, lane) {
                departure = outage.is_buffered.then_some(departure.max(*end_time))?;
            }
        }
        Some(departure + MIN_DELAY)
    }

    /// Returns the share of the segments of `node` that TCP sends again.
    pub fn get_retransmission_percent(&self, node: NodeId) -> u32 {
        let congestions = self.congestions.iter().map(|(congestion, _)| congestion);
        let lossy = congestions.filter(|it| it.is_retransmitted && it.senders.contains(&node));
        lossy.map(|it| (100.0 * it.loss_probability) as u32).max().unwrap_or(0)
    }

    /// Returns when a second copy of a message arrives, if there is one.
    pub fn draw_duplicate(&self, arrival: Time, random: &mut Random) -> Option<Time> {
        let is_duplicated = random.draw_bool(self.profile.duplicate_probability);
        is_duplicated.then(|| arrival + random.draw_duration(self.profile.duplicate_delay_limit))
    }
}
