//! The simulated clock and its pending events.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slab::Slab;
use worldcut_protocol::node::Time;

/// Yields events in time order, and simultaneous events in the order of their scheduling.
pub(crate) struct EventQueue<E> {
    now: Time,
    scheduled_count: u32,
    /// Nanoseconds, scheduling order and index into `events`, which keeps heap entries small.
    heap: BinaryHeap<Reverse<(u64, u32, u32)>>,
    events: Slab<E>,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { now: Time::ZERO, scheduled_count: 0, heap: BinaryHeap::new(), events: Slab::new() }
    }

    pub fn get_time(&self) -> Time {
        self.now
    }

    /// A `time` in the past means now.
    pub fn schedule_event(&mut self, time: Time, event: E) {
        let nanoseconds = u64::try_from(time.max(self.now).as_nanos()).unwrap_or(u64::MAX);
        let index = self.events.insert(event) as u32;
        self.heap.push(Reverse((nanoseconds, self.scheduled_count, index)));
        self.scheduled_count += 1;
    }

    /// Removes the next event and advances the clock to it. If none is due by `deadline`,
    /// advances the clock to `deadline`.
    pub fn pop_event(&mut self, deadline: Time) -> Option<E> {
        let next_time = self.heap.peek().map(|Reverse(entry)| Time::from_nanos(entry.0));
        let due_time = next_time.filter(|time| *time <= deadline);
        self.now = due_time.unwrap_or(deadline).max(self.now);
        let Reverse((_, _, index)) = due_time.and_then(|_| self.heap.pop())?;
        Some(self.events.remove(index as usize))
    }
}
