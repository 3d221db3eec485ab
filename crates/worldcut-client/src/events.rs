//! The events that wait for the game. A late reader misses old ones, but no notice of lost actions.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tokio::sync::watch;

use crate::Event;

/// Beyond this many events, a new one replaces the oldest that may be dropped.
const CAPACITY: usize = 256;

type Queue = Arc<Mutex<VecDeque<Event>>>;

pub(crate) struct EventSender {
    queue: Queue,
    signal: watch::Sender<()>,
}

pub(crate) struct EventReceiver {
    queue: Queue,
    signal: watch::Receiver<()>,
}

pub(crate) fn create_event_channel() -> (EventSender, EventReceiver) {
    let (queue, (sender, receiver)) = (Queue::default(), watch::channel(()));
    (
        EventSender { queue: queue.clone(), signal: sender },
        EventReceiver { queue, signal: receiver },
    )
}

fn is_droppable(event: &Event) -> bool {
    match event {
        Event::Synced { restored, .. } => restored.is_none(),
        Event::Error(error) => !error.history_lost,
        _ => true,
    }
}

impl EventSender {
    pub(crate) fn send_event(&self, event: Event) {
        let mut queue = self.queue.lock().expect("no holder of the lock panics");
        if queue.len() >= CAPACITY
            && let Some(index) = queue.iter().position(is_droppable)
        {
            queue.remove(index);
        }
        queue.push_back(event);
        self.signal.send_replace(());
    }
}

impl EventReceiver {
    /// Returns `None` once the sender is gone and every event has been taken.
    pub(crate) async fn receive_event(&self) -> Option<Event> {
        let mut signal = self.signal.clone();
        let pop_event = || self.queue.lock().expect("no holder of the lock panics").pop_front();
        loop {
            if let event @ Some(_) = pop_event() {
                return event;
            }
            if signal.changed().await.is_err() {
                return pop_event();
            }
        }
    }
}
