//! The cores of each machine, for which the events of its threads wait in order of arrival.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use worldcut_protocol::node::Time;

struct Machine<E> {
    /// When each core finishes its work.
    free_times: Vec<Time>,
    waiting: VecDeque<E>,
}

impl<E> Machine<E> {
    fn find_first_core(&mut self) -> &mut Time {
        self.free_times.iter_mut().min().expect("a machine has a core")
    }
}

pub(super) struct Cores<E> {
    machines: Vec<Machine<E>>,
    /// The machines on which events wait, by the time at which a core is free.
    backlogs: BinaryHeap<Reverse<(Time, usize)>>,
}

impl<E> Cores<E> {
    pub(super) fn new(core_counts: impl Iterator<Item = usize>) -> Self {
        let build_machine =
            |count| Machine { free_times: vec![Time::ZERO; count], waiting: VecDeque::new() };
        Self { machines: core_counts.map(build_machine).collect(), backlogs: BinaryHeap::new() }
    }

    /// Returns `event` if the machine at `index` can run it `now`, and otherwise queues it.
    pub(super) fn admit_event(&mut self, now: Time, index: usize, event: E) -> Option<E> {
        let machine = &mut self.machines[index];
        if machine.waiting.is_empty() {
            let free_time = *machine.find_first_core();
            if free_time <= now {
                return Some(event);
            }
            self.backlogs.push(Reverse((free_time, index)));
        }
        machine.waiting.push_back(event);
        None
    }

    /// Returns when [`Self::pop_event`] next has an event.
    pub(super) fn get_deadline(&self) -> Time {
        self.backlogs.peek().map_or(Time::MAX, |Reverse((time, _))| *time)
    }

    /// Takes the event that is due first. The caller must then call [`Self::finish_event`].
    pub(super) fn pop_event(&mut self) -> Option<E> {
        let Reverse((_, index)) = self.backlogs.pop()?;
        self.machines[index].waiting.pop_front()
    }

    pub(super) fn occupy_core(&mut self, now: Time, index: usize, cost: Duration) {
        let free_time = self.machines[index].find_first_core();
        *free_time = now.max(*free_time) + cost;
    }

    /// Charges the `cost` of an event that started `now`, and schedules the next one.
    pub(super) fn finish_event(&mut self, now: Time, index: usize, cost: Duration) {
        self.occupy_core(now, index, cost);
        let machine = &mut self.machines[index];
        if !machine.waiting.is_empty() {
            self.backlogs.push(Reverse((*machine.find_first_core(), index)));
        }
    }
}
