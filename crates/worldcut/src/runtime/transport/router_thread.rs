//! Drives a [`Router`], on a thread of a gateway's process.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};
use worldcut_protocol::node::Time;
use worldcut_protocol::router::{Router, find_sending_node, has_urgent_frame, split_frames};
use worldcut_protocol::settings::HEARTBEAT_PERIOD;

use super::link::{Endpoint, Input, Links};
use super::ring::WakeOn;
use super::{MAX_DELAYED_MESSAGE_COUNT, Shared};
use crate::runtime::faults::{SlowNet, convert_delay};
use crate::runtime::threads::{Task, block_on, count_cores};

/// The most reads, of about 16 KiB each, that a router takes in one step.
const INPUT_QUEUE_CAPACITY: usize = 2048;

/// A running router, which stops when this value is dropped.
pub(super) struct RouterThread {
    pub inputs: mpsc::Sender<Input>,
    _stop: oneshot::Sender<()>,
}

impl RouterThread {
    pub(super) fn spawn(shared: Arc<Shared>) -> Self {
        let (inputs, receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
        let (stop, stopped) = oneshot::channel();
        let sender = inputs.clone();
        let run = move || {
            block_on(async {
                let links = Links::new(shared.clone(), Endpoint::Router(shared.id), sender);
                let _task = Task::spawn(&Handle::current(), run_router(shared, links, receiver));
                _ = stopped.await;
            });
        };
        let thread = std::thread::Builder::new().name("router".into()).spawn(run);
        thread.expect("the process can create a thread");
        Self { inputs, _stop: stop }
    }
}

async fn run_router(shared: Arc<Shared>, mut links: Links, mut inputs: mpsc::Receiver<Input>) {
    let (mut topology, mut placement) = (shared.topology.subscribe(), shared.placement.subscribe());
    topology.mark_changed();
    let (start, mut router, mut first_input) = (Instant::now(), None, None);
    let mut delayed = VecDeque::<(Time, Endpoint, Vec<u8>)>::new();
    loop {
        if topology.has_changed().unwrap_or(false) {
            let topology = topology.borrow_and_update().clone();
            let settings = shared.build_current_settings().transport;
            router = Router::new(shared.id, count_cores(), &topology, &settings);
            placement.mark_changed();
        }
        if placement.has_changed().unwrap_or(false)
            && let (Some(router), Some(placement)) = (&mut router, &*placement.borrow_and_update())
        {
            router.set_placement(placement);
        }
        // This polls the sockets and runs the readers.
        yield_now().await;
        let now = start.elapsed();
        while let Some(input) = first_input.take().or_else(|| inputs.try_recv().ok()) {
            match (input, &mut router) {
                (Input::Frames(peer, frames), Some(router)) => {
                    router.handle_packet(now, peer, &frames);
                }
                (Input::Refusal(peer @ Endpoint::Router(_)), Some(router)) => {
                    router.handle_refusal(peer);
                }
                (Input::Accepted(link, stream), _) => links.add_stream(link, stream),
                (Input::Rings(peer, stream), _) => links.add_rings(peer, stream),
                (Input::Closed(link), _) => links.remove_link(link),
                _ => {}
            }
        }
        links.poll_rings(|peer, frames| {
            router.iter_mut().for_each(|router| router.handle_packet(now, peer, frames));
        });
        let mut send = |peer, frames: &mut Vec<u8>| {
            let is_urgent = matches!(peer, Endpoint::Node(_)) && has_urgent_frame(frames);
            links.send_frames(peer, frames, is_urgent);
        };
        while let Some((_, peer, mut frames)) = delayed.pop_front_if(|(due, ..)| *due <= now) {
            send(peer, &mut frames);
        }
        let fault =
            shared.hooks.read_faults(|faults| faults.slow_net).filter(|it| !it.is_world_only);
        let write = |peer, frames: &mut Vec<u8>| {
            if let Some(fault) = fault {
                let held = take_slow_frames(&shared, fault, peer, frames);
                delayed.push_back((now + convert_delay(fault.delay_ms), peer, held));
                delayed.truncate(MAX_DELAYED_MESSAGE_COUNT);
            }
            send(peer, frames);
        };
        let deadline = router.as_mut().map_or(now + HEARTBEAT_PERIOD, |it| it.poll(now, write));
        let deadline = delayed.front().map_or(deadline, |(due, ..)| deadline.min(*due));
        if let Some(router) = &mut router {
            router.offer_waiting_frames(|peer, frames| links.write_ring(peer, frames, false));
        }
        if router.as_ref().is_none_or(Router::is_idle) {
            if !links.request_wake_up(WakeOn::AnyWrite) {
                first_input = tokio::select! {
                    biased;
                    input = inputs.recv() => input,
                    () = links.wait_for_wake_up() => None,
                    () = sleep_until(start + deadline) => None,
                };
            }
        } else {
            links.request_wake_up(WakeOn::Nothing);
            // This runs the writers.
            yield_now().await;
            std::thread::sleep(deadline.saturating_sub(start.elapsed()));
        }
    }
}

/// Removes the `frames` for another host that `fault` affects, and returns those that it does not
/// lose. The messages of this host's nodes stay, since their senders' faults have applied to them.
fn take_slow_frames(
    shared: &Shared,
    fault: SlowNet,
    peer: Endpoint,
    frames: &mut Vec<u8>,
) -> Vec<u8> {
    let (topology, peer) = (shared.topology.borrow(), peer.get_node());
    let local_nodes = Vec::from_iter(topology.list_host_nodes(shared.id));
    let mut held = Vec::new();
    if local_nodes.contains(&peer) || !fault.affects_receiver(peer, &topology) {
        return held;
    }
    for body in split_frames(&std::mem::take(frames)) {
        let buffer = match find_sending_node(body) {
            Some(node) if local_nodes.contains(&node) => &mut *frames,
            _ if rand::random::<f64>() < fault.loss_fraction => continue,
            _ => &mut held,
        };
        buffer.extend((body.len() as u32).to_le_bytes().iter().chain(body));
    }
    held
}
