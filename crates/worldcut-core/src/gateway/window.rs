//! The actions of one connection that its client has not acknowledged.

use std::collections::VecDeque;

use bytes::Bytes;
use worldcut_client::protocol::{ActionResult, ResultFrame};
use worldcut_protocol::ids::Epoch;
use worldcut_protocol::node::Time;
use worldcut_protocol::protocol::session::RequestKind;

use super::session::estimate_frame_bytes;
use crate::world::prefetch_value;

/// The most unanswered requests on their way to a server. It bounds the cost of a repeat.
const MAX_IN_FLIGHT_COUNT: usize = 1_024;
/// The bounds of the limit on those requests right after the actor has moved.
pub(super) const MIN_IN_FLIGHT_LIMIT: usize = 8;
const MAX_LIMIT_AFTER_DEPARTURE: usize = 64;

pub(super) enum Slot {
    /// The action started before the last `sync`, so the server has it.
    Started,
    /// The action arrived on this connection, and may not have reached the server.
    Submitted(Bytes),
    /// The result waits until the client has read earlier ones.
    Unsent(ActionResult),
    Provisional(ActionResult),
    Durable(ActionResult),
}

impl Slot {
    fn is_answered(&self) -> bool {
        matches!(self, Self::Unsent(_) | Self::Provisional(_) | Self::Durable(_))
    }

    pub(super) fn get_byte_count(&self) -> usize {
        if let Self::Submitted(json) = self { json.len() } else { 0 }
    }
}

/// A go-back-N send window.
pub(super) struct Window {
    ack_seq: u64,
    /// The actions from `ack_seq + 1` on, each with its arrival time, unless it started before the last `sync`.
    slots: VecDeque<(Slot, Option<Time>)>,
    /// The oldest action without a result, or [`Window::get_next_seq`].
    unanswered_seq: u64,
    /// The next action to send; at least `unanswered_seq`.
    send_seq: u64,
    /// The unanswered actions below `send_seq`.
    in_flight_count: usize,
    /// Each result raises it by one, up to [`MAX_IN_FLIGHT_COUNT`].
    in_flight_limit: usize,
    /// The bytes of all submitted actions.
    byte_count: usize,
    /// The bytes of all results.
    pub result_byte_count: usize,
    /// The `seq` of each [`Slot::Unsent`], in the order of arrival.
    unsent_seqs: VecDeque<u64>,
}

impl Window {
    /// The actions between `ack_seq` and `next_seq` have started.
    pub(super) fn new(ack_seq: u64, next_seq: u64) -> Self {
        Self {
            ack_seq,
            slots: (ack_seq + 1..next_seq).map(|_| (Slot::Started, None)).collect(),
            unanswered_seq: ack_seq + 1,
            send_seq: ack_seq + 1,
            in_flight_count: 0,
            in_flight_limit: MAX_IN_FLIGHT_COUNT,
            byte_count: 0,
            result_byte_count: 0,
            unsent_seqs: VecDeque::new(),
        }
    }

    pub(super) fn get_ack_seq(&self) -> u64 {
        self.ack_seq
    }

    pub(super) fn get_next_seq(&self) -> u64 {
        self.ack_seq + 1 + self.slots.len() as u64
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(super) fn get_oldest_unanswered(&self) -> Option<u64> {
        (self.unanswered_seq < self.get_next_seq()).then_some(self.unanswered_seq)
    }

    pub(super) fn get_slot(&self, seq: u64) -> Option<&Slot> {
        Some(&self.slots.get(self.get_index(seq)?)?.0)
    }

    /// Requests the cache lines that the next action, result or notice of a typical window touches.
    pub(super) fn prefetch_slots(&self) {
        self.slots.front().into_iter().chain(self.slots.back()).for_each(prefetch_value);
    }

    fn get_index(&self, seq: u64) -> Option<usize> {
        usize::try_from(seq.checked_sub(self.ack_seq + 1)?).ok()
    }

    /// Returns the epoch and `seq` of each provisional result.
    pub(super) fn list_provisional(&self) -> impl Iterator<Item = (Epoch, u64)> + '_ {
        self.slots.iter().zip(self.ack_seq + 1..).filter_map(|((slot, _), seq)| match slot {
            Slot::Provisional(result) => Some((result.epoch, seq)),
            _ => None,
        })
    }

    /// Returns whether a result has yet to be reported as durable.
    pub(super) fn has_unconfirmed_results(&self) -> bool {
        !self.unsent_seqs.is_empty() || self.list_provisional().next().is_some()
    }

    /// Returns the `seq` and result of each durable action. No rollback changes those.
    pub(super) fn into_durable_results(self) -> Vec<(u64, ActionResult)> {
        let get_result = |((slot, _), seq)| match slot {
            Slot::Durable(result) => Some((seq, result)),
            _ => None,
        };
        self.slots.into_iter().zip(self.ack_seq + 1..).filter_map(get_result).collect()
    }

    /// Stops at the first action that is not durable, whatever the client claims: the server
    /// forgets an acknowledged result.
    pub(super) fn acknowledge(&mut self, ack_seq: u64) {
        while self.ack_seq < ack_seq
            && let Some((Slot::Durable(result), _)) =
                self.slots.pop_front_if(|(slot, _)| matches!(slot, Slot::Durable(_)))
        {
            self.result_byte_count -= estimate_frame_bytes(&result);
            self.ack_seq += 1;
        }
    }

    pub(super) fn push_action(&mut self, now: Time, json: Bytes) {
        // A player has one or two actions at a time, which then reuse the same cache lines.
        if self.slots.is_empty() {
            self.slots.clear();
        }
        self.byte_count += json.len();
        self.slots.push_back((Slot::Submitted(json), Some(now)));
    }

    /// Stores the first result of action `seq`, and returns the slot that it replaces.
    pub(super) fn set_result(&mut self, seq: u64, result: ActionResult) -> Option<Slot> {
        let index = self.get_index(seq)?;
        let (slot, _) = self.slots.get_mut(index).filter(|(slot, _)| !slot.is_answered())?;
        self.result_byte_count += estimate_frame_bytes(&result);
        let replaced = std::mem::replace(slot, Slot::Unsent(result));
        self.unsent_seqs.push_back(seq);
        self.byte_count -= replaced.get_byte_count();
        self.in_flight_count -= usize::from(seq < self.send_seq);
        self.in_flight_limit = MAX_IN_FLIGHT_COUNT.min(self.in_flight_limit + 1);
        while self.get_slot(self.unanswered_seq).is_some_and(Slot::is_answered) {
            self.unanswered_seq += 1;
        }
        self.send_seq = self.send_seq.max(self.unanswered_seq);
        Some(replaced)
    }

    /// Returns the next result for the client, which is provisional from now on.
    pub(super) fn pop_unsent_result(&mut self) -> Option<ResultFrame> {
        let seq = self.unsent_seqs.pop_front()?;
        let (slot, _) = self.slots.get_mut(self.get_index(seq)?)?;
        let Slot::Unsent(result) = std::mem::replace(slot, Slot::Started) else {
            unreachable!("unsent_seqs has {seq}, whose slot is not unsent");
        };
        *slot = Slot::Provisional(result.clone());
        Some(ResultFrame { seq, result })
    }

    /// Returns the arrival time of action `seq`, if that is known and has not been returned before.
    pub(super) fn set_durable(&mut self, seq: u64) -> Option<Time> {
        let index = self.get_index(seq)?;
        let (slot, arrival_time) = self.slots.get_mut(index)?;
        *slot = match std::mem::replace(slot, Slot::Started) {
            Slot::Provisional(result) => Slot::Durable(result),
            other => other,
        };
        arrival_time.take()
    }

    /// A migration rejects every request behind the one that caused it, and the next action may
    /// cause another. Only a series of them reaches the minimum, since growth takes round trips.
    pub(super) fn halve_limit(&mut self) {
        self.in_flight_limit =
            (self.in_flight_limit / 2).clamp(MIN_IN_FLIGHT_LIMIT, MAX_LIMIT_AFTER_DEPARTURE);
    }

    /// Restarts from a small window, as TCP's slow start does, when the actor's shard is unknown.
    pub(super) fn reset_limit(&mut self) {
        self.in_flight_limit = MIN_IN_FLIGHT_LIMIT;
    }

    /// After a timeout, no migration is rejecting requests. The unanswered actions may be waiting for
    /// quarantined continuations, and must not keep later ones from starting.
    pub(super) fn raise_limit(&mut self) {
        self.in_flight_limit = MAX_IN_FLIGHT_COUNT.min(self.in_flight_limit * 8);
    }

    /// Makes every unanswered action due for sending again.
    pub(super) fn rewind(&mut self) {
        (self.send_seq, self.in_flight_count) = (self.unanswered_seq, 0);
    }

    /// Requests wait while results do, so a slow reader slows its own actions.
    pub(super) fn has_unsent_requests(&self) -> bool {
        self.unsent_seqs.is_empty()
            && self.send_seq < self.get_next_seq()
            && self.in_flight_count < self.in_flight_limit
    }

    pub(super) fn pop_request(&mut self) -> Option<RequestKind> {
        while self.has_unsent_requests() {
            let (seq, ack_seq) = (self.send_seq, self.ack_seq);
            let (request, count) = match self.get_slot(seq)? {
                Slot::Submitted(json) => {
                    (RequestKind::Action { seq, ack_seq, json: json.clone() }, 1)
                }
                Slot::Started => {
                    let count = self.count_started(seq);
                    (RequestKind::Query { first_seq: seq, count: count as u32 }, count)
                }
                Slot::Unsent(_) | Slot::Provisional(_) | Slot::Durable(_) => {
                    self.send_seq += 1;
                    continue;
                }
            };
            self.send_seq += count as u64;
            self.in_flight_count += count;
            return Some(request);
        }
        None
    }

    /// Returns how many consecutive started actions from `first_seq` on fit in the window.
    fn count_started(&self, first_seq: u64) -> usize {
        let seqs = (first_seq..).take(self.in_flight_limit - self.in_flight_count);
        seqs.take_while(|seq| matches!(self.get_slot(*seq), Some(Slot::Started))).count()
    }
}
