//! WebSocket connections, and the choice of a gateway that answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::IteratorRandom;
use rand::{Rng, RngExt};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinHandle;
use tokio_tungstenite::Connector;
use worldcut::websocket::{Registry, Stream};
use worldcut_client::protocol::{AffinityHint, GatewayFrame};
use worldcut_protocol::ids::NodeId;

use super::socket::{Socket, append_text, connect_stream};

/// For each gateway, so that a mass login does not overflow its listen queue.
const MAX_HANDSHAKES: usize = 64;
const PING_AFTER: Duration = Duration::from_millis(200);
/// A gateway that sends views or results counts as silent this much later than one that sends nothing.
/// It is then pinged after a second without a proof of liveness, as by the SDKs.
const ACTIVITY_GRACE: Duration = Duration::from_millis(800);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const MAJORITY_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const AVOID_AFTER_SILENCE: Duration = Duration::from_secs(10);
const AVOID_AFTER_CLOSE: Duration = Duration::from_secs(1);

pub enum LinkEvent {
    /// The WebSocket handshake has succeeded.
    Opened,
    Frame(Bytes),
    Closed,
}

pub struct Delivery {
    pub player_index: usize,
    pub link_id: u64,
    pub event: LinkEvent,
}

/// The end of a link's handshakes. `stream` is `None` if they have failed.
pub struct Handshake {
    pub player_index: usize,
    pub link_id: u64,
    pub stream: Option<Stream>,
}

/// One connection. Dropping it closes the socket.
pub struct Link {
    pub id: u64,
    pub gateway_index: usize,
    pub opened_at: Instant,
    pub socket: Socket,
    task: JoinHandle<()>,
}

impl Link {
    pub fn send_frame(&mut self, frame: &str) {
        let mut frames = Vec::new();
        append_text(&mut frames, frame);
        self.socket.send_frames(&frames);
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Gateway {
    node: NodeId,
    url: String,
    handshakes: Arc<Semaphore>,
    /// Its last sign of contact with the leader, or the last time that it had no connection.
    liveness_time: Instant,
    /// The same for any frame.
    last_frame_time: Instant,
    avoided_until: Instant,
}

impl Gateway {
    fn measure_silence(&self, now: Instant) -> Duration {
        (now - self.last_frame_time).max((now - self.liveness_time).saturating_sub(ACTIVITY_GRACE))
    }
}

/// What to do about a gateway that has connections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GatewayAction {
    Stay,
    Ping,
    Leave,
}

/// Opens connections. Their players share what they learn about each gateway, so that detecting a
/// silent one takes a ping for each gateway and not one for each player.
pub struct Gateways {
    gateways: Vec<Gateway>,
    connector: Option<Connector>,
    /// Each handshake's task holds a clone.
    inbox: mpsc::Sender<Handshake>,
    /// The key of a stream is the index of its player.
    pub registry: Registry,
    link_count: u64,
}

impl Gateways {
    pub fn new(
        urls: impl Iterator<Item = (NodeId, String)>,
        connector: Option<Connector>,
        inbox: mpsc::Sender<Handshake>,
        registry: Registry,
    ) -> Self {
        let now = Instant::now();
        let create_gateway = |(node, url)| {
            let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
            Gateway {
                node,
                url,
                handshakes,
                liveness_time: now,
                last_frame_time: now,
                avoided_until: now,
            }
        };
        Self {
            gateways: urls.map(create_gateway).collect(),
            connector,
            inbox,
            registry,
            link_count: 0,
        }
    }

    pub fn has_handshakes(&self) -> bool {
        self.inbox.strong_count() > 1
    }

    /// Connects to a random gateway that has not failed recently, or else to any.
    pub fn open_link(&mut self, player_index: usize, generator: &mut impl Rng) -> Link {
        let (now, indices) = (Instant::now(), 0..self.gateways.len());
        let usable = indices.clone().filter(|index| self.gateways[*index].avoided_until <= now);
        let usable = usable.choose(generator);
        let gateway_index = usable.unwrap_or_else(|| generator.random_range(indices));
        self.connect_gateway(player_index, gateway_index)
    }

    /// Connects to the gateway of `hint`, unless it is unknown or has failed recently.
    pub fn open_hinted_link(&mut self, player_index: usize, hint: &AffinityHint) -> Option<Link> {
        let index = self.gateways.iter().position(|gateway| hint.matches_url(&gateway.url))?;
        let is_usable = self.gateways[index].avoided_until <= Instant::now();
        is_usable.then(|| self.connect_gateway(player_index, index))
    }

    fn connect_gateway(&mut self, player_index: usize, gateway_index: usize) -> Link {
        let Gateway { url, handshakes, .. } = &self.gateways[gateway_index];
        let (url, handshakes, inbox) = (url.clone(), handshakes.clone(), self.inbox.clone());
        self.link_count += 1;
        let (link_id, connector) = (self.link_count, self.connector.clone());
        let task = tokio::spawn(async move {
            let _permit = handshakes.acquire().await;
            // Every failure is handled by reconnecting.
            let stream = connect_stream(&url, connector).await.ok();
            _ = inbox.send(Handshake { player_index, link_id, stream }).await;
        });
        Link { id: link_id, gateway_index, opened_at: Instant::now(), socket: Socket::new(), task }
    }

    pub fn get_node(&self, link: &Link) -> NodeId {
        self.gateways[link.gateway_index].node
    }

    pub fn record_frame(&mut self, link: &Link, frame: &GatewayFrame, now: Instant) {
        let gateway = &mut self.gateways[link.gateway_index];
        gateway.last_frame_time = now;
        if frame.proves_liveness() {
            gateway.liveness_time = now;
        }
    }

    pub fn record_close(&mut self, link: &Link, now: Instant) {
        let avoided_until = &mut self.gateways[link.gateway_index].avoided_until;
        *avoided_until = (now + AVOID_AFTER_CLOSE).max(*avoided_until);
    }

    /// Returns what to do about each gateway, given every open link. When all gateways are silent,
    /// the fault is behind them, and moving every player would only delay the recovery. When most
    /// are, it probably is too, and the players would overload the few others for good.
    pub fn assess_gateways<'a>(
        &mut self,
        links: impl Iterator<Item = &'a Link>,
        now: Instant,
    ) -> Vec<GatewayAction> {
        let mut is_used = vec![false; self.gateways.len()];
        links.for_each(|link| is_used[link.gateway_index] = true);
        let gateways = self.gateways.iter().zip(&is_used);
        // An unanswered ping may lead to a move, which needs recent proofs from the other gateways.
        let has_unanswered_ping = gateways
            .clone()
            .any(|(gateway, is_used)| *is_used && gateway.measure_silence(now) >= 2 * PING_AFTER);
        let alternatives = gateways.filter(|(gateway, is_used)| match is_used {
            true => now - gateway.liveness_time < SILENCE_TIMEOUT / 2,
            false => gateway.avoided_until <= now,
        });
        let timeout = match alternatives.count() {
            0 => Duration::MAX,
            count if count < is_used.len() / 2 => MAJORITY_SILENCE_TIMEOUT,
            _ => SILENCE_TIMEOUT,
        };
        let assess_gateway = |(gateway, is_used): (&mut Gateway, bool)| {
            let silence = gateway.measure_silence(now);
            if !is_used {
                (gateway.liveness_time, gateway.last_frame_time) = (now, now);
            } else if silence >= timeout {
                gateway.avoided_until = now + AVOID_AFTER_SILENCE;
                return GatewayAction::Leave;
            }
            let silence = if has_unanswered_ping { now - gateway.liveness_time } else { silence };
            if silence >= PING_AFTER { GatewayAction::Ping } else { GatewayAction::Stay }
        };
        self.gateways.iter_mut().zip(is_used).map(assess_gateway).collect()
    }
}
