//! The events that wait for the game. A late reader misses old ones, but no notice of lost actions.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::Event;
use crate::revocations::OutcomeGuard;

/// Beyond this many events, a new one replaces the oldest that may be dropped.
const CAPACITY: usize = 256;

/// How long later outcomes wait for the game to take a notice. It may be awaiting one of them first.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long they then wait for the game to apply it.
const NOTICE_HANDLING_TIME: Duration = Duration::from_secs(1);

/// The sender beside a notice is dropped when the game takes that.
type Queue = Arc<Mutex<VecDeque<(Event, Option<oneshot::Sender<()>>)>>>;

pub(crate) struct EventSender {
    queue: Queue,
    signal: watch::Sender<()>,
    has_reader: Arc<AtomicBool>,
}

pub(crate) struct EventReceiver {
    queue: Queue,
    signal: watch::Receiver<()>,
    has_reader: Arc<AtomicBool>,
}

pub(crate) fn create_event_channel() -> (EventSender, EventReceiver) {
    let (queue, (sender, receiver)) = (Queue::default(), watch::channel(()));
    let has_reader = Arc::<AtomicBool>::default();
    (
        EventSender { queue: queue.clone(), signal: sender, has_reader: has_reader.clone() },
        EventReceiver { queue, signal: receiver, has_reader },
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
    /// Keeps the `guard` of a notice until a game that reads events has handled it.
    pub(crate) fn send_event(&self, event: Event, guard: Option<OutcomeGuard>) {
        let receipt = guard.filter(|_| self.has_reader.load(Ordering::Relaxed)).map(|guard| {
            let (sender, receiver) = oneshot::channel();
            tokio::spawn(async move {
                _ = timeout(NOTICE_TIMEOUT, receiver).await;
                sleep(NOTICE_HANDLING_TIME).await;
                drop(guard);
            });
            sender
        });
        let mut queue = self.queue.lock().expect("no holder of the lock panics");
        if queue.len() >= CAPACITY
            && let Some(index) = queue.iter().position(|(event, _)| is_droppable(event))
        {
            queue.remove(index);
        }
        queue.push_back((event, receipt));
        self.signal.send_replace(());
    }
}

impl EventReceiver {
    /// Returns `None` once the sender is gone and every event has been taken.
    pub(crate) async fn receive_event(&self) -> Option<Event> {
        self.has_reader.store(true, Ordering::Relaxed);
        let mut signal = self.signal.clone();
        let pop_event =
            || Some(self.queue.lock().expect("no holder of the lock panics").pop_front()?.0);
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
