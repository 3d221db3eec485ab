//! WebSocket connections, and the choice of a gateway that answers.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::TryFutureExt;
use rand::Rng;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_tungstenite::Connector;
use worldcut::websocket::{Registry, Stream};
use worldcut_client::protocol::{AffinityHint, GatewayFrame};
use worldcut_client::selection::{DEFAULT_SILENCE_TIMEOUT, GatewayOrder, Timeouts};
use worldcut_protocol::ids::NodeId;

use super::socket::{Socket, append_text, connect_stream};

/// For each gateway on average, so that a mass login does not overflow its listen queue.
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
    pub gateway_index: usize,
    pub stream: Option<Stream>,
}

/// One connection. Dropping it closes the socket.
pub struct Link {
    pub id: u64,
    /// `None` until the handshakes have ended.
    pub gateway_index: Option<usize>,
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
    /// In the order of `gateways`.
    urls: Arc<[String]>,
    handshakes: Arc<Semaphore>,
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
        let (nodes, urls): (Vec<_>, Vec<_>) = urls.unzip();
        let create_gateway =
            |node| Gateway { node, liveness_time: now, last_frame_time: now, avoided_until: now };
        Self {
            gateways: nodes.into_iter().map(create_gateway).collect(),
            handshakes: Arc::new(Semaphore::new(MAX_HANDSHAKES * urls.len())),
            urls: urls.into(),
            connector,
            inbox,
            registry,
            link_count: 0,
        }
    }

    pub fn has_handshakes(&self) -> bool {
        self.inbox.strong_count() > 1
    }

    pub fn create_order(&self, generator: &mut impl Rng) -> GatewayOrder {
        GatewayOrder::new(self.gateways.len(), generator)
    }

    /// Chooses the gateway with the SDK's own code, and without what other players have learned.
    pub fn open_link(&mut self, player_index: usize, order: GatewayOrder) -> Link {
        let (urls, connector) = (self.urls.clone(), self.connector.clone());
        self.start_link(player_index, async move {
            let open_socket = |index: usize| {
                connect_stream(&urls[index], connector.clone()).map_err(io::Error::other)
            };
            let mut timeouts = Timeouts::new(DEFAULT_SILENCE_TIMEOUT);
            let (index, stream) = order.race_handshakes(&mut timeouts, open_socket).await;
            (index, stream.ok())
        })
    }

    /// Connects to the gateway of `hint`, unless it is unknown or has failed recently.
    pub fn open_hinted_link(&mut self, player_index: usize, hint: &AffinityHint) -> Option<Link> {
        let index = self.urls.iter().position(|url| hint.matches_url(url))?;
        let (url, connector) = (self.urls[index].clone(), self.connector.clone());
        let handshake = async move {
            let stream = timeout(DEFAULT_SILENCE_TIMEOUT, connect_stream(&url, connector)).await;
            (index, stream.ok().and_then(Result::ok))
        };
        let is_usable = self.gateways[index].avoided_until <= Instant::now();
        is_usable.then(|| self.start_link(player_index, handshake))
    }

    /// `handshake` returns a gateway's index, and its stream. Every failure is handled by reconnecting.
    fn start_link(
        &mut self,
        player_index: usize,
        handshake: impl Future<Output = (usize, Option<Stream>)> + Send + 'static,
    ) -> Link {
        self.link_count += 1;
        let (link_id, handshakes, inbox) =
            (self.link_count, self.handshakes.clone(), self.inbox.clone());
        let task = tokio::spawn(async move {
            let _permit = handshakes.acquire().await;
            let (gateway_index, stream) = handshake.await;
            _ = inbox.send(Handshake { player_index, link_id, gateway_index, stream }).await;
        });
        let (opened_at, socket) = (Instant::now(), Socket::new());
        Link { id: link_id, gateway_index: None, opened_at, socket, task }
    }

    pub fn get_node(&self, link: &Link) -> Option<NodeId> {
        Some(self.gateways[link.gateway_index?].node)
    }

    pub fn record_frame(&mut self, link: &Link, frame: &GatewayFrame, now: Instant) {
        let Some(gateway) = link.gateway_index.map(|it| &mut self.gateways[it]) else { return };
        gateway.last_frame_time = now;
        if frame.proves_liveness() {
            gateway.liveness_time = now;
        }
    }

    pub fn record_close(&mut self, link: &Link, now: Instant) {
        let Some(gateway) = link.gateway_index.map(|it| &mut self.gateways[it]) else { return };
        gateway.avoided_until = (now + AVOID_AFTER_CLOSE).max(gateway.avoided_until);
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
        links.filter_map(|link| link.gateway_index).for_each(|index| is_used[index] = true);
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
